package follow_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

type trouble = followtest.Trouble

// troubled takes a cut of one shard, whose last batch has a write.
func troubled(t *testing.T, salvage bool, troubles func(int, wire.Message) trouble) (cut *follow.Cut, hasWrite bool, _ error) {
	t.Parallel()
	d := followtest.NewDisk(t)
	d.Put(1, "x", "early")
	d.Stamp()
	d.Put(2, "x", "acknowledged")
	d.Show()
	d.Troubles = troubles
	followtest.Serve(t, 3, d)
	cut, err := follow.TakeCut(t.Context(), d.Client(cluster.Reader, 0), salvage)
	if err != nil {
		return nil, false, err
	}
	r, _ := cut.Ledgers[0].Record([]byte("x"))
	return cut, string(r.Value) == "acknowledged", nil
}

// laggardAlone leaves only a witness that lags, from the first read of the log until it has been asked so often for the log's end.
func laggardAlone(questions int) func(int, wire.Message) trouble {
	reading := false
	return func(witness int, m wire.Message) trouble {
		if f, ok := m.(*wire.Fetch); ok && f.From > 0 {
			reading = true
		}
		if witness < 2 {
			return trouble{Away: reading && questions >= 0}
		}
		if _, ok := m.(*wire.FetchVoucher); ok && reading {
			questions--
		}
		return trouble{Lacks: 2, Recovering: true}
	}
}

func TestALaggardIsNotTheEndOfTheLog(t *testing.T) {
	for name, salvage := range map[string]bool{"backup": false, "salvage": true} {
		t.Run(name, func(t *testing.T) {
			if cut, hasWrite, err := troubled(t, salvage, laggardAlone(2)); err != nil || !hasWrite || cut.Salvaged {
				t.Errorf("the cut has the write: %v (%v)", hasWrite, err)
			}
		})
	}
}

func TestACutFailsIfItsMajorityStaysAway(t *testing.T) {
	if _, _, err := troubled(t, false, laggardAlone(1<<30)); !errors.Is(err, follow.ErrNoMajority) {
		t.Error(err)
	}
}

func TestACutOutwaitsAnOutageInItsDownload(t *testing.T) {
	for name, questions := range map[string]int{"short": 6, "endless": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, reading := followtest.NewDisk(t), false
			d.Put(1, "x", "saved")
			d.Checkpoint()
			d.Show()
			d.Troubles = func(_ int, m wire.Message) trouble {
				switch m.(type) {
				case *wire.FetchSigned:
					reading = true
				case *wire.FetchVoucher:
					if reading {
						questions--
					}
				}
				return trouble{Away: reading && questions >= 0}
			}
			followtest.Serve(t, 3, d)
			if _, err := follow.TakeCut(t.Context(), d.Client(cluster.Reader, 0), false); (err == nil) != (name == "short") {
				t.Errorf("the cut ended with %v", err)
			}
		})
	}
}

func TestASalvageFailsIfItsBestWitnessGoes(t *testing.T) {
	if _, hasWrite, err := troubled(t, true, laggardAlone(1<<30)); err == nil {
		t.Errorf("the salvage has the write: %v", hasWrite)
	}
}

func TestASalvageWaitsForAFarWitness(t *testing.T) {
	cut, hasWrite, err := troubled(t, true, func(witness int, _ wire.Message) trouble {
		if witness == 2 {
			return trouble{Late: 400 * time.Millisecond}
		}
		return trouble{Lacks: 2, Recovering: true}
	})
	if err != nil || !hasWrite || !cut.Salvaged {
		t.Errorf("the salvage has the write: %v (%v)", hasWrite, err)
	}
}

func TestAWitnessThatRefillsHidesNoFarOne(t *testing.T) {
	cut, hasWrite, err := troubled(t, false, func(witness int, _ wire.Message) trouble {
		return [...]trouble{{Lacks: 2, Recovering: true}, {}, {Late: 400 * time.Millisecond}}[witness]
	})
	if err != nil || !hasWrite {
		t.Fatalf("the cut has the write: %v (%v)", hasWrite, err)
	}
	if having := cut.Vouchers[0].Having(); having != 2 {
		t.Errorf("%d witnesses vouch for it", having)
	}
}

func TestASalvageNamesTheWitnessesThatItLacks(t *testing.T) {
	b := followtest.NewBank(t)
	b.Show()
	witnesses := b.File.Shards[0].Witnesses
	if got := take(t, b, 1).Unheard(b.File); !slices.Equal(got, []string{witnesses[1].Name, witnesses[2].Name}) {
		t.Errorf("it lacks %q", got)
	}
}

func TestACutThatBeginsInAHandOverWaitsForIt(t *testing.T) {
	asked := 0
	cut, hasWrite, err := troubled(t, false, func(_ int, m wire.Message) trouble {
		if _, ok := m.(*wire.FetchVoucher); ok {
			asked++
		}
		return trouble{Recovering: asked <= 3}
	})
	if err != nil || !hasWrite || cut.Salvaged {
		t.Errorf("the cut has the write: %v (%v)", hasWrite, err)
	}
}
