package liar

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// falseSignature has the honest core stamp one frame of the liar's own worker, with true
// MACs and a false signature, and carry on. Only f+1 witnesses get batches from then on.
func falseSignature(d *draft) bool {
	worker := d.plan.Orders().Worker
	if worker == nil {
		return false
	}
	f := &wire.Frame{
		Key: worker.Credential.Key, Number: 1, Sent: d.Wall(),
		Start: &wire.Start{Cluster: d.file.ID, Short: wire.ShortID(d.Rand()), Cited: d.header.Index - 1, Lease: wire.MinLease, Role: worker.Credential.Role, Enrolment: worker.Credential.Signature},
	}
	f.SignFirst(worker.Key, worker.Key)
	f.Signature = worker.Key.Sign(sig.Hash{})
	statement, macs := f.Statement(), &wire.MACs{For: f.Number}
	for _, witness := range d.file.Shards[0].Witnesses {
		macs.List = append(macs.List, worker.Key.MAC(witness.Key, &statement))
	}
	d.at(d.Now(), func() {
		d.cutOff = everyone &^ (1<<d.file.Shards[0].Quorum() - 1)
		from := core.Peer{Role: worker.Credential.Role, N: -1, Key: f.Key} // no link has this number
		for _, m := range []wire.Message{&wire.Hello{Session: f.Session}, macs, f} {
			d.honest.Receive(from, m)
		}
	})
	return true
}
