package verify_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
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

var twoShards = cluster.Generate(1, 3, 1, 2)

func nameIn(shard uint16, prefix string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); twoShards.File.ShardOf([]byte(name)) == shard {
			return name
		}
	}
}

func agentInTwoShards(t *testing.T) (shards [2]agentIn, _ *verify.Trust) {
	for n := range shards {
		log := lt.NewShard(t, twoShards, uint16(n))
		shards[n] = agentIn{t, log, log.Worker(1)}
	}
	files := []*cluster.File{twoShards.File, twoShards.File}
	return shards, &verify.Trust{Then: files, Now: files}
}

// momentOf is the moment's nonce for proofs that each have one grant.
func momentOf(t *testing.T, call wire.Nonce, grants ...[]byte) wire.Nonce {
	return call.Moment(len(grants), func(i int) *wire.Certificate {
		var all wire.Clippings
		if err := codec.Decode(grants[i], &all); err != nil {
			t.Fatal(err)
		}
		return &all[0].Certificate
	})
}

func TestAGetAcrossShardsIsProvedOnlyIfItsValuesAreOfOneMoment(t *testing.T) {
	asked, names := wire.Nonce{1}, []string{nameIn(0, "from"), nameIn(1, "to")}
	from, to := lt.Acquire(1, lock.Shared, names[0]), lt.Acquire(1, lock.Shared, names[1])
	for _, lie := range []string{"", "a release", "a commit", "a commit that it repeats"} {
		shards, trust := agentInTwoShards(t)
		post := func(worker wire.ShortID, balances ...string) {
			for n, s := range shards {
				s.log.Stamp(s.log.Worker(worker).Frame(lt.Acquire(1, lock.Exclusive, names[n]), lt.Commit(1, balances[n])))
			}
		}
		post(2, "100", "100")
		first := shards[0].do(asked, from)
		var ends []byte
		if lie == "a release" {
			shards[0].log.Stamp(shards[0].session.Frame(lt.Release(1)))
		} else if lie != "" {
			ends = shards[0].do(momentOf(t, asked, first), lt.Commit(1))
		}
		if lie != "" {
			post(3, "75", "125")
		}
		second := shards[1].do(asked, to)
		moment := momentOf(t, asked, first, second)
		if lie == "" || lie == "a commit that it repeats" {
			ends = append(ends, shards[0].do(moment, lt.Commit(1))...)
		}
		call := verify.Call{Op: wire.Op{Verb: wire.Get, Nonce: asked, Claims: slices.Concat(from.Claims, to.Claims)}}
		answer, err := call.Check(trust, slices.Concat(first, second, ends, shards[1].do(moment, lt.Commit(1))))
		if err != nil || (answer == wire.Done) != (lie == "") {
			t.Errorf("the lie is %q. The proof of %s and %s shows %d, %v", lie, call.Tickets[0].Grant.Value, call.Tickets[1].Grant.Value, answer, err)
		}
	}
}

func TestAnApplyThatOnlyReadsARecordIsDoneOnlyIfItHeldAllAtOneMoment(t *testing.T) {
	asked := wire.Nonce{1}
	account, absent := lt.Acquire(1, lock.Exclusive, nameIn(0, "account")), lt.Acquire(1, lock.Exclusive, nameIn(1, "hold"))
	for _, lies := range []bool{false, true} {
		shards, trust := agentInTwoShards(t)
		first, second := shards[0].do(asked, account), shards[1].do(asked, absent)
		moment := momentOf(t, asked, first, second)
		ends := shards[0].do(moment, lt.Commit(1, "5"))
		if lies {
			moment = asked
		}
		plan := &wire.Plan{Changes: []wire.Change{{Action: wire.Add, Amount: 5}, {Action: wire.Delete}}}
		call := verify.Call{Op: wire.Op{Verb: wire.Apply, Nonce: asked, Claims: slices.Concat(account.Claims, absent.Claims), Plan: plan}}
		if answer, err := call.Check(trust, slices.Concat(first, second, ends, shards[1].do(moment, lt.Commit(1)))); err != nil || (answer == wire.Done) == lies {
			t.Errorf("the agent lies: %v. The proof shows %d, %v", lies, answer, err)
		}
	}
}

func TestACommitIsProvedOnlyIfWhatItReadWasHeldUntilThen(t *testing.T) {
	asked, committed := wire.Nonce{1}, wire.Nonce{2}
	account, limit := lt.Acquire(1, lock.Exclusive, nameIn(0, "account")), lt.Acquire(1, lock.Shared, nameIn(1, "limit"))
	for _, lies := range []bool{false, true} {
		shards, trust := agentInTwoShards(t)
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

// BenchmarkAGrantsProof is for one of 200 grants in a part, under three of five witnesses' signatures.
func BenchmarkAGrantsProof(b *testing.B) {
	x := cluster.Generate(1, 5, 1, 1)
	log, ops := lt.New(b, x), make([]wire.Op, 200)
	for i := range ops {
		ops[i] = lt.Acquire(uint64(i+1), lock.Shared, fmt.Sprint("account/", i))
		ops[i].Nonce = wire.Nonce{1, byte(i)}
	}
	agent := log.Worker(1)
	d := log.Stamp(agent.Frame(ops...)).Deliver(1, 0)
	cutter := func() *wire.Cutter {
		parts, err := verify.Delivery(d)
		if err != nil {
			b.Fatal(err)
		}
		return wire.NewCutter(d, parts, agent.First.Opener())
	}
	b.Run("cut", func(b *testing.B) {
		var k *wire.Cutter
		var proof []byte
		for i := 0; b.Loop(); i = (i + 1) % len(ops) {
			if i == 0 {
				k = cutter()
			}
			proof = k.Append(proof[:0], []int{2 * i, 2*i + 1})
		}
		b.ReportMetric(float64(len(proof)), "bytes")
	})
	proof, files := cutter().Append(nil, []int{0, 1}), []*cluster.File{x.File}
	for name, known := range map[string]*verify.Certificates{"check": nil, "check with a known certificate": new(verify.Certificates)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				call := verify.Call{Op: ops[0]}
				if answer, err := call.Check(&verify.Trust{Then: files, Now: files, Certificates: known}, proof); answer != wire.Done {
					b.Fatal(answer, err)
				}
			}
		})
	}
}

func TestAKnownCertificatePassesOnlyInItsOwnCluster(t *testing.T) {
	shards, trust := agentInTwoShards(t)
	op := lt.Acquire(1, lock.Shared, nameIn(0, "a"))
	op.Nonce, trust.Certificates = wire.Nonce{1}, new(verify.Certificates)
	proof := shards[0].do(op.Nonce, op)
	if answer, err := (&verify.Call{Op: op}).Check(trust, proof); answer != wire.Done {
		t.Fatal(answer, err)
	}
	other := cluster.Generate(2, 3, 1, 2).File
	trust.Now = []*cluster.File{other, other}
	if _, err := (&verify.Call{Op: op}).Check(trust, proof); !errors.Is(err, verify.ErrCertificate) {
		t.Errorf("another cluster's worker gets %v", err)
	}
}
