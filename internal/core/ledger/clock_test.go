package ledger_test

import (
	"math/rand/v2"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func known(l *lt.Log, c *lt.Client) bool {
	_, ok := l.Ledger.Holder(c.ID)
	return ok
}

func TestAStepOfTheClocksForgetsNoSession(t *testing.T) {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 1)
	old, recent := l.Worker(1), l.Worker(2)
	l.Stamp(old.Frame())
	l.Age(wire.ForgetAfter / 2)
	l.Rules = 2
	l.Stamp(recent.Frame())
	if l.Wait(15 * time.Minute); !known(l, old) || !known(l, recent) {
		t.Fatal("a session is forgotten")
	}
	if l.Age(wire.ForgetAfter/2 + 2*time.Minute); known(l, old) || !known(l, recent) {
		t.Error("idleness does not go on from where it stood under rules 1")
	}
}

func TestTheLogAgesAfterClocksAreSetBack(t *testing.T) {
	l := onceLog(t)
	idle := l.Worker(77)
	l.Wait(24 * time.Hour)
	l.Stamp(spend(l), idle.Frame())
	l.Wait(-24 * time.Hour)
	l.Ledger = reload(t, l)
	if l.Age(l.File.Retention + wire.OnceWindow); look(l) != wire.Spent {
		t.Error("the id lapsed early")
	}
	if l.Age(10 * time.Second); look(l) != wire.Done {
		t.Error("the id does not lapse")
	}
	if l.Age(wire.ForgetAfter + 2*time.Minute); known(l, idle) {
		t.Error("an idle session is not forgotten")
	}
}

// Witnesses sign a repeated batch again, with a later time. So after a pause a leader has times from both its ends, for many batches.
func TestOldCertificatesDoNotPassForClocksThatWereSetBack(t *testing.T) {
	const span, rounds = 5, 100
	l := onceLog(t)
	l.Stamp(spend(l))
	l.Age(2 * time.Second)
	var hoard []*wire.Settlement
	for n := range span * rounds {
		l.Now += int64(n%span) * int64(time.Second)
		hoard = append(hoard, l.Settle(l.Append(wire.Body{}).Position()))
		l.Now -= int64(n%span) * int64(time.Second)
	}
	for _, s := range hoard {
		l.Append(wire.Body{Settles: s})
	}
	if look(l) != wire.Spent {
		t.Errorf("the id lapsed within %d true seconds", span)
	}
}

func TestOneSlowClockDoesNotAgeTheLog(t *testing.T) {
	l := onceLog(t)
	l.Stamp(spend(l))
	for range 200 {
		for _, behind := range []time.Duration{3 * time.Second, 2 * time.Second, time.Second, 0} {
			s := l.Settle(l.Ledger.Tip())
			s.Certificate.Signers[0].Seen -= int64(behind)
			l.Append(wire.Body{Settles: s})
		}
	}
	if look(l) != wire.Spent {
		t.Error("the id lapsed, and no time has passed")
	}
}

// settleWith lets a second pass, and settles with each signer's clock off by so much.
func settleWith(l *lt.Log, off ...time.Duration) {
	l.Now += int64(time.Second)
	s := l.Settle(l.Ledger.Tip())
	for i, by := range off {
		s.Certificate.Signers[i].Seen += int64(by)
	}
	l.Append(wire.Body{Settles: s})
}

func TestTheLogAgesWhileASlowClockIsInEveryCertificate(t *testing.T) {
	const day = 24 * time.Hour
	for name, off := range map[string][2][]time.Duration{
		"alone":                {{-day}, {-day}},
		"in every other":       {{-day}, {}},
		"beside one far ahead": {{-day, day}, {-day, day}},
	} {
		t.Run(name, func(t *testing.T) {
			l := onceLog(t)
			l.Stamp(spend(l))
			l.Wait(time.Second)
			life := int((l.File.Retention + wire.OnceWindow) / time.Second)
			for n := range life - 2 {
				settleWith(l, off[n%2]...)
			}
			if l.Ledger = reload(t, l); look(l) != wire.Spent {
				t.Error("the id lapsed early")
			}
			for n := range 2 * life {
				settleWith(l, off[n%2]...)
			}
			if look(l) != wire.Done {
				t.Error("the id does not lapse")
			}
		})
	}
}

// A leader can make a true clock look slow, by showing its witness a batch early.
func TestAFastClockBesideStaleOnesDoesNotAgeTheLog(t *testing.T) {
	l := onceLog(t)
	l.Stamp(spend(l))
	for range 300 {
		for _, off := range [][]time.Duration{{-3 * time.Second, time.Hour}, {-2 * time.Second, time.Hour}, {0, time.Hour}, {-2 * time.Second, 0}} {
			l.Now -= int64(time.Second)
			settleWith(l, off...)
		}
	}
	if look(l) != wire.Spent {
		t.Error("the id lapsed, and no time has passed")
	}
}

// The age may be a second ahead for each clock that differs, but must not gain on time.
func TestClocksThatDifferDoNotAgeTheLog(t *testing.T) {
	lengthy.Test(t)
	for _, c := range []struct {
		seconds []int64
		gain    int64 // of the last clock, in each second
	}{
		{seconds: []int64{0, 2, 3, 5, 10}},
		{seconds: []int64{0, 0, 3, 6, 9}},
		{seconds: []int64{0, 0, 0, 2, 4, 6, 8}},
		{seconds: []int64{-10, -10, 0, 0, 0}, gain: 3},
	} {
		l := lt.New(t, cluster.Generate(1, len(c.seconds), 1, 1))
		l.File.Retention = 40 * time.Second
		random, began := rand.New(rand.NewPCG(1, 2)), l.Now
		run := func(d time.Duration) {
			for end := l.Now + int64(d); l.Now < end; l.Now += int64(20 * time.Millisecond) {
				s := l.Settle(l.Ledger.Tip())
				for i, clock := range random.Perm(len(c.seconds))[:len(s.Certificate.Signers)] {
					seen := &s.Certificate.Signers[i].Seen
					if *seen += c.seconds[clock] * int64(time.Second); clock == len(c.seconds)-1 {
						*seen += c.gain * (l.Now - began)
					}
				}
				l.Append(wire.Body{Settles: s})
			}
		}
		run(time.Second)
		l.Stamp(spend(l))
		run(l.File.Retention + wire.OnceWindow - 5*time.Second)
		if l.Ledger = reload(t, l); look(l) != wire.Spent {
			t.Errorf("with the clocks %+v, the id lapsed early", c)
		}
		if run(10 * time.Second); look(l) != wire.Done {
			t.Errorf("with the clocks %+v, the id does not lapse", c)
		}
	}
}

// Three of five clocks are wrong, and their witnesses make every certificate.
func TestADatedJobIsNotPaidAgainWhileEverySignersClockIsWrong(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 5, 1, 1))
	l.File.Retention = 40 * time.Second
	l.Wait(time.Second)
	job := dated(l.Now)
	pay(t, l, "a", job, "applied")
	for began := l.Now; l.Now < began+int64(l.File.Retention-time.Second); l.Now += int64(20 * time.Millisecond) {
		s := l.Settle(l.Ledger.Tip())
		s.Certificate.Signers[0].Seen += 3 * (l.Now - began)
		s.Certificate.Signers[1].Seen += 3 * (l.Now - began)
		s.Certificate.Signers[2].Seen -= int64(time.Minute)
		l.Append(wire.Body{Settles: s})
	}
	pay(t, l, "a", job, "too old")
}
