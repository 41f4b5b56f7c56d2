// Package diary is a witness's account of its time: whether it was fit to serve, whom it heard, and whether a
// coordinator served. A claim against the provider rests on that. Nothing in the protocol does.
//
// Every doubt goes to the provider. The witness says nothing of a moment that is near a fault of
// its own, and calls one served if it had countersigned for a coordinator just before.
package diary

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/election"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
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
	// A shorter gap in the service is no outage, but a slow round or a failover.
	leastOutage = time.Second
	// After the witnesses' own outage, links return one by one and an epoch has to open.
	recovery = 2 * time.Second
)

// Moment is what the witness has seen since the last one.
type Moment struct {
	Fit    bool
	Heard  uint16 // as in a service.Span
	Leader uint8
	Common int64 // the witnesses' middle time of day, or zero if too few have told theirs
}

// Diary runs in its witness's turn.
type Diary struct {
	book
	undated map[evidence.Accusation]*undated
	toAsk   []*undated // the same, in the order of their turns
	// The last moment, by the machine's two clocks.
	now  time.Duration
	wall int64
	// correction is added to the time of day, since statements are joined by their dates. It is zero while that is about right.
	correction time.Duration
	// open has consecutive spans, each of which a later moment may still add to or strike out.
	open []service.Span
	next int64 // the millisecond after those
	// The shard was served at lastServed, and throughout since servedFrom. Unnoted is set until open has that.
	servedFrom, lastServed time.Duration
	unnoted                bool
	stirred                time.Duration // the first countersignature since lastServed, or zero
}

// Countersigned notes a batch, and whether that served the shard. One that did not still counts if service follows at once,
// as after the empty batch that opens an epoch.
func (d *Diary) Countersigned(served bool) {
	now := d.env.Now()
	if d.stirred = cmp.Or(d.stirred, now); !served {
		return
	}
	if from := max(d.stirred, now-doubt); !d.unnoted {
		if d.servedFrom = d.lastServed; from-d.lastServed >= leastOutage {
			d.servedFrom = from
		}
	}
	d.lastServed, d.stirred, d.unnoted = now, 0, true
}

// Note takes the present moment.
func (d *Diary) Note(m Moment) {
	now, wall, before := d.env.Now(), d.date(m.Common), d.now
	stepped := (time.Duration(wall-d.wall) - (now - before)).Abs() > wire.ClocksAgree
	d.now, d.wall = now, wall
	if !m.Fit || now-before > Slow || stepped {
		d.open, d.next = d.open[:0], d.after(now+recovery)
	}
	if end := d.after(now + doubt); end > d.next {
		d.open, d.next = append(d.open, service.Span{Millis: service.Millis{From: d.next, To: end}, Heard: m.Heard}), end
	}
	if d.unnoted {
		from, to := d.split(d.at(d.servedFrom)), d.split(d.after(d.lastServed+doubt))
		for i := from; i < to; i++ {
			d.open[i].Served = true
		}
		d.unnoted = false
	}
	since := d.split(d.at(before))
	for i := range d.open {
		if d.open[i].Heard &= m.Heard; i >= since {
			d.open[i].Leader = m.Leader
		}
	}
	d.settle()
	d.saveIfDue(now)
}

func (d *Diary) settle() {
	until := d.now - doubt
	if until-d.lastServed < leastOutage { // the gap may yet prove too short
		until = min(until, d.lastServed+doubt)
	}
	settled := d.split(d.at(until))
	for _, s := range d.open[:settled] {
		d.write(s)
	}
	d.open = slices.Delete(d.open, 0, settled)
}

// unit is in milliseconds.
func (d *Diary) unit() int64 {
	if d.fine {
		return 1
	}
	return service.PerSecond
}

// at dates a reading of the machine's clock, in Unix milliseconds and rounded down to the unit.
func (d *Diary) at(t time.Duration) int64 {
	return (d.wall + int64(t-d.now)) / int64(time.Millisecond) / d.unit() * d.unit()
}

func (d *Diary) after(t time.Duration) int64 { return d.at(t) + d.unit() }

// split cuts the open spans at a millisecond, and returns how many lie before it.
func (d *Diary) split(at int64) int {
	for i, s := range d.open {
		if at <= s.From {
			return i
		} else if at < s.To {
			d.open[i].To, s.From = at, at
			d.open = slices.Insert(d.open, i+1, s)
			return i + 1
		}
	}
	return len(d.open)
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
