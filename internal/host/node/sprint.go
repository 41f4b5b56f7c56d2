package node

import (
	"runtime"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/crew"
	"github.com/lockledger/lockledger/internal/core/ledger"
)

// A node that is far behind replays on threads that spin between the passes of a batch. With idle cores that saves a
// third of the time. Without them it is slower than one thread, since each pass waits for whichever thread has lost its core.
// So the node keeps timing both ways, and mostly takes the faster. See journal/sprints.md.
const (
	// This covers the end of one batch and the start of the next.
	sprintPatience = 2 * time.Millisecond
	// A stint is this many bytes of log, all replayed in one way.
	stintBytes = 256 << 10
	// One stint in so many takes the way that has been slower.
	stintsPerTrial = 16
	// A stint counts for this part less after each later one.
	stintDecay = 1.0 / 32
	// The threads are worth their cores if they take at most this part of the usual time.
	worthSprinting = 0.95
)

// sprintThreads leaves one of the node's cores to the links and the disk, and three quarters of the machine's, as newLanes does.
func sprintThreads() int { return min(runtime.GOMAXPROCS(0)-1, runtime.NumCPU()/4, 3) }

// sprinter lends those threads to one of a node's shards at a time.
type sprinter struct {
	*crew.Crew
	now  func() time.Duration
	lent sync.Mutex

	usual, sprinting pace
	stints           int
	// These are of the stint under way.
	sprints bool
	bytes   int
	took    time.Duration
}

// pace sums the recent stints of one way. The way in use has many, so one stall does not turn the node from it.
type pace struct{ bytes, seconds float64 }

func (p *pace) fade() { p.bytes, p.seconds = p.bytes*(1-stintDecay), p.seconds*(1-stintDecay) }

func newSprinter(threads int, now func() time.Duration) *sprinter {
	return &sprinter{Crew: crew.NewPatient(threads, sprintPatience), now: now}
}

// Lanes implements ledger.Crew.
func (s *sprinter) Lanes(bytes int) int { return min(bytes>>10, s.Size()*lanesPerThread) }

// sprint is a replica.Config's Sprint.
func (s *sprinter) sprint(bytes int, replay func(ledger.Crew)) {
	if s.Size() == 1 || !s.lent.TryLock() {
		replay(nil)
		return
	}
	defer s.lent.Unlock()
	threads, way := ledger.Crew(nil), &s.usual
	if s.sprints {
		threads, way = s, &s.sprinting
	}
	began := s.now()
	replay(threads)
	if s.bytes, s.took = s.bytes+bytes, s.took+s.now()-began; s.bytes < stintBytes {
		return
	}
	s.usual.fade()
	s.sprinting.fade()
	way.bytes, way.seconds = way.bytes+float64(s.bytes), way.seconds+s.took.Seconds()
	s.stints, s.bytes, s.took = s.stints+1, 0, 0
	faster := s.sprinting.seconds*s.usual.bytes <= worthSprinting*s.usual.seconds*s.sprinting.bytes // or has yet to be timed
	trial := s.stints%stintsPerTrial == 0
	s.sprints = faster != trial
}
