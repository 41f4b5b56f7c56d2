// Package trace records what one process does and when, for internal/lab/timeline to join with the others' records.
// It is off unless Start has been called.
package trace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// Variable names the directory that the program's processes write their traces to.
const Variable = "LOCKLEDGER_TRACE"

// Suffix ends the name of each trace.
const Suffix = ".trace"

// Kind says what an Event's Values are. Times are Unix nanoseconds.
type Kind int64

// The kinds of event.
const (
	Reached   Kind = iota // batch, core.Stage, nanoseconds that the stage counts
	Came                  // batch, Message, the witness of a countersignature
	Left                  // likewise
	Wrote                 // the last batch in a write of the log, when that began, bytes
	Saved                 // bytes of a checkpoint or a supplement
	SlowDisk              // DiskCall, when it began
	Paused                // since when the process has not run
	Phase                 // of a benchmark: its number, when it ends, grants a second
	Transfer              // when it was due, called and granted; the batches of its grant and its commit; 1 if it queued for a lock
	Used                  // see Usage
	Stolen                // nanoseconds that the host has taken from the machine, on Linux
	Collected             // when a garbage collection ended
	HandedOff
)

// Message is one that a round waits for.
type Message int64

// Those messages.
const (
	Proposal Message = iota
	Echo
	Header
	Countersignature
	Delivery
)

// DiskCall is a request to the file system.
type DiskCall int64

// Those requests.
const (
	Write DiskCall = iota
	Sync
	Flush
	Names // one that makes, shortens, renames or removes a file
)

// Event is one record of a trace, which has them in little-endian order.
type Event struct {
	At     int64
	Kind   Kind
	Values [8]int64
}

const (
	// A process looks this often whether it runs.
	beat = 5 * time.Millisecond
	// A beat that is this late, or a request to the disk that takes this long, is noted.
	slow = 10 * time.Millisecond
	// A trace is written, and the process's Usage noted, this often.
	writeEvery = 100 * time.Millisecond
)

var (
	on      bool
	mu      sync.Mutex
	pending []byte
)

// On reports whether events are recorded.
func On() bool { return on }

// Now is the time of an event, or zero if none is recorded.
func Now() int64 {
	if !on {
		return 0
	}
	return time.Now().UnixNano()
}

// Note records an event.
func Note(kind Kind, values ...int64) {
	if !on {
		return
	}
	e := Event{At: Now(), Kind: kind}
	copy(e.Values[:], values)
	mu.Lock()
	defer mu.Unlock()
	pending = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(pending, uint64(e.At)), uint64(kind))
	for _, v := range e.Values {
		pending = binary.LittleEndian.AppendUint64(pending, uint64(v))
	}
}

// Disk ends a request to the disk, which began at a time from Now.
func Disk(call DiskCall, began int64) {
	if Now()-began >= int64(slow) {
		Note(SlowDisk, int64(call), began)
	}
}

// Start records events in a new file in dir, until stop. It must precede all other goroutines' use of this package.
func Start(dir string) (stop func() error, err error) {
	host, _ := os.Hostname()
	f, err := os.Create(filepath.Join(dir, fmt.Sprintf("%s-%d%s", host, os.Getpid(), Suffix)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", Variable, err)
	}
	on = true
	go notePauses()
	stopping, stopped := make(chan struct{}), make(chan error)
	go func() { stopped <- errors.Join(write(f, stopping), f.Close()) }()
	return func() error {
		close(stopping)
		return <-stopped
	}, nil
}

func write(f *os.File, stopping <-chan struct{}) error {
	var full []byte
	for last := false; !last; {
		select {
		case <-stopping:
			last = true
		case <-time.After(writeEvery):
		}
		noteUsage()
		mu.Lock()
		full, pending = pending, full[:0]
		mu.Unlock()
		if _, err := f.Write(full); err != nil {
			return err
		}
	}
	return nil
}

func notePauses() {
	for {
		due := Now() + int64(beat)
		if time.Sleep(beat); Now()-due >= int64(slow) {
			Note(Paused, due)
		}
	}
}

// Read returns the events of one trace.
func Read(path string) ([]Event, error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	events := make([]Event, len(b)/binary.Size(Event{}))
	_, err = binary.Decode(b, binary.LittleEndian, events)
	return events, err
}
