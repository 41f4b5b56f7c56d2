package shell

import (
	"context"
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// reseat gives p a roster with only these of the file's witnesses, in this order.
func (p *probe) reseat(order ...int) {
	r := rosterOf(p.shell.member, 0)
	all := r.Witnesses
	r.Witnesses, r.Abroad = nil, nil
	for _, n := range order {
		r.Witnesses = append(r.Witnesses, all[n])
	}
	done := make(chan struct{})
	p.loop.Do(func() { (*env)(p.loop).SetRoster(r); close(done) })
	<-done
}

func TestLinksFollowTheirKeysIntoANewRoster(t *testing.T) {
	n := newNetwork(t)
	w0, w1 := n.serve(n.Witness(0)), n.serve(n.Witness(1))
	removed, client := n.dial(n.Witness(2), core.Witness(0)), n.dial(n.Client(cluster.Worker, 0), core.Witness(0))
	if err := removed.Send(&wire.Hello{}); err != nil {
		t.Fatal(err)
	}
	next(t, w0.got)
	w1.send(core.Witness(0), &wire.Query{})
	next(t, w1.got)

	w0.reseat(1, 0)
	w1.reseat(1, 0)
	w1.send(core.Witness(1), &wire.Query{})
	w1.send(core.Witness(1), &wire.Hello{})
	if asked, answered := next(t, w0.got).from, next(t, w1.got).from; asked != core.Witness(0) || answered != core.Witness(1) {
		t.Errorf("%v has asked, and %v has answered", asked, answered)
	}
	ask(t, client)
	wantClosed(t, removed)
	if _, err := Dial(t.Context(), n.Witness(2), 0, core.Witness(0)); !errors.Is(err, ErrDenied) {
		t.Errorf("a removed witness is told %v", err)
	}
	if len(w0.down)+len(w1.down) > 0 {
		t.Error("a core has heard of a broken link")
	}
}

func TestADialTurnsToItsServersNewAddress(t *testing.T) {
	n := newNetwork(t)
	w, c := n.start(n.Witness(0)), n.start(n.Coordinator(0))
	if err := w.shell.serve(n.ports["witness-1"]); err != nil {
		t.Fatal(err)
	}
	c.send(core.Witness(0), &wire.Hello{}) // its handshake is never answered
	moved := rosterOf(c.shell.member, 0)
	moved.Witnesses[0].Address = moved.Witnesses[1].Address
	began := Now()
	c.loop.Do(func() { (*env)(c.loop).SetRoster(moved) })
	if next(t, c.down); Now()-began >= handshakeTimeout-connectTimeout {
		t.Error("the old dial ran to its time-out")
	}
	c.send(core.Witness(0), &wire.Hello{})
	next(t, w.got)
}

func TestAnOrderReachesAWitnessThatCannotBeDialled(t *testing.T) {
	n := newNetwork(t)
	w, misplaced := n.serve(n.Witness(0)), n.start(n.Witness(1))
	misplaced.send(core.Witness(0), &wire.Hello{})
	w.send(next(t, w.got).from, &wire.Order{File: []byte("correction")})
	if o, _ := next(t, misplaced.got).m.(*wire.Order); o == nil || string(o.File) != "correction" {
		t.Errorf("it has received %v", o)
	}
}

func TestAClientLosesItsLinkWhenItsCertificateIsRetired(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	client := n.dial(n.Client(cluster.Worker, 0), core.Witness(0))
	take := func(f *cluster.File) {
		w.loop.Do(func() { (*env)(w.loop).SetRoster(core.NewRoster(f, 0, w.shell.member.Credential.Key)) })
	}
	heir := n.ChangeOwner()
	take(heir.File)
	ask(t, client)
	take(heir.Change(func(f *cluster.File) { f.Issuers = nil }).File)
	wantClosed(t, client)
}

func TestALinkWhoseHandshakeSpansTheRetirementIsClosed(t *testing.T) {
	n := newNetwork(t)
	w, old := n.serve(n.Witness(0)), n.Client(cluster.Worker, 0)
	retired := n.ChangeOwner().Change(func(f *cluster.File) { f.Issuers = nil }).File
	busy := make(chan struct{})
	welcomed, welcome := context.WithCancel(t.Context())
	defer welcome()
	go w.loop.Do(func() {
		close(busy)
		<-welcomed.Done()
		(*env)(w.loop).SetRoster(core.NewRoster(retired, 0, w.shell.member.Credential.Key))
	})
	<-busy
	client := n.dial(old, core.Witness(0))
	welcome()
	wantClosed(t, client)
}

func TestAClientThatHearsOfANewOwnerWatchesItsCertificate(t *testing.T) {
	n, reads := newNetwork(t), make(chan struct{}, 64)
	member := n.Client(cluster.Worker, 0)
	member.Renewals = &cluster.Renewals{Load: func() (none *cluster.Issued, _ error) {
		reads <- struct{}{}
		return none, nil
	}}
	c, heir, began := n.start(member), n.ChangeOwner().File, Now()
	c.loop.Do(func() { (*env)(c.loop).SetRoster(core.NewRoster(heir, 0, member.Credential.Key)) })
	next(t, reads)
	if next(t, reads); Now()-began >= rereadLasting {
		t.Error("it has slept as if nothing could end its certificate")
	}
}
