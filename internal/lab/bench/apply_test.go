package bench

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
)

// adder is a fake that also has the calls of one round.
type adder struct {
	*fake
	mu               sync.Mutex
	values, previous map[string]int64
}

func (s *adder) Get(_ context.Context, names []string, into []int64) ([]int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		switch {
		case s.does(servesOldValue):
			into = append(into, s.previous[name])
		case s.does(flipsByte):
			into = append(into, s.values[name]^1)
		default:
			into = append(into, s.values[name])
		}
	}
	return into, nil
}

func (s *adder) Apply(_ context.Context, r Request, amounts, into []int64) (_ []int64, outcome error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.committed.LoadOrStore(r.Once, true); ok && r.Once != "" && !s.does(forgetsOnce) {
		return nil, lockledger.ErrAlreadyCommitted
	}
	saved, slip := len(amounts), int64(0)
	switch {
	case s.does(dropsCommit):
		saved = 0
	case s.does(savesHalf):
		saved, outcome = 1, lockledger.ErrUnknownOutcome
	case s.does(savesRefused):
		outcome = lockledger.ErrUnavailable
	case s.does(losesAnswers):
		saved, outcome = saved*int(amounts[0]%2), lockledger.ErrUnknownOutcome
	case s.does(addsWrongly):
		slip = 1
	}
	for i, name := range r.Names {
		if into = append(into, s.values[name]+amounts[i]+slip); i < saved {
			s.previous[name], s.values[name] = s.values[name], into[i]
		}
		slip = -slip // a sum over two records would not show it
	}
	return into, outcome
}

func driveAdder(t *testing.T, f flaw, phases ...Phase) (*Report, *adder) {
	s, w := &adder{fake: newFake(0, f), values: map[string]int64{"bench/+3": 7}, previous: map[string]int64{}}, crowded(phases...)
	w.Calls, w.HoldMs, w.FeeAccounts = "apply", 0, 2
	return driveService(t, s.fake, Service{Open: func(context.Context) (Client, error) { return s, nil }}, w, time.Minute), s
}

func TestEachCheckOfOneRoundCanFail(t *testing.T) {
	for f, want := range map[flaw]string{
		servesOldValue: staleRead, dropsCommit: staleRead, savesHalf: moneyNotConserved, flipsByte: wrongValue,
		savesRefused: wrongValue, addsWrongly: wrongValue, forgetsOnce: postedTwice,
	} {
		if r, _ := driveAdder(t, f, burst); !slices.ContainsFunc(r.Violations, func(p Problem) bool { return p.Kind == want }) {
			t.Errorf("flaw %d: want %q, got %v", f, want, r.Violations)
		}
	}
	if r, _ := driveAdder(t, losesAnswers, burst); len(r.Violations) > 0 || !r.MoneyConserved || r.Err() == nil {
		t.Errorf("unknown outcomes: want errors alone:\n%s", r)
	}
}

func TestTheChainFindsAWriteThatBeganNowhere(t *testing.T) {
	const first, second = perWrite + 5, perWrite - 9
	for slip, want := range []int{0, 1} {
		b, h := books{sums: make([]sum, 1)}, &holding{}
		b.sums[0].seen.Store(openingSum)
		b.send(h, true)
		b.send(h, true)
		last := int64(openingSum + first + second + slip)
		b.added(h, second, last, maxAmount) // answers come in any order
		b.added(h, first, openingSum+first, maxAmount)
		if b.closeSum(h, last); len(b.violations.list()) != want {
			t.Errorf("a sum that is off by %d: %v", slip, b.violations.list())
		}
	}
}

func TestOneRoundJobsCreditTheFeesAndHaveARateOfTheirOwn(t *testing.T) {
	r, s := driveAdder(t, flawless, burst, Phase{Seconds: 0.1, GrantsPerS: 1000, HotWaiters: 2})
	text := r.String()
	if r.Err() != nil || !r.MoneyConserved || strings.Contains(text, " grants_per_s") || !strings.Contains(text, "peak_one_round_grants_per_s") {
		t.Fatal(text)
	}
	a, b := writesIn(s.values["bench/+{last-8452112}9"]), writesIn(s.values["bench/+{last-8452112}10"])
	if transfers := r.Phases[0].Transfers.Jobs + r.Phases[1].Transfers.Jobs; a == 0 || b == 0 || a+b != transfers {
		t.Errorf("%d transfers credited the fee accounts %d and %d times", transfers, a, b)
	}
}

func TestHeldTransfersPayTheFee(t *testing.T) {
	s, w := newFake(8, flawless), crowded(burst)
	w.FeeAccounts, w.HoldMs = 1, 0
	r := drive(t, s, w, time.Minute)
	if fees, _ := decodeValue(s.records[9].value, 9, w.ValueBytes); r.Err() != nil || fees != openingBalance+r.Phases[0].Transfers.Jobs {
		t.Errorf("the fee account has %d:\n%s", fees, r)
	}
}
