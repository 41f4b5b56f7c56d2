package evidence_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// scene is an honest log in which a reader holds "a", a writer waits and another
// reader waits behind it; then all three are served.
type scene struct {
	*ledgertest.Log
	queued *ledgertest.Batch // in which the writer and the second reader get their receipts
	last   *ledgertest.Batch
}

const firstReader, writer, secondReader = 1, 2, 3

func newScene(tb testing.TB) *scene {
	s := &scene{Log: ledgertest.New(tb, cluster.Generate(1, 3, 2, 1))}
	r1, w, r2 := s.Worker(firstReader), s.Worker(writer), s.Worker(secondReader)
	s.Stamp(r1.Frame(ledgertest.Acquire(1, lock.Shared, "a")))
	s.queued = s.Stamp(w.Frame(ledgertest.Acquire(1, lock.Exclusive, "a")), r2.Frame(ledgertest.Acquire(1, lock.Shared, "a")))
	s.Stamp(r1.Frame(ledgertest.Release(1)))
	s.last = s.Stamp(w.Frame(ledgertest.Commit(1, "paid")))
	return s
}

// sign is a coordinator's batch with any body.
func (s *scene) sign(n int, h wire.Header, body wire.Body) wire.Batch {
	b := wire.Batch{Header: h, Body: codec.Append(nil, &body)}
	b.Header.Leader, b.Header.Body = s.File.Coordinators[n].Key, body.Hash()
	b.Header.Signature = s.Coordinator(n).Key.Sign(b.Header.Digest(s.File.ID))
	return b
}

// propose is the first half of what sign gives.
func (s *scene) propose(n int, h wire.Header, body wire.Body) wire.Proposed {
	body.Grants = nil
	b := s.sign(n, h, body)
	p := b.Header.Proposal(b.Header.Body)
	p.Signature = s.Coordinator(n).Key.Sign(p.Digest(s.File.ID))
	return wire.Proposed{Proposal: p, Body: b.Body}
}

func (s *scene) deliver(edit func(*wire.Delivery)) *evidence.BadDelivery {
	d := s.last.Deliver(secondReader, 1)
	edit(d)
	wire.SignDeliveries(s.File.ID, s.Coordinator(0).Key, []*wire.Delivery{d})
	return &evidence.BadDelivery{Delivery: *d}
}

func (s *scene) finding(witnesses ...int) *evidence.Finding {
	e := &evidence.Finding{Accusation: evidence.Against(&s.last.Header, evidence.WrongResult)}
	for _, n := range witnesses {
		particulars := evidence.Particulars{Header: &s.last.Header, Session: s.last.Part(writer).Session, Number: 3, Delay: time.Second}
		e.Testimonies = append(e.Testimonies, evidence.Testify(s.Witness(n), e.Accusation, particulars).Testimonies...)
	}
	return e
}

func (s *scene) delay() *evidence.Delay {
	c := s.Worker(9)
	f := c.Frame()
	particulars := evidence.Particulars{Header: &s.last.Header, Session: f.Session, Number: 1, Record: []byte("a"), Delay: time.Second}
	offer := &evidence.Offer{Opener: f.Opener(), Frame: f.Excerpt(), Lead: 40 * time.Millisecond}
	return evidence.NewDelay(s.Witness(1), evidence.Against(&s.last.Header, evidence.HeldWrite), particulars, offer)
}

type example struct {
	exhibit evidence.Exhibit
	charge  evidence.Charge
	says    string
}

func (s *scene) examples() map[string]example {
	waiting, reversed := s.queued.Part(secondReader).Items()[0].Entry, s.queued.Body
	reversed.Frames = []wire.Frame{reversed.Frames[1], reversed.Frames[0]}
	jump := wire.Contested{Prev: waiting.Hash(), Step: lock.Step{Kind: lock.Granted, Mode: lock.Shared, Ticket: waiting.Ticket}}
	rival := s.sign(0, s.queued.Header, wire.Body{}).Header
	proposal := func(b *ledgertest.Batch, body wire.Body) wire.Proposal { return s.propose(0, b.Header, body).Proposal }
	part := s.last.Part(secondReader).Hop()
	truth := evidence.SignedPart{Hops: []wire.Hop{part}, Path: s.last.Deliver(secondReader, 1).Path, Header: s.last.Header}
	part.Root[0] ^= 1
	ahead := s.last.Header
	ahead.Index, ahead.Root = 1000, part.Hash()
	lie := evidence.SignedPart{Hops: []wire.Hop{part}, Header: s.sign(0, ahead, wire.Body{}).Header}
	return map[string]example{
		"two parts":         {evidence.NewTwoParts(truth, lie), evidence.FalseReceipt, "two different answers to session 0000000000000003"},
		"rival proposals":   {evidence.NewRivalProposals(s.File, proposal(s.queued, s.queued.Body), proposal(s.queued, wire.Body{})), evidence.Forked, "two histories"},
		"misfit, one apart": {&evidence.Misfit{Header: rival, Proposal: proposal(s.Batches[rival.Index], wire.Body{})}, evidence.Forked, "two histories"},
		"misfit, by its body": {&evidence.Misfit{Header: s.last.Header, Proposal: proposal(s.last, wire.Body{}), Outline: new(s.last.Body.Outline())},
			evidence.Forked, "two histories"},
		"proposal":        {&evidence.BadProposal{Proposed: s.propose(0, s.queued.Header, reversed)}, evidence.Reordered, "session 0000000000000003"},
		"fork":            {evidence.NewFork(s.File, s.queued.Header, rival), evidence.Forked, "coordinator-0 signed two histories"},
		"fork, one apart": {evidence.NewFork(s.File, s.Batches[rival.Index].Header, rival), evidence.Forked, "two histories"},
		"delivery": {s.deliver(func(d *wire.Delivery) { d.Parts[0] = bytes.Replace(d.Parts[0], []byte("paid"), []byte("owed"), 1) }),
			evidence.StaleValue, `shared ticket 3 on "a" with a value other than`},
		"batch": {&evidence.BadBatch{Batch: s.sign(0, s.queued.Header, reversed)}, evidence.Reordered, "session 0000000000000003"},
		"grant": {&evidence.BadGrant{Batch: s.sign(0, s.last.Header, wire.Body{Grants: []wire.Contested{jump}}), Before: evidence.Named{Entry: waiting, Name: []byte("a")}},
			evidence.JumpedQueue, `granted shared ticket 3 on "a" ahead of the earlier exclusive ticket 2`},
		"finding":      {s.finding(0, 2), evidence.WrongResult, "not those that the lock rules give"},
		"delay record": {s.delay(), evidence.HeldWrite, `request to write on "a" unstamped for 1s after a witness had offered it, and stamped a request that was sent 40ms later`},
		"report": {evidence.NewReport(s.Client(cluster.Worker, 0), evidence.Against(&s.last.Header, evidence.VoidReceipt),
			evidence.Particulars{Record: []byte("a\x1b[2J"), Delay: time.Second}, new(wire.Delivery)), evidence.VoidReceipt, `on "a\x1b[2J"`},
	}
}

func TestEachFormVerifiesUntilAnyByteChanges(t *testing.T) {
	s := newScene(t)
	for name, e := range s.examples() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, err := evidence.Make(s.File, e.exhibit)
			if err != nil {
				t.Fatal(err)
			}
			if v.Charge != e.charge || v.Kind != e.charge.Kind() || v.Deposes != v.Kind.Convicts() || !strings.Contains(v.Summary, e.says) {
				t.Fatalf("got %s of %v, deposing: %v: %s", v.Kind, v.Charge, v.Deposes, v.Summary)
			}
			for i := range v.Piece {
				changed := slices.Clone(v.Piece)
				changed[i] ^= 1 << (i % 8)
				for how, b := range map[string][]byte{"changed": changed, "cut": v.Piece[:i]} {
					if _, err := evidence.Check(s.File, b); err == nil {
						t.Fatalf("it verifies when %s at byte %d", how, i)
					}
				}
			}
			if _, err := evidence.Check(s.File, append(slices.Clone(v.Piece), 0)); err == nil {
				t.Error("it verifies with a byte added")
			}
			if _, err := evidence.Check(cluster.Generate(2, 3, 2, 1).File, v.Piece); !errors.Is(err, verify.ErrCluster) {
				t.Errorf("in another cluster: %v", err)
			}
		})
	}
}

func TestAVerdictNamesWhatWasOutOfTurn(t *testing.T) {
	s := newScene(t)
	examples := s.examples()
	v, err := evidence.Make(s.File, examples["batch"].exhibit)
	if err != nil || len(v.Swapped) != 2 || !strings.HasSuffix(v.Swapped[0], s.queued.Body.Frames[0].Session.String()) {
		t.Errorf("a reordering: %+v, %v", v, err)
	}
	v, err = evidence.Make(s.File, examples["grant"].exhibit)
	if err != nil || v.Broken == nil || v.Broken.Ticket != 3 || v.Broken.Before.OldestExclusive != 2 {
		t.Errorf("a jumped queue: %+v, %v", v, err)
	}
}

func TestNoProofCanBeMadeOfHonestMessages(t *testing.T) {
	s := newScene(t)
	replayed := ledger.New(s.File, 0)
	var headers []wire.Header
	var entries []evidence.Named
	var deliveries []*wire.Delivery
	for _, b := range s.Batches {
		later := b.Header
		later.Epoch++
		// A successor may use an index again; and what one coordinator signs is not held against another.
		headers = append(headers, b.Header, s.sign(0, later, b.Body).Header, s.sign(1, b.Header, b.Body).Header)
		for _, p := range b.Result.Parts {
			deliveries = append(deliveries, b.Deliver(p.Session.Short(), 0))
		}
		if _, err := replayed.Replay(&b.Header, &b.Body); err != nil {
			t.Fatal(err)
		}
		for _, step := range replayed.Steps(nil) {
			entries = append(entries, evidence.Named{Entry: step.Entry, Name: step.Name, Value: step.ValueHash()})
		}
	}
	var exhibits []evidence.Exhibit
	for i, a := range headers {
		for k, b := range headers {
			if i%3 == 0 || k%3 == 0 {
				exhibits = append(exhibits, &evidence.Fork{First: a, Second: b})
			}
		}
	}
	for _, b := range s.Batches {
		for _, other := range s.Batches {
			batch := wire.Batch{Header: b.Header, Body: codec.Append(nil, &other.Body)}
			proposed, others := s.propose(0, b.Header, b.Body), s.propose(0, other.Header, other.Body)
			exhibits = append(exhibits, &evidence.BadBatch{Batch: batch},
				&evidence.BadProposal{Proposed: wire.Proposed{Proposal: proposed.Proposal, Body: others.Body}},
				&evidence.RivalProposals{First: proposed.Proposal, Second: others.Proposal})
			for _, h := range headers {
				exhibits = append(exhibits, &evidence.Misfit{Header: h, Proposal: proposed.Proposal},
					&evidence.Misfit{Header: h, Proposal: proposed.Proposal, Outline: new(other.Body.Outline())})
			}
			for _, e := range entries {
				exhibits = append(exhibits, &evidence.BadGrant{Batch: batch, Before: e})
			}
		}
	}
	for _, d := range deliveries {
		for _, other := range deliveries {
			for _, splice := range []func(*wire.Delivery){
				func(d *wire.Delivery) { d.Header = other.Header },
				func(d *wire.Delivery) { d.Certificate = other.Certificate },
				func(d *wire.Delivery) { d.Parts = other.Parts },
				func(d *wire.Delivery) { d.Path = other.Path },
			} {
				spliced := *d
				splice(&spliced)
				exhibits = append(exhibits, &evidence.BadDelivery{Delivery: spliced})
			}
		}
	}
	for _, e := range exhibits {
		if v, err := evidence.Make(s.File, e); err == nil {
			t.Fatalf("a %T verifies: %s", e, v.Summary)
		}
	}
}

func TestAFindingDeposesOnlyWithAMajorityOfDistinctWitnesses(t *testing.T) {
	s := newScene(t)
	one, err := evidence.Make(s.File, s.finding(2))
	if err != nil || one.Deposes {
		t.Fatalf("one witness: %+v, %v", one, err)
	}
	if same, err := one.Join(s.File, one); err != nil || same.Deposes {
		t.Errorf("one witness twice: %+v, %v", same, err)
	}
	other, _ := evidence.Make(s.File, s.finding(1))
	if both, err := one.Join(s.File, other); err != nil || !both.Deposes || both.ID != one.ID {
		t.Errorf("two witnesses: %+v, %v", both, err)
	}
	for _, witnesses := range [][]int{{}, {1, 1}, {2, 1}} {
		if _, err := evidence.Make(s.File, s.finding(witnesses...)); err == nil {
			t.Errorf("witnesses %v verify", witnesses)
		}
	}
}

func TestAReportNeedsAnEnrolledWorkerAndCannotPoseAsMore(t *testing.T) {
	s := newScene(t)
	stranger := cluster.Generate(2, 3, 2, 1).Client(cluster.Worker, 0)
	stranger.File = s.File
	worker, d := s.Client(cluster.Worker, 0), s.last.Deliver(writer, 0)
	for name, e := range map[string]*evidence.Report{
		"a stranger":         evidence.NewReport(stranger, evidence.Against(&d.Header, evidence.BadReply), evidence.Particulars{}, d),
		"a coordinator":      evidence.NewReport(s.Coordinator(1), evidence.Against(&d.Header, evidence.BadReply), evidence.Particulars{}, d),
		"a proof's charge":   evidence.NewReport(worker, evidence.Against(&d.Header, evidence.Forked), evidence.Particulars{}, d),
		"a finding's charge": evidence.NewReport(worker, evidence.Against(&d.Header, evidence.WrongBatch), evidence.Particulars{}, d),
		"no such shard":      evidence.NewReport(worker, evidence.Accusation{Charge: evidence.BadReply, Shard: 1, Accused: d.Header.Leader}, evidence.Particulars{}, d),
	} {
		if _, err := evidence.Make(s.File, e); err == nil {
			t.Errorf("%s: it verifies", name)
		}
	}
}

// Whatever verifies must be one of the seeds, since nobody else holds the keys.
func FuzzCheck(f *testing.F) {
	s, genuine := newScene(f), map[string]bool{}
	for _, e := range s.examples() {
		piece := evidence.Encode(s.File, e.exhibit)
		genuine[string(piece)] = true
		f.Add(piece)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		v, err := evidence.Check(s.File, b)
		if err == nil && (!bytes.Equal(evidence.Encode(s.File, v.Exhibit), b) || v.Kind != evidence.KindFinding && !genuine[string(b)]) {
			t.Fatalf("new evidence: %s", v.Summary)
		}
	})
}

// A worker of 0.3.0 reported an unsigned delivery under whatever epoch its sender had put there.
func TestAReportWithoutAHeaderVerifiesUnderAnyEpoch(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	accusation := evidence.Accusation{Charge: evidence.BadReply, Epoch: 1 << 40, Accused: x.File.Coordinators[0].Key}
	v, err := evidence.Make(x.File, evidence.NewReport(x.Client(cluster.Worker, 0), accusation, evidence.Particulars{}, new(wire.Delivery)))
	if err != nil || v.Kind != evidence.KindReport {
		t.Fatal(v, err)
	}
}
