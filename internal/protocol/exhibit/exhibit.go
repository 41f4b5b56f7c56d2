// Package exhibit is the file that shows an outsider one job's times and order, and no value.
package exhibit

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	magic = "lockledger/2/exhibit\n"
	// This one marks an exhibit that has Times, Outlines, Withheld or Memos.
	datedMagic = "lockledger/3/exhibit\n"
)

// Is reports whether a file is marked as an exhibit.
func Is(b []byte) bool {
	return bytes.HasPrefix(b, []byte(magic)) || bytes.HasPrefix(b, []byte(datedMagic))
}

// Exhibit has the certified parts in which a job took a step, or its worker reported on one.
type Exhibit struct {
	Cluster sig.Hash
	Job     []byte // the record of its Once id
	Parts   []Part // in the order of the log
	// Times say when the witnesses saw the parts' batches, and when they signed. A certificate gives only the first.
	Times []wire.Times
	// Outlines show, where those are too few, that the log had no earlier certificate. Where they leave its time open, one shows the batch that logs it.
	Outlines []wire.Outline
	// Withheld are the batches whose outlines would hold values. That is the maker's word, so their steps get no time at all.
	Withheld []uint64
	// Memos are the values that the id had, which say how its job ended. They hold only digests of the job.
	Memos [][]byte
}

// Part is a session's share of a batch, cut down to the job.
type Part struct {
	Stamp wire.Stamp
	Root  sig.Hash // of its items
	Path  merkle.Path
	// Headers lead from its batch to the one that the Certificate is for.
	Headers     []wire.Header
	Certificate wire.Certificate
	// Frames end with the one that the Stamp names, unless there is none. They may begin in an earlier part, to cover its light frames.
	Frames  []wire.Excerpt
	Entries []Entry
}

// Entry is one of the job's, with its record's name.
type Entry struct {
	wire.Entry
	Name  []byte
	Value sig.Hash
	Path  merkle.WidePath
}

// Code implements codec.Format.
func (e *Exhibit) Code(c *codec.Coder) {
	start := []byte(magic)
	if e.hasPreface() {
		start = []byte(datedMagic)
	}
	c.Fixed(start)
	c.Require(Is(start), "not an exhibit")
	c.Fixed(e.Cluster[:])
	if string(start) == magic {
		wire.CodeName(c, &e.Job)
	} else {
		c.Nested(e.codePreface)
	}
	codec.List(c, &e.Parts, (*Part).code)
}

func (e *Exhibit) codePreface(c *codec.Coder) {
	wire.CodeName(c, &e.Job)
	codec.List(c, &e.Times, (*wire.Times).Code)
	codec.List(c, &e.Outlines, (*wire.Outline).Code)
	// Empty lists at the end are left out.
	if c.Reading() && len(c.Rest()) > 0 || len(e.Withheld)+len(e.Memos) > 0 {
		codec.U64s(c, &e.Withheld)
		c.Require(len(e.Withheld) > 0 || len(c.Rest()) > 0, "an empty list of withheld times")
	}
	if c.Reading() && len(c.Rest()) > 0 || len(e.Memos) > 0 {
		c.ByteLists(&e.Memos)
		c.Require(len(e.Memos) > 0, "an empty list of memos")
	}
	c.Require(e.hasPreface(), "an empty preface")
}

func (e *Exhibit) hasPreface() bool {
	return len(e.Times)+len(e.Outlines)+len(e.Withheld)+len(e.Memos) > 0
}

func (p *Part) code(c *codec.Coder) {
	p.Stamp.Code(c)
	c.Fixed(p.Root[:])
	wire.CodePath(c, &p.Path)
	codec.List(c, &p.Headers, (*wire.Header).Code)
	c.Require(len(p.Headers) > 0, "no header")
	p.Certificate.Code(c)
	codec.List(c, &p.Frames, (*wire.Excerpt).Code)
	codec.List(c, &p.Entries, func(e *Entry, c *codec.Coder) {
		e.Code(c)
		wire.CodeName(c, &e.Name)
		c.Fixed(e.Value[:])
		wire.CodeWidePath(c, &e.Path)
	})
}

func (p *Part) check(f *cluster.File) error {
	for i := range p.Headers { // first, since their rules may be unknown
		if err := verify.Logged(f, &p.Headers[i]); err != nil {
			return err
		}
	}
	if p.Path.Root(p.Stamp.PartHash(p.Root)) != p.Headers[0].Root {
		return verify.ErrRoot
	}
	for i := range p.Frames {
		if head := &p.Frames[i].Head; i > 0 && !head.Follows(&p.Frames[i-1].Head) || i == len(p.Frames)-1 && head.Digest() != p.Stamp.Digest {
			return errors.New("a frame is not the one that was stamped")
		}
	}
	for i := range p.Entries {
		if e := &p.Entries[i]; e.Path.Root(e.Hash()) != p.Root || wire.ContentHash(e.Name, e.Value) != e.After.Content {
			return errors.New("an entry is not the one that was certified")
		}
		if i > 0 && p.Entries[i-1].Path.Compare(p.Entries[i].Path) >= 0 {
			return errors.New("an entry is repeated, or out of its order")
		}
	}
	return verify.Chain(f, p.Headers, &p.Certificate)
}

// covered returns the frames up to the last that needed its worker's signature. A gateway could have forged those after it.
func (p *Part) covered() []wire.Excerpt {
	frames := p.Frames
	for len(frames) > 0 && frames[len(frames)-1].Head.Light {
		frames = frames[:len(frames)-1]
	}
	return frames
}

// compare gives the order of the log.
func (p *Part) compare(o *Part) int {
	return cmp.Or(cmp.Compare(p.Headers[0].Index, o.Headers[0].Index), p.Path.Compare(o.Path))
}

// Check returns what an exhibit's bytes prove, with nothing but the cluster file.
func Check(f *cluster.File, b []byte) (*Job, error) {
	e := new(Exhibit)
	if err := codec.Decode(b, e); err != nil {
		return nil, err
	}
	if e.Cluster != f.ID {
		return nil, verify.ErrCluster
	}
	for i := range e.Parts {
		p := &e.Parts[i]
		if err := p.check(f); err != nil {
			return nil, err
		}
		if p.Headers[0].Shard != f.ShardOf(e.Job) || i > 0 && e.Parts[i-1].compare(p) >= 0 {
			return nil, errors.New("its parts are repeated, or not in the order of the job's shard")
		}
	}
	for i := range e.Times {
		if t := &e.Times[i]; t.Shard != f.ShardOf(e.Job) || !verify.Times(f, t) {
			return nil, errors.New("no witness signed its times")
		}
	}
	return e.read(f)
}
