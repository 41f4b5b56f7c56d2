package verify_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestFalseCertificatesAreRefused(t *testing.T) {
	// Both shards have the same witnesses, so only the header tells them apart.
	l := lt.New(t, cluster.Generate(1, 5, 2, 2))
	header := l.Stamp().Header
	p := header.Position(l.File.ID)
	by := func(epoch wire.Epoch, witnesses ...int) (signers []wire.Countersignature) {
		for _, n := range witnesses {
			signers = append(signers, l.Countersign(n, epoch, p.Hash))
		}
		return signers
	}
	as := func(n uint8, m *cluster.Member) wire.Countersignature {
		s := wire.Countersignature{Witness: n}
		s.Signature = m.Key.Sign(s.Digest(l.File.ID, 1, p.Hash))
		return s
	}
	header.Shard = 1
	abroad := l.For(t)
	abroad.Fixture = &cluster.Fixture{}
	*abroad.Fixture = *l.Fixture
	abroad.File = new(*l.File)
	abroad.File.ID[0]++
	type certificate = wire.Certificate
	for _, c := range []certificate{{Epoch: 1, Signers: by(1, 0, 2, 4)}, {Epoch: 1, Signers: by(1, 0, 1, 2, 3, 4)}, {Epoch: 2, Signers: by(2, 1, 2, 3)}} {
		if err := verify.Certificate(l.File, 0, p, &c); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
	for name, c := range map[string]certificate{
		"no signer":                {Epoch: 1},
		"too few":                  {Epoch: 1, Signers: by(1, 0, 1)},
		"a signer repeated":        {Epoch: 1, Signers: by(1, 0, 1, 1)},
		"a signer repeated apart":  {Epoch: 1, Signers: by(1, 0, 1, 0)},
		"a signer under two names": {Epoch: 1, Signers: append(by(1, 0, 1), as(2, l.Witness(1)))},
		"the coordinator":          {Epoch: 1, Signers: append(by(1, 0, 1), as(2, l.Coordinator(0)))},
		"a sixth witness":          {Epoch: 1, Signers: append(by(1, 0, 1), as(5, l.Witness(2)))},
		"a quorum and a forgery":   {Epoch: 1, Signers: append(by(1, 0, 1, 2), as(3, l.Witness(2)))},
		"mixed epochs":             {Epoch: 1, Signers: append(by(1, 0, 1), by(2, 2)...)},
		"mixed epochs, the later":  {Epoch: 2, Signers: append(by(1, 0), by(2, 1, 2)...)},
		"older than the batch":     {Epoch: 0, Signers: by(0, 0, 1, 2)},
		"another batch's":          l.Settle(l.Batches[1].Position()).Certificate,
		"another shard's":          l.Settle(header.Position(l.File.ID)).Certificate,
		"another cluster's":        abroad.Settle(p).Certificate,
	} {
		if err := verify.Certificate(l.File, 0, p, &c); !errors.Is(err, verify.ErrCertificate) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestBatchHoldsOnlyWhatOthersSigned(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 5, 2, 2))
	a, b := l.Worker(1), l.Worker(2)
	honest := l.Append(wire.Body{
		Settles: l.Settle(l.Ledger.Tip()),
		Frames:  []wire.Frame{a.Frame(lt.Acquire(1, lock.Shared, "a")), b.Frame()},
		Notices: []wire.Notice{l.Notice(0, wire.Silent{Session: a.ID})},
	})
	sign := func(f *wire.Frame, m *cluster.Member) {
		f.Sent-- // it stays first
		f.SignFirst(m.Key, a.Signer)
	}
	for name, c := range map[string]struct {
		change func(*wire.Body)
		want   error
	}{
		"nothing":             {func(*wire.Body) {}, nil},
		"frames swapped":      {func(x *wire.Body) { slices.Reverse(x.Frames) }, verify.ErrOrder},
		"a later send":        {func(x *wire.Body) { x.Frames[1].Sent++; x.Frames[1].Rehash() }, verify.ErrFrame},
		"an invented op":      {func(x *wire.Body) { x.Frames[1].Ops = lt.Encode(lt.Release(1)); x.Frames[1].Rehash() }, verify.ErrFrame},
		"another shard's":     {func(x *wire.Body) { x.Frames[0].Shard = 1; sign(&x.Frames[0], a.Member) }, verify.ErrFrame},
		"a role taken":        {func(x *wire.Body) { x.Frames[0].Start.Role = cluster.Operator; sign(&x.Frames[0], a.Member) }, verify.ErrFrame},
		"a stranger":          {func(x *wire.Body) { sign(&x.Frames[0], l.Coordinator(0)) }, verify.ErrFrame},
		"another cluster's":   {func(x *wire.Body) { x.Frames[0].Start.Cluster[0]++; sign(&x.Frames[0], a.Member) }, verify.ErrFrame},
		"another's signer":    {func(x *wire.Body) { x.Frames[0].Start.Signer = b.Signer.Public(); x.Frames[0].Sign(a.Member.Key) }, verify.ErrFrame},
		"a cosignature moved": {func(x *wire.Body) { x.Frames[0].Ops = nil; x.Frames[0].Sign(a.Member.Key) }, verify.ErrFrame},
		"a garbled signature": {func(x *wire.Body) { x.Frames[1].Signature[0]++ }, verify.ErrFrame},
		"a notice renamed":    {func(x *wire.Body) { x.Notices[0].Witness = 1 }, verify.ErrNotice},
		"a notice redated":    {func(x *wire.Body) { x.Notices[0].Silent[0].Renewed++ }, verify.ErrNotice},
		"another shard's notice": {func(x *wire.Body) {
			x.Notices[0].Shard = 1
			x.Notices[0].Signature = l.Witness(0).Key.Sign(x.Notices[0].Digest(l.File.ID))
		}, verify.ErrNotice},
		"log time moved":   {func(x *wire.Body) { x.Settles.Certificate.Signers[0].Seen++ }, verify.ErrCertificate},
		"old view changes": {func(x *wire.Body) { x.ViewChanges = l.Batches[0].Body.ViewChanges }, verify.ErrNewView},
	} {
		body, err := verify.Body(&wire.Batch{Header: honest.Header, Body: codec.Append(nil, &honest.Body)})
		if err != nil {
			t.Fatal(err)
		}
		c.change(body)
		if err := verify.Batch(l.File, &honest.Header, body); !errors.Is(err, c.want) {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
		if _, err := verify.Body(&wire.Batch{Header: honest.Header, Body: codec.Append(nil, body)}); errors.Is(err, verify.ErrBody) != (c.want != nil) {
			t.Errorf("%s, under the honest header: %v", name, err)
		}
	}
}

func TestNewViewNeedsEnoughViewChangesAndTheirHighestTip(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 2, 2))
	high, long := wire.Position{Epoch: 2, Index: 5, Hash: [32]byte{1}}, wire.Position{Epoch: 1, Index: 9, Hash: [32]byte{2}}
	type edit = func(*wire.ViewChange)
	viewChange := func(n int, edits ...edit) wire.ViewChange {
		return l.ViewChange(n, func(s *wire.ViewChange) {
			s.Epoch, s.Tip = 3, []wire.Position{high, long, {}}[n]
			for _, e := range edits {
				e(s)
			}
		})
	}
	recovering := func(s *wire.ViewChange) { s.Good = false }
	emptied := func(s *wire.ViewChange) { s.Good, s.Emptied = false, true }
	forged := viewChange(1, recovering)
	forged.Good = true
	type viewChanges = []wire.ViewChange
	for name, c := range map[string]struct {
		viewChanges viewChanges
		parent      wire.Position
		valid       bool
	}{
		"f+1 good":             {viewChanges{viewChange(0), viewChange(1)}, high, true},
		"all, one disk empty":  {viewChanges{viewChange(0, recovering), viewChange(1, recovering), viewChange(2, emptied)}, high, true},
		"none":                 {nil, wire.Position{}, false},
		"too few":              {viewChanges{viewChange(0)}, high, false},
		"one twice":            {viewChanges{viewChange(0), viewChange(0)}, high, false},
		"one recovering":       {viewChanges{viewChange(0), viewChange(1, recovering)}, high, false},
		"one forged":           {viewChanges{viewChange(0), forged}, high, false},
		"all, two disks empty": {viewChanges{viewChange(0), viewChange(1, emptied), viewChange(2, emptied)}, high, false},
		"all, rolls differ":    {viewChanges{viewChange(0, recovering), viewChange(1, recovering), viewChange(2, func(s *wire.ViewChange) { s.Roll[0]++ })}, high, false},
		"the longer tip":       {viewChanges{viewChange(0), viewChange(1)}, long, false},
		"another epoch's":      {viewChanges{viewChange(0), viewChange(1, func(s *wire.ViewChange) { s.Epoch = 2 })}, high, false},
		"another shard's":      {viewChanges{viewChange(0), viewChange(1, func(s *wire.ViewChange) { s.Shard = 1 })}, high, false},
		"another boot's":       {viewChanges{viewChange(0), viewChange(1, func(s *wire.ViewChange) { s.Leader.Boot++ })}, high, false},
		"another leader's":     {viewChanges{viewChange(0), viewChange(1, func(s *wire.ViewChange) { s.Leader.Key = l.File.Coordinators[1].Key })}, high, false},
		"a short roll":         {viewChanges{viewChange(0), viewChange(1, func(s *wire.ViewChange) { s.Roll = nil })}, high, false},
	} {
		h := &wire.Header{Epoch: 3, Index: c.parent.Index + 1, Prev: c.parent.Hash, Leader: l.File.Coordinators[0].Key}
		if _, err := verify.NewView(l.File, h, c.viewChanges); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}
