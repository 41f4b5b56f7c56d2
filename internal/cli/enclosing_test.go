package cli

import (
	"context"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestSilentWitnessesHideNoEnclosingRun(t *testing.T) {
	ctx := t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cl, err := local.Start(ctx, t.TempDir(), local.Options{Witnesses: 3})
	must(err)
	defer cl.Close()
	member, err := profiles.LoadMember(cl.Profile())
	must(err)
	client, err := lockledger.Open(ctx, cl.Profile(), lockledger.WithLease(time.Minute))
	must(err)
	defer client.Close()
	g, err := client.Acquire(ctx, lockledger.Exclusive("job"))
	must(err)
	t.Setenv(heldVariable, heldWord("job", client.Session()))
	for _, w := range cl.Witnesses {
		w.Pause()
		time.AfterFunc(3*time.Second, w.Resume) // which is longer than one question waits
	}
	if enclosed(ctx, member, []string{"job"}) == nil {
		t.Error("the command would wait for the run around it")
	}
	must(g.Release(ctx))

	// A worker behind gateways may never reach a witness.
	cl.Close()
	t.Setenv(profiles.GatewaysVariable, "gateway.invalid:7410")
	soon, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	if enclosed(soon, member, []string{"job"}) == nil {
		t.Error("behind gateways, the command would wait for the run around it")
	}
}
