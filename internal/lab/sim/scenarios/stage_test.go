package scenarios

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/coordinator"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// stage is real witnesses in epoch 1, between which nothing passes unless
// the scenario says so. The scenario also plays the leader, with its real key:
// until the end, the coordinators' own processes can only say that they are up.
type stage struct {
	*sim.World
	t       *testing.T
	a, b, c *sim.Node
	all     []*sim.Node
	// candidate is the one coordinator that the witnesses can hear.
	candidate *sim.Node
	// base is the last batch that all have.
	base    *batch
	batches []*batch

	gate *sim.Rule
	lets sim.Match
	// said is all that witnesses have sent, whether or not it arrived.
	said []*sim.Packet
}

func newStage(t *testing.T) *stage { return newStageOf(t, 3) }

func newStageOf(t *testing.T, witnesses int) *stage {
	w := newWorld(t, sim.Config{Witnesses: witnesses})
	s := &stage{World: w, t: t, a: w.Witnesses[0], b: w.Witnesses[1], c: w.Witnesses[2], all: w.Witnesses, candidate: w.Coordinators[0]}
	for _, n := range w.Coordinators {
		// With Load set, the World allows this key to sign twice for one place.
		n.Load = func(cfg replica.Config) (func(core.Env) core.Core, error) {
			c, err := coordinator.Load(cfg)
			return c.Start, err
		}
	}
	s.gate = w.Drop(func(p *sim.Packet) bool {
		if !sim.From(s.all...)(p) {
			return !sim.IsBatch(p) && (p.From != s.candidate || !sim.Is[*wire.Offer](p))
		}
		s.said = append(s.said, p)
		return s.lets == nil || !s.lets(p)
	})
	s.changeView(1, s.all...)
	s.base = s.open("", 1, s.all...)
	s.certify(s.base, s.all...)
	s.advance()
	s.gossip(s.all...)
	return s
}

// advance has all certify a new base, which settles the one before.
func (s *stage) advance() {
	s.base = s.cut(s.base, "", wire.Body{Settles: &wire.Settlement{Position: s.base.Position, Certificate: s.certificate(s.base, 1)}})
	s.certify(s.base, s.all...)
}

// need stops a scenario that has not reached the state that it is about.
func (s *stage) need(ok bool, state string, args ...any) {
	s.t.Helper()
	if !ok {
		s.t.Fatalf("cannot stage: "+state, args...)
	}
}

// never fails the scenario, but lets it go on to show the harm.
func (s *stage) never(happened bool, what string) {
	s.t.Helper()
	if happened {
		s.t.Error(what)
	}
}

// flow lets matching packets through for a time, or until done.
func (s *stage) flow(d time.Duration, lets sim.Match, done func() bool) bool {
	s.lets = lets
	ok := s.Until(d, func() bool { return done != nil && done() })
	s.lets = nil
	s.Run(5 * time.Millisecond)
	return ok
}

func among(nodes ...*sim.Node) sim.Match {
	return func(p *sim.Packet) bool { return sim.From(nodes...)(p) && sim.To(nodes...)(p) }
}

// without lets a Status through with a part of it erased. A Status bundles
// several of the rules' messages, and this is the loss of one of them.
func without(p *sim.Packet, erase func(*wire.Status)) bool {
	m, ok := p.Message.(*wire.Status)
	if !ok {
		return false
	}
	rest := *m
	erase(&rest)
	same := reflect.DeepEqual(&rest, m)
	if !same {
		p.From.Send(0, p.To, &rest)
	}
	return same
}

func preVote(m *wire.Status)       { m.PreVote = nil }
func tip(m *wire.Status)           { m.Tip, m.Emptied = wire.Position{Index: m.Tip.Index}, false } // says nothing of the disk
func preVoteAndTip(m *wire.Status) { preVote(m); tip(m) }

// gossip lets witnesses hear of each other's runs and promises, but not of pre-votes or batches.
func (s *stage) gossip(nodes ...*sim.Node) {
	s.flow(150*time.Millisecond, func(p *sim.Packet) bool { return among(nodes...)(p) && without(p, preVoteAndTip) }, nil)
}

// talk is gossip, with echoes and catching up.
func (s *stage) talk(nodes ...*sim.Node) {
	s.flow(time.Second, func(p *sim.Packet) bool {
		return among(nodes...)(p) && (without(p, preVote) || !sim.Is[*wire.Status](p) && !sim.Is[*wire.Evidence](p))
	}, nil)
}

// changeView has these witnesses leave for epoch e.
func (s *stage) changeView(e wire.Epoch, nodes ...*sim.Node) {
	s.t.Helper()
	s.changeViewWith(nil, e, nodes...)
}

// changeViewWith is changeView with the pre-vote of another witness, which itself stays behind.
func (s *stage) changeViewWith(helper *sim.Node, e wire.Epoch, nodes ...*sim.Node) {
	s.t.Helper()
	s.need(s.flow(soon, func(p *sim.Packet) bool {
		m, ok := p.Message.(*wire.Status)
		switch {
		case !ok || !among(append([]*sim.Node{helper}, nodes...)...)(p):
			return false
		case p.To == helper:
			return m.Promise < e && without(p, preVoteAndTip)
		case m.Promise < e:
			return without(p, tip)
		}
		return without(p, preVoteAndTip)
	}, func() bool {
		return !slices.ContainsFunc(nodes, func(n *sim.Node) bool { return n.Witness(0).Status().Epoch != e })
	}), "%v promise epoch %d", nodes, e)
}

// nominate makes the witnesses hear only this coordinator, and forget the other.
func (s *stage) nominate(coordinator int) {
	s.candidate = s.Coordinators[coordinator]
	s.Run(time.Second)
}

// sent returns the messages of one type that a witness has sent, oldest first.
func sent[M wire.Message](s *stage, n *sim.Node) (messages []M) {
	for _, p := range s.said {
		if m, ok := p.Message.(M); ok && p.From == n {
			messages = append(messages, m)
		}
	}
	return messages
}

// viewChangesBy returns each different view change that a witness has made for an epoch.
func (s *stage) viewChangesBy(e wire.Epoch, n *sim.Node) []*wire.ViewChange {
	viewChanges := slices.DeleteFunc(sent[*wire.ViewChange](s, n), func(m *wire.ViewChange) bool { return m.Epoch != e })
	return slices.CompactFunc(viewChanges, func(x, y *wire.ViewChange) bool { return x.Signature == y.Signature })
}

// viewChanges returns the witnesses' latest view changes for an epoch.
func (s *stage) viewChanges(e wire.Epoch, nodes ...*sim.Node) (viewChanges []wire.ViewChange) {
	s.t.Helper()
	for _, n := range nodes {
		made := s.viewChangesBy(e, n)
		s.need(len(made) > 0, "%s has promised epoch %d", n, e)
		viewChanges = append(viewChanges, *made[len(made)-1])
	}
	return viewChanges
}

func good(n *sim.Node) bool { return n.Witness(0).Status().Standing == wire.Good.String() }

// resume kills a witness, which comes back on its marker with a peer's confirmation.
func (s *stage) resume(n, peer *sim.Node) {
	s.t.Helper()
	n.Restart()
	s.gossip(n, peer)
	s.need(good(n), "%s resumes", n)
}

// wipe starts a witness on an empty disk, and lets the others hear of it.
func (s *stage) wipe(n *sim.Node) {
	n.Wipe()
	n.Start()
	s.gossip(s.all...)
}

// end heals the network. Service must resume, with every certified write.
func (s *stage) end() {
	s.t.Helper()
	s.gate.Remove()
	client := s.AddClient(cluster.Worker, 0)
	commit(s.t, hold(s.t, client, "afterwards"), "served")
	for _, b := range s.batches {
		if want := ""; b.record != "" {
			if s.certified(b) {
				want = "written"
			}
			expectValue(s.t, client, b.record, want)
		}
	}
}
