package verify_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestOnlyTheWorkersOwnMACStandsInForItsSignature(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	worker, witness := x.Client(cluster.Worker, 0), x.Witness(0)
	signed := wire.Frame{Number: 2, Ops: []byte("asked")}
	signed.Sign(worker.Key)
	altered, garbled, elsewhere := signed, signed, signed
	altered.Ops = []byte("other")
	garbled.Signature[0]++
	elsewhere.Shard = 1
	altered.Rehash()
	elsewhere.Rehash()
	mac := func(by, to *cluster.Member, f wire.Frame) sig.MAC {
		statement := f.Statement()
		return by.Key.MAC(to.Credential.Key, &statement)
	}
	for name, c := range map[string]struct {
		frame wire.Frame
		mac   sig.MAC
		want  error
	}{
		"honest":                        {signed, mac(worker, witness, signed), nil},
		"wrong MAC, true signature":     {signed, sig.MAC{1}, nil},
		"the MAC is enough":             {garbled, mac(worker, witness, garbled), nil},
		"altered operations":            {altered, mac(worker, witness, signed), verify.ErrFrame},
		"garbled signature":             {garbled, mac(worker, witness, signed), verify.ErrFrame},
		"the coordinator's MAC":         {altered, mac(x.Coordinator(0), witness, altered), verify.ErrFrame},
		"a MAC for another witness":     {garbled, mac(worker, x.Witness(1), garbled), verify.ErrFrame},
		"a true MAC, for another shard": {elsewhere, mac(worker, witness, elsewhere), verify.ErrFrame},
	} {
		if err := verify.ToldFrames(witness, 0, []wire.Frame{c.frame}, []sig.MAC{c.mac}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// A false cosignature that passes shows that it was not checked.
func TestOnlyBothKeysMACsStandInForACosignature(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	worker, witness, signer := x.Client(cluster.Worker, 0), x.Witness(0), sig.NewPrivateKey([32]byte{1})
	c := worker.Credential
	signed := wire.Frame{Number: 1, Start: &wire.Start{Cluster: x.File.ID, Role: c.Role, Rights: c.Rights, Enrolment: c.Signature}}
	signed.SignFirst(worker.Key, signer)
	garbled := signed
	garbled.Cosignature = &sig.Signature{1}
	garbled.Sign(worker.Key)
	mac := func(f wire.Frame, first, second *sig.PrivateKey) (m sig.MAC) {
		if first != nil {
			m = first.MAC(witness.Credential.Key, new(f.Statement()))
		}
		if second != nil {
			m = m.And(second.MAC(witness.Credential.Key, new(f.Costatement())))
		}
		return m
	}
	for name, c := range map[string]struct {
		frame wire.Frame
		mac   sig.MAC
		want  error
	}{
		"honest":                    {signed, mac(signed, worker.Key, signer), nil},
		"an earlier release":        {signed, mac(signed, worker.Key, nil), nil},
		"the joint MAC is enough":   {garbled, mac(garbled, worker.Key, signer), nil},
		"the profile alone":         {garbled, mac(garbled, worker.Key, nil), verify.ErrFrame},
		"the profile twice":         {garbled, mac(garbled, worker.Key, worker.Key), verify.ErrFrame},
		"the signer alone":          {garbled, mac(garbled, nil, signer), verify.ErrFrame},
		"the signer's other frames": {garbled, mac(garbled, worker.Key, nil).And(mac(signed, nil, signer)), verify.ErrFrame},
	} {
		if err := verify.ToldFrames(witness, 0, []wire.Frame{c.frame}, []sig.MAC{c.mac}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	if got := verify.Frames(x.File, 0, []wire.Frame{signed, garbled, signed}); !slices.Equal(got, []bool{true, false, true}) {
		t.Errorf("the check of signatures gives %v", got)
	}
}
