//go:build ignore

package coordinator

import (
	"bytes"
	"os"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader serves promptly. It logs no certificate for 2.5 s after a batch with the job, and then repeats that batch's header.
// The witnesses countersign it again, with the time of the repeat. The leader saves that certificate in a file.
// In the control it saves the first certificate.

type cheat struct {
	job      *flight
	repeated bool
	second   wire.Certificate
}

func (a *altered) heard(_ core.Peer, m wire.Message) {
	s, ok := m.(*wire.Countersigned)
	if !ok || a.job == nil || s.Index != a.job.position.Index || !a.repeated && !control || len(a.second.Signers) >= a.shard.Quorum() {
		return
	}
	if a.second.Add(s.Countersignature); len(a.second.Signers) == a.shard.Quorum() {
		a.second.Epoch = s.Epoch
		_ = os.WriteFile("certificate", codec.Append(nil, &a.second), 0o644)
	}
}

func (a *altered) lead() {
	a.answer()
	if a.job != nil && !a.repeated && a.now-a.job.cut > 2500*time.Millisecond {
		if a.repeated = true; !control {
			a.toWitnesses(a.job.completion)
		}
		return
	}
	frames := a.frames(all)
	if len(frames) == 0 && (len(a.term.flight) > 0 || a.now-a.cutAt < 20*time.Millisecond) {
		return
	}
	body := &wire.Body{Frames: frames}
	if a.job == nil || len(a.second.Signers) >= a.shard.Quorum() {
		body.Settles = a.newest()
	}
	f := a.batch(body)
	if a.job == nil && slices.ContainsFunc(frames, func(f wire.Frame) bool { return bytes.Contains(f.Ops, []byte("pay-7")) }) {
		a.job = f
	}
	a.send(f)
}
