package shell

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// dialOutcomes keeps what is needed to say why a member cannot reach its cluster.
type dialOutcomes struct {
	mu     sync.Mutex
	latest error
	// gateway is the outcome of the latest dial of one. It never stops a client, which then goes direct.
	gateway error
	// otherRelease has the witnesses whose last dial ended in ErrVersion, by shard and number.
	otherRelease map[uint16]map[int]error
}

func (o *dialOutcomes) note(shard uint16, peer core.Peer, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if peer.Role == core.Via {
		o.gateway = err
		return
	}
	differs := errors.Is(err, ErrVersion)
	if o.latest = err; differs {
		o.latest = errors.New(err.Error()) // no longer ErrVersion, since one such server stops nothing
	}
	switch {
	case peer.Role != cluster.Witness:
	case !differs:
		delete(o.otherRelease[shard], peer.N)
	case o.otherRelease[shard] == nil:
		o.otherRelease[shard] = map[int]error{peer.N: err}
	default:
		o.otherRelease[shard][peer.N] = err
	}
}

// DialError says why the latest dial failed, and is nil if it succeeded. It is ErrVersion only while most of a shard's witnesses
// run another release, so that a site which has missed an upgrade keeps no client out.
func (s *Shell) DialError() error {
	o := &s.dials
	o.mu.Lock()
	defer o.mu.Unlock()
	for shard, refusals := range o.otherRelease {
		if len(refusals) >= s.member.File.Shards[shard].Quorum() {
			return refusals[slices.Min(slices.Collect(maps.Keys(refusals)))]
		}
	}
	return o.latest
}

// GatewayError says why the latest dial of a gateway failed, and is nil if it succeeded.
func (s *Shell) GatewayError() error {
	s.dials.mu.Lock()
	defer s.dials.mu.Unlock()
	return s.dials.gateway
}
