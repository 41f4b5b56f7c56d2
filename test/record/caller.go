package main

import (
	"context"
	"time"

	ll "github.com/lockledger/lockledger"
)

// caller makes calls in one language. Each takes what it asks for from the Op, and leaves that as it is.
type caller interface {
	acquire(ctx context.Context, o *Op) (grant, error)
	update(ctx context.Context, o *Op, job func(view) error) error
	read(ctx context.Context, o *Op) (result, error)
	apply(ctx context.Context, o *Op) (result, error)
	callOff(ctx context.Context, o *Op) error
	close()
}

// found is what an answer says of a record. What it does not say is nil or zero.
type found struct {
	value          []byte
	version, token *uint64
	next           uint64
}

type result interface {
	found(k *Key) found
	Proof() []byte
}

type view interface {
	found(k *Key) found
	Set(name string, value []byte)
	Delete(name string)
}

type grant interface {
	view
	Proof() []byte
	Remaining() time.Duration
	end(ctx context.Context, how string) error
}

// goCaller is the Go client.
type goCaller struct{ *ll.Client }

var epoch int64 // the time of day at which now was zero

func timeOfDay(t int64) time.Time { return time.Unix(0, epoch+t).UTC() }

// id is the call's Once id, with its date if it has one.
func (o *Op) id() ll.Lock {
	if o.Date == 0 {
		return ll.Once(o.Once)
	}
	return ll.Once(o.Once).Issued(timeOfDay(o.Date))
}

func (o *Op) names() (names []string) {
	for _, k := range o.Keys {
		names = append(names, k.Name)
	}
	return names
}

func (o *Op) locks() (locks []ll.Lock) {
	for _, k := range o.Keys {
		if k.Exclusive {
			locks = append(locks, ll.Exclusive(k.Name))
		} else {
			locks = append(locks, ll.Shared(k.Name))
		}
	}
	if o.Once != "" {
		locks = append(locks, o.id())
	}
	return locks
}

func (o *Op) steps() (steps []ll.Step) {
	for _, k := range o.Keys {
		var c ll.Change
		switch k.Act {
		case "add":
			if c = ll.Add(k.Name, k.Amount); k.Amount%5 == 0 && o.Once == "" { // as two Adds, unless another language may deliver the same job
				c, steps = ll.Add(k.Name, k.Amount-1<<40), append(steps, ll.Add(k.Name, 1<<40))
			}
			if k.Floor != nil {
				c = c.AtLeast(*k.Floor)
			}
		case "put":
			c = ll.Put(k.Name, k.raw)
		default:
			c = ll.Delete(k.Name)
		}
		if k.IfExists {
			c = c.IfExists()
		}
		if k.IfVer != nil {
			c = c.IfVersion(max(*k.IfVer, k.Pin))
		}
		steps = append(steps, c)
	}
	if o.Once != "" {
		steps = append(steps, o.id())
	}
	return steps
}

func (c goCaller) acquire(ctx context.Context, o *Op) (grant, error) {
	call := c.Acquire
	if o.Kind == "try" {
		call = c.TryAcquire
	}
	g, err := call(ctx, o.locks()...)
	return goGrant{g}, err
}

func (c goCaller) update(ctx context.Context, o *Op, job func(view) error) error {
	return c.Update(ctx, func(tx *ll.Tx) error { return job(goTx{tx}) }, o.locks()...)
}

func (c goCaller) read(ctx context.Context, o *Op) (result, error) {
	if o.Kind == "read" {
		r, err := c.Read(ctx, o.names()...)
		return goResult{r}, err
	}
	if o.Kind == "peek" {
		r, err := c.Peek(ctx, o.Keys[0].Name)
		if err != nil {
			return nil, err
		}
		return records{o.Keys[0].Name: {value: r.Value(o.Keys[0].Name), version: new(r.Version(o.Keys[0].Name))}}, nil
	}
	values, err := c.Get(ctx, o.names()...)
	all := records{}
	for i, v := range values {
		all[o.Keys[i].Name] = found{value: v}
	}
	return all, err
}

func (c goCaller) apply(ctx context.Context, o *Op) (result, error) {
	r, err := c.Apply(ctx, o.steps()...)
	return goResult{r}, err
}

func (c goCaller) callOff(ctx context.Context, o *Op) error { return c.CallOff(ctx, o.id()) }

func (c goCaller) close() { c.Close() }

type goGrant struct{ *ll.Grant }

func (g goGrant) found(k *Key) found {
	f := found{value: g.Value(k.Name), version: new(g.Version(k.Name)), token: new(g.Token(k.Name))}
	if k.Exclusive {
		f.next = g.NextVersion(k.Name)
	}
	return f
}

func (g goGrant) end(ctx context.Context, how string) error {
	switch how {
	case "commit":
		return g.Commit(ctx)
	case "markfailed":
		return g.MarkFailed(ctx)
	}
	return g.Release(ctx)
}

type goTx struct{ *ll.Tx }

func (tx goTx) found(k *Key) found {
	return found{value: tx.Value(k.Name), version: new(tx.Version(k.Name))}
}

type goResult struct{ *ll.Result }

func (r goResult) found(k *Key) found {
	return found{value: r.Value(k.Name), version: new(r.Version(k.Name)), token: new(r.Token(k.Name))}
}

// records is an answer that has no proof.
type records map[string]found

func (r records) found(k *Key) found { return r[k.Name] }
func (records) Proof() []byte        { return nil }
