package session

import (
	"slices"
	"sync"
	"weak"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Trail gathers the certified items that answer one call of an agent's caller, through all its shards, looks and attempts. Any goroutine may use it.
type Trail struct {
	nonce wire.Nonce
	// CommitNonce is the call's own, unless the caller gives another with its commit, or HeldTogether does. It must be set before that begins.
	CommitNonce wire.Nonce
	// Job, if set, is the memo that the caller has given for its held locks.
	Job wire.Memo

	mu       sync.Mutex
	requests []trailed
	items    []trailedItem // in the order of their arrival, and not yet given
	room     struct {
		requests [1]trailed
		items    [3]trailedItem
	}
}

// trailed is the latest attempt at a call's request in one shard, or at its look at one id.
type trailed struct {
	request *Request
	shard   uint16
	look    *byte // the id's name, or a peek's own copy of its record's
	echoed  bool  // without that, its entries would pass for another request's
}

type trailedItem struct {
	Source
	request int // among the trail's
}

// NewTrail starts the trail of a call. Each of its requests must have it as its Trail.
func NewTrail(nonce wire.Nonce) *Trail {
	t := &Trail{nonce: nonce, CommitNonce: nonce}
	t.requests, t.items = t.room.requests[:0], t.room.items[:0]
	return t
}

// HeldTogether has the commit of a Get or an Apply across shards prove that it came after all these grants.
func (t *Trail) HeldTogether(claims int, record func(int) *Record) {
	t.CommitNonce = t.nonce.Moment(claims, func(i int) *wire.Certificate { return &record(i).Grant.delivery.Certificate })
}

// begin is told of a request that is being sent. That takes the place of any earlier attempt.
func (t *Trail) begin(shard uint16, r *Request) {
	next := trailed{request: r, shard: shard}
	switch r.Op.Verb {
	case wire.Look:
		next.look = &r.Op.Claims[0].Name[0]
	case wire.Peek:
		next.look = &r.Op.Rest.Name[0]
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	n := slices.IndexFunc(t.requests, func(e trailed) bool { return e.shard == shard && e.look == next.look })
	if n < 0 {
		t.requests = append(t.requests, next)
		return
	}
	t.requests[n], t.items = next, slices.DeleteFunc(t.items, func(it trailedItem) bool { return it.request == n })
}

// note keeps an item of a request if it can prove anything.
func (t *Trail) note(r *Request, it Certified) {
	tagged := it.Answer == wire.Echoed || it.Answer == wire.Sighted
	if it.Answer == wire.Echoed && it.Echo().Answer == wire.Done && r.Op.Verb != wire.Look || !tagged && (it.Answer != 0 || it.Kind == lock.Queued || it.Kind == lock.Expired) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	n := slices.IndexFunc(t.requests, func(e trailed) bool { return e.request == r })
	// A commit that has to wait for room is tried again under the same tag, and a worker goes by the first echo that it is shown.
	if waits := it.Answer == wire.Echoed && it.Echo().Answer == wire.Overloaded; n >= 0 && (!waits || !t.requests[n].echoed) {
		t.items = append(t.items, trailedItem{it.Source, n})
		t.requests[n].echoed = t.requests[n].echoed || tagged
	}
}

// AppendNew appends the wire.Clippings of the items that have come since the last call. The first that needs a delivery builds its tree.
func (t *Trail) AppendNew(b []byte) []byte {
	var own [len(t.room.items)]trailedItem
	t.mu.Lock()
	items := own[:0]
	for _, it := range t.items {
		if t.requests[it.request].echoed {
			items = append(items, it)
		}
	}
	t.items = slices.DeleteFunc(t.items, func(it trailedItem) bool { return t.requests[it.request].echoed })
	t.mu.Unlock()
	for positions := make([]int, 0, len(own)); len(items) > 0; positions = positions[:0] {
		first := items[0]
		for ; len(items) > 0 && items[0].delivery == first.delivery && items[0].part == first.part; items = items[1:] {
			positions = append(positions, int(items[0].index))
		}
		b = first.delivery.cutters()[first.part].Append(b, positions)
	}
	return b
}

// cut has a Cutter for each part of a delivery. Those are several times its size, so a grant that is held for long does not keep them.
type cut struct {
	mu      sync.Mutex
	cutters weak.Pointer[[]*wire.Cutter]
}

func (a *accepted) cutters() []*wire.Cutter {
	a.cut.mu.Lock()
	defer a.cut.mu.Unlock()
	if known := a.cut.cutters.Value(); known != nil {
		return *known
	}
	parts := a.parse()
	cutters := make([]*wire.Cutter, len(parts))
	for i := range parts {
		cutters[i] = wire.NewCutter(a.Delivery, parts[i:], *a.opener)
	}
	a.cut.cutters = weak.Make(&cutters)
	return cutters
}

func (a *accepted) parse() []*wire.Part {
	parts, err := verify.Delivery(a.Delivery)
	if err != nil {
		panic("session: a checked delivery has changed: " + err.Error())
	}
	return parts
}
