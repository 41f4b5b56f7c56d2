package follow

import (
	"context"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Source gives a shard's log in order. One that has an end gives io.EOF there.
type Source interface {
	Next(ctx context.Context) (*Stretch, error)
}

// Archive is older log.
type Archive interface {
	// Runs calls f for each unbroken run of a shard's log, oldest first, with the state before it.
	Runs(shard uint16, f func(*ledger.Ledger, Source) error) error
}

// Stretch is consecutive batches with the certificate of the last, which covers
// them all through the chain of headers.
type Stretch struct {
	Batches    []*replica.Batch
	Settlement wire.Settlement
	Times      []wire.Times
	// uncertified is set for a Log's tail, which the witnesses vouch for instead.
	uncertified bool
	learned     *cluster.File // see Under
}

func (s *Stretch) code(c *codec.Coder, batches *[][]byte) {
	c.ByteLists(batches)
	s.Settlement.Code(c)
	codec.List(c, &s.Times, (*wire.Times).Code)
}

// Encode returns the stretch as an archive keeps it.
func (s *Stretch) Encode() []byte {
	var batches [][]byte
	for _, b := range s.Batches {
		// The serving witness's own time is unsigned. Times has the signed ones.
		batches = append(batches, codec.Append(make([]byte, 0, wire.Size(&b.Batch)), &wire.Logged{Batch: b.Batch}))
	}
	return codec.Append(nil, codec.Func(func(c *codec.Coder) { s.code(c, &batches) }))
}

// DecodeStretch is the inverse of Encode. The result keeps references into b.
func DecodeStretch(file *cluster.File, b []byte) (*Stretch, error) {
	s := new(Stretch)
	var batches [][]byte
	if err := codec.Decode(b, codec.Func(func(c *codec.Coder) {
		s.code(c, &batches)
		c.Require(len(batches) > 0, "no batch")
	})); err != nil {
		return nil, err
	}
	for _, logged := range batches {
		batch, err := replica.Parse(file, logged)
		if err != nil {
			return nil, err
		}
		if batch.Seen != 0 {
			return nil, fmt.Errorf("%w: a time that nobody signed", codec.ErrMalformed)
		}
		s.Batches = append(s.Batches, batch)
	}
	return s, nil
}

// Offset returns the place among the stretch's batches of the first that t speaks of.
func (s *Stretch) Offset(t *wire.Times) int {
	return int(t.Last.Index-s.Batches[0].Position.Index) + 1 - len(t.Batches)
}

// Certify returns the headers from the batch at an offset to the nearest that has a certificate, and that certificate.
func (s *Stretch) Certify(offset int) (headers []wire.Header, _ wire.Certificate) {
	nearest, index := &s.Settlement, s.Batches[offset].Header.Index
	for _, b := range s.Batches[offset:] {
		if settles := b.Parsed.Settles; settles != nil && settles.Position.Index >= index {
			nearest = settles
			break
		}
	}
	for _, b := range s.Batches[offset:] {
		if b.Header.Index <= nearest.Position.Index {
			headers = append(headers, b.Header)
		}
	}
	return headers, nearest.Certificate
}

// nextSet returns the index that follows the stretch's batches of the same set as the one at an index.
func (s *Stretch) nextSet(index uint64) uint64 {
	rest := s.Batches[index-s.Batches[0].Position.Index:]
	for _, b := range rest {
		if b.Header.Epoch.Set() == rest[0].Header.Epoch.Set() {
			index++
		}
	}
	return index
}

// covers reports whether t speaks only of the stretch's batches.
func (s *Stretch) covers(t *wire.Times) bool {
	i := t.Last.Index - s.Batches[0].Position.Index
	return i < uint64(len(s.Batches)) && s.Batches[i].Position == t.Last && s.Offset(t) >= 0
}

// Authentic checks that these are the very batches that were signed and
// certified. A failure blames whoever kept them, not a coordinator.
func (s *Stretch) Authentic(file *cluster.File, shard uint16) error {
	file = s.Under(file)
	for _, b := range s.Batches {
		if err := verify.Logged(file, &b.Header); err != nil {
			if errors.Is(err, verify.ErrHeader) && file.Coordinator(b.Header.Leader) < 0 && b.Header.FileVersion > file.Version {
				err = fmt.Errorf("%w; it cites version %d of the cluster file, so ask the owner for a newer one than %d", err, b.Header.FileVersion, file.Version)
			}
			return fmt.Errorf("batch %d: %w", b.Header.Index, err)
		}
	}
	return s.certified(file, shard)
}

// certified is Authentic on the witnesses' word alone.
func (s *Stretch) certified(file *cluster.File, shard uint16) error {
	file = s.Under(file)
	for i, b := range s.Batches {
		switch _, unknown := verify.FileAt(file, b.Header.Epoch); {
		case unknown != nil:
			return fmt.Errorf("batch %d: %w", b.Header.Index, unknown)
		case b.Header.Shard != shard || i > 0 && (b.Header.Prev != s.Batches[i-1].Position.Hash || b.Header.Index != s.Batches[i-1].Header.Index+1):
			return fmt.Errorf("batch %d does not follow the one before it", b.Header.Index)
		case b.Parsed.Hash() != b.Header.Body:
			return fmt.Errorf("batch %d: %w", b.Header.Index, verify.ErrBody)
		}
	}
	last := s.Batches[len(s.Batches)-1].Position
	if s.Settlement.Position != last {
		return errors.New("the certificate is for another batch")
	}
	for i := range s.Times {
		t := &s.Times[i]
		if t.Shard != shard || !s.covers(t) || !verify.Times(file, t) {
			return fmt.Errorf("witness %d did not sign these times for the batches up to %d", t.Witness, last.Index)
		}
	}
	if s.uncertified {
		return nil
	}
	return verify.Certificate(file, shard, last, &s.Settlement.Certificate)
}
