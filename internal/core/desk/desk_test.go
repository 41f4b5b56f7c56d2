package desk

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/lease"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// witness is a Desk's view and world.
type witness struct {
	core.Env
	*Desk
	log        *lt.Log
	recovering bool
	leads      []*wire.Lead
	delivered  []core.Peer
}

func (w *witness) Now() time.Duration    { return time.Hour }
func (w *witness) Good() bool            { return !w.recovering }
func (w *witness) Promise() wire.Epoch   { return 1 }
func (w *witness) Leader() sig.PublicKey { return w.log.File.Coordinators[1].Key }

func (w *witness) Notices() (uint64, time.Duration) { return 1, 0 }

func (w *witness) Opened() bool     { return true }
func (w *witness) Waiting() int     { return 0 }
func (w *witness) Sessions() Ledger { return w.log.Ledger }

func (w *witness) Send(to core.Peer, m wire.Message) {
	if lead, ok := m.(*wire.Lead); ok {
		w.leads = append(w.leads, lead)
	} else {
		w.delivered = append(w.delivered, to)
	}
}

func start(t *testing.T) *witness {
	w := &witness{log: lt.New(t, cluster.Generate(1, 3, 2, 1))}
	w.Desk = New(w.log.Witness(0), w, w, lease.New(0))
	return w
}

func (w *witness) stamp(f wire.Frame) {
	b := w.log.Stamp(f)
	w.Deliver(&b.Header, b.Result, wire.Countersignature{})
}

func link(n int, m *cluster.Member) core.Peer {
	return core.Peer{Role: cluster.Worker, N: n, Key: m.Key.Public()}
}

func TestClientsHearWhoLeadsOnlyFromAWitnessInGoodStanding(t *testing.T) {
	w := start(t)
	w.recovering = true
	w.Greet(core.Peer{N: 1})
	w.Greet(core.Peer{N: 2})
	w.Announce()
	w.Leave(core.Peer{N: 2})
	w.recovering = false
	w.Announce()
	if want := (wire.Lead{Epoch: 1, Known: true, Leader: 1, Index: w.log.Ledger.Settled().Index}); len(w.leads) != 1 || *w.leads[0] != want {
		t.Errorf("%d leads: %+v", len(w.leads), w.leads)
	}
}

func TestWhoGetsItsPartsFromTheWitness(t *testing.T) {
	for name, c := range map[string]struct {
		relay wire.Relay
		parts int
	}{"answered": {}, "overdue": {wire.Relay{Overdue: true}, 1}, "unlinked": {wire.Relay{Unlinked: true}, 2}} {
		w := start(t)
		client := w.log.Worker(1)
		first := client.Frame(lt.Get(1, "a"))
		c.relay.Session, c.relay.Frames = client.ID, []wire.Frame{first}
		own := link(1, client.Member)
		w.Relay(own, &c.relay)
		w.Relay(link(2, w.log.Client(cluster.Worker, 9)), &c.relay) // another key cannot divert them
		w.stamp(first)
		w.stamp(client.Frame(lt.Get(2, "a")))
		w.stamp(client.Frame(lt.Get(3, "a")))
		if !slices.Equal(w.delivered, slices.Repeat([]core.Peer{own}, c.parts)) {
			t.Errorf("%s: parts went to %v", name, w.delivered)
		}
	}
}

func TestASessionThatCannotGoOnIsToldSo(t *testing.T) {
	w := start(t)
	client := w.log.Worker(1)
	client.Frame()
	w.Relay(link(1, client.Member), &wire.Relay{Hello: wire.Hello{Session: client.ID}, Frames: []wire.Frame{client.First}, Overdue: true})
	misdated := w.log.Worker(2)
	misdated.Cited = 1 << 40
	misdated.Frame()
	w.Relay(link(2, misdated.Member), &wire.Relay{Hello: wire.Hello{Session: misdated.ID}, Frames: []wire.Frame{misdated.First}, Overdue: true})
	if len(w.leads) != 2 || w.leads[0].Refused != (wire.SessionID{}) || w.leads[1].Refused != misdated.ID {
		t.Errorf("%+v, then %+v", w.leads[0], w.leads[1])
	}
}
