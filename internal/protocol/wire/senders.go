package wire

import "github.com/lockledger/lockledger/internal/protocol/cluster"

// This file judges a message by its first byte, since decoding can take three times its length in memory.

const (
	// maxShort has room for any message that holds no frame, value or file.
	maxShort = 64 << 10
	// maxOfBatch has room for a body, and for what a leader sends with it or in its place.
	maxOfBatch = MaxBody + 4<<20
)

func kindOf(tag byte) Message {
	if int(tag) >= len(messages) {
		return nil
	}
	return messages[tag]
}

// MaySend reports whether an honest node could send this receiver so long a message with this first byte.
// A dismissed coordinator is one that has been revoked or removed, and so cuts no batch.
func MaySend(sender, receiver cluster.Role, dismissed bool, tag byte, size int) bool {
	kind := kindOf(tag)
	if _, parcel := kind.(*Carried); parcel {
		return sender != cluster.Coordinator && !sender.IsClient() && size <= MaxBody
	}
	if sender != cluster.Coordinator {
		return true
	}
	switch kind.(type) {
	case *Proposed, *Abridged, *Completion, *MACs, *Copies:
		return !dismissed && size <= maxOfBatch
	case *Inquiry: // which has a frame's names, each with a time
		return !dismissed && size <= MaxClientMessage
	case *Delivery, *Receipt, *Bulk:
		return !dismissed && receiver.IsClient()
	case *HandOver, *Order, *Query, *Response:
		return size <= MaxClientMessage
	}
	return size <= maxShort
}

// MaxOpening has room for the body of a new-view batch, with a view change from each of the most witnesses.
const MaxOpening = 16 << 10

// Opens reports whether the body begins with view changes, as that of an honest new-view batch does.
func (m *Proposed) Opens() bool { return len(m.Body) > 0 && m.Body[0] == sectionViewChanges }
