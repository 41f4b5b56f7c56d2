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
	// refusals has the witnesses whose last dial ended in one of the verdicts, by shard and number.
	refusals map[uint16]map[int]error
}

// verdicts make a client give up, so no single server's word is taken for one.
var verdicts = []error{ErrVersion, ErrDenied}

func (o *dialOutcomes) note(shard uint16, peer core.Peer, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if peer.Role == core.Via {
		o.gateway = err
		return
	}
	refused := slices.ContainsFunc(verdicts, func(v error) bool { return errors.Is(err, v) })
	if o.latest = err; refused {
		o.latest = errors.New(err.Error()) // no longer a verdict, since one such server stops nothing
	}
	switch {
	case peer.Role != cluster.Witness:
	case !refused:
		delete(o.refusals[shard], peer.N)
	case o.refusals[shard] == nil:
		o.refusals[shard] = map[int]error{peer.N: err}
	default:
		o.refusals[shard][peer.N] = err
	}
}

// DialError says why the latest dial failed, and is nil if it succeeded. It is ErrVersion or ErrDenied only while most of
// a shard's witnesses say so, so that a site which has missed an upgrade or a change of owner keeps no client out.
func (s *Shell) DialError() error {
	o := &s.dials
	o.mu.Lock()
	defer o.mu.Unlock()
	for shard, refusals := range o.refusals {
		for _, verdict := range verdicts {
			alike := slices.DeleteFunc(slices.Sorted(maps.Keys(refusals)), func(n int) bool { return !errors.Is(refusals[n], verdict) })
			if len(alike) >= s.member.File.Shards[shard].Quorum() {
				return refusals[alike[0]]
			}
		}
	}
	return o.latest
}

// ShutOut is for session.Config.
func (s *Shell) ShutOut() error {
	switch err := s.DialError(); {
	case errors.Is(err, ErrDenied):
		return cluster.ErrRetired
	case errors.Is(err, cluster.ErrLaterRelease):
		return err
	}
	return nil
}

// GatewayError says why the latest dial of a gateway failed, and is nil if it succeeded.
func (s *Shell) GatewayError() error {
	s.dials.mu.Lock()
	defer s.dials.mu.Unlock()
	return s.dials.gateway
}
