package e2e

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// writeWithoutHome is an altered client. It writes a record of shard 1 as part of a transfer that shard 0 never decides.
func writeWithoutHome(t *testing.T, cl *cluster, name string) {
	t.Helper()
	member, err := profiles.LoadMember(cl.profile())
	must(t, err)
	sh, heard := shell.New(member, nil), make(outcome, 2)
	defer sh.Close()
	var s *session.Session
	loop := sh.Run(1, func(env core.Env) core.Core {
		s = session.New(env, session.Config{Member: member, Shard: 1, ID: wire.ShortID(rand.Uint64()), Lease: 3 * time.Second})
		return s
	})
	pin := &session.Request{Watcher: heard, Op: session.OpOf(wire.Op{
		Verb: wire.Pin, Across: &wire.Across{Home: wire.Ref{Op: 1}}, Claims: []wire.Claim{{Mode: lock.Exclusive, Name: []byte(name)}},
	})}
	loop.Do(func() { s.Submit(pin) })
	must(t, <-heard)
	loop.Do(func() { s.Commit(pin, []wire.Write{{Value: []byte("half")}}) })
	must(t, <-heard)
}

func TestEveryReaderOfTheFeedIsToldOfAPartialCommit(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2")
	c := open(r.ctx, t, r.profile())
	start, err := c.Cursor(r.ctx)
	must(t, err)
	near, far := onShard(t, r.cluster, "acct/", 0), onShard(t, r.cluster, "acct/", 1)
	for _, other := range []string{far, onShard(t, r.cluster, "elsewhere/", 1)} {
		_, err = c.Apply(r.ctx, lockledger.Add(near, -1), lockledger.Add(other, 1))
		must(t, err)
	}
	_, err = c.Read(r.ctx, far, onShard(t, r.cluster, "elsewhere/", 1)) // so that the next write is the last
	must(t, err)
	writeWithoutHome(t, r.cluster, far)

	type commit struct{ Partial bool }
	read := map[string][]commit{}
	for each, err := range c.Changes(r.ctx, "acct/", start, lockledger.UntilNow()) {
		must(t, err)
		read["Go"] = append(read["Go"], commit{each.Partial})
	}
	for line := range strings.Lines(succeed(r.ctx, t, "changes", "--profile", r.profile(), "acct/", "--after", start, "--json")) {
		var each commit
		must(t, json.Unmarshal([]byte(line), &each))
		read["the command"] = append(read["the command"], each)
	}
	for agent, after, done := r.startAgent("worker"), start, false; !done; {
		asked := `{"prefix": "acct/", "untilNow": true, "after": "` + after + `"}`
		response, err := agent.Post("http://agent/lockledger.v1.Agent/Changes", "application/json", strings.NewReader(asked))
		must(t, err)
		var page struct {
			Commits []commit
			Cursor  string
			Done    bool
		}
		must(t, errors.Join(json.NewDecoder(response.Body).Decode(&page), response.Body.Close()))
		read["the agent"], after, done = append(read["the agent"], page.Commits...), page.Cursor, page.Done || page.Cursor == ""
	}
	for _, reader := range []string{"Go", "the command", "the agent"} {
		if !slices.Equal(read[reader], []commit{{false}, {false}, {true}}) {
			t.Errorf("%s gives %+v", reader, read[reader])
		}
	}
}
