package liar

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// loot is true statements that the process has seen, to use out of place later.
type loot struct {
	mu sync.Mutex
	// here is from shard 0, and abroad from any other.
	here, abroad statements
	// sample has messages of all shards, the older the fewer.
	sample [256]wire.Message
	seen   uint64
}

type statements struct {
	first       *wire.Frame // of the earliest session
	notices     []wire.Notice
	certificate *wire.Certificate
}

func (o *loot) get() (here, abroad statements) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.here, o.abroad
}

// recall returns one of the sample, or nil.
func (o *loot) recall(random uint64) wire.Message {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sample[random%uint64(len(o.sample))]
}

// swap is recall, and then keeps m.
func (o *loot) swap(m wire.Message, random uint64) wire.Message {
	old := o.recall(random)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.keep(m)
	return old
}

// keep gives each kind of message its own room, or the frequent ones would soon be all.
func (o *loot) keep(m wire.Message) {
	const room = len(o.sample) / 8
	kind := 7
	switch m.(type) {
	case *wire.Frame:
		kind = int(o.seen % 2)
	case *wire.Delivery:
		kind = 2 + int(o.seen%2)
	case *wire.Batch:
		kind = 4
	case *wire.Notice:
		kind = 5
	case *wire.Carried:
		kind = 6
	}
	// Place n is taken half as often as place n-2.
	o.seen++
	o.sample[kind*room+(2*bits.TrailingZeros64(o.seen/4)+int(o.seen/2%2))%room] = m
}

func (o *loot) take(f *cluster.File, shard uint16, m wire.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.keep(m)
	s := &o.here
	if shard != 0 {
		s = &o.abroad
	}
	switch m := m.(type) {
	case *wire.Frame:
		if s.first == nil && m.Number == 1 {
			s.first = m
		}
	case *wire.Notice:
		if !slices.ContainsFunc(s.notices, func(n wire.Notice) bool { return n.Witness == m.Witness }) {
			s.notices = append(s.notices, *m)
		}
	case *wire.Delivery:
		if len(m.Certificate.Signers) > 0 {
			s.certificate = &m.Certificate
		}
	case *wire.Fetched: // a standby reads the log
		for i := 0; i < len(m.Batches) && (s.first == nil || s.notices == nil || s.certificate == nil); i++ {
			if b, err := replica.Parse(f, m.Batches[i]); err == nil {
				s.read(b.Parsed)
			}
		}
	}
}

func (s *statements) read(body *wire.Body) {
	if s.first == nil && len(body.Frames) > 0 {
		s.first = &body.Frames[0]
	}
	if s.notices == nil {
		s.notices = slices.Clip(body.Notices)
	}
	if body.Settles != nil {
		s.certificate = &body.Settles.Certificate
	}
}
