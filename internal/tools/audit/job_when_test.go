package audit_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// This file checks when an exhibit says that a step was certified.

// stepHandledAt dates a step of five witnesses by their times, which are in milliseconds after now.
func stepHandledAt(t *testing.T, seen, signed []int64) (_ exhibit.When, now time.Time) {
	l := lt.New(t, cluster.Generate(1, 5, 1, 1))
	l.Stamp(l.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, "")))
	var off []time.Duration
	for _, at := range seen {
		off = append(off, time.Duration(at*ms))
	}
	stretch := followtest.Skew(l, followtest.Stretch(l, 1, len(l.Batches)), 0, off...)
	for n, at := range signed {
		followtest.Time(l, stretch, n, func(uint64) wire.Handled { return wire.Handled{Seen: l.Now + seen[n]*ms, Signed: l.Now + at*ms} })
	}
	kept := newShelf(t, l)
	kept.add(stretch)
	_, job := kept.job(nil)
	return job.Attempts[0].Steps[0].When, time.Unix(0, l.Now).UTC()
}

func TestAnExhibitDatesNoCertificateBeforeItsMajoritySigned(t *testing.T) {
	const none = -1 << 40
	for name, c := range map[string]struct {
		seen, signed     []int64 // in milliseconds. The first three sign the certificate, and only those with a second time give their times.
		earliest, latest int64
	}{
		"all are prompt":                      {[]int64{0, 0, 0, 1, 1}, []int64{2, 3, 4, 5, 6}, 4, 4},
		"two are paused":                      {[]int64{0, 0, 0, 5000, 5000}, []int64{1, 1, 1, 5001, 5001}, 1, 5001},
		"three are paused":                    {[]int64{0, 0, 800, 800, 800}, []int64{1, 1, 801, 802, 802}, 1, 802},
		"and only the signers give times":     {[]int64{0, 0, 800}, []int64{1, 1, 801}, 1, none},
		"and none does, as in an old exhibit": {[]int64{0, 0, 800}, nil, 0, none},
		"three are paused for long":           {[]int64{0, 0, 5000, 5000, 5000}, []int64{1, 1, 5001, 5001, 5001}, 1, 5001},
		"three disks stall":                   {[]int64{0, 0, 0, 0, 0}, []int64{1, 1, 5000, 5001, 5001}, 1, 5001},
		"and none gives times":                {[]int64{0, 0, 0}, nil, 0, none},
		"two are fast, and one disk stalls":   {[]int64{0, 0, 0, 5000, 5000}, []int64{1, 1, 5000, 5001, 5001}, 1, 5001},
		"one is slow":                         {[]int64{-20000, 0, 0, 0, 0}, []int64{-19999, 1, 1, 1, 2}, -19999, 2},
		"and is paused while two are down":    {[]int64{-15000, 0, 0}, []int64{-14999, 1, 1}, -14999, none},
		"and three disks stall for as long":   {[]int64{-5000, 0, 0, 0, 0}, []int64{0, 1, 1, 5000, 5000}, 0, 5000},
	} {
		step, now := stepHandledAt(t, c.seen, c.signed)
		at := func(milliseconds int64) (t time.Time) {
			if milliseconds != none {
				t = now.Add(time.Duration(milliseconds * ms))
			}
			return t
		}
		want := [3]time.Time{{}, at(c.earliest), at(c.latest)}
		if c.earliest == c.latest {
			want = [3]time.Time{at(c.earliest)}
		}
		if got := [3]time.Time{step.Certified, step.NoEarlierThan, step.NoLaterThan}; got != want {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

// Each witness is prompt, paused or slow to sync, up to two have a clock that is wrong by just as much, and some are not heard.
func TestADelayThatEqualsAClocksErrorMisdatesNoExhibit(t *testing.T) {
	const witnesses, quorum, far = 5, 3, int64(5 * time.Second)
	shard := &cluster.Generate(1, witnesses, 1, 1).File.Shards[0]
	now, random := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(), rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		var said []wire.Handled
		var seen, signed []int64 // in truth
		for range witnesses {
			saw := now + far*random.Int64N(2)
			seen, signed = append(seen, saw), append(signed, saw+ms+far*random.Int64N(2))
			said = append(said, wire.Handled{Seen: saw, Signed: signed[len(signed)-1]})
		}
		for _, n := range random.Perm(witnesses)[:witnesses-quorum] {
			off := far * (random.Int64N(3) - 1)
			said[n].Seen, said[n].Signed = said[n].Seen+off, said[n].Signed+off
		}
		heard := quorum + random.IntN(witnesses-quorum+1)
		when, _ := exhibit.WhenHandled(said[:heard], shard)
		majority := func(times []int64) time.Time { return time.Unix(0, slices.Sorted(slices.Values(times))[quorum-1]) }
		// The signers are among those that are heard. The others may have been sooner.
		if cmp.Or(when.Certified, when.NoEarlierThan).Sub(majority(signed[:heard])) > wire.ClocksAgree ||
			majority(signed).Sub(cmp.Or(when.Certified, when.NoLaterThan, majority(signed))) > wire.ClocksAgree ||
			cmp.Or(when.Seen, when.SeenNoEarlierThan).Sub(majority(seen[:heard])) > wire.ClocksAgree ||
			time.Unix(0, slices.Min(seen)).After(cmp.Or(when.Seen, when.SeenNoLaterThan)) {
			t.Fatalf("witnesses saw it at %v and signed at %v, and those that are heard say %v: %+v", seen, signed, said[:heard], when)
		}
	}
}

func TestAnExhibitHasTheRestOfALongStretchOnlyOnce(t *testing.T) {
	const attempts, rest = 10, 100
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	for n := range wire.ShortID(attempts) {
		l.Stamp(l.Worker(n+1).Frame(lt.Acquire(1, lock.Exclusive, jobName), wire.Op{Verb: wire.Release, Number: 1}))
	}
	for range rest {
		l.Stamp()
	}
	stretch := followtest.Stretch(l, 1, len(l.Batches))
	signed := func(index uint64) int64 { return l.Now + int64(index)*ms }
	for n := range 3 {
		followtest.Time(l, stretch, n, func(index uint64) wire.Handled { return wire.Handled{Seen: signed(index) - ms, Signed: signed(index)} })
	}
	kept := newShelf(t, l)
	kept.add(stretch)
	found, job := kept.job(nil)
	headers := 0
	for _, p := range found.Parts {
		headers += len(p.Headers)
	}
	if headers > attempts+rest || len(job.Attempts) != attempts {
		t.Errorf("%d headers for %d attempts", headers, len(job.Attempts))
	}
	for _, a := range job.Attempts {
		if step := a.Steps[0]; step.Certified.UnixNano() != signed(step.Batch) {
			t.Errorf("%+v", step)
		}
	}
	// Without the last part, nothing shows that the times are of the certified log.
	found.Parts = found.Parts[:attempts-1]
	if step := must(exhibit.Check(l.File, codec.Append(nil, &found.Exhibit))).Attempts[0].Steps[0]; !step.Certified.IsZero() {
		t.Errorf("%+v", step)
	}
}

// Two of five are down, and the batch after each step logs its certificate.
func TestTheLogBoundsACertificatesTimeWhileWitnessesAreDown(t *testing.T) {
	for name, slow := range map[string]int64{"right clocks": 0, "a signer is paused for as long as its clock is slow": 5000 * ms} {
		l := lt.New(t, cluster.Generate(1, 5, 1, 1))
		sent := map[uint64]int64{}
		for n := range wire.ShortID(2) {
			sent[l.Stamp(l.Worker(n+1).Frame(lt.Acquire(1, lock.Exclusive, jobName), wire.Op{Verb: wire.Release, Number: 1})).Header.Index] = l.Now
			for _, later := range []int64{slow + 5*ms, 60_000 * ms} {
				l.Now += later
				sent[l.Stamp().Header.Index] = l.Now
			}
		}
		stretch := followtest.Stretch(l, 1, len(l.Batches))
		for n := range 3 {
			followtest.Time(l, stretch, n, func(index uint64) wire.Handled { return wire.Handled{Seen: sent[index], Signed: sent[index] + ms} })
		}
		kept := newShelf(t, l)
		kept.add(stretch)
		_, job := kept.job(nil)
		for _, a := range job.Attempts {
			if s := a.Steps[0]; s.NoEarlierThan.UnixNano() != sent[s.Batch]+ms || s.NoLaterThan.UnixNano() != sent[s.Batch]+slow+5*ms {
				t.Errorf("%s: %+v", name, s.When)
			}
		}
		if len(job.Attempts) != 2 {
			t.Errorf("%s: %d attempts", name, len(job.Attempts))
		}
	}
}
