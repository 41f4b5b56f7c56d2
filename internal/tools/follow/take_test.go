package follow_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// A teller counts up in shard 0 and then in shard 1, whenever a question for the end of the log is on its long way to shard 1.
func TestACutHasNoWriteWithoutThoseBeforeIt(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Hour, -time.Hour} {
		t.Run(fmt.Sprint("clocks apart by ", ahead), func(t *testing.T) {
			t.Parallel()
			b, count := followtest.NewBank(t), 0
			tell := func() {
				count++
				for shard := range uint16(2) {
					b.Put(shard, wire.ShortID(10+count), b.Names[shard], strconv.Itoa(count))
					b.Disks[shard].Stamp()
					b.Disks[shard].Show()
				}
			}
			tell()
			b.Disks[1].Ahead = ahead
			b.Disks[1].Asked = func(m wire.Message) {
				if _, ok := m.(*wire.FetchVoucher); ok {
					time.Sleep(20 * time.Millisecond)
					tell()
				}
			}
			if got := b.Values(take(t, b, 3)); got[0] != got[1] {
				t.Errorf("the cut has the counts %q", got)
			}
		})
	}
}

// The one witness that has the last batch may have certified it with the one that is away, or may be alone with it.
func TestACutRefusesATailThatTheNextLeaderMayDrop(t *testing.T) {
	for name, salvage := range map[string]bool{"backup": false, "salvage": true} {
		t.Run(name, func(t *testing.T) {
			cut, hasWrite, err := troubled(t, salvage, func(witness int, _ wire.Message) trouble {
				return [...]trouble{{}, {Lacks: 1}, {Away: true}}[witness]
			})
			if salvage && (err != nil || !hasWrite || !cut.Salvaged) || !salvage && !errors.Is(err, follow.ErrInDoubt) {
				t.Errorf("the cut has the write: %v (%v)", hasWrite, err)
			}
		})
	}
}

// The cite is in the cut, and the batch that it names comes only after the moment.
func TestAFalseCiteTakesNoShardPastTheMoment(t *testing.T) {
	b := followtest.NewBank(t)
	cite := b.Cite(1)
	cite.Number++
	b.Disks[0].Stamp(b.Disks[0].Open(7, b.Client(cluster.Worker, 1)).Frame(cite))
	b.Show()
	b.Put(0, 8, b.Names[0], "after")
	b.Put(1, 8, b.Names[1], "after")
	var once sync.Once
	b.Disks[1].Asked = func(m wire.Message) {
		if f, ok := m.(*wire.Fetch); ok && f.From > 0 {
			once.Do(b.Show)
		}
	}
	if got := b.Values(take(t, b, 3)); got != before {
		t.Errorf("the cut has %q", got)
	}
}
