package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a key's dead workers from shutting out its next, from rules 2. What silent sessions
// have counts for less against their key. A session that starts only thanks to that is a guest, and may
// be forgotten as soon as it is silent too. No other may, since an Apply that is sent into a forgotten session
// has an unknown outcome. A guest is told what it is, and its client looks before it sends.

// bySecond has what a key's sessions take, by the second of the log's age in which they were last heard.
type bySecond struct {
	list []usage  // ascending, and each of at least one session
	few  [2]usage // Most keys have one session, or a dead one beside it, and need no second allocation.
}

func (b *bySecond) replace(second int64, was, now usage) {
	i := len(b.list) - 1
	if i < 0 || b.list[i].second != second {
		i = b.place(second)
	}
	if b.list[i].replace(was, now); b.list[i].sessions == 0 {
		b.list = slices.Delete(b.list, i, i+1)
	}
}

// place finds a second in the list, or adds it.
func (b *bySecond) place(second int64) int {
	if len(b.list) < len(b.few) {
		b.list = append(b.few[:0], b.list...)
	}
	i, found := slices.BinarySearchFunc(b.list, second, func(u usage, second int64) int { return cmp.Compare(u.second, second) })
	if !found {
		b.list = slices.Insert(b.list, i, usage{second: second})
	}
	return i
}

func (b *bySecond) all(yield func(int64, usage) bool) {
	for _, u := range b.list {
		if !yield(u.second, u) {
			return
		}
	}
}

// ofSilent is what a key's silent sessions take. It may leave out those that have been so for under a second.
func (l *Ledger) ofSilent(a *quota) (sum usage) {
	if !l.has(wire.SilentUsageApart) {
		return sum
	}
	before := (l.age - int64(l.limits().Silence)) / maxAgeStep
	for second, u := range a.heard.all {
		if second < before {
			sum.replace(usage{}, u)
		}
	}
	return sum
}

// guestRoom is vacancies with silent sessions counted as half, so that all still have a bound.
func (l *Ledger) guestRoom(key sig.PublicKey, role cluster.Role) int {
	excused := 0
	if a := l.quotas[key]; a != nil && !l.revoked[key] {
		excused = (l.ofSilent(a).sessions + 1) / 2
	}
	return l.vacancies(key, role, excused)
}

// Tight reports whether a key has at most a quarter of its sessions left, so that its next may find no room. That is never final: room comes back by the second.
func (l *Ledger) Tight(key sig.PublicKey) bool {
	l.assertIdle()
	return l.vacancies(key, cluster.Worker, 0) <= min(l.limits().Sessions, l.pool(forSessions)/perSession)/4
}

// isGuest is asked of a session that is about to start. The clients of rules 1, which had a signer for each session, would not have heeded the warning.
func (l *Ledger) isGuest(s *session) bool {
	return s.oneSigner() && l.vacancies(s.key, s.start.Role, 0) <= 0
}

// forgetGuests forgets the silent guests that hold nothing, of each key whose guests have taken half their room.
func (l *Ledger) forgetGuests() {
	gone, awaited := map[*session]bool{}, make([]bool, len(l.file.Shards))
	for key, a := range l.quotas {
		if len(a.guests) == 0 || l.guestRoom(key, cluster.Worker) > len(a.guests) {
			continue
		}
		for s := range a.guests {
			idle := s.part == nil && s.requests.Len()+len(s.remembered) == 0 && l.clock.steady-s.active > int64(l.work.limits.Silence)
			if idle && l.silent(s) && !s.evicted && l.outcited(s, awaited) {
				gone[s] = true
			}
		}
	}
	for shard := range uint16(len(awaited)) {
		if awaited[shard] { // a commit for no pin does nothing, but is answered
			l.state(wire.Fact{Kind: wire.Committed, Home: wire.Ref{Shard: l.shard}, Pin: wire.Ref{Shard: shard}})
		}
	}
	if len(gone) == 0 {
		return
	}
	// Their floor is recent. If it were the shard's, it would refuse other keys' first frames.
	l.floors = maps.Clone(l.floors)
	maps.DeleteFunc(l.floors, func(_ sig.PublicKey, floor uint64) bool { return floor <= l.floor })
	for s := range gone {
		l.forgetSession(s)
		l.floors[s.key] = max(l.floors[s.key], s.start.Cited+1)
	}
	before := l.roster
	l.onUndo(func() { l.roster = before })
	l.roster = l.roster.without(gone)
}

// outcited reports whether a cut can do without a session's cites, since parcels have come from those batches
// or later ones. It marks the shards from which one has yet to come.
func (l *Ledger) outcited(s *session, awaited []bool) bool {
	all := true
	for shard, batch := range s.cites {
		if batch.Index != 0 && l.citedLately(s) && (l.carried == nil || l.carried[shard].Index < batch.Index) {
			all, awaited[shard] = false, true
		}
	}
	return all
}

func (it *item) codeGuest(c *codec.Coder) {
	if c.Require(it.session != nil, "guest without a session"); c.Reading() && c.Err() == nil {
		it.session.guest, it.session.quota.guests[it.session] = true, true
	}
}

func (it *item) codeFloors(c *codec.Coder) {
	keys := slices.SortedFunc(maps.Keys(it.l.floors), compareKeys)
	codec.List(c, &keys, func(key *sig.PublicKey, c *codec.Coder) {
		c.Fixed(key[:])
		floor := it.l.floors[*key]
		if codec.U64(c, &floor); c.Reading() {
			it.l.floors[*key] = floor
		}
	})
}
