package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file finds, from the witnesses' signed readiness, the most by which they can have delayed a reply.

const (
	// At least so many batches are remembered. A busy shard makes them in half a minute, and workers report within 5 seconds.
	keptBatches = 1 << 15
	// A witness vouches for nothing across a longer gap in its times, since it may have been far behind.
	longestGap = time.Second
	// Batches that have arrived can be saved for so long after a witness is cut off.
	savesOn = 5 * time.Millisecond
)

// hindrance is what witnesses may have added to the replies in some stretch of time.
type hindrance struct {
	wire.Doubt
	sending time.Duration // the longest sleep in which a countersignature may have waited to leave
	work    time.Duration // over one batch
	flooded bool          // by the leader, who so has caused the time away and the work, which are left out
}

// unvouched is the hindrance where too few witnesses have spoken.
var unvouched = hindrance{Doubt: wire.Doubt{Away: longest}}

func (h *hindrance) add(other hindrance) {
	h.Add(other.Doubt)
	h.sending, h.work, h.flooded = max(h.sending, other.sending), max(h.work, other.work), h.flooded || other.flooded
}

// of returns the most that it adds to consecutive rounds. Each may wait for the work on the batches before its own, too.
func (h hindrance) of(rounds uint64) time.Duration {
	return h.Away + time.Duration(rounds)*(h.Blind+h.sending+2*h.work)
}

// trail is one witness's readiness since it last started. The lists have an entry for each of its writes to the disk.
type trail struct {
	laps   wire.Laps
	writes []write
	away   time.Duration // in all
}

type write struct {
	first, last uint64 // batches
	work        time.Duration
}

func (t *trail) add(index uint64, r wire.Ready) {
	lap, n := wire.Lap{At: r.Clock, Doubt: wire.Doubt{Away: r.Away - t.away, Blind: r.Blind}}, len(t.laps)
	switch t.away = r.Away; {
	case n == 0:
	case r.Clock == t.laps[n-1].At:
		t.writes[n-1] = write{t.writes[n-1].first, index, max(t.writes[n-1].work, r.Work)}
		return
	case r.Clock < t.laps[n-1].At || lap.Away < 0 || index > t.writes[n-1].last+1 && r.Clock > t.laps[n-1].At+longestGap:
		t.laps, t.writes = t.laps[:0], t.writes[:0]
	case index > t.writes[n-1].last+1:
		lap.Blind = wire.FirstLook
	}
	if len(t.laps) == 2*keptBatches {
		t.laps, t.writes = slices.Delete(t.laps, 0, keptBatches), slices.Delete(t.writes, 0, keptBatches)
	}
	t.laps, t.writes = append(t.laps, lap), append(t.writes, write{index, index, r.Work})
}

// around returns the witness's hindrance from some time before it got a batch until some time after it saved it.
// That needs a later write, since nothing else shows that its countersignature left.
func (t *trail) around(index uint64, before, after time.Duration, floods *floods) hindrance {
	at, _ := slices.BinarySearchFunc(t.writes, index, func(w write, index uint64) int { return cmp.Compare(w.last, index) })
	if at == 0 || at+1 >= len(t.writes) {
		return unvouched
	}
	from, to := t.laps[at].At-t.writes[at].work-before, t.laps[at].At+after
	if t.writes[at].first > index {
		from = min(from, t.laps[at-1].At-before)
	}
	saved := t.laps[at].At
	h := hindrance{Doubt: wire.Doubt{Away: t.laps.Between(from, to).Away, Blind: t.laps.Between(from, saved).Blind}}
	for next := at + 1; next < len(t.laps) && t.laps[next-1].At < saved+savesOn; next++ {
		h.sending = max(h.sending, t.laps[next].Blind)
	}
	for at > 0 && t.laps[at-1].At > from {
		at--
	}
	first := t.writes[at].first
	for ; at < len(t.laps) && t.laps[at].At <= to; at++ {
		h.work = max(h.work, t.writes[at].work)
	}
	if floods.among(first, t.writes[min(at, len(t.writes)-1)].last) {
		h.Away, h.work, h.flooded = 0, 0, true
	}
	return h
}

// readiness has a trail for each witness of the shard's present set.
type readiness struct {
	set    uint32
	quorum int
	trails []trail
	floods floods
}

func (r *readiness) add(step *follow.Step) {
	shard := &step.File.Shards[step.Header.Shard]
	if r.trails == nil || r.set != step.File.Set() {
		*r = readiness{set: step.File.Set(), quorum: shard.Quorum(), trails: make([]trail, len(shard.Witnesses))}
	}
	r.floods.add(step)
	for i := range step.Stretch.Times {
		t := &step.Stretch.Times[i]
		if at := step.Offset - step.Stretch.Offset(t); at >= 0 && at < len(t.Ready) && t.Ready[at].Clock != 0 {
			r.trails[t.Witness].add(step.Header.Index, t.Ready[at])
		}
	}
}

// around is trail.around for the majority that hindered least. The leader could have had its
// certificate from any, so it gains nothing by showing a batch to the slowest.
func (r *readiness) around(index uint64, before, after time.Duration) (all hindrance) {
	each := make([]hindrance, 0, 16)
	for n := range r.trails {
		each = append(each, r.trails[n].around(index, before, after, &r.floods))
	}
	slices.SortFunc(each, func(a, b hindrance) int { return cmp.Compare(a.of(1), b.of(1)) })
	for _, h := range each[:r.quorum] {
		all.add(h)
	}
	return all
}

// hindered is readiness.around, but for work that the leader has made up.
func (m *meter) hindered(index uint64, before, after time.Duration) hindrance {
	h := m.ready.around(index, before, after)
	if m.padded != 0 && m.padded+keptBatches > index {
		h.work = 0
	}
	return h
}

// notePadding looks for a frame that the rules did not take. No honest leader sends one, and it would only keep the witnesses busy.
func (m *meter) notePadding(step *follow.Step) {
	sent, taken := step.Parsed.Frames, step.Result.Frames
	if len(sent) > len(taken) {
		m.padded = m.batch.index
	} else if len(m.bundles) > 0 {
		fresh := make(map[ref]bool, len(taken))
		for i := range taken {
			fresh[ref{taken[i].Session, taken[i].Number}] = true
		}
		for i := range sent {
			key := ref{sent[i].Session, sent[i].Number}
			if !fresh[key] {
				m.padded = m.batch.index
			}
			delete(fresh, key)
		}
	}
}

// cut is the first batch of a second.
type cut struct {
	index      uint64
	at, latest int64 // the ends of its range
}

// noteSeconds passes on the hindrance between each two cuts, once the next has come.
func (m *meter) noteSeconds() {
	now := cut{m.batch.index, m.batch.when.Earliest.UnixNano(), m.batch.when.Latest.UnixNano()}
	from, to := m.cuts[0], m.cuts[1]
	if m.lapsed == nil || second(now.at) == second(to.at) {
		return
	}
	if m.cuts = [2]cut{to, now}; from.index != 0 && time.Duration(to.at-from.at) < longest {
		h := m.hindered(to.index, time.Duration(to.at-from.at)+wire.ClocksAgree, wire.ClocksAgree)
		h.sending = max(h.sending, h.Blind) // any of these batches may be a call's
		m.mu.Lock()
		defer m.mu.Unlock()
		m.lapsed(m.shard, second(from.at), second(to.latest), h)
	}
}
