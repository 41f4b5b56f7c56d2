package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
)

// hear is gossip with tips, but no catching up.
func (s *stage) hear(nodes ...*sim.Node) {
	s.flow(150*time.Millisecond, func(p *sim.Packet) bool { return among(nodes...)(p) && without(p, preVote) }, nil)
}

// Only C, which lags, is left to refute the word.
func TestPlainStartDoesNotLetAnOldDiskBeVouchedFor(t *testing.T) {
	s := newStage(t)
	old := s.a.Backup()
	s.certify(s.next("x"), s.a, s.b)
	s.hear(s.a, s.c)
	s.a.Crash()
	s.a.Restore(old)
	s.changeView(2, s.b, s.c)
	s.a.Start()
	s.gossip(s.all...)
	s.need(s.a.Witness(0).Status().Epoch == 2 && !good(s.a), "A follows its peers' promise")
	s.a.Kill()
	s.a.Load = vouched
	s.a.Start()
	s.gossip(s.a, s.c)
	s.never(s.a.Failure == nil || !strings.Contains(s.a.Failure.Error(), "old copy"), "the word is taken for a disk without x")
}

// The disk stops at each step of the undo. It is current all the same, though it may lack the tip that its peers last heard.
func TestWitnessThatStopsDuringAnUndoReturns(t *testing.T) {
	for name, restart := range map[string]func(*sim.Node){
		"killed":      (*sim.Node).Start,
		"vouched for": func(n *sim.Node) { n.Crash(); n.Vouch() },
	} {
		for step := range 8 {
			t.Run(fmt.Sprint(name, step), func(t *testing.T) {
				s := newStage(t)
				x := s.next("x")
				s.plant(x, s.c, s.a)
				s.changeView(2, s.all...)
				s.hear(s.a, s.b)
				o2 := s.open("o2", 2, s.b, s.c)
				s.a.Disk(0).DownAfter(step)
				s.push(o2, s.a, s.b)
				s.a.Kill()
				restart(s.a)
				s.gossip(s.a, s.b)
				s.never(!s.a.Up() || !good(s.a), "A does not resume")
				s.end()
			})
		}
	}
}
