package shell

import (
	"runtime"
	"testing"
	"time"
)

func TestOnlyWaitsThatOthersCauseCountAgainstTheHost(t *testing.T) {
	const s = time.Second
	before := coreUse{s, s, s, s}
	for name, c := range map[string]struct {
		use  coreUse
		want time.Duration
	}{
		"others take half of its cores":   {coreUse{ran: s, waited: 2 * s, busy: 3 * s, all: 4 * s}, stepLasts},
		"its own threads fill them":       {coreUse{ran: 4 * s, waited: 8 * s, busy: 4 * s, all: 4 * s}, 0},
		"others leave it all it asks for": {coreUse{ran: s, busy: 3 * s, all: 4 * s}, 0},
		"a thread has ended":              {coreUse{ran: -s, waited: -s, busy: 3 * s, all: 4 * s}, 0},
	} {
		now := coreUse{s + c.use.ran, s + c.use.waited, s + c.use.busy, s + c.use.all}
		if got := now.waitSince(before); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestALateNapCountsOnlyAsFarAsOthersUseTheCores(t *testing.T) {
	const s = time.Second
	for others, want := range map[time.Duration]float64{0: 0, 2 * s: 0.5} {
		if got := (coreUse{ran: 3 * s, busy: 3*s + others, all: 5 * s}).rivalsSince(coreUse{s, s, s, s}); got != want {
			t.Errorf("with %v for others, it counts for %v", others, got)
		}
	}
}

func TestTheKernelsCountsOfTheCoresAreRead(t *testing.T) {
	if u := readCoreUse(); runtime.GOOS == "linux" && (u.busy <= 0 || u.all < u.busy) {
		t.Errorf("%+v", u)
	}
}
