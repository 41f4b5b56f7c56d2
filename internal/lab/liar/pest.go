package liar

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// PestEvery is how often a Pest is meant to act.
	PestEvery = 20 * time.Millisecond
	// pestShort marks a pest's sessions, so that no liar takes one for its victim.
	pestShort wire.ShortID = 1
)

// Pest is a client key that tries to get an honest leader blamed, or to keep the witnesses from protecting others.
type Pest struct {
	Member *cluster.Member
	// Cited is a recent batch, and Record one that others use.
	Cited  uint64
	Record string
	// Victim is a session whose place at the witnesses it tries to take.
	Victim wire.Opener

	opener wire.Opener
	last   wire.Frame
	sent   int
}

// Act returns its next messages for the leader and for each witness. A witness may hang up on them.
func (p *Pest) Act(wall int64) (toLeader, toWitnesses []wire.Message) {
	relay := func(opener wire.Opener, frames ...wire.Frame) {
		toWitnesses = append(toWitnesses, &wire.Relay{Hello: wire.Hello{Session: opener.Session()}, Opener: opener, Frames: frames, Overdue: p.sent%3 == 0, Unlinked: true})
	}
	if p.last.Number == 0 {
		credential := &p.Member.Credential
		p.last = wire.Frame{Number: 1, Sent: wall, Start: &wire.Start{
			Cluster: p.Member.File.ID, Short: pestShort, Cited: p.Cited, Lease: time.Minute, Role: credential.Role, Enrolment: credential.Signature,
		}}
		p.last.SignFirst(p.Member.Key, p.Member.Key)
		p.opener = p.last.Opener()
		return []wire.Message{new(p.last)}, nil
	}
	// A write that looks as if it had been held for long, and then a frame on time.
	for _, sent := range []int64{wall - int64(200*time.Millisecond), wall} {
		p.last = p.after(p.last, sent, sent < wall, 0)
		toLeader = append(toLeader, new(p.last))
		relay(p.opener, p.last)
	}
	early := p.after(p.after(p.last, wall, false, 0), wall, true, 0)
	p.sent++
	switch p.sent % 8 {
	case 0: // that no batch can take yet
		relay(p.opener, slices.Repeat([]wire.Frame{early}, 2000)...)
	case 2:
		relay(p.opener, p.after(early, wall, true, wire.MaxOps/2))
	case 4: // in another's session
		early.Session, early.Number = p.Victim.Session(), 1<<40
		early.Sign(p.Member.Key)
		relay(p.Victim, early)
	case 5: // that the leader gets only from the witnesses
		var flood []wire.Frame
		for range 32 {
			p.last = p.after(p.last, wall, true, 0)
			flood = append(flood, p.last)
		}
		relay(p.opener, flood...)
	case 7: // that no leader may stamp
		forged := p.after(p.last, wall, true, 0)
		forged.Signature[0]++
		relay(p.opener, forged)
	}
	return toLeader, toWitnesses
}

func (p *Pest) after(before wire.Frame, sent int64, write bool, padding int) wire.Frame {
	f := before.Next()
	f.Sent, f.Acked = sent, before.Number
	if write {
		// It takes no lock, since it also asks for a release.
		f.Ops = codec.Append(nil, &wire.Op{Verb: wire.Try, Number: f.Number, Claims: []wire.Claim{{Mode: lock.Exclusive, Name: []byte(p.Record)}}})
		f.Ops = codec.Append(f.Ops, &wire.Op{Verb: wire.Release, Number: f.Number})
	}
	f.Ops = append(f.Ops, make([]byte, padding)...)
	f.Sign(p.Member.Key)
	return f
}
