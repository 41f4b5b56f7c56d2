package changes_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// scripted is a witness that answers questions about changes, and knows of no hand-over.
type scripted struct {
	env    core.Env
	answer func(*wire.FetchChanges) wire.Message
}

func (s scripted) Disconnected(core.Peer) {}
func (s scripted) Step() time.Duration    { return s.env.Now() + time.Hour }

func (s scripted) Receive(from core.Peer, m wire.Message) {
	if question, ok := m.(*wire.FetchChanges); ok {
		s.env.Send(from, s.answer(question))
	} else {
		s.env.Send(from, &wire.NoHandOver{})
	}
}

// witnessesThat starts a witness for each answer.
func witnessesThat(t *testing.T, answers ...func() wire.Message) changes.Witnesses {
	var all []func(*wire.FetchChanges) wire.Message
	for _, answer := range answers {
		all = append(all, func(*wire.FetchChanges) wire.Message { return answer() })
	}
	return witnessesAnswering(t, all...)
}

func witnessesAnswering(t *testing.T, answers ...func(*wire.FetchChanges) wire.Message) changes.Witnesses {
	x, ports := cluster.Generate(1, len(answers), 1, 1), map[string]net.Listener{}
	x.File = x.File.WithAddresses(func(n cluster.Node) string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		ports[n.Name] = l
		return l.Addr().String()
	})
	for n, answer := range answers {
		sh := shell.New(x.Witness(n), nil)
		t.Cleanup(sh.Close)
		sh.Run(0, func(env core.Env) core.Core { return scripted{env, answer} })
		ports[x.File.Shards[0].Witnesses[n].Name].Close()
		if err := sh.Listen(); err != nil {
			t.Fatal(err)
		}
	}
	return changes.Witnesses{Member: x.Client(cluster.Reader, 0)}
}

// One witness's clock is past the reader's expiry, and another is catching up. The reader should keep asking.
func TestOneWitnessesClockEndsNoFeed(t *testing.T) {
	const enough = 20
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	asked := 0
	source := witnessesThat(t,
		func() wire.Message { return &wire.Changes{Good: true} },
		func() wire.Message { return &wire.Changes{} },
		func() wire.Message {
			if asked++; asked == enough {
				cancel()
			}
			return access.Refusal(cluster.ErrExpired)
		})
	_, err := source.Present(ctx, 0)
	if errors.Is(err, session.ErrDenied) {
		t.Error(err)
	}
}

func TestAGapTakesTheWordOfEveryWitness(t *testing.T) {
	lacking := func() wire.Message { return &wire.Changes{Good: true, Lack: wire.NotKept} }
	read := func(third func() wire.Message) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour) // with a deadline, it waits out any outage
		defer cancel()
		return witnessesThat(t, lacking, lacking, third).Read(ctx, 0, feed.Mark{}, nil, func([]*feed.Batch) bool { return false })
	}
	if err := read(lacking); !errors.Is(err, changes.ErrGap) {
		t.Errorf("where none has the changes: %v", err)
	}
	asked := 0
	if err := read(func() wire.Message {
		if asked++; asked < 4 {
			return &wire.Response{Problem: core.NotServing}
		}
		var page feed.Page
		page.Add(new(feed.Batch))
		return &wire.Changes{Page: page}
	}); err != nil {
		t.Errorf("where the one that has them is away for a while: %v", err)
	}
}

func TestAReaderWithAnArchiveWaitsForNoAbsentWitness(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	lacking := func() wire.Message { return &wire.Changes{Good: true, Lack: wire.NotKept} }
	source := witnessesThat(t, lacking, lacking, func() wire.Message { return &wire.Response{Problem: core.NotServing} })
	source.Hasty = true
	if err := source.Read(ctx, 0, feed.Mark{}, nil, func([]*feed.Batch) bool { return false }); !errors.Is(err, changes.ErrGap) {
		t.Error(err)
	}
}

// Each witness is too busy for every other question, so no reader is given two parts running.
func TestABusyWitnessCostsAReaderNoPartOfALongPage(t *testing.T) {
	var page feed.Page
	page.Add(new(feed.Batch))
	var asked atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	busy := func(m *wire.FetchChanges) wire.Message {
		if m.Kind == wire.NoPage {
			return &wire.Changes{Good: true}
		}
		n := asked.Add(1)
		if n > int64(4*len(page)) {
			cancel()
		}
		if n%2 == 0 {
			return &wire.Changes{Lack: wire.NotYet}
		}
		return &wire.Changes{Page: page[m.Offset:][:1], More: int(m.Offset) < len(page)-1}
	}
	if err := witnessesAnswering(t, busy, busy, busy).Read(ctx, 0, feed.Mark{}, nil, func([]*feed.Batch) bool { return false }); err != nil {
		t.Error(err)
	}
}
