// Package diary is a witness's account of each second: whether it was fit to serve, whom it heard, and whether a
// coordinator served. A claim against the provider rests on that. Nothing in the protocol does.
//
// Every doubt goes to the provider. The witness says nothing of a second that is near a fault of
// its own, and calls one served if it countersigned for a coordinator in it or just before.
package diary

import (
	"time"

	"github.com/lockledger/lockledger/internal/core/election"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// Slow is how long a witness's own work may take before it is not fit. An idle witness calls Note twice in this time.
	Slow = 250 * time.Millisecond
	// Two clocks that are this near to a third are under a second apart, so their seconds of one date overlap.
	sameTime = 400 * time.Millisecond
	// A witness learns this late that a peer has failed. A slower peer's countersignature may follow its own by as much.
	doubt = election.UpFor
	// After the witnesses' own outage, links return one by one and an epoch has to open.
	recovery = 2 * time.Second
)

// Moment is what the witness has seen since the last one.
type Moment struct {
	Fit    bool
	Heard  uint16 // as in a service.Span
	Served bool
	Leader uint8
	Common int64 // the witnesses' middle time of day, or zero if too few have told theirs
}

// Diary runs in its witness's turn.
type Diary struct {
	book
	// The last moment, by the machine's two clocks.
	now  time.Duration
	wall int64
	// correction is added to the time of day, since statements are joined by their dates. It is zero while that is about right.
	correction time.Duration
	// open has consecutive seconds, each of which a later moment may still add to or strike out.
	open []service.Span
	next int64 // the second after those
}

func second(wall int64) int64 { return wall / int64(time.Second) }

// Note takes the present moment.
func (d *Diary) Note(m Moment) {
	now, wall := d.env.Now(), d.date(m.Common)
	passed, before := now-d.now, d.wall
	stepped := (time.Duration(wall-before) - passed).Abs() > wire.ClocksAgree
	d.now, d.wall = now, wall
	if !m.Fit || passed > Slow || stepped {
		d.open, d.next = d.open[:0], second(wall+int64(recovery))+1
	}
	for ; d.next <= second(wall+int64(doubt)); d.next++ {
		d.open = append(d.open, service.Span{Range: service.Range{From: d.next, To: d.next + 1}, Heard: m.Heard})
	}
	for i := range d.open {
		s := &d.open[i]
		if s.Heard &= m.Heard; s.To > second(before) {
			s.Served, s.Leader = s.Served || m.Served, m.Leader
		}
	}
	for len(d.open) > 0 && d.open[0].To <= second(wall-int64(doubt)) {
		d.write(d.open[0])
		d.open = append(d.open[:0], d.open[1:]...)
	}
	d.saveIfDue(now)
}

// date keeps to one correction for as long as that will do, so that the network's jitter is not taken for a step.
func (d *Diary) date(common int64) int64 {
	wall := d.env.Wall()
	if off := time.Duration(common - wall); common != 0 && (off-d.correction).Abs() > sameTime {
		if d.correction = off; off.Abs() <= sameTime {
			d.correction = 0
		}
	}
	return wall + int64(d.correction)
}
