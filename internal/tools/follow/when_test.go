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

// climate says what else a weather's clocks do.
type climate struct {
	rules uint16
	// One is wrong from the start; any may be the wrong one; one drifts; one's machine stands still with both of its clocks.
	chronic, roams, drifts, freezes bool
	// The judge is made to take a right clock for slow, or to excuse a lead, as a mistake in its rules might.
	muddled bool
}

// weather makes a log without signatures. A minority's clocks jump, and any witness may be far, paused, down, or unheard by the leader or the archive.
type weather struct {
	*rand.Rand
	climate
	quorum                   int
	now, drift               int64
	far, off, resume, frozen []int64
	unsound                  []int // the minority
	down, mute               int   // a witness, or -1
	last                     wire.Settlement
}

func newWeather(seed uint64, c climate) *weather {
	w := &weather{Rand: rand.New(rand.NewPCG(seed, 0)), climate: c, quorum: 2 + int(seed%2), now: int64(time.Hour), down: -1, mute: -1}
	all := 2*w.quorum - 1
	w.far, w.off, w.resume, w.frozen = make([]int64, all), make([]int64, all), make([]int64, all), make([]int64, all)
	w.far[w.IntN(all)], w.unsound = int64(w.IntN(2))*int64(150*time.Millisecond), []int{0, 1}[:w.quorum-1]
	if c.chronic {
		w.off[0] = []int64{20, -20, 3}[seed/2%3] * longStep
	}
	return w
}

// read returns what a witness's clock shows at a true time.
func (w *weather) read(n int, at int64) int64 {
	if w.rules == wire.FirstRules {
		return at + w.off[n]
	}
	return wire.WithSetting(at+w.off[n], time.Duration(at-w.frozen[n]))
}

func (w *weather) change() {
	n, seconds := w.IntN(len(w.far)), int64(1+w.IntN(8))*int64(time.Second)
	w.off[w.unsound[0]] += w.drift
	switch w.IntN(120) {
	case 0, 1:
		wrong := &w.unsound[w.IntN(w.quorum-1)]
		if w.roams && w.off[*wrong] == 0 && !slices.Contains(w.unsound, n) {
			*wrong = n
		}
		w.off[*wrong] = []int64{0, seconds, -seconds, 20 * seconds, -20 * seconds}[w.IntN(5)]
		if w.roams && w.IntN(2) == 0 {
			w.off[*wrong] = 0
		}
	case 2, 3:
		w.resume[n] = max(w.resume[n], w.now+seconds)
	case 4:
		w.down = []int{-1, n}[w.IntN(2)]
	case 5:
		w.mute = []int{-1, n}[w.IntN(2)]
	case 6:
		w.now += seconds
	case 7:
		if n = w.unsound[0]; w.freezes {
			w.now, w.off[n], w.frozen[n] = w.now+seconds, w.off[n]-seconds, w.frozen[n]+seconds
		}
	case 8:
		if w.drifts {
			w.drift = int64(w.IntN(3)-1) * int64(10*time.Millisecond)
		}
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
		b.Header.Rules = w.rules
		if len(sent) == 0 {
			b.Parsed.Settles = new(w.last)
		}
		s.Batches, sent = append(s.Batches, b), append(sent, w.now)
		for _, n := range live {
			if n != w.mute {
				s.Times = append(s.Times, wire.Times{Witness: uint8(n), Last: b.Position, Batches: []wire.Handled{{Seen: w.read(n, seen(n, w.now))}}})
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
		s.Settlement.Certificate.Signers = append(s.Settlement.Certificate.Signers, wire.Countersignature{Witness: uint8(n), Seen: w.read(n, certified)})
	}
	w.now, w.last = certified, s.Settlement
	return s, sent, certified
}

// dates counts a log's batches, those that an audit has in doubt, and the dates that are wrong by more than slack, in a history or an audit.
func (w *weather) dates(slack int64) (batches, doubted, wrong int) {
	const stretches = 400
	plain, d := newDater(0), newJudgedDater(0)
	for i := range stretches {
		if i > 20 {
			w.change()
		}
		if turn := i / 50; w.muddled && i%50 == 49 && turn%2 == 0 {
			d.slow[turn%len(w.far)] = 1000
		} else if w.muddled && i%50 == 49 {
			d.excuse[turn%len(w.far)] = 1000 * longStep
		}
		s, sent, certified := w.stretch()
		history := plain.date(s, w.quorums)
		for j, audit := range d.date(s, w.quorums) {
			if batches++; audit.width() > longStep {
				doubted++
			}
			for _, when := range []span{history[j].span, audit.span} {
				if when.latest < sent[j]-slack || when.earliest > certified+slack {
					wrong++
				}
			}
		}
	}
	return batches, doubted, wrong
}

// A date may be in doubt, but it must not be wrong. In an audit, doubt must stay rare.
func TestNoWeatherGivesABatchAWrongDate(t *testing.T) {
	for name, c := range map[string]struct {
		climate
		seeds   uint64
		hard    []uint64 // later seeds that have failed
		slack   int64
		percent int
	}{
		"rules 1": {climate{rules: wire.FirstRules}, 500, nil, 3 * near, 1},
		"rules 2": {climate{rules: wire.Rules}, 500, []uint64{1108, 1201, 1335, 1640}, 3 * near, 1},
		"chronic": {climate{rules: wire.Rules, chronic: true}, 100, nil, 3 * near, 1},
		"roaming": {climate{rules: wire.Rules, roams: true}, 100, []uint64{116, 144, 310, 414, 678, 980, 1028, 1642}, 3 * near, 1},
		"muddled": {climate{rules: wire.Rules, roams: true, muddled: true}, 100, nil, longStep, 5},
		// It drifts by 40%, and is for a while too close to tell from distance.
		"drifting": {climate{rules: wire.Rules, drifts: true}, 100, nil, longStep, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			batches, doubted := 0, 0
			for seed := range c.seeds {
				c.hard = append(c.hard, seed)
			}
			for _, seed := range c.hard {
				all, unsure, wrong := newWeather(seed, c.climate).dates(c.slack)
				if batches, doubted = batches+all, doubted+unsure; wrong > 0 {
					t.Errorf("seed %d: %d batches have a wrong date", seed, wrong)
				}
			}
			if doubted > batches*c.percent/100 {
				t.Errorf("%d of %d batches are in doubt", doubted, batches)
			}
		})
	}
}

func TestADistantWitnessHelpsToTellAClockThatHasAlwaysBeenWrong(t *testing.T) {
	for _, off := range []int64{-20 * longStep, 20 * longStep} {
		w, d := newWeather(0, climate{rules: wire.Rules}), newJudgedDater(0)
		w.off, w.far = []int64{off, 0, 0}, []int64{0, 0, int64(150 * time.Millisecond)}
		w.now += longStep // no signature is lost for the next three seconds
		for i := range 50 {
			s, sent, _ := w.stretch()
			if spans := d.date(s, w.quorums); i > 20 && between(spans[0].earliest, sent[0]).width()+spans[0].width() > apart {
				t.Fatalf("with a clock off by %v, stretch %d is dated %v", time.Duration(off), i, spans[0].when())
			}
		}
	}
}

// The witness that was paused is the only right one afterwards, and must not be excused for what its pause has left.
func TestAPauseExcusesNoLeadOverASlowClock(t *testing.T) {
	w, d := newWeather(0, climate{rules: wire.Rules}), newJudgedDater(0)
	w.off, w.far, w.now = []int64{0, -3 * near, 0}, []int64{0, 0, near / 2}, w.now+longStep
	w.resume[0] = w.now + 3*apart
	for i := range 50 {
		if w.now > w.resume[0] {
			w.down = 2
		}
		s, sent, _ := w.stretch()
		if spans := d.date(s, w.quorums); i > 2 && spans[len(spans)-1].latest < sent[len(sent)-1]-near {
			t.Fatalf("stretch %d is dated %v early", i, time.Duration(sent[len(sent)-1]-spans[len(spans)-1].latest))
		}
	}
}

func TestAPauseBesideAFastClockLeavesNoLastingDoubt(t *testing.T) {
	w, d := newWeather(0, climate{rules: wire.Rules}), newJudgedDater(0)
	w.off, w.far = []int64{2 * longStep, 0, 0}, make([]int64, 3)
	for i := range 60 {
		switch i {
		case 30:
			w.down = 1
		case 40:
			w.resume[2] = w.now + 4*longStep
		}
		s, sent, _ := w.stretch()
		if spans := d.date(s, w.quorums); i > 41 && between(spans[0].earliest, sent[0]).width()+spans[0].width() > near {
			t.Fatalf("stretch %d is dated %v", i, spans[0].when())
		}
	}
}

// A machine stands still through a stall. Just after, its witness is unheard (88, 676), has its clock set (614, 620) or is paused (1198).
func TestAClockThatCannotBeCheckedAfterAStallDatesNoBatch(t *testing.T) {
	for _, seed := range []uint64{88, 676, 614, 620, 1198} {
		if _, _, wrong := newWeather(seed, climate{rules: wire.Rules, roams: true, freezes: true}).dates(longStep); wrong > 0 {
			t.Errorf("seed %d: %d batches have a wrong date", seed, wrong)
		}
	}
}

// In the first log a clock is set back during a stall. In the second one stands still, and its witness is then paused for just as long.
func TestAClockThatLosesAStallMisdatesNoBatch(t *testing.T) {
	_, _, old := newWeather(1108, climate{rules: wire.FirstRules}).dates(longStep)
	_, _, frozen := newWeather(833, climate{rules: wire.Rules, roams: true, freezes: true}).dates(longStep)
	if old+frozen > 0 {
		t.Errorf("%d and %d batches have a wrong date", old, frozen)
	}
}

// A witness has its clock set right and is paused. It then signs beside one whose machine has stood still for a second.
func TestAPausedWitnessDoesNotPassForAFastClock(t *testing.T) {
	if _, _, wrong := newWeather(572, climate{rules: wire.Rules, roams: true, freezes: true}).dates(3 * near); wrong > 0 {
		t.Errorf("%d batches have a wrong date", wrong)
	}
}

// A slow clock's witness is paused for about as long as it is slow, so the clocks seem not to differ for one batch.
func TestAPauseRedeemsNoSlowClock(t *testing.T) {
	for c, seeds := range map[climate][]uint64{
		{rules: wire.Rules, freezes: true}:              {158, 480, 1150, 1651},
		{rules: wire.Rules, freezes: true, roams: true}: {956, 1808, 3176, 3904, 4146},
		{rules: wire.FirstRules}:                        {1335},
	} {
		for _, seed := range seeds {
			if _, _, wrong := newWeather(seed, c).dates(3 * near); wrong > 0 {
				t.Errorf("seed %d: %d batches have a wrong date", seed, wrong)
			}
		}
	}
}

// A fast clock is set right while another is slow, and those two are then all that sign.
func TestAClockThatIsSetRightKeepsNoExcuseBesideASlowOne(t *testing.T) {
	if _, _, wrong := newWeather(5466, climate{rules: wire.Rules, roams: true, freezes: true}).dates(3 * near); wrong > 0 {
		t.Errorf("%d batches have a wrong date", wrong)
	}
}

// Two of five clocks are fast, and a paused witness's time passes theirs.
func TestAPausedWitnessMakesNoMajorityWithFastClocks(t *testing.T) {
	if _, _, wrong := newWeather(9329, climate{rules: wire.Rules, drifts: true}).dates(longStep); wrong > 0 {
		t.Errorf("%d batches have a wrong date", wrong)
	}
}

// Each has a wrong clock beside a witness that is missing or paused.
func TestNoRareWeatherMisdatesAnAudit(t *testing.T) {
	for seed, c := range map[uint64]climate{
		3216:  {rules: wire.FirstRules},
		8136:  {rules: wire.Rules, roams: true, freezes: true},
		20928: {rules: wire.Rules}, // a witness is paused for as long as another's clock is fast, which misleads a history too
	} {
		_, _, wrong := newWeather(seed, c).dates(longStep)
		knownbug.Shows(t, "audit-dates-a-second-early", wrong > 0, "an audit's date is wrong by seconds")
	}
}

func (w *weather) quorums(uint32) int { return w.quorum }
