package main

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	ll "github.com/lockledger/lockledger"
)

// A witness that hangs delays a watch by 3 s at most.
const watchSettles = 4 * time.Second

// watch writes each value down as a read that began with the loop. Once running has ended, nothing is written any more,
// so the last value must then be the present one.
func (l *loader) watch(running context.Context, c *ll.Client, name string) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var settled atomic.Bool
	leave := time.AfterFunc(rand.N(10*time.Second), cancel)
	defer context.AfterFunc(running, func() {
		leave.Stop()
		time.AfterFunc(watchSettles, func() { settled.Store(true); cancel() })
	})()
	began := now()
	var last *Op
	for write, err := range c.Watch(ctx, name) {
		if err != nil {
			if last != nil && settled.Load() {
				emit(&Op{ID: l.id(), Kind: "watch", Call: now(), Got: now(), Err: "ok", Keys: last.Keys})
			} else if ctx.Err() == nil && !oneOf(class(err), "unavailable frozen") {
				emit(&Op{ID: l.id(), Kind: "broke", Call: began, Got: now(), Err: class(err), Msg: err.Error()})
			}
			return
		}
		o := &Op{ID: l.id(), Kind: "watch", Call: began, Got: now(), Err: "ok", Keys: []Key{{Name: name, Seen: true, Ver: write.Version, Val: show(write.New)}}}
		if last != nil {
			o.Parent, o.Keys[0].Old = last.ID, show(write.Old)
		}
		emit(o)
		last = o
	}
}

// watches: each value of a watch follows the one before.
func (c *checker) watches() {
	for _, o := range c.ops {
		if o.Kind != "watch" || o.Parent == "" {
			continue
		}
		if k, before := o.Keys[0], c.byID[o.Parent].Keys[0]; k.Old != before.Val || k.Seen && before.Seen && k.Ver <= before.Ver {
			c.bad("a watch repeats or goes back", "%v %s: v%d after v%d", o, k.Name, k.Ver, before.Ver)
		}
	}
}
