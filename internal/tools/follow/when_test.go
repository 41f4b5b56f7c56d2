package follow

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// climate says what else a weather's clocks do.
type climate struct {
	rules uint16
	// One is wrong from the start; any may be the wrong one; one drifts; one's machine stands still with both of its clocks.
	chronic, roams, drifts, freezes bool
	// A witness gets each batch seconds late for a while, as behind a full link.
	lags bool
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
	case 9, 10:
		if w.lags {
			clear(w.far)
			w.far[n] = seconds * int64(w.IntN(2))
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

func (w *weather) quorums(uint32) int { return w.quorum }

// sound returns the witnesses that have right clocks, get batches at once, and are heard.
func (w *weather) sound() (sound []int) {
	for n, off := range w.off {
		if off == 0 && w.far[n] == 0 && w.resume[n] <= w.now && n != w.down && n != w.mute {
			sound = append(sound, n)
		}
	}
	return sound
}

// dates counts a log's batches whose dates are wrong by more than slack, and those that are in doubt without cause.
// There is none if a majority has been sound for a second and all of it has signed meanwhile.
// If all signers' clocks are right, there is none beyond the time that the batch waited.
// Nor is there ever any beyond the time since the last certificate's batch, and the clocks' errors then and now.
func (w *weather) dates(slack int64) (wrong, needless int) {
	const stretches = 400
	var sound, unsigned []int
	var since, lastSent int64
	d := newDater(0)
	for i := range stretches {
		before, offs := w.now, slices.Clone(w.off)
		if i > 20 {
			w.change()
		}
		now := w.sound()
		s, sent, certified := w.stretch()
		if !slices.Equal(now, sound) || certified-before > 3*near {
			sound, unsigned, since = now, slices.Clone(now), certified
		}
		dates, rightSigners := d.date(s, w.quorums), true
		offs = append(offs, w.off...)
		widest := certified - lastSent + slices.Max(offs) - slices.Min(offs) + near
		narrow := near
		if w.drifts { // the log shows a clock to be slow only if it is behind the last certificate by more than near
			narrow += min(certified-lastSent, near/2)
		}
		lastSent = sent[len(sent)-1]
		for j, when := range dates {
			if when.latest < sent[j]-slack || when.earliest > certified+slack {
				wrong++
			}
			if len(sound) >= w.quorum && len(unsigned) == 0 && certified-since > longStep && when.width() > narrow || when.width() > widest {
				needless++
			}
		}
		for n := range signedBy(&s.Settlement) {
			unsigned, rightSigners = slices.DeleteFunc(unsigned, func(o int) bool { return o == n }), rightSigners && w.off[n] == 0
		}
		if last := len(dates) - 1; rightSigners && dates[last].width() > certified-sent[last]+near {
			needless++
		}
	}
	return wrong, needless
}

// A date may be in doubt while the weather gives cause, but it must not be wrong.
// The hard seeds have misled an earlier rule, each with a wrong clock beside a witness that is missing or held up.
func TestNoWeatherGivesABatchAWrongDate(t *testing.T) {
	lengthy.Test(t)
	for name, c := range map[string]struct {
		climate
		seeds uint64
		hard  []uint64
		slack int64
	}{
		"rules 1":  {climate{rules: wire.FirstRules}, 500, []uint64{1108, 1335, 3216}, 3 * near},
		"rules 2":  {climate{rules: wire.Rules}, 500, []uint64{1108, 1201, 1335, 1640}, 3 * near},
		"chronic":  {climate{rules: wire.Rules, chronic: true}, 100, nil, 3 * near},
		"roaming":  {climate{rules: wire.Rules, roams: true}, 100, []uint64{116, 144, 310, 414, 678, 980, 1028, 1642}, 3 * near},
		"freezing": {climate{rules: wire.Rules, freezes: true}, 100, []uint64{158, 480, 1150, 1651}, 3 * near},
		"roaming and freezing": {
			climate{rules: wire.Rules, roams: true, freezes: true}, 100,
			[]uint64{572, 614, 620, 676, 833, 956, 1198, 1808, 3176, 3904, 4146, 5466, 8136}, 3 * near,
		},
		"lagging": {climate{rules: wire.Rules, lags: true}, 100, nil, 3 * near},
		// It drifts by 40%, and is for a while too close to tell from distance.
		"drifting": {climate{rules: wire.Rules, drifts: true}, 100, []uint64{9329}, longStep},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range c.seeds {
				c.hard = append(c.hard, seed)
			}
			for _, seed := range c.hard {
				if wrong, needless := newWeather(seed, c.climate).dates(c.slack); wrong+needless > 0 {
					t.Errorf("seed %d: %d batches have a wrong date, and %d are in doubt without cause", seed, wrong, needless)
				}
			}
		})
	}
}

// The two then seem to be a majority that outvotes a slow clock.
func TestAWitnessThatIsLateByAFastClocksLeadMisdatesNoBatch(t *testing.T) {
	for name, w := range map[string]*weather{
		"paused":        newWeather(20928, climate{rules: wire.Rules}),
		"lagging":       newWeather(20134, climate{rules: wire.Rules, lags: true}),
		"lagging, of 5": newWeather(20297, climate{rules: wire.Rules, lags: true}),
	} {
		if wrong, _ := w.dates(3 * near); wrong > 0 {
			t.Errorf("%s: %d batches have a wrong date", name, wrong)
		}
	}
}

// One clock is 5 s fast, and another witness gets each batch 5 s late. That one is needed for one certificate only.
// The times are just those of one slow clock beside two right ones, but for the wait for that certificate.
func TestALaggingWitnessThatHasSignedMisdatesNoBatch(t *testing.T) {
	const lag, apace = 5 * longStep, near
	for _, logged := range []bool{true, false} {
		d, sent := newDater(0), int64(time.Hour)
		var last *wire.Settlement
		for index, signers := uint64(1), []uint8{0, 1}; index < 100; index, signers = index+1, []uint8{0, 2} {
			times := []int64{sent + lag, sent + lag, sent}
			b := &replica.Batch{Parsed: &wire.Body{Settles: last}, Position: wire.Position{Index: index}}
			s := &Stretch{Batches: []*replica.Batch{b}, Settlement: wire.Settlement{Position: b.Position}}
			for n, seen := range times {
				s.Times = append(s.Times, wire.Times{Witness: uint8(n), Last: b.Position, Batches: []wire.Handled{{Seen: seen}}})
			}
			for _, n := range signers {
				s.Settlement.Certificate.Signers = append(s.Settlement.Certificate.Signers, wire.Countersignature{Witness: n, Seen: times[n]})
			}
			if when := d.date(s, func(uint32) int { return 2 })[0]; index > 1 && (when.earliest > sent || when.latest < sent) {
				t.Fatalf("batch %d was certified at once, and is dated %v late", index, time.Duration(when.earliest-sent))
			}
			if last, sent = &s.Settlement, sent+apace; index == 1 && logged {
				sent += lag
			} else if index == 1 {
				last = nil // the leader has gone on without it
			}
		}
	}
}

// The witness that was paused is the only right one afterwards.
func TestAPauseExcusesNoLeadOverASlowClock(t *testing.T) {
	w, d := newWeather(0, climate{rules: wire.Rules}), newDater(0)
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

// No majority agrees, so either of two clocks may be the wrong one.
func TestAWrongClockBesideADistantOrMissingWitnessLeavesOnlyItsErrorInDoubt(t *testing.T) {
	for _, off := range []int64{-20 * longStep, 2 * longStep, 20 * longStep} {
		for _, down := range []int{-1, 1} {
			w, d := newWeather(0, climate{rules: wire.Rules}), newDater(0)
			w.off, w.far, w.down = []int64{off, 0, 0}, []int64{0, 0, int64(150 * time.Millisecond)}, down
			for i := range 50 {
				s, sent, certified := w.stretch()
				b := d.date(s, w.quorums)[len(sent)-1]
				if b.earliest > certified || b.latest < sent[len(sent)-1]-near || b.width() > max(off, -off)+apart {
					t.Fatalf("with a clock off by %v, stretch %d is dated %v", time.Duration(off), i, b.when())
				}
			}
		}
	}
}

// A reader that begins at a saved state knows only the time in some certificate before it.
func TestWhereAReaderBeginsMovesNoDate(t *testing.T) {
	for seed := range uint64(300) {
		w, whole := newWeather(seed, climate{rules: wire.Rules, chronic: seed%5 == 0, lags: seed%3 == 0}), newDater(0)
		for n := range w.off {
			w.off[n] += w.Int64N(near)
		}
		for range 100 {
			w.change()
			certified := signedBy(&w.last)
			s, _, _ := w.stretch()
			want := whole.date(s, w.quorums)
			for _, before := range certified {
				for i, got := range newDater(before).date(s, w.quorums) {
					wider := max(got.width(), want[i].width())
					if wider <= near && got.latest != want[i].latest || wider <= apart && len(got.times) > 0 && got.date() != want[i].date() {
						t.Fatalf("seed %d: batch %d is dated %v, but %v from a later start", seed, s.Batches[i].Position.Index, want[i].span, got.span)
					}
				}
			}
		}
	}
}
