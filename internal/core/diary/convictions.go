package diary

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file dates convictions. A witness that has lost its disk, or was down, sees old evidence as if it were new,
// so it asks its peers before it states a date. See journal/bugs/refills-move-a-conviction.md.

// undated is a conviction that the witness has seen, and has yet to state.
type undated struct {
	service.Conviction
	told map[int]wire.Sighting // by witness
}

func second(t time.Time) int64 { return min(max(t.Unix(), 1), service.LastSecond-1) }

// Convict states evidence that deposes a coordinator with this witness's own date, unless it has been stated before.
func (d *Diary) Convict(a evidence.Accusation, seen time.Time) {
	d.state(service.Conviction{Accusation: a, Seen: second(seen)})
}

// Sight notes such evidence, for Agree to state.
func (d *Diary) Sight(a evidence.Accusation, seen time.Time) {
	if d.sighting(a).Seen == 0 {
		u := &undated{service.Conviction{Accusation: a, Seen: second(seen)}, map[int]wire.Sighting{}}
		d.undated[a], d.toAsk = u, append(d.toAsk, u)
	}
}

func (d *Diary) sighting(a evidence.Accusation) wire.Sighting {
	s := wire.Sighting{Accusation: codec.Append(nil, &a)}
	if s.Seen, s.Stated = d.convicted[a]; d.undated[a] != nil {
		s.Seen = d.undated[a].Seen
	}
	return s
}

// Agree states the convictions on which the heard witnesses have all answered, and asks them about the others.
// Those witnesses must be a quorum in good standing, with this one among them. It takes the time of day by most clocks.
func (d *Diary) Agree(heard uint16, quorum int, now time.Time) {
	// They take turns, since a cheat can cause any number, and peers may have had no room for some.
	turn := d.toAsk[:min(len(d.toAsk), perStatement)]
	d.toAsk = d.toAsk[len(turn):]
	me, question := int(d.name.Witness), &wire.Sightings{Asks: true}
	for _, u := range turn {
		u.told[me] = d.sighting(u.Accusation)
		if date, agreed := u.date(heard, quorum, second(now)); agreed {
			delete(d.undated, u.Accusation)
			d.state(service.Conviction{Accusation: u.Accusation, Seen: date})
		} else {
			d.toAsk, question.List = append(d.toAsk, u), append(question.List, u.told[me])
		}
	}
	for peers := heard &^ (1 << me); peers != 0 && len(question.List) > 0; peers &= peers - 1 {
		d.env.Send(core.Witness(bits.TrailingZeros16(peers)), question)
	}
}

// date is the earliest that a peer has stated, or else the time by which a quorum had seen the conviction.
// That is no later than now, whatever a fast clock among them says.
func (u *undated) date(heard uint16, quorum int, now int64) (date int64, agreed bool) {
	var stated, seen []int64
	for n, s := range u.told {
		if heard &^= 1 << n; s.Stated {
			stated = append(stated, s.Seen)
		} else if s.Seen != 0 {
			seen = append(seen, s.Seen)
		}
	}
	switch slices.Sort(seen); {
	case heard != 0:
	case len(stated) > 0:
		return slices.Min(stated), true
	case len(seen) >= quorum:
		return min(seen[quorum-1], now), true
	}
	return 0, false
}

// ReceiveSightings takes what a peer has seen, and answers if it asks.
func (d *Diary) ReceiveSightings(from core.Peer, m *wire.Sightings) {
	answer := new(wire.Sightings)
	for _, s := range m.List {
		var a evidence.Accusation
		if codec.Decode(s.Accusation, &a) != nil || s.Seen < 0 || s.Seen >= service.LastSecond {
			continue
		}
		if u := d.undated[a]; u != nil {
			u.told[from.N] = s
		}
		answer.List = append(answer.List, d.sighting(a))
	}
	if m.Asks {
		d.env.Send(from, answer)
	}
}
