package diary

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/service"
)

const epoch = 1_800_000_000_000 // in Unix milliseconds

// machine has clocks that the test moves, and a disk that keeps nothing.
type machine struct {
	core.Env
	now time.Duration
}

func (m *machine) Now() time.Duration     { return m.now }
func (m *machine) Wall() int64            { return epoch*1e6 + int64(m.now) }
func (*machine) Go(work, done func())     { work(); done() }
func (*machine) Service() []byte          { return nil }
func (*machine) SaveService([]byte) error { return nil }

// stated returns what is called unserved if the service, every 10 ms, stops after one millisecond and returns at another.
func stated(fine bool, stops, returns int64) (unserved []service.Millis) {
	m := new(machine)
	d := Load(m)
	d.Attach(m, 0, 0, 0, fine)
	for ms := int64(0); ms < returns+3000; ms += 10 {
		if m.now = time.Duration(ms) * time.Millisecond; ms <= stops || ms >= returns {
			d.Countersigned(true)
		}
		if ms%120 == 0 {
			d.Note(Moment{Fit: true, Heard: 1})
		}
	}
	for _, s := range d.Since(0) {
		for _, p := range s.Spans {
			if !p.Served {
				unserved = append(unserved, service.Millis{From: p.From - epoch, To: p.To - epoch})
			}
		}
	}
	return unserved
}

func TestWhatIsStatedOfAGap(t *testing.T) {
	for name, c := range map[string]struct {
		fine           bool
		stops, returns int64
		want           []service.Millis
	}{
		"a long one":                {true, 5050, 15950, []service.Millis{{From: 5451, To: 15950}}},
		"the same by earlier rules": {false, 5050, 15950, []service.Millis{{From: 6000, To: 15000}}},
		"one of a second":           {true, 5050, 6050, []service.Millis{{From: 5451, To: 6050}}},
		"a shorter one":             {true, 5050, 6040, nil},
	} {
		if got := stated(c.fine, c.stops, c.returns); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v is unserved, want %v", name, got, c.want)
		}
	}
}

func TestAConvictionKeepsItsDateThroughManyStarts(t *testing.T) {
	m := new(machine)
	d := Load(m)
	d.Attach(m, 0, 0, 0, true)
	d.Convict(evidence.Accusation{Epoch: 1}, time.Unix(1000, 0))
	for range 2 * keptStatements {
		d.Attach(m, 0, 0, 0, true)
		d.latest(0)
	}
	if all := d.Since(0); len(all) != keptStatements || len(all[0].Convictions) != 1 || all[0].Convictions[0].Seen != 1000 {
		t.Errorf("the first of %d statements is %+v", len(all), all[0])
	}
}
