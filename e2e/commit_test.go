package e2e

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestSettingARecordTwiceWritesNothing(t *testing.T) {
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		c, account, fees, job := open(ctx, t, cl.profile()), fresh(), fresh(), lockledger.Once(fresh())
		must(t, put(ctx, c, account, "100"))
		g := acquire(ctx, t, c, job, lockledger.Exclusive(account), lockledger.Exclusive(account), lockledger.Exclusive(fees))
		add(g, account, -26)
		add(g, account, 25)
		add(g, fees, 1)
		wantError(t, g.Commit(ctx), lockledger.ErrInvalid)
		must(t, g.Release(ctx))
		wantValue(ctx, t, c, account, "100")
		wantValue(ctx, t, c, fees, "")
		must(t, acquire(ctx, t, c, job).Release(ctx)) // the job can still be done
	})
}

func TestProofShowsWhatWasWrittenAndByWhom(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		type entry struct {
			Record, Step, Value, Key string
			Time                     time.Time
		}
		began, want := time.Now(), []entry{}
		names, locks := exclusives(4)
		g := acquire(ctx, t, open(ctx, t, cl.profile()), locks...)
		member, err := profiles.LoadMember(cl.profile())
		must(t, err)
		for _, name := range slices.Sorted(slices.Values(names)) {
			g.Set(name, []byte("paid to "+name))
			want = append(want, entry{Record: name, Step: "written", Value: "paid to " + name, Key: member.Credential.Key.String()})
		}
		must(t, g.Commit(ctx))

		file := filepath.Join(t.TempDir(), "proof")
		must(t, os.WriteFile(file, g.Proof(), 0o600))
		var shown struct{ Entries []entry }
		must(t, json.Unmarshal([]byte(succeed(ctx, t, "verify", "--json", "--cluster", filepath.Join(cl.dir, "cluster.json"), file)), &shown))
		got := slices.DeleteFunc(shown.Entries, func(e entry) bool { return e.Step != "written" })
		for i, e := range got {
			if got[i].Time = (time.Time{}); e.Time.Before(began) || e.Time.After(time.Now()) {
				t.Errorf("%s was written at %v, and the job began at %v", e.Record, e.Time, began)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the proof shows %+v, want %+v", got, want)
		}
	})
}
