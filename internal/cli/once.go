package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lockledger/lockledger"
)

// This file gives commands a Once id, and an exit status for each answer about one.

// None of these says that the call has written anything.
const (
	exitRefused    = 65 // EX_DATAERR: a condition does not hold
	exitTooOld     = 66
	exitCalledOff  = 67
	exitJobFailed  = 68
	exitDone       = 69 // only call-off counts that as a failure
	exitMayHaveRun = 71 // an earlier run has started the job, which may have done its work
)

// OnceFlags is embedded by the commands that can do a job once.
type OnceFlags struct {
	Once *verbatim `placeholder:"ID" help:"Do nothing if a job with this id has been done. Without --issued, the cluster remembers the id for good."`
	IssuedFlag
}

// IssuedFlag dates a Once id.
type IssuedFlag struct {
	Issued *issued `placeholder:"TIME" help:"When the job was made, such as 2027-01-05T09:00:00Z, and the same in every repeat. The cluster then forgets the id after its retention. A repeat that comes later exits with 66, and does nothing."`
}

// issued is a time with its zone. Unlike a moment it cannot be relative, since each repeat would then give another.
type issued struct{ time.Time }

func (t *issued) UnmarshalText(text []byte) error {
	if t.Time.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is not a time with its zone, such as 2027-01-05T09:00:00Z", text)
	}
	return nil
}

// Validate is called by kong.
func (f OnceFlags) Validate() error {
	if f.Issued != nil && f.Once == nil {
		return errors.New("--issued dates the id of --once, and there is none")
	}
	return nil
}

func (f IssuedFlag) dated(id verbatim) lockledger.Lock {
	if f.Issued == nil {
		return lockledger.Once(string(id))
	}
	return lockledger.Once(string(id)).Issued(f.Issued.Time)
}

// locks returns the id, if there is one.
func (f OnceFlags) locks() []lockledger.Lock {
	if f.Once == nil {
		return nil
	}
	return []lockledger.Lock{f.dated(*f.Once)}
}

// repeated reports a job that is too old, was called off or has failed, and returns its exit status. For any other error it returns nil.
func (IssuedFlag) repeated(err error) error {
	switch {
	case errors.Is(err, lockledger.ErrTooOld):
		return exitWith(exitTooOld, fmt.Errorf("%w; nothing was done now, and only your own records can show whether it was done before", err))
	case errors.Is(err, lockledger.ErrCalledOff):
		return exitWith(exitCalledOff, err)
	case errors.Is(err, lockledger.ErrJobFailed):
		return exitWith(exitJobFailed, fmt.Errorf("%w; to try again, give it a new id", err))
	}
	return nil
}

// repeatOf is what put and delete report for a job that was done before.
type repeatOf struct {
	Name   string `json:"name"`
	Repeat bool   `json:"repeat"`
}

// unwritten ends put, add or delete after an error. A repeat of a saved job succeeds, and calls report.
func (f OnceFlags) unwritten(err error, report func() error) error {
	switch {
	case errors.Is(err, lockledger.ErrAlreadyCommitted):
		fmt.Fprintf(os.Stderr, "lockledger: %q has been done already\n", *f.Once)
		return reportWrite(report)
	case errors.Is(err, lockledger.ErrCondition):
		return exitWith(exitRefused, err)
	}
	if status := f.repeated(err); status != nil {
		return status
	}
	return err
}
