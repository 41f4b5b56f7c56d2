package verify_test

import (
	"fmt"
	"slices"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// agentIn is an agent's session in one shard.
type agentIn struct {
	*testing.T
	log     *lt.Log
	session *lt.Client
}

// do runs an operation, and returns the proof of all that its part has but the outcomes.
func (a agentIn) do(nonce wire.Nonce, op wire.Op) []byte {
	op.Nonce = nonce
	b := a.log.Stamp(a.session.Frame(op))
	d := b.Deliver(1, b.Part(1).Seq-1)
	parts, err := verify.Delivery(d)
	if err != nil {
		a.Fatal(err)
	}
	var shown []int
	for i, it := range parts[0].All {
		if it.Answer == 0 || it.Answer == wire.Echoed {
			shown = append(shown, i)
		}
	}
	return wire.NewCutter(d, parts, a.session.First.Opener()).Append(nil, shown)
}

func TestACommitIsProvedOnlyIfWhatItReadWasHeldUntilThen(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 2)
	nameIn := func(shard uint16, prefix string) string {
		for i := 0; ; i++ {
			if name := fmt.Sprint(prefix, i); x.File.ShardOf([]byte(name)) == shard {
				return name
			}
		}
	}
	files, asked, committed := []*cluster.File{x.File, x.File}, wire.Nonce{1}, wire.Nonce{2}
	trust := &verify.Trust{Then: files, Now: files}
	account, limit := lt.Acquire(1, lock.Exclusive, nameIn(0, "account")), lt.Acquire(1, lock.Shared, nameIn(1, "limit"))
	for _, lies := range []bool{false, true} {
		var shards [2]agentIn
		for n := range shards {
			log := lt.NewShard(t, x, uint16(n))
			shards[n] = agentIn{t, log, log.Worker(1)}
		}
		call := verify.Call{Op: wire.Op{Verb: wire.Acquire, Nonce: asked, Claims: slices.Concat(account.Claims, limit.Claims)}}
		if answer, err := call.Check(trust, slices.Concat(shards[0].do(asked, account), shards[1].do(asked, limit))); answer != wire.Done {
			t.Fatal(answer, err)
		}
		var early []byte
		if other := shards[1].log; lies {
			early = shards[1].do(asked, lt.Commit(1))
			other.Stamp(other.Worker(2).Frame(lt.Acquire(1, lock.Exclusive, nameIn(1, "limit")), lt.Commit(1, "changed")))
		}
		commit := lt.Commit(1, "worked out from the limit")
		proof := slices.Concat(early, shards[0].do(committed, commit), shards[1].do(committed, lt.Commit(1)))
		if answer, err := call.CheckCommit(trust, proof, committed, commit.Writes); err != nil || (answer == wire.Done) == lies {
			t.Errorf("the agent lies: %v. The proof shows %d, %v", lies, answer, err)
		}
	}
}
