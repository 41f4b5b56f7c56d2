package session

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

type light struct {
	tooOld uint64 // the last frame that has renewed nothing because of its age
}

// unvouched takes the log's word that a part's frames were too old to renew the lease.
func (s *Session) unvouched(it Certified) {
	var stamp wire.Stamp
	_ = codec.Decode(it.delivery.Parts[it.part][:wire.StampSize], &stamp) // as the delivery's check has
	s.tooOld = stamp.Frame
}
