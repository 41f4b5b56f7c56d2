package follow_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

var before, after = [2]string{"before", "before"}, [2]string{"after", "after"}

// take starts so many of the three witnesses, and salvages if they are a minority.
func take(t *testing.T, b *followtest.Bank, witnesses int) *follow.Cut {
	t.Helper()
	followtest.Serve(t, witnesses, b.Disks[:]...)
	cut, err := follow.TakeCut(t.Context(), b.Client(cluster.Reader, 0), witnesses < 2)
	if err != nil {
		t.Fatal(err)
	}
	if cut.Salvaged != (witnesses < 2) {
		t.Errorf("salvaged: %v, from %d witnesses", cut.Salvaged, witnesses)
	}
	return cut
}

// The certificate of a log's last batch is in no log, but its worker has had it.
func TestACutNeedsNoCoordinator(t *testing.T) {
	b := followtest.NewBank(t)
	b.Put(0, 3, b.Names[0], "after")
	b.Put(1, 3, b.Names[1], "after")
	b.Show()
	if got := b.Values(take(t, b, 2)); got != after {
		t.Errorf("the cut has %q", got)
	}
}

func TestOnlyASalvageDoesWithoutAMajority(t *testing.T) {
	b := followtest.NewBank(t)
	b.Show()
	followtest.Serve(t, 1, b.Disks[:]...)
	if _, err := follow.TakeCut(t.Context(), b.Client(cluster.Reader, 0), false); !errors.Is(err, follow.ErrNoMajority) {
		t.Fatal(err)
	}
}

// slowBank has a transfer, of which shard 1 has since forgotten all but the write. None of that is shown yet.
func slowBank(t *testing.T) *followtest.Bank {
	t.Parallel()
	b := followtest.NewBank(t)
	b.Disks[0].Stamp()
	b.Show()
	b.Transfer(func(int) {})
	b.Disks[1].Age(12 * time.Minute)
	for need := range b.Disks[1].Ledger.Cited {
		t.Fatalf("shard 1 still cites %+v", need)
	}
	return b
}

// Shard 1 gives a checkpoint from long after the cut began. Shard 0 has moved on by then, too.
func TestASlowDownloadLeavesATransferWhole(t *testing.T) {
	b := slowBank(t)
	downloaded := make(chan struct{})
	b.Disks[1].Asked = func(m wire.Message) {
		switch m.(type) {
		case *wire.Query:
			b.Disks[1].Show()
			b.Disks[1].Checkpoint()
		case *wire.FetchSigned:
			close(downloaded)
		}
	}
	b.Disks[0].Asked = func(wire.Message) {
		select {
		case <-downloaded:
			b.Disks[0].Show()
		default:
		}
	}
	if got := b.Values(take(t, b, 3)); got != after {
		t.Errorf("the cut has %q", got)
	}
}

// The taker is paused between two shards' horizons, so shard 0's is old however late it was taken.
func TestAPausedCutLeavesATransferWhole(t *testing.T) {
	b := slowBank(t)
	b.Disks[1].Show()
	b.Disks[0].Since = 12 * time.Minute
	var once sync.Once
	b.Disks[0].Asked = func(m wire.Message) {
		if v, ok := m.(*wire.FetchVoucher); ok && v.End.Index > 0 {
			once.Do(b.Disks[0].Show)
		}
	}
	if got := b.Values(take(t, b, 3)); got != after {
		t.Errorf("the cut has %q", got)
	}
}

func TestAFalseCiteCostsNothing(t *testing.T) {
	for _, witnesses := range []int{3, 1} {
		for _, saved := range []bool{false, true} {
			t.Run(fmt.Sprint(witnesses, " witnesses, checkpoint ", saved), func(t *testing.T) {
				b := followtest.NewBank(t)
				d := b.Disks[0]
				d.Stamp(d.Open(7, d.Client(cluster.Worker, 1)).Frame(wire.Op{Verb: wire.Cite, Shard: 1, Number: 1 << 62}))
				if saved {
					d.Checkpoint()
				}
				b.Transfer(func(int) {})
				b.Show()
				cut := take(t, b, witnesses)
				if got := b.Values(cut); got != after || witnesses == 3 && cut.Doubts != nil {
					t.Errorf("the cut has %q, with the doubts %q", got, cut.Doubts)
				}
			})
		}
	}
}

// The survivor has all of one shard's log, and the other's only up to some step of a transfer.
func TestASalvageStopsBeforeItCitesALostBatch(t *testing.T) {
	for _, c := range []struct {
		short, steps int
		want         [2]string
	}{{0, 0, before}, {0, 1, before}, {0, 2, after}, {1, 0, before}, {1, 1, after}} {
		t.Run(fmt.Sprint("shard ", c.short, " after ", c.steps), func(t *testing.T) {
			b, steps := followtest.NewBank(t), 0
			b.Show()
			b.Transfer(func(shard int) {
				if shard == c.short {
					steps++
				}
				if shard != c.short || steps <= c.steps {
					b.Disks[shard].Show()
				}
			})
			cut := take(t, b, 1)
			if got := b.Values(cut); got != c.want || cut.Doubts != nil {
				t.Errorf("the salvage has %q, with the doubts %q", got, cut.Doubts)
			}
		})
	}
}

func TestASalvageNamesWhatItCannotMakeWhole(t *testing.T) {
	b := followtest.NewBank(t)
	b.Show()
	b.Transfer(func(int) {})
	b.Disks[1].Checkpoint()
	b.Disks[1].Show()
	cut := take(t, b, 1)
	key := b.Client(cluster.Worker, 0).Credential.Key
	if got := b.Values(cut); got != [2]string{"before", "after"} || len(cut.Doubts) != 1 || !strings.Contains(cut.Doubts[0], key.String()) {
		t.Errorf("the salvage has %q, with the doubts %q", got, cut.Doubts)
	}
}

func TestASalvageDoubtsAShardThatEndsLongBeforeAnother(t *testing.T) {
	b := slowBank(t)
	b.Disks[1].Checkpoint()
	b.Disks[1].Show()
	if cut := take(t, b, 1); len(cut.Doubts) != 1 || !strings.Contains(cut.Doubts[0], "shard 0 ends 12m") {
		t.Errorf("the salvage has %q, with the doubts %q", b.Values(cut), cut.Doubts)
	}
}

func TestACiteWithAFalseDigestSpoilsNoBackup(t *testing.T) {
	b := followtest.NewBank(t)
	b.Transfer(func(int) {})
	cite := b.Cite(1)
	cite.Hash[0]++
	b.Disks[0].Stamp(b.Disks[0].Worker(7).Frame(cite))
	b.Show()
	if cut := take(t, b, 3); b.Values(cut) != after || cut.Doubts != nil {
		t.Errorf("the cut has %q, with the doubts %q", b.Values(cut), cut.Doubts)
	}
}

func TestASalvageHalvesNoTransferThatAHigherShardHasDecided(t *testing.T) {
	for _, c := range []struct {
		short, steps int
		want         [2]string
	}{{0, 0, before}, {0, 1, after}, {1, 1, before}, {1, 2, before}, {1, 3, after}} {
		t.Run(fmt.Sprint("shard ", c.short, " after ", c.steps), func(t *testing.T) {
			b, steps := followtest.NewBank(t), 0
			b.Show()
			b.Post(func(shard int) {
				if shard == c.short {
					steps++
				}
				if shard != c.short || steps <= c.steps {
					b.Disks[shard].Show()
				}
			})
			cut := take(t, b, 1)
			if got := b.Values(cut); got != c.want || cut.Doubts != nil {
				t.Errorf("the salvage has %q, with the doubts %q", got, cut.Doubts)
			}
		})
	}
}
