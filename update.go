package lockledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A job that loses its locks this often will not be helped by another try.
const maxAttempts = 10

// Update runs f under the locks and commits what it has Set. If f returns an
// error or panics, nothing is written, not even a [Once] id, and the locks go back.
//
// It calls f only once the witnesses have certified the grant, unless the client has [WithEarlyCommits].
//
// It starts again if the grant is lost, so f may run more than once and must have no
// side effects. With a Once id it also starts again after [ErrUnknownOutcome], and
// then gives [ErrAlreadyCommitted] if that commit, or another with the id, was saved.
// If it cannot find that out, as when the id has become too old, it gives ErrUnknownOutcome.
//
// Update returns the error of f. If that holds another call's answer about its own job, such as
// ErrAlreadyCommitted, the result does not match that answer, since it says nothing about this job.
// Once ids with no record give [ErrInvalid]; see [Client.CallOff] and [Grant.MarkDone].
//
// It runs f at most 10 times, and not again once f has run past [WithMaxHold].
func (c *Client) Update(ctx context.Context, f func(*Tx) error, locks ...Lock) error {
	var ids *session.IDs
	if slices.ContainsFunc(locks, func(l Lock) bool { return l.once }) {
		wanted, err := claims(nil, locks, MaxRecords)
		if err == nil && onlyIDs(wanted) {
			err = errBareID
		} else if err == nil {
			ids, err = heldIDs(ctx, locks, wanted)
		}
		if err != nil {
			return c.observed("acquire", c.begin(), err)
		}
	}
	early := c.earlyCommits
	attempt := func() (stage, error) {
		began := c.begin()
		g, err := c.newGrant(wire.Acquire, locks)
		if err == nil {
			if g.request.IDs = ids; early {
				g.wantEarly()
			}
			early, err = false, g.take(ctx)
		}
		if err != nil {
			return atAcquire, c.observed("acquire", began, err)
		}
		if e := g.offered(); e != nil {
			return e.update(ctx, f, began)
		}
		g.handOver(began)
		return g.update(ctx, f)
	}
	return repeat(ctx, ids != nil, func() (stage, error) {
		at, err := attempt()
		if at != atFunction {
			err = c.forAllIDs(ctx, wire.Acquire, ids, 0, err) // here, since only the whole answer can end a doubt
		}
		return at, err
	})
}

// update runs Update's function under a certified grant, which it ends.
func (g *Grant) update(ctx context.Context, f func(*Tx) error) (stage, error) {
	tx, ok := &Tx{grant: g}, false
	defer func() {
		if !ok {
			g.drop()
		}
	}()
	if err := tx.run(f); err != nil {
		return atFunction, err
	}
	ok = true
	return atCommit, tx.commit(ctx)
}

// stage is where an attempt at a job has ended.
type stage int

const (
	atAcquire stage = iota
	atFunction
	atCommit
)

// repeat makes attempts for as long as that is safe. After an unknown outcome it is safe only with a Once id.
func repeat(ctx context.Context, hasID bool, attempt func() (stage, error)) error {
	var doubt error // the outcome of a commit that may have been saved
	for n := 1; ; n++ {
		at, err := attempt()
		switch {
		case at == atFunction || endsJob(err):
			return err
		case errors.Is(err, ErrUnknownOutcome):
			doubt = err
		case at == atCommit:
			doubt = nil // the id was free under its lock, so no earlier commit was saved or still can be
		}
		again := hasID && errors.Is(err, ErrUnknownOutcome) || errors.Is(err, ErrLost) && !errors.Is(err, errHeldTooLong)
		if !again || n == maxAttempts || ctx.Err() != nil {
			return cmp.Or(doubt, err) // any other error, such as ErrTooOld, would say that nothing was written
		}
	}
}

// Tx is one run of [Client.Update]'s function, and is not for several goroutines
// at once. Its methods panic on a record that is not among the locks. If the function
// recovers from that, Update gives [ErrInvalid] and writes nothing.
type Tx struct {
	grant  *Grant
	writes map[string]txWrite
	blind  string // a record that was Set twice with no read in between
	over   bool
}

type txWrite struct {
	wire.Write
	read bool
}

func (tx *Tx) run(f func(*Tx) error) error {
	defer func() { tx.over = true }()
	if err := f(tx); err != nil {
		return fromFunction(err)
	}
	if tx.blind != "" {
		return fmt.Errorf("%w: %q has been Set twice and not read in between, so one change would be lost", ErrInvalid, tx.blind)
	}
	return nil
}

// draft gives the run's writes to its grant.
func (tx *Tx) draft() {
	for name, w := range tx.writes {
		tx.grant.change(name, w.Write)
	}
}

func (tx *Tx) commit(ctx context.Context) error {
	tx.draft()
	err := tx.grant.Commit(ctx)
	if errors.Is(err, ErrTooLarge) || errors.Is(err, ErrInvalid) {
		tx.grant.drop() // these leave the locks held
	}
	return err
}

// Value returns a copy of the record's value, as this run has last Set it or else
// as it was granted. It is nil if the record has none.
func (tx *Tx) Value(name string) []byte {
	w, set := tx.writes[name]
	if !set {
		return tx.grant.Value(name)
	}
	tx.writes[name] = txWrite{w.Write, true}
	return valueOf(job.State{HasValue: !w.Delete, Value: w.Value})
}

// Set gives a record its new value, and copies it. It panics if the record is held shared.
//
// To change a record again, read it again: then a transfer whose payer is its payee
// comes out right. After two Sets with no Value in between, Update gives [ErrInvalid].
func (tx *Tx) Set(name string, value []byte) { tx.change(name, wire.Write{Value: bytes.Clone(value)}) }

// Delete is Set for no value.
func (tx *Tx) Delete(name string) { tx.change(name, wire.Write{Delete: true}) }

func (tx *Tx) change(name string, write wire.Write) {
	tx.grant.writable(name)
	if tx.over {
		panic(fmt.Sprintf("lockledger: %q is set after Update's function has returned", name))
	}
	if w, set := tx.writes[name]; set && !w.read {
		tx.blind = name
	}
	if tx.writes == nil {
		tx.writes = map[string]txWrite{}
	}
	tx.writes[name] = txWrite{Write: write}
}

// Version is as [Grant.Version].
func (tx *Tx) Version(name string) uint64 { return tx.grant.Version(name) }
