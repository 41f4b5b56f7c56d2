package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// hoarder is a lone coordinator that signs nothing false. It only chooses which certificates to log, and when.
type hoarder struct {
	core.Env
	member      *cluster.Member
	book        *ledger.Ledger
	boot        wire.Run
	viewChanges []wire.ViewChange
	clients     map[wire.SessionID]core.Peer
	frames      []wire.Frame

	tip         *wire.Batch
	result      *ledger.Result
	certificate wire.Certificate // of the tip, from when it was last sent
	sentAt      time.Duration
	offerAt     time.Duration

	// While it hoards, it logs no certificate, and has the tip countersigned afresh every second.
	hoards bool
	ticks  bool // it cuts an empty batch instead, since a witness dates each batch only once
	// If it floods too, it cuts as many batches as it may.
	floods  bool
	short   uint64              // so many fewer
	padding func() []wire.Frame // in each
	opening []wire.Frame        // in a new-view batch
	undated bool                // it gives frames no date, however stale the log is
	// Afterwards it logs all that it has kept, oldest first.
	kept []*wire.Settlement
}

func (h *hoarder) load(cfg replica.Config) (func(core.Env) core.Core, error) {
	h.member, h.book, h.boot, h.clients = cfg.Member, ledger.New(cfg.Member.File, 0), 1, map[wire.SessionID]core.Peer{}
	return func(env core.Env) core.Core { h.Env = env; return h }, nil
}

func (h *hoarder) shard() *cluster.Shard { return &h.member.File.Shards[0] }

func (h *hoarder) certified() bool { return len(h.certificate.Signers) >= h.shard().Quorum() }

func (h *hoarder) toWitnesses(m wire.Message) {
	for n := range h.shard().Witnesses {
		h.Send(core.Witness(n), m)
	}
}

func (h *hoarder) Disconnected(core.Peer) {}

func (h *hoarder) Receive(from core.Peer, m wire.Message) {
	tip := h.book.Tip()
	switch m := m.(type) {
	case *wire.Hello:
		h.clients[m.Session] = from
		h.Send(from, &wire.Lead{Epoch: tip.Epoch, Known: true, Index: h.book.Settled().Index})
	case *wire.Frame:
		h.frames = append(h.frames, *m)
	case *wire.ViewChange:
		h.takeViewChange(m)
	case *wire.Countersigned:
		if m.Epoch != tip.Epoch || m.Index != tip.Index || h.certified() {
			return
		}
		if h.certificate.Add(m.Countersignature); !h.certified() {
			return
		}
		h.kept = append(h.kept, &wire.Settlement{Position: tip, Certificate: h.certificate})
		for i, p := range h.result.Parts {
			d := h.result.Deliver(i, 0, &h.tip.Header, h.certificate)
			wire.SignDeliveries(h.member.File.ID, h.member.Key, []*wire.Delivery{d})
			if to, linked := h.clients[p.Session]; linked {
				h.Send(to, d)
			}
		}
	}
}

func (h *hoarder) takeViewChange(s *wire.ViewChange) {
	h.viewChanges = slices.DeleteFunc(h.viewChanges, func(o wire.ViewChange) bool { return o.Epoch < s.Epoch || o.Witness == s.Witness })
	if s.Epoch <= h.book.Tip().Epoch || s.Leader.Boot != h.boot {
		return
	}
	h.viewChanges = append(h.viewChanges, *s)
	if slices.SortFunc(h.viewChanges, func(a, b wire.ViewChange) int { return int(a.Witness) - int(b.Witness) }); verify.Enough(h.shard(), h.viewChanges) {
		for h.book.Tip() != verify.Highest(h.viewChanges).Tip {
			h.book.Undo()
		}
		h.cut(s.Epoch, &wire.Body{ViewChanges: h.viewChanges, Frames: h.opening})
		h.viewChanges = nil
	}
}

func (h *hoarder) cut(epoch wire.Epoch, body *wire.Body) {
	// Each logged certificate adds up to a second to the log's age. Those that add little are skipped.
	for len(h.kept) > 1 && !h.hoards && h.kept[1].Certificate.Time()-h.book.Time() <= int64(time.Second) {
		h.kept = h.kept[1:]
	}
	if len(h.kept) > 0 && !h.hoards {
		body.Settles, h.kept = h.kept[0], h.kept[1:]
	}
	tip, file := h.book.Tip(), h.member.File
	if len(body.Frames) > 0 && !h.undated && h.Wall()-h.book.Time() > int64(30*time.Second) {
		body.Date = h.Wall()
	}
	var err error
	if h.result, err = h.book.Extend(body, func(r *ledger.Result) (wire.Position, error) {
		body.Grants = r.Grants
		h.tip = &wire.Batch{Body: codec.Append(nil, body)}
		h.tip.Header = wire.Header{Rules: file.MaxRules(), Epoch: epoch, Index: tip.Index + 1, Leader: h.member.Credential.Key, Prev: tip.Hash, Body: body.Hash(), Root: r.Tree.Root()}
		h.tip.Header.Signature = h.member.Key.Sign(h.tip.Header.Digest(file.ID))
		return h.tip.Header.Position(file.ID), nil
	}); err != nil {
		panic(err)
	}
	h.sendTip()
}

func (h *hoarder) sendTip() {
	h.certificate, h.sentAt = wire.Certificate{Epoch: h.book.Tip().Epoch}, h.Now()
	h.toWitnesses(h.tip)
}

func (h *hoarder) behind() bool {
	return len(h.kept) > 0 && h.Wall()-h.kept[0].Certificate.Time() > int64(time.Second)
}

func (h *hoarder) Step() time.Duration {
	now, tip := h.Now(), h.book.Tip()
	switch idle := now - h.sentAt; {
	case h.floods:
		if tip.Index-h.book.Settled().Index < wire.MaxUnsettled-h.short && (h.padding == nil || h.certified()) {
			body := new(wire.Body)
			if h.padding != nil {
				body.Frames = h.padding()
			}
			h.cut(tip.Epoch, body)
			return now + ms/2
		}
	case !h.certified():
	case h.hoards && len(h.frames) == 0:
		if idle > 990*ms && h.ticks {
			h.cut(tip.Epoch, new(wire.Body))
		} else if idle > 990*ms {
			h.sendTip()
		}
	case len(h.frames) > 0 || h.behind() || idle > 50*ms:
		slices.SortFunc(h.frames, wire.CompareFrames)
		h.cut(tip.Epoch, &wire.Body{Frames: h.book.Admit(h.frames)})
		h.frames = nil
	}
	if now >= h.offerAt {
		h.offerAt = now + 50*ms
		h.toWitnesses(&wire.Offer{Boot: h.boot, Tip: h.book.Tip(), Elected: h.book.Tip().Epoch})
	}
	return now + 10*ms
}

// A job is posted at the end of an outage that is longer than its id is kept, and again once the log's age has caught up.
func TestHoardedCertificatesLapseNoOnceID(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	t.Run("dated", func(t *testing.T) { postAgainAfterAHoard(t, wire.Rules, new(hoarder)) })
	t.Run("undated under rules 5", func(t *testing.T) { postAgainAfterAHoard(t, 5, &hoarder{undated: true}) })
}

func postAgainAfterAHoard(t *testing.T, rules uint16, h *hoarder) {
	t.Parallel()
	w := &world{World: sim.New(sim.Config{Coordinators: 1, CheckpointAfter: 1 << 30, Rules: rules}), t: t}
	w.File.Retention, w.Coordinators[0].Load = 30*time.Second, h.load
	w.Coordinators[0].Restart()
	w.Run(time.Second)
	id := sim.Exclusive(wire.OncePrefix + "job")
	h.hoards, h.ticks = true, true
	w.Run(w.File.Retention + wire.OnceWindow + 20*time.Second)
	dated := &session.IDs{List: []session.ID{{Name: id.Name, Terms: wire.Terms{Issued: 1}}}}
	first := w.AddClient(cluster.Worker, 0).Ask(session.Request{Op: session.Op{Verb: wire.Acquire, Claims: []wire.Claim{id}}, IDs: dated})
	w.need("a grant", first.AwaitGrant(2*time.Second))
	w.commit(first, "")
	posted := w.Now()
	w.need("a stale log time", h.Wall()-h.book.Time() > int64(w.File.Retention+wire.OnceWindow))
	h.hoards = false
	w.need("the log's time to catch up", w.within(w.File.Retention, func() bool { return h.Wall()-h.book.Time() < int64(2*time.Second) }))
	if again := w.hold(w.AddClient(cluster.Worker, 0), id); again.Request.Records[0].Version == 0 || w.Err() != nil {
		t.Errorf("the id is unspent %v after its commit (%v)", w.Now()-posted, w.Err())
	}
}

// flood has a lone coordinator serve one write, and then cut batches and log no certificate.
func flood(t *testing.T, h *hoarder) (*world, *sim.Client) {
	w := &world{World: sim.New(sim.Config{Coordinators: 1, CheckpointAfter: 1 << 30}), t: t}
	w.Coordinators[0].Load = h.load
	w.Coordinators[0].Restart()
	w.Run(time.Second)
	c := w.AddClient(cluster.Worker, 0)
	w.commit(w.hold(c, sim.Exclusive("a")), "1")
	h.hoards, h.floods = true, true
	return w, c
}

// succeed has an honest coordinator take over while a write waits, and demands that it serves that.
func (w *world) succeed(write func() *sim.Call) {
	w.t.Helper()
	n := w.Coordinators[0]
	n.Kill()
	call := write()
	w.Run(100 * ms)
	n.Load = nil
	n.Start()
	epoch := w.Certified(0).Epoch
	w.need("the write", call.AwaitGrant(5*time.Second))
	if w.Err() != nil || slices.ContainsFunc(w.held(w.Witnesses[0]), func(v *evidence.Verdict) bool { return v.Deposes && v.Epoch > epoch }) {
		w.t.Errorf("the successor is accused, or: %v", w.Err())
	}
}

// The successor may stamp nothing until its new-view batch is certified, so no waiting write must hold that up.
func TestALeaderThatLeavesNoRoomForBatchesStopsNoSuccessor(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for short := range uint64(3) {
		t.Run(fmt.Sprint(short), func(t *testing.T) {
			t.Parallel()
			h := &hoarder{short: short}
			w, c := flood(t, h)
			w.need("a full log", w.Until(5*time.Second, func() bool { return w.Certified(0).Index-h.book.Settled().Index >= wire.MaxUnsettled-short }))
			w.succeed(func() *sim.Call { return c.Acquire(sim.Exclusive("a")) })
		})
	}
}

// Every node keeps what undoes an unsettled batch, and no checkpoint passes one.
func TestUnsettledBatchesAreBoundedInBytes(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	h, ops := new(hoarder), make([]byte, wire.MaxOps)
	w, c := flood(t, h)
	// The witnesses refuse frames that the rules skip, so these are of a session of the leader's own.
	own := w.AddClient(cluster.Worker, 0)
	next := wire.Frame{Number: 1, Start: w.start(own, 1, h.book.Settled().Index, time.Minute)}
	h.padding = func() (frames []wire.Frame) {
		for range 2 {
			if next.Sent, next.Ops = own.Wall(), ops; next.Start != nil {
				next.SignFirst(own.Member.Key, own.Member.Key)
			} else {
				next.Sign(own.Member.Key)
			}
			frames = append(frames, next)
			next = next.Next()
		}
		return frames
	}
	stored, unsigned := 0, map[uint64]int{} // in MiB
	w.Tap(func(p *sim.Packet) {
		if b, ok := p.Message.(*wire.Batch); ok {
			unsigned[b.Header.Index] = len(b.Body) >> 20
		} else if m, ok := p.Message.(*wire.Countersigned); ok && p.From == w.Witnesses[0] {
			stored, unsigned[m.Index] = stored+unsigned[m.Index], 0
		}
	})
	const most = wire.HeavyBytes >> 20
	if w.Until(200*ms, func() bool { return stored > most }); stored != most {
		t.Fatalf("a witness has stored %d MiB, want %d", stored, most)
	}
	// Nor must a large frame, which the successor is offered at once, take it past the limit.
	w.succeed(func() *sim.Call {
		first := wire.Frame{Number: 1, Sent: c.Wall(), Ops: ops, Start: w.start(c, 1, h.book.Settled().Index, time.Second)}
		first.SignFirst(c.Member.Key, c.Member.Key)
		other := c.Another()
		for _, n := range w.Witnesses {
			other.Send(0, n, &wire.Relay{Hello: wire.Hello{Session: first.Session}, Opener: first.Opener(), Frames: []wire.Frame{first}})
		}
		return c.Acquire(sim.Exclusive("a"))
	})
}
