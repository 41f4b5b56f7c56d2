package vectors

import (
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// No release will know these.
const (
	unknownRules              = 999
	unknownAnswer wire.Answer = 200
)

var (
	ruled            = amended(func(f *cluster.File) { f.Rules = 5 })
	underSix         = amended(func(f *cluster.File) { f.Rules = 6 })
	unknownFromStart = amended(func(f *cluster.File) { f.Rules = unknownRules })
	// In version 2 the main cluster goes on to rules that the checker does not know.
	raised      = x.Change(func(f *cluster.File) { f.Rules = unknownRules })
	raisedEpoch = cluster.FirstEpoch(raised.File.Set()) + 1
)

// badRules are texts that break one rule each.
func badRules() map[string]string {
	return map[string]string{
		"altered rules":         strings.Replace(text(ruled), `"rules":5`, `"rules":6`, 1),
		"rules taken out":       strings.NewReplacer(`"rules":5,`, "", `"format":3`, `"format":1`).Replace(text(ruled)),
		"rules put in":          strings.Replace(text(x.File), `"format":1`, `"format":3,"rules":5`, 1),
		"rules in format 1":     strings.Replace(text(ruled), `"format":3`, `"format":1`, 1),
		"format 3 and no rules": strings.Replace(text(x.File), `"format":1`, `"format":3`, 1),
		"rules 4":               text(amended(func(f *cluster.File) { f.Rules = 4 })),
		"rules that fall":       line(raised.Change(func(f *cluster.File) { f.Rules = 5 }).File),
		"rules that go":         line(raised.Change(func(f *cluster.File) { f.Rules = 0 }).File),
	}
}

func underRules() []piece {
	// in moves a delivery to a certified header of these rules and this epoch, and signs it as today's leaders do.
	in := func(rules uint16, e wire.Epoch, d wire.Delivery) wire.Delivery {
		d.Header.Rules, d.Header.Epoch = rules, e
		d.Header = signedBy(leader, d.Header)
		d.Certificate = certified(d.Header)
		return sentNowBy(leader, d)
	}
	lie := func(name string, d wire.Delivery, charge evidence.Charge, record string) piece {
		return proves(name, &evidence.BadDelivery{Delivery: d}, d.Header, charge, record)
	}
	void := func(name string, d wire.Delivery, failure string) piece {
		return fails(name, &evidence.BadDelivery{Delivery: d}, failure)
	}
	honest, cheat, novel := deliver(partOf(taken)), deliver(partOf(stale)), answering(unknownAnswer, 0)
	echoing := func(grant wire.Item, a wire.Answer) wire.Delivery {
		return deliver(partOf(busy, echoItem(busy.Op, a, wire.Tag{1}), grant, sightItem(wire.Tag{3}, payer, "5", &wire.Ref{Op: 1}), sightItem(wire.Tag{4}, payer, "", nil), echoItem(grant.Op, 0, wire.Tag{2})))
	}
	fork := func(rules uint16, e wire.Epoch) *evidence.Fork {
		a := header(func(h *wire.Header) { h.Rules, h.Epoch = rules, e })
		return evidence.NewFork(x.File, a, signedBy(leader, with(a, func(h *wire.Header) { h.Root = label("rival") })))
	}
	carrying := header(func(h *wire.Header) { h.Rules = 5 })
	word := wire.Carried{Certificate: wire.Certificate{Epoch: raisedEpoch}}
	word.Headers = []wire.Header{{Rules: unknownRules, Shard: 1, Epoch: raisedEpoch, Root: word.Path.Root(word.Parcel.Leaf())}}
	body := wire.Body{Carried: []wire.Carried{word}}
	carrying.Body = body.Hash()
	return []piece{
		void("an honest delivery in the new domain", in(5, epoch, honest), "no-cheat"),
		void("the last answer of rules 4, under rules 5", in(5, epoch, answering(wire.Forfeited, 0)), "no-cheat"),
		void("echoes under rules 5", in(5, epoch, echoing(taken, wire.Busy)), "no-cheat"),
		lie("a stale value among echoes", in(5, epoch, echoing(stale, wire.Busy)), evidence.StaleValue, record),
		lie("echoes under rules 4", in(4, epoch, echoing(taken, wire.Busy)), evidence.FalseDelivery, record),
		lie("an echo with an unknown answer", in(5, epoch, echoing(taken, unknownAnswer)), evidence.FalseDelivery, ""),
		void("the new domain, by the other coordinator", sentNowBy(standby, in(5, epoch, cheat)), "unsigned"),
		lie("a stale value in the new domain", in(5, epoch, cheat), evidence.StaleValue, record),
		lie("the same, in a file that names its rules", in(5, epoch, cheat), evidence.StaleValue, record).in("ruled"),
		lie("the same, before the rules were raised", in(5, epoch, cheat), evidence.StaleValue, record).in("raised"),
		lie("the old domain under rules 5", sent(in(5, epoch, cheat)), evidence.StaleValue, record),
		lie("the new domain, and an answer of rules 4 under rules 3", in(3, epoch, answering(wire.Forfeited, 0)), evidence.FalseDelivery, ""),
		lie("an unknown answer under rules 5", in(5, epoch, novel), evidence.FalseDelivery, ""),
		lie("a header that pleads unknown rules", in(unknownRules, epoch, novel), evidence.FalseDelivery, ""),
		lie("the same, in the old domain", sent(in(unknownRules, epoch, novel)), evidence.FalseDelivery, ""),
		lie("the same, before the file has them", in(unknownRules, epoch, novel), evidence.FalseDelivery, "").in("raised"),
		proves("a fork that pleads unknown rules", fork(unknownRules, epoch), fork(unknownRules, epoch).First, evidence.Forked, ""),
		void("an unknown answer under unknown rules", in(unknownRules, raisedEpoch, novel), "later").in("raised"),
		void("the same, with the file from before", in(unknownRules, raisedEpoch, novel), "file"),
		void("the same, in a first file", in(unknownRules, epoch, novel), "later").in("unknown"),
		void("an honest delivery under unknown rules", in(unknownRules, raisedEpoch, honest), "later").in("raised"),
		void("a header of rules 5 under unknown rules", in(5, raisedEpoch, cheat), "later").in("raised"),
		fails("a fork under unknown rules", fork(unknownRules, raisedEpoch), "later").in("raised"),
		fails("a fork of rules 2 under unknown rules", fork(2, epoch), "later").in("unknown"),
		fails("an outcome of a shard under unknown rules", &evidence.BadBatch{Batch: wire.Batch{Header: signedBy(leader, carrying), Body: encode(&body)}}, "later").in("raised"),
	}
}

// The verifiers up to 0.5.0 judge a batch or a proposal without a look at its rules. So whatever they
// convict must stay a cheat under each of the rules that a file they can read allows. Otherwise they would convict an honest leader.
func TestRules5AllowNoBatchThatReleasedVerifiersConvict(t *testing.T) {
	tried := 0
	for _, p := range append(append(batches(), grants()...), proposals()...) {
		if p.Verdict == nil || p.Verdict.Key != leader.Public() {
			continue
		}
		for _, rules := range []uint16{5, unknownRules} {
			e := evidence.Decode(p.Bytes)
			raise := func(h *wire.Header) { *h = signedBy(leader, with(*h, func(h *wire.Header) { h.Rules = rules })) }
			switch e := e.(type) {
			case *evidence.BadBatch:
				raise(&e.Header)
			case *evidence.BadGrant:
				raise(&e.Batch.Header)
			case *evidence.BadProposal:
				e.Proposal.Rules = rules
				e.Proposal.Signature = leader.Sign(e.Proposal.Digest(id))
			default:
				continue
			}
			tried++
			if v, err := evidence.Make(files[p.Cluster], e); err != nil || v.Charge != p.Verdict.Charge {
				t.Errorf("%s, under rules %d: %v, %v", p.Name, rules, v, err)
			}
		}
	}
	if tried < 50 {
		t.Errorf("only %d cases", tried)
	}
}
