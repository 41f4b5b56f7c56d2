package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestNoJobActsTwiceBecauseItsShardHasFilled(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl, err := upWith([]string{"GOMEMLIMIT=80MiB"}, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "2", "--agents", "1")
	must(t, err)
	defer cl.stop()
	file, err := profiles.Load(filepath.Join(cl.dir, "cluster.json"))
	must(t, err)
	in := func(shard int, prefix string) string {
		for {
			if name := fresh(); int(file.ShardOf([]byte(prefix+name))) == shard {
				return name
			}
		}
	}
	c := open(ctx, t, cl.profile(), lockledger.WithLease(patience))
	type letter struct {
		id, record string
		long       bool
		held       *lockledger.Grant
	}
	deliver := func(l letter) error {
		_, err := c.Acquire(ctx, lockledger.Once(l.id), lockledger.Exclusive(l.record))
		return err
	}
	var letters []letter
	for n := range 8 {
		l := letter{id: in(n%2, wire.OncePrefix), record: in(n/2%2, ""), long: n >= 4}
		l.held = acquire(ctx, t, c, lockledger.Once(l.id), lockledger.Exclusive(l.record))
		letters = append(letters, l)
	}
	refused := lockledger.Once("refused")
	wantError(t, errorOf(c.Apply(ctx, refused, lockledger.Add("empty", -1).AtLeast(0))), lockledger.ErrCondition)
	behindAgent := open(ctx, t, cl.profile(), lockledger.WithAgents(profiles.SplitGateways(read(t, filepath.Join(cl.dir, "agents")))...))

	large, written := strings.Repeat("x", lockledger.MaxValue), 0
	for ; err == nil && written < 400; written++ {
		err = put(ctx, c, fmt.Sprint("doc/", written), large)
	}
	wantError(t, err, lockledger.ErrFull)
	eventually(ctx, t, "both shards to be full", func() bool { return put(ctx, c, in(0, ""), large) != nil && put(ctx, c, in(1, ""), large) != nil })
	must(t, c.CallOff(ctx, refused))
	must(t, behindAgent.CallOff(ctx, refused))
	for _, l := range letters {
		if l.long {
			l.held.Set(l.record, bytes.Repeat([]byte("x"), wire.FreeGrowth+1))
			wantError(t, l.held.Commit(ctx), lockledger.ErrFull)
		} else {
			l.held.Set(l.record, []byte("sent"))
			must(t, l.held.Commit(ctx))
		}
	}

	for i := range written - 1 {
		_, err := c.Apply(ctx, lockledger.Delete(fmt.Sprint("doc/", i)))
		must(t, err)
	}
	eventually(ctx, t, "room", func() bool { return put(ctx, c, in(0, ""), "1") == nil && put(ctx, c, in(1, ""), "1") == nil })
	for _, l := range letters {
		if l.long {
			wantError(t, deliver(l), lockledger.ErrJobFailed)
			wantValue(ctx, t, c, l.record, "")
		} else {
			wantError(t, deliver(l), lockledger.ErrAlreadyCommitted)
			wantValue(ctx, t, c, l.record, "sent")
		}
	}
}
