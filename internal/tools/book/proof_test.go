package book

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file forges answers as their maker could.

func TestNoLineCanBeAlteredOrLeftOutUnnoticed(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	name, other := b.name("acct/", 0), b.name("other/", 0)
	for n := range 6 {
		b.decide(b.name(fmt.Sprint(wire.OncePrefix, n, "-"), 0)[1:], name, other)
	}
	r := &Reader{Archive: b.archive()}
	q := books.Question{Name: name, Period: books.Period{From: b.posted[name][2].time, To: b.posted[name][4].time + 1}, Around: true}
	var encoded [][]byte // versions 2 to 6
	_, err := r.Statement(t.Context(), q, func(l *books.Line) error { encoded = append(encoded, codec.Append(nil, l)); return nil })
	check(t, err)

	const fails, whole, noStart, noEnd, borderline = "fails", "true true 0", "false true 0", "true false 0", "true true 1"
	type lines = []*books.Line
	for forgery, c := range map[string]struct {
		want  string
		forge func(lines) lines
	}{
		"none":                                  {whole, func(l lines) lines { return l }},
		"a new value":                           {fails, func(l lines) lines { l[2].New, l[3].Old = []byte("9"), []byte("9"); return l }},
		"an old value":                          {fails, func(l lines) lines { l[1].Old = []byte("9"); return l }},
		"a deletion":                            {fails, func(l lines) lines { l[4].New = nil; return l }},
		"a version":                             {fails, func(l lines) lines { l[3].Entry.After.Version--; return slices.Delete(l, 2, 3)[:3] }},
		"an id":                                 {fails, func(l lines) lines { l[2].Spent[0].Name = append(l[2].Spent[0].Name[:1:1], "other"...); return l }},
		"another commit's id":                   {fails, func(l lines) lines { l[2].Spent = l[1].Spent; return l }},
		"an id without a proof":                 {fails, func(l lines) lines { l[2].Elsewhere = [][]byte{l[1].Spent[0].Name}; return l }},
		"a certificate's time":                  {fails, func(l lines) lines { l[2].Seal.Certificate.Signers[0].Seen++; return l }},
		"another certificate":                   {fails, func(l lines) lines { l[2].Seal.Certificate = l[3].Seal.Certificate; return l }},
		"a later batch's time":                  {fails, func(l lines) lines { l[3].Seal.Earlier = &l[4].Seal; return l[:4] }},
		"a line is left out":                    {fails, func(l lines) lines { return slices.Delete(l, 2, 3) }},
		"a line is repeated":                    {fails, func(l lines) lines { return slices.Insert(l, 2, l[2]) }},
		"the first are left out":                {noStart, func(l lines) lines { return l[2:] }},
		"the last are left out":                 {noEnd, func(l lines) lines { return l[:3] }},
		"the first is dated before the period":  {"false true 1", func(l lines) lines { l[1].When = l[0].When; return l[1:] }},
		"the last is dated after the period":    {"true false 1", func(l lines) lines { l[3].When = l[4].When; return l[:4] }},
		"the middle one is dated before it all": {borderline, func(l lines) lines { l[2].When = l[0].When; return l }},
	} {
		var all lines
		for _, line := range encoded {
			all = append(all, new(books.Line))
			check(t, codec.Decode(slices.Clone(line), all[len(all)-1]))
		}
		s, got := &books.Statement{File: b.File, Name: []byte(name), Period: q.Period}, ""
		for _, l := range c.forge(all) {
			if s.Add(l) != nil {
				got = fails
			}
		}
		if got == "" {
			got = fmt.Sprint(s.Opens, s.Closes(), s.Borderline)
		}
		if got != c.want {
			t.Errorf("%s: %s, and not %s", forgery, got, c.want)
		}
	}

	job := func(n int) *books.Job {
		jobs, _, err := r.Jobs(t.Context(), b.posted[name][n].once, true)
		check(t, err)
		return &jobs[0]
	}
	for forgery, forge := range map[string]func(*books.Job){
		"an ending":            func(j *books.Job) { j.Spent.New = wire.CallOff[:] },
		"an old value":         func(j *books.Job) { j.Writes[0].Old = []byte("9") },
		"another job's write":  func(j *books.Job) { j.Writes[1], j.Before = job(2).Writes[1], nil },
		"an older write":       func(j *books.Job) { j.Writes[0].Old, j.Before[0] = job(1).Writes[0].New, job(1).Writes[0] },
		"a write that's twice": func(j *books.Job) { j.Writes[1], j.Before = j.Writes[0], nil },
	} {
		j := job(3)
		if forge(j); !func() bool { _, err := j.Check(b.File); return err != nil }() {
			t.Errorf("a job verifies with %s", forgery)
		}
	}
}
