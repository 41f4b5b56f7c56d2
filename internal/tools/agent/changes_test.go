package agent_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func testChanges(t *testing.T, c *local.Cluster) {
	a, client := startAgent(t, c.Profile(), roomy), must(lockledger.Open(t.Context(), c.Profile()))
	defer client.Close()
	start := must(a.Changes(t.Context(), &agentpb.ChangesRequest{Prefix: "fed/"})).Cursor
	const commits = 20 // which take more than two pages
	for n := range commits {
		must(client.Apply(t.Context(), lockledger.Once(fmt.Sprint("fed-", n)), lockledger.Put("fed/large", []byte(strings.Repeat("x", lockledger.MaxValue)))))
	}
	for _, caller := range []*caller{a, a.overJSON()} {
		r, got, pages := &agentpb.ChangesRequest{Prefix: "fed/", After: start, UntilNow: true, Text: true}, 0, 0
		for done := false; !done; pages++ {
			page := must(caller.Changes(t.Context(), r))
			if pages == 1 { // as if its reply had been lost
				page = must(caller.Changes(t.Context(), r))
			}
			for _, commit := range page.Commits {
				if w := commit.Writes[0]; commit.Once != fmt.Sprint("fed-", got) || (w.Old == nil) != (got == 0) || len(w.New.GetText()) != lockledger.MaxValue {
					t.Fatalf("commit %d is %.200v", got, commit.String())
				}
				got++
			}
			r.After, done = page.Cursor, page.Done
		}
		if got != commits || pages < 3 {
			t.Errorf("%d commits in %d pages", got, pages)
		}
	}

	// A loop ends at its own first call's present, and not at that of an earlier one which stopped at its cursor.
	for _, goesOn := range []bool{false, true} {
		r, late := &agentpb.ChangesRequest{Prefix: "fed/", After: start, UntilNow: true}, fmt.Sprint("late-", goesOn)
		first := must(a.Changes(t.Context(), r))
		must(client.Apply(t.Context(), lockledger.Once(late), lockledger.Put("fed/late", nil)))
		if r.After = first.Cursor; goesOn {
			r.Loop = first.Loop
		}
		given := false
		for done := false; !done; {
			page := must(a.Changes(t.Context(), r))
			given = given || slices.ContainsFunc(page.Commits, func(c *agentpb.Committed) bool { return c.Once == late })
			r.After, r.Loop, done = page.Cursor, page.Loop, page.Done
		}
		if (r.Loop == first.Loop) != goesOn || !goesOn && !given {
			t.Errorf("going on: %v; the loop %q follows %q, and has the later commit: %v", goesOn, r.Loop, first.Loop, given)
		}
	}

	r := &agentpb.ChangesRequest{Prefix: "fed/", Text: true}
	page := must(a.Changes(t.Context(), r))
	must(client.Apply(t.Context(), lockledger.Once("\xfe"), lockledger.Put("fed/\xff", []byte{0xff})))
	for len(page.Commits) == 0 {
		r.After = page.Cursor
		page = must(a.Changes(t.Context(), r))
	}
	want := &agentpb.Written{BinaryName: []byte("fed/\xff"), New: &agentpb.Value{Value: &agentpb.Value_Bytes{Bytes: []byte{0xff}}}, Version: 1}
	if got := page.Commits[0]; page.Done || !proto.Equal(got.Writes[0], want) || len(got.BinaryIds) != 1 {
		t.Errorf("what is not text comes as %v", page)
	}
	expect(t, connect.CodeInvalidArgument, second(a.Changes(t.Context(), &agentpb.ChangesRequest{After: "yesterday"})))
}
