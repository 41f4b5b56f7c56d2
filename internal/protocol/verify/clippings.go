package verify

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ErrOldSet refuses the word of witnesses who had handed over before the call was made. Their keys may have leaked.
var ErrOldSet = errors.New("it is certified by witnesses that had been replaced before the call")

// Behind means that a proof can be checked only once the worker has followed a shard's hand-overs. It accuses nobody.
type Behind struct{ Shard uint16 }

func (b *Behind) Unwrap() error { return ErrUnknownSet }

func (b *Behind) Error() string {
	return fmt.Sprintf("%v, which shard %d has not been shown to have taken", ErrUnknownSet, b.Shard)
}

// Trust has the cluster file that a worker trusts in each shard.
type Trust struct {
	Then []*cluster.File // when it made its call
	Now  []*cluster.File
	// Certificates, if set, saves checking one again for each call that its batch has answered.
	Certificates *Certificates
}

// clippings checks that each item of a proof is in a certified batch.
func (t *Trust) clippings(proof []byte, room *wire.Clippings) (wire.Clippings, error) {
	if err := codec.Decode(proof, room); err != nil {
		return nil, err
	}
	all := *room
	for i := range all {
		e := &all[i]
		root, same := e.Root()
		if !same {
			return nil, ErrRoot
		}
		if err := placed(&e.Place, root); err != nil {
			return nil, err
		}
		if err := t.certified(&e.Header, &e.Certificate); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (t *Trust) certified(h *wire.Header, c *wire.Certificate) error {
	switch set := h.Epoch.Set(); {
	case int(h.Shard) >= len(t.Now):
		return ErrForeign
	case set < t.Then[h.Shard].Set():
		return ErrOldSet
	case set > t.Now[h.Shard].Set():
		return &Behind{h.Shard}
	}
	f := t.Now[h.Shard]
	if t.Certificates == nil {
		return Certificate(f, h.Shard, h.Position(f.ID), c)
	}
	return t.Certificates.check(f, h, c)
}

// Certificates remembers recent ones that have passed. Any goroutine may use it.
type Certificates [32]struct {
	mu          sync.Mutex // held during a check, so that the calls of one batch wait for the first
	set         sig.Hash   // of the file whose witnesses have signed
	header      wire.Header
	certificate wire.Certificate
}

func (all *Certificates) check(f *cluster.File, h *wire.Header, c *wire.Certificate) error {
	signers, err := FileAt(f, h.Epoch)
	if err != nil {
		return err
	}
	last := &all[(h.Index+uint64(h.Shard))%uint64(len(all))]
	last.mu.Lock()
	defer last.mu.Unlock()
	if len(c.Signers) > 0 && last.set == signers.SetID() && last.header == *h && last.certificate.Epoch == c.Epoch && slices.Equal(last.certificate.Signers, c.Signers) {
		return nil
	}
	err = Certificate(f, h.Shard, h.Position(f.ID), c)
	if err == nil {
		last.set, last.header, last.certificate = signers.SetID(), *h, *c
	}
	return err
}
