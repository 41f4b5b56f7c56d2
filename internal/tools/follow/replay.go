package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Replay applies a Source to a ledger with every check that a witness makes.
// Reading and signatures run ahead of it on other cores.
type Replay struct {
	Ledger *ledger.Ledger
	// Forged is the first Step.Forged so far.
	Forged *Fault

	file    *cluster.File
	shard   uint16
	start   uint64
	ahead   chan *checked
	stop    context.CancelFunc
	current *checked
	next    int
	dater   *dater
	lead    lead
}

type checked struct {
	*Stretch
	err    error
	faults []error // by batch
	dates  []dated // likewise
	done   chan struct{}
}

// Step is one batch that has been applied.
type Step struct {
	*replica.Batch
	When
	File    *cluster.File  // of the batch's epoch
	Ledger  *ledger.Ledger // which stands after the batch until the next step
	Result  *ledger.Result // valid until the next step
	Stretch *Stretch
	Offset  int // of the batch in the stretch
	// Forged is set if a frame's signature is false. Witnesses took it on its worker's
	// MAC, so it is part of the log and the replay goes on. The batch is a proof.
	Forged *Fault

	lead time.Duration
}

// EndsStretch reports whether the batch has a certificate of its own at hand.
func (s *Step) EndsStretch() bool { return s.Offset == len(s.Stretch.Batches)-1 }

// Past reports whether the log has passed a time for good, even if each long
// step that its clocks have made in this replay is an error that will be put right.
func (s *Step) Past(t time.Time) bool { return !s.Earliest.Add(-s.lead).Before(t) }

// NewReplay starts reading source, which must continue from l's tip.
func NewReplay(ctx context.Context, file *cluster.File, shard uint16, l *ledger.Ledger, source Source) *Replay {
	ctx, stop := context.WithCancel(ctx)
	r := &Replay{Ledger: l, file: file, shard: shard, start: l.Tip().Index, stop: stop, ahead: make(chan *checked, min(runtime.GOMAXPROCS(0), 8))}
	r.dater, r.lead.last = newDater(l.LastCertified()), l.LastCertified()
	go func() {
		defer close(r.ahead)
		for {
			s, err := source.Next(ctx)
			c := &checked{Stretch: s, err: err, done: make(chan struct{})}
			go c.check(file, shard)
			r.ahead <- c
			if err != nil {
				return
			}
		}
	}()
	return r
}

func (c *checked) check(file *cluster.File, shard uint16) {
	defer close(c.done)
	if c.err == nil {
		c.err = c.Authentic(file, shard)
	}
	if c.err == nil {
		file = c.Under(file)
		for _, b := range c.Batches {
			c.faults = append(c.faults, verify.Batch(file, &b.Header, b.Parsed))
		}
	}
}

// Close returns once the source is no longer in use.
func (r *Replay) Close() {
	r.stop()
	for c := range r.ahead {
		<-c.done
	}
}

// upcoming returns the stretch that has the next batch.
func (r *Replay) upcoming() *checked {
	if r.current == nil || r.current.err == nil && r.next == len(r.current.Batches) {
		r.current, r.next = <-r.ahead, 0
		if <-r.current.done; r.current.err == nil {
			r.file = r.current.Under(r.file)
			r.Ledger.Learn(r.file)
			r.current.dates = r.dater.date(r.current.Stretch, quorumsOf(r.file, r.shard))
		}
		// A saved state may lie inside a stretch.
		for c := r.current; c.err == nil && r.next+1 < len(c.Batches) && c.Batches[r.next].Header.Index <= r.start; {
			r.next++
		}
	}
	return r.current
}

// settling returns the batch whose certificate the next one logs, or zero.
func (r *Replay) settling() uint64 {
	if c := r.upcoming(); c.err == nil && c.Batches[r.next].Parsed.Settles != nil {
		return c.Batches[r.next].Parsed.Settles.Position.Index
	}
	return 0
}

// Step applies the next batch. If that is certified and yet breaks the rules,
// the error is a *Fault, and the step holds what the rules give for its body if
// they give anything. After any other error the replay is over.
func (r *Replay) Step() (*Step, error) {
	c := r.upcoming()
	if c.err != nil {
		return nil, c.err
	}
	b := c.Batches[r.next]
	if tip := r.Ledger.Tip(); b.Header.Prev != tip.Hash {
		c.err = fmt.Errorf("batch %d does not follow batch %d, where the replay stands", b.Header.Index, tip.Index)
		return nil, c.err
	}
	when, broken := c.dates[r.next], c.faults[r.next]
	if verify.Unjudged(broken) {
		c.err = fmt.Errorf("batch %d: %w", b.Header.Index, broken)
		return nil, c.err
	}
	r.lead.add(when.earliest)
	step := &Step{Batch: b, When: when.when(), File: r.file.At(b.Header.Epoch), Ledger: r.Ledger, Stretch: c.Stretch, Offset: r.next, lead: time.Duration(r.lead.ahead)}
	if errors.Is(broken, verify.ErrFrame) {
		step.Forged, broken = newFault(r.file, b, broken), nil
		r.Forged = cmp.Or(r.Forged, step.Forged)
	}
	stateless := broken != nil
	if !stateless {
		step.Result, broken = r.Ledger.Replay(&b.Header, b.Parsed)
		if broken == nil {
			r.next++
			return step, nil
		}
	}
	if errors.Is(broken, ledger.ErrRoot) && r.Ledger.IsOutline() {
		c.err = ErrNeedsValues
		return nil, c.err
	}
	fault := newFault(r.file, b, broken)
	if !stateless {
		fault.State = r.start
	}
	if !errors.Is(broken, ledger.ErrRoot) {
		c.err = fault
		return nil, fault
	}
	step.Result, c.err = r.Ledger.ExtendUnder(b.Header.Rules, b.Parsed, func(*ledger.Result) (wire.Position, error) { return b.Position, nil })
	if c.err != nil {
		return nil, fault
	}
	fault.explain(r.Ledger, b.Parsed, step.Result)
	r.next++
	return step, fault
}

// To applies the batches up to index and no further.
func (r *Replay) To(index uint64) error {
	for r.Ledger.Tip().Index < index {
		if _, err := r.Step(); err != nil {
			return err
		}
	}
	return nil
}
