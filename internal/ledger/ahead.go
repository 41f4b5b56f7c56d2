package ledger

import (
	"github.com/lockledger/lockledger/internal/codec"
	"github.com/lockledger/lockledger/internal/prefetch"
	"github.com/lockledger/lockledger/internal/wire"
)

// An operation needs three places in memory, each found through the one before,
// and a cache miss takes as long as running it. So operations are read some way
// ahead of their turn, and each place is fetched while earlier ones run. Fetching
// only guesses, and has no say in any result.

const (
	stride    = 4  // operations from one fetch to the one that needs it
	readAhead = 16 // holds three strides
)

// ahead holds what has been read and not yet run.
type ahead struct {
	ring  [readAhead]upcoming
	read  uint
	coder codec.Coder
}

// upcoming is an operation, or the start or the broken end of a frame.
type upcoming struct {
	frame  *wire.Frame // at its start
	broken bool
	op     wire.Op
	hashes []uint64 // of the names that op claims
	closes *request // probably
	slots  []slot   // that op probably needs
}

// run does each frame's operations, up to the first that does not parse.
func (l *Ledger) run(frames []wire.Frame) {
	a := &l.work.ahead
	a.read = 0
	for i := range frames {
		f := &frames[i]
		a.next().frame = f
		l.advance()
		s := l.sessions[f.Session]
		a.coder = codec.Reader(f.Ops)
		for len(a.coder.Rest()) > 0 {
			u := a.next()
			if u.broken = !u.op.Next(&a.coder); !u.broken {
				l.fetchFirst(s, u)
			}
			l.advance()
		}
	}
	for end := a.read; a.read < end+3*stride; {
		a.next()
		l.advance()
	}
}

// next returns a blank, which does nothing when it is run.
func (a *ahead) next() *upcoming {
	u := &a.ring[a.read%readAhead]
	u.frame, u.broken, u.op.Verb, u.hashes, u.closes, u.slots = nil, false, 0, u.hashes[:0], nil, u.slots[:0]
	return u
}

// advance moves the pipeline on by one.
func (l *Ledger) advance() {
	a := &l.work.ahead
	if a.read >= stride {
		l.fetchRecords(&a.ring[(a.read-stride)%readAhead])
	}
	if a.read >= 2*stride {
		l.fetchContents(&a.ring[(a.read-2*stride)%readAhead])
	}
	if a.read >= 3*stride {
		l.take(&a.ring[(a.read-3*stride)%readAhead])
	}
	a.read++
}

func (l *Ledger) fetchFirst(s *session, u *upcoming) {
	for _, c := range u.op.Claims {
		hash := l.hash(c.Name)
		u.hashes = append(u.hashes, hash)
		x := l.table.index(hash)
		prefetch.Value(&x.cells[x.home(hash)])
	}
	if s != nil && len(u.hashes) == 0 {
		if u.closes = s.requests.Get(u.op.Number); u.closes != nil {
			prefetch.Value(u.closes)
		}
	}
}

func (l *Ledger) fetchRecords(u *upcoming) {
	for _, hash := range u.hashes {
		if at, ok := l.table.guess(hash); ok {
			u.slots = append(u.slots, at)
		}
	}
	if u.closes != nil {
		for i := range u.closes.claims {
			u.slots = append(u.slots, u.closes.claims[i].Owner.slot)
		}
	}
	for _, at := range u.slots {
		prefetch.Value(l.table.at(at))
	}
}

func (l *Ledger) fetchContents(u *upcoming) {
	// The processor fetches the rest of a long value by itself.
	const most = 256
	for _, at := range u.slots {
		r := l.table.at(at)
		size := int(r.nameLen)
		if u.op.Verb != wire.Release {
			size += min(int(r.valueLen), most)
		}
		prefetch.Bytes(l.table.arena.bytes(r.blob, size))
		if r.queue != 0 {
			prefetch.Value(&l.queues[r.queue])
		}
	}
}
