package shell

import (
	"cmp"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file sends a link's bulk queue, a piece at a time. See core.IsBulk.

// While pieces leave, the kernel is given only this much ahead, since no control message can pass what it has.
const unsentPieces = 2 * core.PieceBytes

// bulkQueue is guarded by its link's mutex.
type bulkQueue struct {
	waiting []bulkMessage
	bytes   int  // of those
	leaving bool // one has left that list, and its last piece has not gone
	// Only whoever writes touches these.
	encoded []byte
	gone    int
	finish  func()
	charged charge
}

type bulkMessage struct {
	wire.Message
	charged charge
	finish  func() // see core.Env.SendFinished
}

func (q *bulkQueue) busy() bool { return q.leaving || len(q.waiting) > 0 }

func (q *bulkQueue) add(m bulkMessage, size int) {
	q.waiting, q.bytes = append(q.waiting, m), q.bytes+size
}

// next takes the oldest message. It returns nil if there is none, or if the last still has pieces to go.
func (q *bulkQueue) next() wire.Message {
	if q.gone < len(q.encoded) {
		return nil
	}
	if q.leaving = len(q.waiting) > 0; !q.leaving {
		return nil
	}
	m := q.waiting[0]
	q.waiting[0], q.waiting, q.bytes, q.charged = bulkMessage{}, q.waiting[1:], q.bytes-wire.Size(m.Message), m.charged
	q.finish = m.finish
	return m.Message
}

// writePiece sends the bulk queue's next piece, if it has one. M is what next has returned.
func (k *link) writePiece(m wire.Message) (err error) {
	q, c := &k.bulk, k.conn
	if q.gone == len(q.encoded) {
		wasBusy := q.encoded != nil
		switch q.encoded, q.gone = nil, 0; {
		case m == nil && wasBusy:
			return c.socket.keepUnsent(0)
		case m == nil:
			return nil
		}
		if q.finish != nil {
			q.finish()
			q.finish = nil
		}
		q.encoded = wire.Append(make([]byte, 0, wire.Size(m)), m)
		if err := cmp.Or(c.fits(m, len(q.encoded)), c.socket.keepUnsent(unsentPieces)); err != nil {
			return err
		}
		wire.Left(m)
	}
	if q.gone, err = c.sendPiece(q.encoded, q.gone); q.gone == len(q.encoded) {
		k.uncount(q.charged)
	}
	return err
}
