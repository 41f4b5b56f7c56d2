package feed

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// CutID names a cut by the last batch of each shard. Its text is one word, such as
// 1204-9f3c2a71d0b4e655_877-03ab12cd34ef5678. That has no dot, so a Cursor can add one.
type CutID struct {
	Shards []Mark // nil if there is no cut
	// AtEnd says that it was an archive's last, whose shards need not end together. No log shows that once the archive has grown.
	AtEnd bool
}

const atEnd = "_end"

// Mark is a batch with the start of its digest, which tells it from that of any other cluster or history.
type Mark wire.ShortPosition

// Code implements codec.Format.
func (m *Mark) Code(c *codec.Coder) { (*wire.ShortPosition)(m).Code(c) }

// MarkOf shortens a digest.
func MarkOf(batch uint64, digest sig.Hash) Mark { return Mark{batch, [8]byte(digest[:])} }

func (m Mark) String() string { return fmt.Sprintf("%d-%x", m.Batch, m.Digest) }

// IsZero reports whether there is no cut.
func (id CutID) IsZero() bool { return id.Shards == nil }

func (id CutID) String() string {
	var marks []string
	for _, m := range id.Shards {
		marks = append(marks, m.String())
	}
	if id.AtEnd {
		return strings.Join(marks, "_") + atEnd
	}
	return strings.Join(marks, "_")
}

// MarshalText implements encoding.TextMarshaler.
func (id CutID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText takes only what MarshalText gives.
func (id *CutID) UnmarshalText(text []byte) error {
	var marks []Mark
	words, last := strings.CutSuffix(string(text), atEnd)
	for word := range strings.SplitSeq(words, "_") {
		number, digits, _ := strings.Cut(word, "-")
		var m Mark
		m.Batch, _ = strconv.ParseUint(number, 10, 64)
		digest, _ := hex.DecodeString(digits)
		if copy(m.Digest[:], digest); m.String() != word {
			return fmt.Errorf("%q is not a cut; copy one whole from `lockledger history`, such as 1204-9f3c2a71d0b4e655", text)
		}
		marks = append(marks, m)
	}
	id.Shards, id.AtEnd = marks, last
	return nil
}
