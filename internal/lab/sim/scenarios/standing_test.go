package scenarios

import (
	"fmt"
	"slices"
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
				if name == "vouched for" { // C is silent, and gets 3 s to refute the word
					for range 20 {
						s.gossip(s.a, s.b)
					}
				}
				s.never(!s.a.Up() || !good(s.a), "A does not resume")
				s.end()
			})
		}
	}
}

// A is away while B restarts. Then f+1 are down, and A returns.
func TestRestartedPeerStillConfirmsAWitnessThatWasAway(t *testing.T) {
	s := newStage(t)
	s.a.Kill()
	for range 2 {
		s.b.Restart() // and again before it has resumed
		s.Run(50 * time.Millisecond)
		s.resume(s.b, s.c)
	}
	s.c.Kill()
	s.a.Start()
	s.gossip(s.a, s.b)
	s.never(!good(s.a), "A does not resume")
	s.end()
}

// Both have run elsewhere, and come back to machines whose markers confirm each other.
func TestStaleMarkersDoNotConfirmEachOther(t *testing.T) {
	s := newStage(t)
	var back []func()
	for _, n := range []*sim.Node{s.a, s.b} {
		n.Kill()
		disk, marker := n.Backup(), slices.Clone(n.Markers[0])
		n.Reboot()
		back = append(back, func() { n.Restore(disk); n.Markers[0] = marker; n.Start() })
	}
	s.gossip(s.all...)
	s.changeView(2, s.all...)
	s.certify(s.open("o2", 2, s.all...), s.all...)
	for _, goBack := range back {
		goBack()
	}
	s.gossip(s.a, s.b)
	s.never(good(s.a) || good(s.b), "a disk that lacks epoch 2 resumed")
}

// B hears of A's move only while it resumes, and is killed before it has.
func TestMarkerForgetsARunThatWasReplacedWhileItsOwnerResumed(t *testing.T) {
	s := newStage(t)
	s.b.Restart()
	back := move(s)
	s.gossip(s.a, s.b)
	s.need(!good(s.b), "B has not resumed")
	s.a.Kill()
	s.resume(s.b, s.c)
	back()
	s.gossip(s.a, s.b)
	s.never(good(s.a), "B confirmed a run that it knew to be replaced")
	s.end()
}

func TestVouchedStartThatEndsEarlyLeavesTheMarker(t *testing.T) {
	s := newStage(t)
	s.c.Kill()
	s.a.Kill()
	s.a.Machine = "here"
	s.a.Vouch()
	s.Run(50 * time.Millisecond)
	s.resume(s.a, s.b)
	s.end()
}

// By these two times, status calls no other witness safe to stop while a crowd has yet to dial this one.
func TestStatusTellsWhenAWitnessStoppedAndWhenItStarted(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.Run(time.Minute)
	restarted, peer := w.Witnesses[1], w.Witnesses[0]
	about := func(got, want time.Duration) bool { return (got - want).Abs() < 500*time.Millisecond }
	restarted.Stop()
	w.Run(10 * time.Second)
	if ago := peer.Witness(0).Status().Heard[restarted.Name]; !about(ago, 10*time.Second) {
		t.Errorf("10 s after its stop it was last heard %v ago", ago)
	}
	restarted.Start()
	w.Run(5 * time.Second)
	if awake := restarted.Witness(0).Status().Awake; !about(awake, 5*time.Second) {
		t.Errorf("5 s after its start it has run for %v", awake)
	}
}
