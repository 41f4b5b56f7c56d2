package custody

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const present = 10_000

var fixture = cluster.Generate(1, 3, 2, 1)

// witness is a Keeper's view, store and world. Its jobs wait for run.
type witness struct {
	core.Env
	*Keeper
	t         *testing.T
	store     [][]byte
	changed   func() // after each change to the store
	writes    int
	jobs      []func()
	offers    []*wire.Custody // to witness 1, the only peer that is up
	convicted bool
}

func (w *witness) Now() time.Duration             { return time.Hour }
func (w *witness) Wall() int64                    { return 0 }
func (w *witness) EvidenceSaved([]byte) time.Time { return time.Time{} }
func (w *witness) Epoch() wire.Epoch              { return present }
func (w *witness) Peer(n int) (wire.Run, bool)    { return 1, n == 1 }
func (w *witness) Log() *slog.Logger              { return slog.New(slog.DiscardHandler) }
func (w *witness) Go(work, done func())           { w.jobs = append(w.jobs, work, done) }
func (w *witness) Evidence() ([][]byte, error)    { return slices.Clone(w.store), nil }
func (w *witness) Send(_ core.Peer, m wire.Message) {
	if c, ok := m.(*wire.Custody); ok && c.Step == wire.Offered {
		w.offers = append(w.offers, c)
	}
}

func (w *witness) SaveEvidence(piece []byte) error {
	if !slices.ContainsFunc(w.store, func(b []byte) bool { return bytes.Equal(b, piece) }) {
		w.store, w.writes = append(w.store, piece), w.writes+1
	}
	w.changed()
	return nil
}

func (w *witness) DeleteEvidence(piece []byte) error {
	w.store = slices.DeleteFunc(w.store, func(b []byte) bool { return bytes.Equal(b, piece) })
	w.changed()
	return nil
}

func start(t *testing.T, store [][]byte) *witness {
	w := &witness{t: t, store: slices.Clone(store), changed: func() {}}
	var err error
	if w.Keeper, err = Load(Config{File: fixture.File, Store: w}, w, func(*evidence.Verdict) { w.convicted = true }); err != nil {
		t.Fatal(err)
	}
	w.Attach(w)
	return w
}

// run finishes all work, and demands that the store then holds just what is kept.
func (w *witness) run() {
	w.t.Helper()
	for w.Step(); len(w.jobs) > 0; w.Step() {
		job := w.jobs[0]
		w.jobs = w.jobs[1:]
		job()
	}
	stored := map[string]bool{}
	for _, b := range w.store {
		stored[string(b)] = true
	}
	if len(w.store) != len(w.kept) || slices.ContainsFunc(w.kept, func(p *piece) bool { return !stored[string(p.Piece)] }) {
		w.t.Fatalf("the store's %d pieces are not the %d that are kept", len(w.store), len(w.kept))
	}
}

func (w *witness) keep(pieces ...*evidence.Verdict) {
	for _, v := range pieces {
		w.Keep(v)
	}
}

func (w *witness) has(v *evidence.Verdict) bool { return w.Piece(v.Slot()) != nil }

func made(e evidence.Exhibit) *evidence.Verdict {
	v, err := evidence.Make(fixture.File, e)
	if err != nil {
		panic(err)
	}
	return v
}

func claim(charge evidence.Charge, epoch int) evidence.Accusation {
	return evidence.Accusation{Charge: charge, Epoch: wire.Epoch(epoch), Accused: fixture.File.Coordinators[0].Key}
}

var witnesses = []*cluster.Member{fixture.Witness(0), fixture.Witness(1)}

func testimony(witness int, charge evidence.Charge, epoch int) *evidence.Verdict {
	return made(evidence.Testify(witnesses[witness], claim(charge, epoch), evidence.Particulars{}))
}

func report(key *cluster.Member, epoch int) *evidence.Verdict {
	return made(evidence.NewReport(key, claim(evidence.VoidReceipt, epoch), evidence.Particulars{}, new(wire.Delivery)))
}

// proof is a signed batch of about this size, with a false notice.
func proof(epoch, size int) *evidence.Verdict {
	body := &wire.Body{Notices: []wire.Notice{{Silent: make([]wire.Silent, size/48)}}}
	c, b := fixture.Coordinator(0), wire.Batch{Body: codec.Append(nil, body)}
	b.Header = wire.Header{Epoch: wire.Epoch(epoch), Index: 1, Leader: c.Credential.Key, Body: body.Hash()}
	b.Header.Signature = c.Key.Sign(b.Header.Digest(fixture.File.ID))
	return made(&evidence.BadBatch{Batch: b})
}

func TestLoneFindingsGiveWayToNewOnesAndToOtherCharges(t *testing.T) {
	w := start(t, nil)
	rare := testimony(0, evidence.Usurped, 1)
	w.keep(rare)
	for epoch := range 600 {
		w.keep(testimony(0, evidence.WrongBatch, epoch))
	}
	own := testimony(0, evidence.WrongBatch, present)
	w.keep(own)
	if w.run(); w.convicted || len(w.store) != 512 || !w.has(rare) || w.offers[0].Slot != own.Slot() {
		t.Fatalf("convicted: %v; %d pieces; the rare one is kept: %v; offered %v", w.convicted, len(w.store), w.has(rare), w.offers)
	}
	w.keep(testimony(1, evidence.WrongBatch, present))
	if w.run(); !w.convicted || !start(t, w.store).convicted {
		t.Error("a second testimony convicts nobody, or only until a restart")
	}
}

func TestNoFloodMakesAWitnessForgetAConviction(t *testing.T) {
	w := start(t, nil)
	w.keep(testimony(0, evidence.WrongBatch, 1), testimony(1, evidence.WrongBatch, 1))
	w.run()
	for epoch := range 600 {
		w.keep(testimony(0, evidence.WrongBatch, present-epoch))
	}
	if w.run(); !start(t, w.store).convicted {
		t.Error("lone findings have displaced the conviction")
	}
}

func TestALargeProofReplacesAnotherWithNoMomentWithoutOne(t *testing.T) {
	w := start(t, nil)
	w.keep(proof(1, 11<<20), proof(2, 11<<20))
	w.run()
	var fullest [][]byte
	w.changed = func() {
		if len(w.store) == 0 {
			t.Error("a crash now would pardon the cheat")
		} else if len(w.store) > len(fullest) {
			fullest = slices.Clone(w.store)
		}
	}
	latest := proof(present, 11<<20)
	w.keep(proof(3, 11<<20), latest)
	w.run()
	again := start(t, fullest)
	if again.run(); !w.has(latest) || len(w.store) != 2 || !again.has(latest) || len(again.store) != 2 {
		t.Errorf("%d proofs are kept, and %d after a crash before the deletions", len(w.store), len(again.store))
	}
}

func TestProofsOfInventedEpochsNeitherChurnNorBlock(t *testing.T) {
	w := start(t, nil)
	for n := range 600 {
		w.keep(proof(2*present-n, 1))
		w.run()
	}
	writes, old := w.writes, proof(1, 1)
	if w.keep(old); writes != 512 || !w.has(old) {
		t.Errorf("%d writes; a proof of a real epoch is kept: %v", writes, w.has(old))
	}
}

func TestReportsGiveWayByKeyAndAgeAndHoldUpNoTestimony(t *testing.T) {
	w := start(t, nil)
	busy, quiet := fixture.Client(cluster.Reader, 0), fixture.Client(cluster.Worker, 1)
	old, said := report(quiet, 1), testimony(0, evidence.WrongBatch, present)
	w.keep(old, said)
	for epoch := range 2100 {
		w.keep(report(busy, 2+epoch))
	}
	late := report(fixture.Client(cluster.Worker, 2), 1)
	w.keep(late)
	w.run()
	if len(w.store) != 2048+1 || !w.has(old) || !w.has(late) || !w.has(report(busy, 2101)) || w.offers[0].Slot != said.Slot() {
		t.Errorf("%d pieces; the other keys' are kept: %v, %v; offered %v", len(w.store), w.has(old), w.has(late), w.offers)
	}
	// If a dropped piece could come back, peers would pass such pieces round for ever.
	dropped, settled := report(busy, 2), false
	if w.take(dropped, func() { settled = true }); w.has(dropped) || !settled {
		t.Errorf("a dropped piece came back, or its sender was not told")
	}
}

// After years of outages every key has its share, and the list no longer grows.
func TestANewKeysReportsAreAllKeptAmongThoseOfManyKeys(t *testing.T) {
	const keys, outages, room = 150, 14, 2048
	w := start(t, nil)
	for key := range keys {
		member := fixture.Client(cluster.Worker, key)
		for epoch := range outages {
			w.keep(report(member, 1+epoch))
		}
	}
	var fresh []*evidence.Verdict
	for epoch := range 3 {
		if w.run(); len(w.store) != room {
			t.Fatalf("%d pieces are kept", len(w.store))
		}
		fresh = append(fresh, report(fixture.Client(cluster.Worker, keys), 1+outages+epoch))
		w.keep(fresh[epoch], report(fixture.Client(cluster.Worker, epoch), 1+outages+epoch))
	}
	w.run()
	w = start(t, w.store)
	for _, v := range fresh {
		if !bytes.Equal(w.Piece(v.Slot()), v.Piece) {
			t.Errorf("the report of epoch %d is missing after a restart", v.Epoch)
		}
	}
}

func TestASenderIsReleasedOnlyOnceItsPieceIsSaved(t *testing.T) {
	w, settled := start(t, nil), 0
	for range 2 {
		w.take(proof(1, 1), func() { settled++ })
	}
	early := settled
	if w.run(); early != 0 || settled != 1 {
		t.Errorf("%d senders were released before the save, and %d after", early, settled)
	}
}

func TestOneKeyCannotTakeEveryCheck(t *testing.T) {
	w, ran := start(t, nil), map[byte]int{}
	for n := range 100 {
		from := core.Peer{Role: cluster.Worker, N: n}
		from.Key[0] = byte(1 + n/99)
		w.Beside(from, func() { ran[from.Key[0]]++ }, func() {})
	}
	if w.run(); ran[1] != maxKeyJobs || ran[2] != 1 {
		t.Errorf("jobs by key: %v", ran)
	}
}

func TestNoKeysShutOutAnother(t *testing.T) {
	for _, busy := range []int{maxClientJobs / maxKeyJobs, maxClientJobs, 40} {
		w, ran, total := start(t, nil), map[byte]int{}, 0
		for n := range (busy + 1) * 10 {
			from := core.Peer{Role: cluster.Worker, N: n}
			from.Key[0] = byte(n / 10)
			w.Beside(from, func() { ran[from.Key[0]]++; total++ }, func() {})
		}
		if w.run(); ran[byte(busy)] != 1 || total > maxClientJobs+busy {
			t.Errorf("after %d busy keys, the jobs by key are %v", busy, ran)
		}
	}
}

func TestACheatCannotDisplaceTheProofOfItsLie(t *testing.T) {
	for name, c := range map[string]struct{ lie, junk, pieces int }{
		"large after small": {1, 11 << 20, 3}, "small after large": {11 << 20, 1, 600}, "small after small": {1, 1, 600},
	} {
		w, lie, last := start(t, nil), proof(present-c.pieces, c.lie), proof(present, c.junk)
		w.keep(lie)
		for n := c.pieces - 1; n > 0; n-- {
			w.keep(proof(present-n, c.junk))
		}
		w.run()
		w = start(t, w.store)
		w.keep(last)
		if w.run(); !w.has(lie) || !w.has(last) || len(w.store) > c.pieces || !start(t, w.store).convicted {
			t.Errorf("%s: of %d pieces, the first is kept: %v, and the last: %v", name, len(w.store), w.has(lie), w.has(last))
		}
	}
}

func TestALaterProofStaysUntilItsRoomIsNeeded(t *testing.T) {
	w, lie := start(t, nil), proof(present-3, 1)
	w.keep(proof(1, 1), lie, proof(present-2, 11<<20), proof(present-1, 11<<20))
	if w.run(); !w.has(lie) {
		t.Fatal("the proof is gone while there is room")
	}
	last := proof(present, 11<<20)
	if w.keep(last); !w.has(last) {
		t.Error("the newest proof is not kept")
	}
	knownbug.Shows(t, "convict-pushes-out-proofs", !w.has(lie), "three large proofs push out that of a lie")
}
