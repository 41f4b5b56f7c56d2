package ledger_test

import (
	"slices"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func withNonce(n byte, op wire.Op) wire.Op {
	op.Nonce[0] = n
	return op
}

func echoesIn(p *wire.Part) (echoes []wire.NonceEcho) {
	for _, it := range p.All {
		if it.Answer == wire.Echoed {
			echoes = append(echoes, it.Echo())
		}
	}
	return echoes
}

func TestEchoesHaveTheAnswerAndWhatWasAsked(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	agent := l.Worker(1)
	l.Stamp(agent.Frame(lt.Acquire(1, lock.Exclusive, "held")))
	try := lt.Acquire(4, lock.Exclusive, "held")
	try.Verb = wire.Try
	for _, c := range []struct {
		name   string
		op     wire.Op
		echoed bool
		answer wire.Answer
	}{
		{"a grant", lt.Acquire(2, lock.Exclusive, "a"), true, 0},
		{"a waiter", lt.Acquire(3, lock.Shared, "held"), true, 0},
		{"a busy try", try, true, wire.Busy},
		{"a get", lt.Get(5, "b"), true, 0},
		{"an apply", lt.Add(6, l.Ledger.Tip().Index, "b"), true, 0},
		{"a look", wire.Op{Verb: wire.Look, Number: 7, Claims: lt.Acquire(7, lock.Exclusive, wire.OncePrefix+"id").Claims}, true, wire.Done},
		{"a second nonce for one request", lt.Acquire(2, lock.Exclusive, "a"), false, 0},
		{"a refused commit", lt.Commit(3, "x"), true, wire.Nonsense},
		{"a saved commit", lt.Commit(2, "x"), true, 0},
	} {
		op := withNonce(9, c.op)
		var want []wire.NonceEcho
		if c.echoed {
			want = append(want, wire.NonceEcho{Op: op.Number, Answer: c.answer, Tag: op.Tag()})
		}
		if got := echoesIn(l.Stamp(agent.Frame(op)).Part(1)); !slices.Equal(got, want) {
			t.Errorf("%s has the echoes %v, want %v", c.name, got, want)
		}
	}
}

func TestANonceIsNonsenseUnderRules4(t *testing.T) {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 4)
	items := l.Stamp(l.Worker(1).Frame(withNonce(1, lt.Acquire(1, lock.Exclusive, "a")))).Part(1).Items()
	if len(items) != 1 || items[0].Answer != wire.Nonsense {
		t.Errorf("the part has %+v", items)
	}
}
