// Package files model-checks how cluster files follow one another, by ../rules.md.
//
// The parent model shows that a shard's hand-overs form one chain, so here each is one step. There are two shards, and a
// client that may be off for any time, or be given a later file. The owner signs orders without knowing which have taken effect, and may change
// its key. A thief gets the first key once that has been replaced.
package files

import "github.com/lockledger/lockledger/models/explore"

const (
	namesPredecessor explore.Rule = "an order applies only to the file that it names"
	firstDecides     explore.Rule = "other shards take only a file that the first shard has taken"
	currentKey       explore.Rule = "an order needs the owner's key of the file that it replaces"
	needsHandOver    explore.Rule = "a client adopts a file only with its hand-over"
	trustedSigners   explore.Rule = "that hand-over is certified by the set that the client trusts"
	passesSkipped    explore.Rule = "a client whose file a shard has skipped takes the hand-over that skipped it"
	byShard          explore.Rule = "a client follows each shard by itself"
	savesFile        explore.Rule = "a client saves what it adopts"
	keepsAll         explore.Rule = "a newcomer copies every earlier hand-over"
	judgesByEpoch    explore.Rule = "a batch is judged by the file of its epoch"
	lackingAcquits   explore.Rule = "a checker that lacks a batch's file convicts nobody"

	includesPast explore.Promise = "the newest file includes every file that has been in force"
	ownerOnly    explore.Promise = "a replaced key changes nothing"
	trueSets     explore.Promise = "a client adopts only a set that has served the shard"
	forwardOnly  explore.Promise = "a client never goes back to a removed set"
	noFalseBlame explore.Promise = "an honest batch convicts nobody"
)

const shards, maxOrders = 2, 4

// A file's version is its place in the list. Version 0 starts the cluster.
type file struct {
	base          uint8
	owner, signer uint8 // keys, of which the first is 0
	byThief       bool
}

type versions uint8 // a set

func (v versions) has(n uint8) bool { return v>>n&1 == 1 || n == 0 }

type state struct {
	files  [maxOrders + 1]file
	signed uint8

	current [shards]uint8
	served  [shards]versions
	// The one node that the client can still reach has the hand-overs from this version on.
	toldFrom [shards]uint8

	trusted, saved [shards]uint8
}

// includes returns a file with its predecessors.
func (s *state) includes(v uint8) versions {
	if v == 0 {
		return 0
	}
	return 1<<v | s.includes(s.files[v].base)
}

type scene struct{ orders uint8 }

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) model(e *explore.Mover[state]) {
	m, now := mover{e, n}, &e.Now
	m.sign()
	for shard := range shards {
		for v := uint8(1); v <= now.signed; v++ {
			m.handOver(shard, v)
			m.learn(shard, v)
		}
		for v := range now.signed + 1 {
			m.check(shard, v)
		}
		m.May(func(s *state) {
			if !m.Keeps(keepsAll) {
				s.toldFrom[shard] = s.current[shard]
			}
		}, "the node that the client knows is refilled in shard %d", shard)
	}
	m.May(func(s *state) { m.Require(forwardOnly, s.trusted == s.saved) }, "the client restarts")
	m.May(func(s *state) {
		s.trusted = [shards]uint8{s.current[0], s.current[0]}
		s.saved = s.trusted
	}, "the client is given the first shard's file")
	m.Done(now.current[0] == now.current[1] && now.trusted == now.current)
}

func (m mover) sign() {
	now := &m.Now
	if now.signed == m.orders {
		return
	}
	for base := range now.signed + 1 {
		add := func(f file, text string) {
			m.May(func(s *state) { s.signed++; s.files[s.signed] = f }, text, now.signed+1, base)
		}
		if key := now.files[base].owner; !now.files[base].byThief {
			add(file{base, key, key, false}, "the owner signs order %d on file %d")
			add(file{base, key + 1, key, false}, "the owner signs order %d on file %d, with a new key")
		}
		if now.files[now.current[0]].owner != 0 {
			add(file{base, 0, 0, true}, "the thief signs order %d on file %d")
		}
	}
}

func (m mover) handOver(shard int, v uint8) {
	now := &m.Now
	f, from := now.files[v], now.current[shard]
	take := func(s *state) {
		s.current[shard], s.served[shard] = v, s.served[shard]|1<<v
		m.Require(ownerOnly, !f.byThief)
		m.Require(includesPast, (s.served[0]|s.served[1])&^s.includes(max(s.current[0], s.current[1])) == 0)
		m.Reach("a shard skips a file", f.base != from)
	}
	switch {
	case v <= from:
	case shard != 0 && m.Keeps(firstDecides):
		if now.served[0].has(v) {
			m.Must(take, "shard %d follows to file %d", shard, v)
		}
	case (f.base == from || !m.Keeps(namesPredecessor)) && (f.signer == now.files[from].owner || !m.Keeps(currentKey)):
		m.May(take, "shard %d hands over to file %d", shard, v)
	}
}

func (m mover) learn(shard int, v uint8) {
	now := &m.Now
	from := now.trusted[shard]
	if v <= from {
		return
	}
	adopt := func(s *state) {
		if s.trusted[shard] = v; m.Keeps(savesFile) {
			s.saved[shard] = v
		}
		m.Require(trueSets, s.served[shard].has(v))
		m.Reach("the client leaves a skipped file", !s.served[shard].has(from))
		m.Reach("the client follows a change of keys", s.files[v].signer != 0)
	}
	// Its hand-over comes from the trusted set if no file between them has served.
	next := now.served[shard].has(v) && now.served[shard]&(1<<v-1)>>(from+1) == 0
	byOwner := now.files[v].signer == now.files[from].owner
	switch {
	case next && !now.served[shard].has(from) && !m.Keeps(passesSkipped):
	case next && from >= now.toldFrom[shard]:
		m.Must(adopt, "the client follows shard %d to file %d", shard, v)
	case byOwner && !m.Keeps(needsHandOver):
		m.May(adopt, "the client adopts order %d for shard %d on the owner's signature", v, shard)
	case byOwner && now.files[v].byThief && !m.Keeps(trustedSigners):
		m.May(adopt, "the client adopts order %d for shard %d on a hand-over by the thief's witnesses", v, shard)
	case now.trusted[1-shard] == v && !m.Keeps(byShard):
		m.May(adopt, "the client uses file %d for shard %d too", v, shard)
	}
}

// check has the client judge an honest batch, whose frames were enrolled by the owner of its own file.
func (m mover) check(shard int, v uint8) {
	now := &m.Now
	if !now.served[shard].has(v) {
		return
	}
	m.May(func(s *state) {
		by := s.trusted[shard]
		if has := s.includes(by).has(v); has && m.Keeps(judgesByEpoch) {
			by = v
		} else if !has && m.Keeps(lackingAcquits) {
			return
		}
		m.Require(noFalseBlame, s.files[by].owner == s.files[v].owner)
	}, "the client judges a batch of shard %d under file %d", shard, v)
}
