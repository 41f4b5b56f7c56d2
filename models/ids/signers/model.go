// Package signers model-checks eviction by a client's signer, by ../rules.md.
//
// Two processes share one enrolled key, and each has a signer of its own. The second has copied the profile, and may
// claim the first one's signer. An operator evicts either, by one of its sessions, in a cluster of two shards.
package signers

import "github.com/lockledger/lockledger/models/explore"

const (
	cosigned     explore.Rule = "the signer signs each first frame"
	coversFrame  explore.Rule = "it signs the whole frame"
	barsNew      explore.Rule = "a session that starts under a barred identity is barred"
	everyShard   explore.Rule = "evict succeeds only once every shard has certified the bar"
	barStays     explore.Rule = "a bar outlives the sessions"
	fullFails    explore.Rule = "a shard with no room for the bar fails the eviction"
	checkedAtRun explore.Rule = "a waiting job is checked when it runs"

	silenced explore.Promise = "an evicted process starts no write"
	spared   explore.Promise = "evicting a copy bars no other process"
)

const shards, sound, copied = 2, 0, 1

type session struct {
	open, barred, waiting bool
	signer                uint8 // the process whose signer it names
}

type state struct {
	sessions [shards][2]session // by process
	bars     [shards][2]bool    // by signer

	evicting, succeeded bool
	process, signer     uint8
	stamped, full       [shards]bool
}

type mover struct{ *explore.Mover[state] }

func model(e *explore.Mover[state]) {
	m := mover{e}
	for shard := range shards {
		m.work(shard, sound)
		m.work(shard, copied)
		m.bar(shard)
	}
	now := &m.Now
	if (now.stamped == [shards]bool{true, true} || now.stamped[0] && !m.Keeps(everyShard)) && (now.full == [shards]bool{} || !m.Keeps(fullFails)) {
		m.May(func(s *state) { s.succeeded = true }, "evict succeeds")
	}
}

func (m mover) work(shard int, p uint8) {
	now := m.Now.sessions[shard][p]
	if !now.open {
		m.start(shard, p, p, "process %d starts a session in shard %d")
		if p == copied && !m.Keeps(cosigned) {
			m.start(shard, p, sound, "process %d names the other's signer in shard %d")
		}
		if p == copied && m.Now.sessions[shard][sound].open && !m.Keeps(coversFrame) {
			m.start(shard, p, sound, "process %d puts its operations behind the other's signed start in shard %d")
		}
		return
	}
	m.May(func(s *state) {
		if s.sessions[shard][p] = (session{}); !m.Keeps(barStays) {
			s.bars[shard][now.signer] = false
		}
	}, "process %d's session in shard %d is forgotten", p, shard)
	if !now.barred {
		m.May(func(s *state) { s.sessions[shard][p].waiting = true }, "process %d queues a job in shard %d", p, shard)
	}
	if now.waiting && (!now.barred || !m.Keeps(checkedAtRun)) {
		m.May(func(s *state) {
			m.Require(silenced, !s.succeeded || s.process != p)
			m.Reach("the other process writes on", s.succeeded)
			s.sessions[shard][p].waiting = false
		}, "process %d's job writes in shard %d", p, shard)
	}
	if !m.Now.evicting {
		m.May(func(s *state) { s.evicting, s.process, s.signer = true, p, now.signer }, "evict looks up process %d's session in shard %d", p, shard)
	}
}

func (m mover) start(shard int, p, signer uint8, text string) {
	m.May(func(s *state) {
		s.sessions[shard][p] = session{open: true, signer: signer, barred: s.bars[shard][signer] && m.Keeps(barsNew)}
	}, text, p, shard)
}

func (m mover) bar(shard int) {
	if !m.Now.evicting || m.Now.stamped[shard] {
		return
	}
	end := func(s *state) {
		s.stamped[shard] = true
		m.Require(spared, s.signer == s.process)
		for p, open := range s.sessions[shard] {
			s.sessions[shard][p].barred = open.open && open.signer == s.signer
		}
	}
	m.May(func(s *state) { end(s); s.bars[shard][s.signer] = true }, "shard %d certifies the bar", shard)
	m.May(func(s *state) { end(s); s.full[shard] = true }, "shard %d ends the sessions, and has no room for the bar", shard)
}
