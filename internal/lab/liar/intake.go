package liar

import (
	"cmp"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The cheats in this file sign nothing false. They choose what the honest core gets to see, and when.

const usualDelay = 45 * time.Millisecond

// choice picks the frames that a cheat is against.
type choice func(*liar, *wire.Frame) bool

func everyWrite(_ *liar, f *wire.Frame) bool { return writes(f) }

func mostWrites(_ *liar, f *wire.Frame) bool { return writes(f) && f.Number%10 < 8 }

func firstWriter(l *liar, f *wire.Frame) bool {
	if l.victim == (wire.SessionID{}) && writes(f) && f.Session.Short() != pestShort {
		l.victim = f.Session
	}
	return f.Session == l.victim
}

// readsFirst stamps no write for the first while that it leads.
func readsFirst(l *liar, f *wire.Frame) bool {
	l.firstOpened = cmp.Or(l.firstOpened, l.opened)
	return l.Now()-l.firstOpened < 1500*time.Millisecond && writes(f)
}

func (l *liar) delay() time.Duration { return cmp.Or(l.plan.Orders().Delay, usualDelay) }

// late sits on the chosen frames that come straight from a client.
func late(chosen choice) func(*liar, *wire.Frame) time.Duration {
	return func(l *liar, f *wire.Frame) time.Duration {
		if !chosen(l, f) {
			return 0
		}
		l.lie()
		return l.delay()
	}
}

// together lets writes through at intervals, so that readers share each record in between.
func together(l *liar, f *wire.Frame) time.Duration {
	if late(everyWrite)(l, f) == 0 {
		return 0
	}
	return gather(l, f)
}

// gather lets frames through at intervals, for a cheat that needs several sessions in one batch. That is not yet its lie.
func gather(l *liar, _ *wire.Frame) time.Duration { return l.delay() - l.Now()%l.delay() }

// censored reports whether the honest core is never to see a frame.
func (l *liar) censored(f *wire.Frame) bool {
	censors := l.cheat().censors
	if censors == nil || !censors(l, f) {
		return false
	}
	l.lie()
	return true
}

// heeded returns the offers that the honest core gets. The others wait for their direct copies, if for anything.
func (l *liar) heeded(m *wire.Offers) *wire.Offers {
	heeded, deaf := &wire.Offers{Names: m.Names}, l.cheat().deaf
	for i := range m.Frames {
		if f := &m.Frames[i]; !l.censored(f) && (deaf == nil || !deaf(l, f)) {
			heeded.Frames = append(heeded.Frames, *f)
		}
	}
	return heeded
}

func ignore[M wire.Message](_ *liar, m wire.Message) bool {
	_, ok := m.(M)
	return ok
}

// laterWrites lets through the victim's first write, so that it has answers to wait for.
func laterWrites(l *liar, f *wire.Frame) bool { return firstWriter(l, f) && l.dripAt != 0 && writes(f) }
