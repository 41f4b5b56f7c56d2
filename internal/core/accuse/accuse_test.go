package accuse

import (
	"cmp"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	epoch = 5
	tip   = 100
)

var (
	fixture = cluster.Generate(1, 3, 2, 1)
	worker  = core.Peer{Role: cluster.Worker}
)

// witness is an Accuser's view, log, custody and world. Coordinator 0 leads its epoch.
type witness struct {
	core.Env
	*Accuser
	jobs int
	kept []*evidence.Verdict

	saved   []wire.Header
	led     int
	saves   []func() // under way
	settled int
}

func (w *witness) Promise() wire.Epoch                   { return epoch }
func (w *witness) Leader() sig.PublicKey                 { return fixture.File.Coordinators[0].Key }
func (w *witness) Opened() bool                          { return true }
func (w *witness) Base() uint64                          { return tip }
func (w *witness) SavedIndex() uint64                    { return tip }
func (w *witness) Keep(v *evidence.Verdict)              { w.kept = append(w.kept, v) }
func (w *witness) Send(core.Peer, wire.Message)          { w.settled++ }
func (w *witness) Go(work, done func())                  { w.jobs++; work(); done() }
func (w *witness) Beside(_ core.Peer, work, done func()) { w.Go(work, done) }

func (w *witness) Headers() ([]wire.Header, int) { return w.saved, w.led }

func (w *witness) SaveHeaders(headers []wire.Header, led int, done func()) {
	w.saves = append(w.saves, func() { w.saved, w.led = headers, led; done() })
}

func (w *witness) Testified(a evidence.Accusation, _ int) bool {
	return slices.ContainsFunc(w.kept, func(v *evidence.Verdict) bool { return v.Accusation == a })
}

func (w *witness) Read(from uint64, _ int) ([][]byte, error) {
	if from > tip {
		return nil, nil
	}
	return [][]byte{codec.Append(nil, &wire.Logged{Batch: wire.Batch{Header: *header(0, epoch, from, 0)}})}, nil
}

func start() *witness {
	w := new(witness)
	w.Accuser = New(Config{Member: fixture.Witness(0), Log: w, Custody: w, MaxAhead: 4}, w)
	w.Attach(w)
	return w
}

// header is signed by the nth coordinator. The log has variant 0, and none has a real parent.
func header(n int, epoch wire.Epoch, index uint64, variant byte) *wire.Header {
	key := fixture.Coordinator(n).Key
	h := &wire.Header{Epoch: epoch, Index: index, Leader: key.Public(), Root: sig.Hash{variant}}
	h.Signature = key.Sign(h.Digest(fixture.File.ID))
	return h
}

func spoilt(h *wire.Header) *wire.Header {
	h.Signature[0]++
	return h
}

func (w *witness) see(headers ...*wire.Header) {
	for _, h := range headers {
		w.Saw(h, h.Position(w.File.ID))
	}
}

// propose gives the witness a proposal of coordinator 0 that fits h, unless edit changes it.
func (w *witness) propose(h *wire.Header, edit func(*wire.Proposal)) {
	p := h.Proposal(sig.Hash{})
	edit(&p)
	name := p.Digest(w.File.ID)
	if p.Signature == (sig.Signature{}) {
		p.Signature = fixture.Coordinator(0).Key.Sign(name)
	}
	w.SawProposal(&p, name)
}

func (w *witness) show(headers ...*wire.Header) {
	for _, h := range headers {
		w.Uncertified(worker, h)
	}
}

func TestWhatHeadersLeadTo(t *testing.T) {
	const proof, finding, nothing = "a proof", "a finding", ""
	next := func(variant byte) *wire.Header { return header(0, epoch, tip+1, variant) }
	same := func(*wire.Proposal) {}
	versioned := func(p *wire.Proposal) { p.FileVersion++ }
	orphan := func(p *wire.Proposal) { p.Index++ }
	child := func(p *wire.Proposal) { p.Index, p.Prev = p.Index+1, next(0).Digest(fixture.File.ID) }
	unsigned := func(p *wire.Proposal) { p.Body[0], p.Signature[0] = 1, 1 }
	for name, c := range map[string]struct {
		do   func(*witness)
		want string
	}{
		"one header twice":                     {func(w *witness) { w.see(next(0), next(0)) }, nothing},
		"three for one index":                  {func(w *witness) { w.see(next(0), next(1), next(2)) }, proof},
		"a child of another parent":            {func(w *witness) { w.see(next(0), header(0, epoch, tip+2, 0)) }, proof},
		"a spoilt rival":                       {func(w *witness) { w.see(next(0), spoilt(next(1))) }, finding},
		"a rival after a restart":              {func(w *witness) { w.Recall(); w.see(header(0, epoch, tip, 1)) }, proof},
		"one index in two epochs":              {func(w *witness) { w.see(next(0), header(0, epoch+1, tip+1, 1)) }, nothing},
		"a usurper's, twice":                   {func(w *witness) { w.see(header(1, epoch, tip+1, 0), header(1, epoch, tip+2, 0)) }, finding},
		"one in a usurper's name":              {func(w *witness) { w.see(spoilt(header(1, epoch, tip+1, 0))) }, nothing},
		"a worker's rival":                     {func(w *witness) { w.see(next(0)); w.show(next(1)) }, proof},
		"a worker's forgery":                   {func(w *witness) { w.see(next(0)); w.show(spoilt(next(1))) }, nothing},
		"a worker's, against the log":          {func(w *witness) { w.show(header(0, epoch, 1, 1)) }, proof},
		"a worker's, from the log":             {func(w *witness) { w.show(header(0, epoch, 1, 0)) }, nothing},
		"a worker's, ahead of its rival":       {func(w *witness) { w.show(next(1)); w.see(next(0)) }, proof},
		"a worker's, past a spoilt one":        {func(w *witness) { w.see(spoilt(next(0))); w.show(next(0), next(1)) }, proof},
		"two of an epoch that has ended":       {func(w *witness) { w.see(header(0, epoch-1, 9, 1), header(0, epoch-1, 9, 2)) }, proof},
		"a proposal, its header and its child": {func(w *witness) { w.propose(next(0), same); w.see(next(0)); w.propose(next(0), child) }, nothing},
		"rival proposals":                      {func(w *witness) { w.propose(next(0), same); w.propose(next(0), versioned) }, proof},
		"a spoilt rival proposal":              {func(w *witness) { w.propose(next(0), same); w.propose(next(0), unsigned) }, finding},
		"a misfit after its proposal":          {func(w *witness) { w.propose(next(0), versioned); w.see(next(0)) }, proof},
		"a misfit before its proposal":         {func(w *witness) { w.see(next(0)); w.propose(next(0), versioned) }, proof},
		"a worker's misfit":                    {func(w *witness) { w.propose(next(0), versioned); w.show(next(0)) }, proof},
		"an orphan after the header":           {func(w *witness) { w.see(next(0)); w.propose(next(0), orphan) }, proof},
		"an orphan before the header":          {func(w *witness) { w.propose(next(0), orphan); w.see(next(0)) }, proof},
		"two workers' alone":                   {func(w *witness) { w.show(header(0, epoch-1, 9, 1), header(0, epoch-1, 9, 2)) }, proof},
	} {
		w := start()
		c.do(w)
		got := nothing
		for _, v := range w.kept {
			got += map[bool]string{true: proof, false: finding}[v.Deposes]
		}
		if got != c.want {
			t.Errorf("%s: %q, not %q", name, got, c.want)
		}
	}
}

func TestBadBatchesCostOneLookForEachEpoch(t *testing.T) {
	w := start()
	refuse := func(epoch wire.Epoch, fault error) {
		w.Refused(new(wire.Proposed), &wire.Batch{Header: *spoilt(header(0, epoch, tip+1, 0))}, fault)
	}
	// A false new-view batch for a made-up epoch gets no finding, and does not use up the leader's look.
	refuse(epoch+9, verify.ErrNewView)
	refuse(epoch, verify.ErrHeader)
	refuse(epoch, verify.ErrHeader)
	if w.jobs != 2 || len(w.kept) != 1 || w.kept[0].Epoch != epoch || w.kept[0].Charge != evidence.WrongBatch {
		t.Errorf("%d looks, and %d pieces", w.jobs, len(w.kept))
	}
}

// early is a witness that has yet to promise the epoch.
type early struct{ *witness }

func (early) Promise() wire.Epoch { return epoch - 1 }

func TestNothingTurnsOffTheWatchForForks(t *testing.T) {
	far := func(n int, variant byte) *wire.Header { return header(n, epoch, tip+3, variant) }
	for name, trick := range map[string]func(*witness){
		"a spoilt rival before the epoch": func(w *witness) {
			w.view = early{w}
			w.show(far(0, 0))
			w.see(spoilt(far(0, 1)))
			w.view = w
		},
		"a spoilt rival":             func(w *witness) { w.see(far(0, 0), spoilt(far(0, 1))) },
		"another coordinator's fork": func(w *witness) { w.show(far(1, 0)); w.see(far(1, 1)) },
	} {
		for way, arrive := range map[string]func(*witness, ...*wire.Header){"the leader": (*witness).see, "a worker": (*witness).show} {
			w := start()
			trick(w)
			w.see(header(0, epoch, tip+1, 0))
			arrive(w, header(0, epoch, tip+1, 1))
			if !slices.ContainsFunc(w.kept, func(v *evidence.Verdict) bool { return v.Deposes && v.Accused == w.Leader() }) {
				t.Errorf("after %s, a rival from %s gives no proof", name, way)
			}
		}
	}
}

func TestAVoidHeaderIsSettledOnlyOnceItIsSaved(t *testing.T) {
	w := start()
	if w.show(header(0, epoch, tip+1, 0)); w.settled != 1 || len(w.saves) > 0 {
		t.Fatal("a header of the present epoch waits for the disk")
	}
	w.show(header(0, epoch-1, 9, 1), header(0, epoch-1, 9, 1), header(0, epoch-1, 20, 1))
	for i := range 2 {
		if w.settled > 1+2*i || len(w.saves) != i+1 {
			t.Fatalf("%d are settled in save %d", w.settled, len(w.saves))
		}
		w.saves[i]()
	}
	if w.settled != 4 || len(w.saved) != 2 || len(w.saves) != 2 {
		t.Errorf("%d are settled and %d saved, in %d saves", w.settled, len(w.saved), len(w.saves))
	}
}

func TestNoFloodOfVoidHeadersHidesAFork(t *testing.T) {
	const ended, flood = epoch - 1, 5000
	for name, junk := range map[string]func(n uint64) *wire.Header{
		"later batches":   func(n uint64) *wire.Header { return &wire.Header{Epoch: ended, Index: flood + 1000 + 2*n} },
		"earlier batches": func(n uint64) *wire.Header { return &wire.Header{Epoch: ended, Index: n &^ 1} },
		"other epochs":    func(n uint64) *wire.Header { return &wire.Header{Epoch: wire.Epoch(n % ended), Index: 4 * n} },
		"epochs to come":  func(n uint64) *wire.Header { return &wire.Header{Epoch: wire.Epoch(epoch + 1 + n), Index: n} },
		"another coordinator": func(n uint64) *wire.Header {
			return &wire.Header{Epoch: ended, Index: 2 * n, Leader: fixture.File.Coordinators[1].Key}
		},
	} {
		for _, first := range []bool{false, true} {
			w := start()
			last := header(0, ended, flood, 0)
			w.Stored(last, last.Position(w.File.ID))
			pour := func() {
				for n := range uint64(flood) {
					h := junk(n)
					h.Leader = cmp.Or(h.Leader, w.Leader())
					w.keepLoose(h, wire.Position{})
				}
			}
			if first {
				pour()
			}
			w.show(header(0, ended, flood+500, 1))
			pour()
			for w.Step(); len(w.saves) > 0; w.saves = w.saves[1:] {
				w.saves[0]()
			}
			w.Accuser = New(w.Config, w)
			w.Attach(w)
			pour()
			if w.show(header(0, ended, flood+500, 2)); len(w.kept) != 1 || !w.kept[0].Deposes {
				t.Errorf("after a flood of %s (also beforehand: %v) there are %d pieces", name, first, len(w.kept))
			}
		}
	}
}
