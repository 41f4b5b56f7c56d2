// Package freeze model-checks freezing a cluster for a backup or a move, by ../rules.md.
//
// Two shards have certified logs that are taken as given. One transfer has its home in the first and its pin in the
// second, and each shard has a job of its own. The leader may stamp any order that was ever signed, in any shard, at any time.
package freeze

import "github.com/lockledger/lockledger/models/explore"

const (
	refusesNew   explore.Rule = "a frozen shard refuses new requests"
	refusesPins  explore.Rule = "it refuses new pins too"
	letsFinish   explore.Rule = "it still takes commits, releases and other shards' outcomes"
	waitsForJobs explore.Rule = "a freeze is complete only when no ticket is open"
	waitsForPins explore.Rule = "an orphan counts as a ticket"
	followsCites explore.Rule = "the copies form a cut, which has every batch that a transfer in it cites"
	numbersRise  explore.Rule = "orders' numbers rise"
	sealStays    explore.Rule = "no order follows a seal"
	firstSeals   explore.Rule = "the other shards are sealed by the first shard's seal, whatever their numbers"
	moveIsSealed explore.Rule = "a move needs a seal in every shard"

	whole    explore.Promise = "a backup has each transfer whole"
	oneLive  explore.Promise = "after a move the old cluster holds no lock, and has no write that the new one lacks"
	noReplay explore.Promise = "an old order does nothing"
)

const shards, maxOrders = 2, 4

type mode uint8

const (
	thawed mode = iota
	frozen
	sealed
)

func (k mode) String() string { return [...]string{"thaw", "freeze", "seal"}[k] }

type status uint8

const (
	unmade status = iota
	held
	orphan
	written
	released
)

func (r status) open() bool { return r == held || r == orphan }

type shard struct {
	mode     mode
	order    uint8
	job, leg status
}

// writes is what a backup has of a shard.
type writes struct{ job, leg bool }

func (s *shard) writes() writes { return writes{s.job == written, s.leg == written} }

type state struct {
	shards [shards]shard
	orders [maxOrders + 1]mode
	signed uint8

	// The backup's command.
	under   [shards]uint8 // the order under which each copy is complete
	hasPin  bool          // the second copy has the grant of the pin
	copied  [shards]bool
	sawSeal [shards]bool
	backup  [shards]writes
	moved   bool
}

type scene struct{ orders uint8 }

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) model(e *explore.Mover[state]) {
	m, now := mover{e, n}, &e.Now
	for k := thawed; k <= sealed && now.signed < m.orders; k++ {
		m.May(func(s *state) { s.signed++; s.orders[s.signed] = k }, "the owner signs order %d, a %v", now.signed+1, k)
	}
	quiet := true
	for i, sh := range now.shards {
		m.order(i)
		m.work(i)
		m.copy(i)
		quiet = quiet && !sh.job.open() && !sh.leg.open()
	}
	m.transfer()
	if m.accepted(now) && (now.sawSeal == now.copied || !m.Keeps(moveIsSealed)) {
		m.step(m.May, func(s *state) { s.moved = true; m.Reach("a transfer is moved", s.backup[1].leg) }, "the new cluster starts")
	}
	m.Done(quiet && (now.shards[0].mode == sealed) == (now.shards[1].mode == sealed))
}

func (m mover) step(offer func(func(*state), string, ...any), change func(*state), format string, args ...any) {
	offer(func(s *state) {
		change(s)
		m.Require(whole, !m.accepted(s) || s.backup[0].leg == s.backup[1].leg)
		for i, sh := range s.shards {
			m.Require(oneLive, !s.moved || sh.writes() == s.backup[i] && !sh.job.open() && !sh.leg.open())
		}
	}, format, args...)
}

func (m mover) order(i int) {
	sh, first := m.Now.shards[i], m.Now.shards[0]
	if sh.mode == sealed && m.Keeps(sealStays) {
		return
	}
	follows := i != 0 && m.Keeps(firstSeals)
	if follows && first.mode == sealed {
		m.Must(func(s *state) { s.shards[i].mode, s.shards[i].order = sealed, first.order }, "shard %d follows the first shard's seal", i)
	}
	for n := uint8(1); n <= m.Now.signed; n++ {
		k, offer := m.Now.orders[n], m.May
		if k == sealed && follows || n <= sh.order && m.Keeps(numbersRise) {
			continue
		}
		if k == sealed && (first.mode == sealed || m.Now.shards[1].mode == sealed) {
			offer = m.Must
		}
		offer(func(s *state) {
			m.Require(noReplay, n >= sh.order)
			s.shards[i].mode, s.shards[i].order = k, n
		}, "shard %d stamps order %d", i, n)
	}
}

func (m mover) mayFinish(i int) bool { return m.Now.shards[i].mode == thawed || m.Keeps(letsFinish) }

func (m mover) work(i int) {
	switch sh := m.Now.shards[i]; {
	case sh.job == unmade && (sh.mode == thawed || !m.Keeps(refusesNew)):
		m.step(m.May, func(s *state) { s.shards[i].job = held }, "a job draws a ticket in shard %d", i)
	case sh.job == held && m.mayFinish(i):
		m.step(m.May, func(s *state) { s.shards[i].job = written }, "the job writes in shard %d", i)
		m.step(m.Must, func(s *state) { s.shards[i].job = released }, "the job is released or expires in shard %d", i)
	}
}

// transfer asks both shards at once, which covers asking them in order.
func (m mover) transfer() {
	home, pin := m.Now.shards[0], m.Now.shards[1]
	set := func(offer func(func(*state), string, ...any), i int, to status, text string) {
		m.step(offer, func(s *state) { s.shards[i].leg = to }, text)
	}
	if home.leg == unmade && (home.mode == thawed || !m.Keeps(refusesNew)) {
		set(m.May, 0, held, "the transfer's home is granted")
	}
	if pin.leg == unmade && (pin.mode == thawed || !m.Keeps(refusesPins)) {
		set(m.May, 1, held, "its pin is granted")
	}
	if home.leg == held && m.mayFinish(0) {
		set(m.Must, 0, released, "its home is released")
		if pin.leg.open() {
			set(m.May, 0, written, "its home commits")
		}
	}
	if pin.leg == held {
		set(m.May, 1, orphan, "its pin is orphaned")
	}
	switch {
	case !pin.leg.open() || !m.mayFinish(1):
	case home.leg == written:
		set(m.Must, 1, written, "its pin is written")
	default:
		set(m.Must, 1, released, "its pin is aborted")
	}
}

func (m mover) copy(i int) {
	now := &m.Now
	sh := now.shards[i]
	busy := (sh.job == held || sh.leg == held) && m.Keeps(waitsForJobs) || sh.leg == orphan && m.Keeps(waitsForPins)
	if sh.mode == thawed || busy || now.copied[i] {
		return
	}
	m.step(m.May, func(s *state) {
		s.copied[i], s.under[i], s.sawSeal[i], s.backup[i] = true, sh.order, sh.mode == sealed, sh.writes()
		s.hasPin = s.hasPin || i == 1 && sh.leg != unmade
	}, "shard %d is copied under order %d", i, sh.order)
}

// accepted is the check on the finished copies. A home's commit cites its pin's grant, and the pin's write cites that commit.
func (m mover) accepted(s *state) bool {
	home, pin := s.backup[0].leg, s.backup[1].leg
	cut := (!home || s.hasPin) && (!pin || home)
	return s.copied == [shards]bool{true, true} && s.under[0] == s.under[1] && (cut || !m.Keeps(followsCites))
}
