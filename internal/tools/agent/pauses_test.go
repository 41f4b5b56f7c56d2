package agent

import (
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
)

func TestACallThatIsReadJustAfterAPauseIsDatedFromBeforeIt(t *testing.T) {
	const s = time.Second
	// The agent stands still and then runs, and a call is read after each such step.
	type step struct{ still, runs, dated time.Duration }
	for name, steps := range map[string][]step{
		"no pause":                    {{0, 2 * s, 3 * s}, {3 * s, 0, 6 * s}},
		"one":                         {{99 * s, 0, s}, {0, 9 * s, s}, {0, s, 110 * s}, {90 * s, 0, 110 * s}},
		"two before the backlog ends": {{99 * s, 2 * s, s}, {98 * s, 7 * s, s}, {0, s, 102 * s}, {0, s, 102 * s}, {0, s, 210 * s}},
		"one, then short ones":        {{99 * s, 0, s}, {3 * s, 0, s}, {3 * s, 0, s}, {3 * s, 0, s}, {3 * s, 0, s}, {0, 8 * s, 120 * s}},
		"many, with time to catch up": {{4 * s, 6 * s, s}, {4 * s, 6 * s, 11 * s}, {4 * s, 6 * s, 21 * s}, {4 * s, 6 * s, 31 * s}},
	} {
		var p pauses
		now := p.earliest(s)
		for _, step := range steps {
			now += step.still
			for end := now + step.runs; now < end; now += noteEvery {
				p.earliest(now)
			}
			if got := p.earliest(now); got != step.dated {
				t.Errorf("%s: a call that is read at %v is dated %v, want %v", name, now, got, step.dated)
			}
		}
	}
}

// noFiles fails so many times to accept.
type noFiles struct {
	lockedListener
	failures int
}

func (l *noFiles) Accept() (net.Conn, error) {
	if l.failures--; l.failures >= 0 {
		return nil, syscall.EMFILE
	}
	return l.lockedListener.Accept()
}

func TestACallThatWaitedToBeAcceptedIsDatedFromBeforeThat(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	l, err := ListenUnix(path)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	socket, _ := l.Listener.(lockedListener)
	b := &backlog{Listener: &noFiles{socket, 2}, pauses: new(pauses)}
	accept := func(queued bool) {
		t.Helper()
		if conn, err := b.Accept(); err == nil {
			conn.Close()
		}
		if (b.since != 0) != queued {
			t.Fatalf("the backlog is from %v, and callers are queued: %v", b.since, queued)
		}
	}
	accept(false)
	for range 2 {
		conn, err := net.Dial("unix", path)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	accept(true)
	b.since -= 2 * shortestPause
	sent := b.since
	for _, queued := range []bool{true, false} {
		if accept(queued); b.pauses.earliest(shell.Now()) != sent {
			t.Errorf("a call that may have waited since %v is dated %v", sent, b.pauses.earliest(shell.Now()))
		}
	}
}
