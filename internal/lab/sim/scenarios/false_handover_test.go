package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Only a true hand-over shows whether it has been checked.
func TestALinksFalseHandOversAreCheckedOnlyOnceASecond(t *testing.T) {
	for name, wait := range map[string]time.Duration{"another link": 0, "the same link, later": time.Second} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			w.Settle(soon)
			standby, liar, sender := w.Coordinators[1], w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0)
			var kept wire.HandOver
			w.Drop(sim.To(standby), func(p *sim.Packet) bool {
				h, ok := p.Message.(*wire.HandOver)
				if ok = ok && p.From != liar.Node && p.From != sender.Node; ok {
					kept = *h
				}
				return ok
			})
			takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 3)))
			w.Run(time.Second)
			genuine, forged := kept, kept
			forged.File = nil
			liar.Send(0, standby, &forged)
			liar.Send(0, standby, &genuine)
			if w.Run(100 * time.Millisecond); len(genuine.File) == 0 || standby.Members(0).File().Set() != 0 {
				t.Fatal("a link's hand-over is checked right after its false one")
			}
			if w.Run(wait); wait > 0 {
				sender = liar
			}
			sender.Send(0, standby, &genuine)
			if w.Run(100 * time.Millisecond); standby.Members(0).File().Set() == 0 {
				t.Error("the true hand-over is ignored")
			}
		})
	}
}
