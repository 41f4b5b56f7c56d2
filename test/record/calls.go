package main

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	ll "github.com/lockledger/lockledger"
)

// This file makes each kind of call, and writes down its steps.

var errMine = errors.New("the function failed")

// class names every error of the manual that err matches.
func class(err error) string {
	if err == nil {
		return "ok"
	}
	if errors.Is(err, ll.ErrFrozen) && errors.Is(err, ll.ErrUnavailable) && !errors.Is(err, ll.ErrUnknownOutcome) {
		return "frozen"
	}
	var is []string
	for _, e := range []struct {
		name string
		err  error
	}{
		{"unknown", ll.ErrUnknownOutcome}, {"busy", ll.ErrBusy}, {"lost", ll.ErrLost}, {"unavailable", ll.ErrUnavailable},
		{"toolarge", ll.ErrTooLarge}, {"full", ll.ErrFull}, {"denied", ll.ErrDenied}, {"already", ll.ErrAlreadyCommitted},
		{"condition", ll.ErrCondition}, {"reused", ll.ErrIDReused}, {"calledoff", ll.ErrCalledOff}, {"failed", ll.ErrJobFailed},
		{"tooold", ll.ErrTooOld}, {"gap", ll.ErrGap}, {"skipped", ll.ErrSkipped}, {"invalid", ll.ErrInvalid}, {"closed", ll.ErrClosed},
		{"ctx", context.Canceled}, {"ctx", context.DeadlineExceeded}, {"mine", errMine},
	} {
		if errors.Is(err, e.err) {
			is = append(is, e.name)
		}
	}
	if is == nil {
		return "other"
	}
	return strings.Join(is, "+")
}

// begin writes a call down before it is made, and returns its context.
func (w *worker) begin(o *Op) (ctx context.Context, cancel func()) {
	ctx, cancel, o.Deadline = w.ctx()
	o.Call = now()
	emit(o)
	return ctx, cancel
}

func (o *Op) returned(err error) {
	if o.Got, o.Err = now(), class(err); err != nil {
		o.Msg = err.Error()
	}
}

func (k *Key) see(f found) {
	if k.Val, k.Next = show(f.value), f.next; f.version != nil {
		k.Seen, k.Shown, k.Ver = true, f.version, *f.version
	}
	if k.Ver >= unwritten {
		k.Ver = 0
	}
	if f.token != nil {
		k.Token, k.HasToken = *f.token, true
	}
}

// see notes an answer's records, and keeps their versions for later conditions.
func (w *worker) see(o *Op, r result) {
	for i := range o.Keys {
		k := &o.Keys[i]
		if k.see(r.found(k)); k.Seen && k.Name != o.Marker {
			w.versions.Store(k.Name, *k.Shown)
		}
	}
}

// saveProof keeps a few for `lockledger verify`, and more of those that have waited.
func (w *worker) saveProof(o *Op, r result) {
	if w.r.IntN(1500) == 0 || o.Got-o.Call > sec && w.r.IntN(30) == 0 {
		proof := r.Proof()
		o.Proof = len(proof)
		insist(os.WriteFile(w.dir+"/proofs/"+o.ID+".proof", proof, 0o600))
	}
}

func (w *worker) acquire(o *Op) {
	defer emit(o)
	ctx, cancel := w.begin(o)
	g, err := w.c.acquire(ctx, o)
	o.returned(err)
	if cancel(); err != nil {
		return
	}
	w.see(o, g)
	w.hold(o, g)
	ctx, cancel, o.EndDeadline = w.ctx()
	defer cancel()
	if o.How = "release"; w.r.IntN(5) > 0 {
		o.How = "commit"
		if w.write(o, g); o.Once != "" && w.r.IntN(8) == 0 {
			o.How = "markfailed"
		}
	}
	o.End = now()
	emit(o)
	err = g.end(ctx, o.How)
	if o.Ended, o.EndErr = now(), class(err); err != nil {
		o.Msg += err.Error()
	}
	w.saveProof(o, g)
}

// hold keeps a grant for a while, and notes how long it claims to last. Half of all holders go on after it is lost.
func (w *worker) hold(o *Op, g grant) {
	stubborn := w.r.IntN(2) == 0
	for end := now() + int64(w.holdFor()); ; {
		t := now()
		if left := g.Remaining(); left > 0 {
			o.Valid, o.Until = t, max(o.Until, t+int64(left))
			if o.LostAt != 0 {
				o.Msg = "REVIVED"
			}
		} else if o.LostAt == 0 {
			o.LostAt = now()
		}
		if t >= end || o.LostAt != 0 && !stubborn {
			return
		}
		emit(o)
		time.Sleep(time.Duration(min(end-t, 50*ms)))
	}
}

func (w *worker) update(o *Op) {
	o.Early = w.early
	ctx, cancel := w.begin(o)
	defer cancel()
	defer func() {
		if p := recover(); p == any(errMine) {
			o.returned(errMine)
		} else if p != nil {
			panic(p)
		}
		emit(o)
	}()
	runs := 0
	o.returned(w.c.update(ctx, o, func(tx view) error {
		runs++
		return w.run(o, runs, tx)
	}))
}

// run is one run of an Update's function. A few fail or panic after they have set their values.
func (w *worker) run(update *Op, nth int, tx view) error {
	o := w.op("run")
	o.Parent, o.Nth, o.Call, o.Got, o.Err = update.ID, nth, update.Call, now(), "ok"
	o.Once, o.Date, o.Variant, o.Marker = update.Once, update.Date, update.Variant, update.Marker
	for _, k := range update.Keys {
		k.see(tx.found(&k))
		o.Keys = append(o.Keys, k)
	}
	time.Sleep(min(w.holdFor(), 3*time.Second))
	w.write(o, tx)
	o.How, o.End = "commit", now()
	if n := w.r.IntN(30); n == 0 {
		o.How = "fail"
	} else if n == 1 && !o.Wrapped {
		o.How = "panic"
	}
	switch emit(o); o.How {
	case "fail":
		return errMine
	case "panic":
		panic(errMine)
	}
	return nil
}

func (w *worker) read(o *Op) {
	ctx, cancel := w.begin(o)
	defer cancel()
	r, err := w.c.read(ctx, o)
	if o.returned(err); err == nil {
		w.see(o, r)
		w.saveProof(o, r)
	} else if o.Err == "denied" {
		w.replaceEvicted(w.c)
	}
	emit(o)
}

func (w *worker) apply(o *Op) {
	ctx, cancel := w.begin(o)
	defer cancel()
	r, err := w.c.apply(ctx, o)
	w.applied(o, r, err)
}

func (w *worker) applied(o *Op, r result, err error) {
	if o.returned(err); err == nil {
		if w.see(o, r); !o.Keys[0].Seen {
			o.Err = "saved"
		}
		w.saveProof(o, r)
	} else if why, is := errors.AsType[*ll.ConditionError](err); is {
		o.How = "refused"
		for i := range o.Keys {
			if k := &o.Keys[i]; k.Name == why.Name {
				k.see(found{value: why.Value, version: &why.Version})
			}
		}
	}
	emit(o)
}

func (w *worker) callOff(o *Op) {
	ctx, cancel := w.begin(o)
	defer cancel()
	o.returned(w.c.callOff(ctx, o))
	emit(o)
}

func (w *worker) list(prefix string) {
	c, native := w.c.caller.(goCaller)
	if w.walled || !native {
		return
	}
	o := w.op("list")
	o.Prefix = prefix
	ctx, cancel := w.begin(o)
	defer cancel()
	o.returned(listInto(ctx, c.Client, o))
	emit(o)
}

func listInto(ctx context.Context, c *ll.Client, o *Op) error {
	for name, err := range c.List(ctx, o.Prefix) {
		if err != nil {
			o.Names = nil
			return err
		}
		if !foreign(name) {
			o.Names = append(o.Names, name)
		}
	}
	return nil
}
