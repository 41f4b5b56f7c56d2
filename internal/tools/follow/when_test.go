package follow

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// weather makes a log without signatures. A minority's clocks jump, and any witness may be far, paused, down, or unheard by the leader or the archive.
type weather struct {
	*rand.Rand
	quorum           int
	now              int64
	far, off, resume []int64
	down, mute       int // a witness, or -1
	last             wire.Settlement
}

func newWeather(seed uint64) *weather {
	w := &weather{Rand: rand.New(rand.NewPCG(seed, 0)), quorum: 2 + int(seed%2), now: int64(time.Hour), down: -1, mute: -1}
	all := 2*w.quorum - 1
	w.far, w.off, w.resume = make([]int64, all), make([]int64, all), make([]int64, all)
	w.far[w.IntN(all)] = int64(w.IntN(2)) * int64(150*time.Millisecond)
	return w
}

func (w *weather) change() {
	n, seconds := w.IntN(len(w.far)), int64(1+w.IntN(8))*int64(time.Second)
	switch w.IntN(120) {
	case 0, 1:
		w.off[w.IntN(w.quorum-1)] = []int64{0, seconds, -seconds, 20 * seconds, -20 * seconds}[w.IntN(5)]
	case 2, 3:
		w.resume[n] = max(w.resume[n], w.now+seconds)
	case 4:
		w.down = []int{-1, n}[w.IntN(2)]
	case 5:
		w.mute = []int{-1, n}[w.IntN(2)]
	case 6:
		w.now += seconds
	}
}

// stretch also returns when each batch was sent, and when the last was certified.
func (w *weather) stretch() (s *Stretch, sent []int64, certified int64) {
	s = new(Stretch)
	var live []int
	for n := range w.far {
		if n != w.down {
			live = append(live, n)
		}
	}
	seen := func(n int, sent int64) int64 { return max(sent+w.far[n], w.resume[n]) }
	for range 1 + w.IntN(2) {
		w.now += int64(25 * time.Millisecond)
		b := &replica.Batch{Parsed: new(wire.Body), Position: wire.Position{Index: w.last.Position.Index + uint64(len(sent)) + 1}}
		if len(sent) == 0 {
			b.Parsed.Settles = new(w.last)
		}
		s.Batches, sent = append(s.Batches, b), append(sent, w.now)
		for _, n := range live {
			if n != w.mute {
				s.Times = append(s.Times, wire.Times{Witness: uint8(n), Last: b.Position, Batches: []wire.Handled{{Seen: seen(n, w.now) + w.off[n]}}})
			}
		}
	}
	w.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	slices.SortStableFunc(live, func(a, b int) int { return cmp.Compare(seen(a, w.now), seen(b, w.now)) })
	if len(live) > w.quorum && w.now/longStep%4 == 0 { // the first signature is lost
		live = live[1:]
	}
	s.Settlement.Position = s.Batches[len(sent)-1].Position
	for _, n := range live[:w.quorum] {
		certified = seen(n, w.now)
		s.Settlement.Certificate.Signers = append(s.Settlement.Certificate.Signers, wire.Countersignature{Witness: uint8(n), Seen: certified + w.off[n]})
	}
	w.now, w.last = certified, s.Settlement
	return s, sent, certified
}

// A restore that fails loses nothing, so a date may be in doubt. But it must not be wrong, and doubt must stay rare.
func TestNoWeatherGivesABatchAWrongDate(t *testing.T) {
	const seeds, slack = 500, 3 * near
	batches, doubted := 0, 0
	for seed := range uint64(seeds) {
		w := newWeather(seed)
		d, wrong := newDater(w.quorum, 0), 0
		for i := range 400 {
			if i > 20 {
				w.change()
			}
			s, sent, certified := w.stretch()
			spans, _ := d.date(s)
			for i, when := range spans {
				if batches++; when.width() > longStep {
					doubted++
				} else if when.latest < sent[i]-slack || when.earliest > certified+slack {
					wrong++
				}
			}
		}
		if seed == 253 { // a clock is set back by a second while the shard stalls
			knownbug.Shows(t, "until-misses-jump-in-a-stall", wrong > 0, "batches are dated too early, as exact")
		} else if wrong > 0 {
			t.Errorf("seed %d: %d batches have a wrong date", seed, wrong)
		}
	}
	if doubted > batches/100 {
		t.Errorf("%d of %d batches are in doubt", doubted, batches)
	}
}
