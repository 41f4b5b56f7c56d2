package sim

import (
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/coordinator"
	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// twins is a coordinator that forks. It is two honest cores with one key and
// one boot nonce, each heard by its own share of the witnesses and clients.
type twins struct {
	*run
	cores [2]core.Core
	// Bit n of hears[i] says whether witness n gets twin i's batches.
	hears   [2]uint64
	clients uint64
	deaf    uint64 // the witness whose view changes the second twin misses, so that their new-view batches differ
}

// fork replaces a coordinator with twins for the rest of the faults.
func (r *run) fork() {
	n := r.Leader(0)
	if n == nil || r.faults.cheat != nil && r.faults.cheat != n {
		return
	}
	r.faults.cheat = n
	n.Load = func(cfg replica.Config) (func(core.Env) core.Core, error) {
		cfg.CheckpointAfter = math.MaxInt64 / 1024
		c, err := members.Load(members.Config{Config: cfg, Wrap: func(first *coordinator.Coordinator, env core.Env) core.Core {
			second, err := coordinator.Load(first.Config)
			if err != nil {
				return first.Start(env) // its disk has failed
			}
			second = coordinator.Cross(second.Replica, first) // for the boot nonce, if the first has one
			t, boot := &twins{run: r}, env.Rand()
			t.cores = [2]core.Core{first.Start(twinEnv{env, t, 0, boot}), second.Start(twinEnv{env, t, 1, boot})}
			t.deal()
			return t
		}})
		return c.Start, err
	}
	// Or the witnesses would turn to another at once, and for good.
	for _, other := range r.Coordinators {
		r.down(other, (*Node).Kill)
	}
	n.Start()
	r.faults.undo = append(r.faults.undo, func() {
		n.Kill()
		n.Load = nil
	})
}

func (t *twins) deal() {
	t.hears[0], t.clients, t.deaf = t.rng.Uint64(), t.rng.Uint64(), 1<<t.rng.IntN(len(t.Witnesses))
	t.hears[1] = ^t.hears[0] | pick(t.run, 0, t.rng.Uint64())
}

func (t *twins) Receive(from core.Peer, m wire.Message) {
	if from.Role != cluster.Witness {
		t.cores[t.clients>>(from.N%64)&1].Receive(from, m)
		return
	}
	t.cores[0].Receive(from, m)
	if _, viewChange := m.(*wire.ViewChange); !viewChange || t.deaf>>from.N&1 == 0 {
		t.cores[1].Receive(from, m)
	}
}

func (t *twins) Disconnected(p core.Peer) {
	t.cores[0].Disconnected(p)
	t.cores[1].Disconnected(p)
}

func (t *twins) Step() time.Duration {
	if t.oneIn(150) {
		t.deal()
	}
	return min(t.cores[0].Step(), t.cores[1].Step())
}

type twinEnv struct {
	core.Env
	twins *twins
	twin  int
	boot  uint64
}

func (e twinEnv) Rand() uint64 { return e.boot }

func (twinEnv) Interrupt(func(wire.Message) bool) {}

func (e twinEnv) Send(to core.Peer, m wire.Message) {
	switch m.(type) {
	case *wire.Proposed, *wire.Abridged, *wire.Completion:
		if e.twins.hears[e.twin]>>to.N&1 == 0 {
			return
		}
	}
	e.Env.Send(to, m)
}
