package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// silent is what a client of 0.5.0 saved for any job that held a record.
var silent = wire.NewMemo(onX, nil)

// hold does a job on the record x, and sets that if it is given a value.
func (d *jobLog) hold(id string, memo wire.Memo, value ...string) wire.Frame {
	d.session++
	return d.Worker(d.session).Frame(lt.Acquire(1, lock.Exclusive, wire.OncePrefix+id, "x"), lt.Commit(1, append([]string{string(memo[:])}, value...)...))
}

func TestARestoreToACutKeepsAJobThatAnEarlierReleaseMarkedAsDone(t *testing.T) {
	d := newJobLog(t)
	d.backUp()
	d.Stamp(d.hold("before the cut", silent))
	d.cut()
	d.Stamp(d.hold("letter", silent), d.hold("payment", silent, "paid"), d.hold("idle delete", paid))
	d.Stamp()
	b := d.restore(archiveUnder(t, d.Disk, d.File), ended("before the cut", 0, silent), ended("letter", 0, silent.DoneElsewhere()))
	if want := []SilentJob{{ID: wire.OncePrefix + "letter"}}; !slices.Equal(b.Silent, want) {
		t.Errorf("it lists %+v, want %+v", b.Silent, want)
	}
}

func TestARestoreToACutStopsTheSilentJobsOfAGap(t *testing.T) {
	d, dir := newJobLog(t), t.TempDir()
	d.Stamp(d.hold("before the cut", silent, "paid"))
	d.backUp()
	d.cut()
	d.Stamp(d.hold("before the gap", silent, "paid"))
	keeper, err := archive.Keep(dir, d.File)
	check(t, err)
	defer keeper.Close()
	log, _, err := keeper.Resume(t.Context(), 0)
	check(t, err)
	check(t, log.Begin(ledger.New(d.File, 0)))
	check(t, log.Add(followtest.Stretch(d.Log, 1, len(d.Batches)), d.Ledger))
	d.Stamp(d.hold("in the gap", silent))
	check(t, log.Begin(d.Ledger))
	d.Stamp()
	check(t, log.Add(followtest.Stretch(d.Log, len(d.Batches), len(d.Batches)), d.Ledger))
	check(t, log.Flush())
	b := d.restore(dir, ended("before the cut", 0, silent), ended("in the gap", 0, wire.Unclear))
	if want := []SilentJob{{Unclear: true}}; !slices.Equal(b.Silent, want) {
		t.Errorf("it lists %+v, want %+v", b.Silent, want)
	}
}

func TestASilentJobAcrossShardsIsJudgedByItsDecision(t *testing.T) {
	for _, c := range []struct {
		idShard           int
		writes, homeIsCut bool
		want              []SilentJob
	}{
		{idShard: 0, want: []SilentJob{{}}},
		{idShard: 1, want: []SilentJob{{}}},
		{idShard: 0, writes: true},
		{idShard: 1, writes: true},
		{idShard: 1, writes: true, homeIsCut: true, want: []SilentJob{{Unclear: true}}},
	} {
		bank := followtest.NewBank(t)
		names, commits := bank.Names, [2]wire.Op{lt.Commit(1), lt.Commit(1)}
		for n := 0; !wire.IsOnce([]byte(names[c.idShard])) || int(bank.File.ShardOf([]byte(names[c.idShard]))) != c.idShard; n++ {
			names[c.idShard] = fmt.Sprint(wire.OncePrefix, n)
		}
		if commits[c.idShard] = lt.Commit(1, string(silent[:])); c.writes {
			commits[1-c.idShard] = lt.Commit(1, "paid")
		}
		home, pin := bank.Disks[0].Worker(2), bank.Disks[1].Worker(2)
		bank.Disks[0].Stamp(home.Frame(lt.Acquire(1, lock.Exclusive, names[0])))
		op := lt.Acquire(1, lock.Exclusive, names[1])
		op.Verb, op.Across = wire.Pin, &wire.Across{Home: wire.Ref{Session: home.ID, Op: 1}}
		bank.Disks[1].Stamp(pin.Frame(op))
		op = commits[0]
		op.Verb, op.Across = wire.Decide, &wire.Across{Legs: wire.Legs{{Pin: wire.Ref{Shard: 1, Session: pin.ID, Op: 1}, Writes: commits[1].Writes}}}
		bank.Disks[0].Stamp(home.Frame(bank.Cite(1), op))
		bank.Disks[1].Stamp(pin.Frame(bank.Cite(0), commits[1]))

		s := newStopped()
		for shard, d := range bank.Disks {
			last := len(d.Batches)
			if shard == 0 && c.homeIsCut {
				last--
			}
			d.Wait(time.Second)
			source := followtest.Source{followtest.Stretch(d.Log, 1, last)}
			s.replay(follow.NewReplay(t.Context(), bank.File, uint16(shard), ledger.New(bank.File, uint16(shard)), &source), uint16(shard))
		}
		var got []SilentJob
		for key := range s.after([]uint64{0, 0}, ledger.Lapsed{}) {
			got = append(got, s.silent.judged[key])
		}
		for i := range c.want {
			c.want[i].ID = names[c.idShard]
		}
		if !slices.Equal(got, c.want) || len(s.unread) > 0 {
			t.Errorf("%+v: it keeps %+v, and cannot read %v", c, got, s.unread)
		}
	}
}
