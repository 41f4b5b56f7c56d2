package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestLeakedLinksKeepAWitnessWithinItsMemory(t *testing.T) {
	lengthy.Test(t)
	leakLinks(t, 48<<20, func(ctx context.Context, c *lockledger.Client) { must(t, put(ctx, c, "a", "1")) })
}

func TestRecordsThatFillAWitnessAfterItsLinksHaveKeepItWithinItsMemory(t *testing.T) {
	lengthy.Test(t)
	leakLinks(t, 128<<20, func(ctx context.Context, c *lockledger.Client) {
		for n := 0; ; n++ {
			_, err := c.Apply(ctx, lockledger.Put(fmt.Sprint("record/", n), make([]byte, 16<<10)))
			if errors.Is(err, lockledger.ErrFull) {
				return
			}
			must(t, err)
		}
	})
}

// leakLinks opens links to a witness until it has no memory for more. It measures that memory before and after a client's work.
func leakLinks(t *testing.T, granted int, work func(context.Context, *lockledger.Client)) {
	t.Helper()
	const tooMany = 4000
	t.Setenv("GOMEMLIMIT", fmt.Sprint(granted))
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
	defer cancel()
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1")
	c := open(ctx, t, cl.profile())
	worker, err := profiles.LoadMember(cl.profile())
	must(t, err)
	var links []*shell.Conn
	closeAll := func() {
		for _, link := range links {
			link.Close()
		}
	}
	defer closeAll()
	dial := func() error {
		link, err := shell.Dial(ctx, worker, 0, core.Witness(0))
		if err == nil {
			links = append(links, link)
		}
		return err
	}
	for len(links) < tooMany && (err == nil || errors.Is(err, shell.ErrBusy)) {
		err = dial()
	}
	if err == nil || !strings.Contains(err.Error(), "no memory") || len(links) < granted/(64<<10) {
		t.Fatalf("after %d links: %v", len(links), err)
	}
	has := cl.memoryOf(t, "witness-0", "RssAnon")
	work(ctx, c)
	if has = max(has, cl.memoryOf(t, "witness-0", "RssAnon")); has > granted {
		t.Errorf("the witness has %d MiB for %d links", has>>20, len(links))
	}
	t.Logf("%d links, %d MiB", len(links), has>>20)
	for closeAll(); dial() != nil; time.Sleep(10 * time.Millisecond) {
		must(t, ctx.Err())
	}
}
