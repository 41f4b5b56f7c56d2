package main

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	ll "github.com/lockledger/lockledger"
)

// sweep ends a run. It reads every record that any call has named, lists all names, and reads the whole feed once more.
func sweep(dir, profile string) {
	ops, named := readOps(dir), map[string]bool{}
	for _, o := range ops {
		for _, k := range o.Keys {
			named[k.Name] = true
		}
	}
	recordTo(dir + "/sweep.rec")
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	c := must(ll.Open(ctx, profile))
	defer c.Close()
	w := &worker{loader: &loader{name: "sweep", dir: dir}, r: rand.New(rand.NewPCG(1, 1)), c: &client{caller: goCaller{c}, name: "sweep"}}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(named)), 2000) {
		o := w.op("read")
		for _, name := range names {
			o.Keys = append(o.Keys, Key{Name: name})
		}
		o.Call = now()
		r := must(w.c.read(ctx, o))
		o.returned(nil)
		w.see(o, r)
		emit(o)
	}
	o := w.op("list")
	o.Call = now()
	insist(listInto(ctx, c, o))
	o.returned(nil)
	emit(o)
	if i := slices.IndexFunc(ops, func(o *Op) bool { return o.Kind == "stream" && oneOf(o.How, "long short") }); i >= 0 {
		o := &Op{ID: w.id(), Kind: "stream", How: "again", Call: ops[i].Call, Got: ops[i].Got, Cursor: ops[i].Cursor}
		o.Client = o.ID
		emit(o)
		(&stream{loader: w.loader, c: c, name: o.ID, at: o.Cursor}).finish(ctx)
		insist(ctx.Err())
	}
}
