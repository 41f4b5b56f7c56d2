package wire

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

func (p *Packed) TakeAlone(head *sig.Hash, m lock.Mode, op uint64, claim uint16, sent int64) uint64 {
	t := be.Uint64(p[73:])
	p[0] = byte(lock.Taken)<<4 | byte(m)
	*(*sig.Hash)(p[1:]) = *head
	be.PutUint64(p[73:], t+1)
	be.PutUint64(p[81:], 1<<32|1)
	be.PutUint64(p[89:], uint64(m-1)<<32|1)
	be.PutUint32(p[97:], 1)
	be.PutUint64(p[101:], op)
	be.PutUint16(p[109:], claim)
	be.PutUint64(p[111:], uint64(max(int64(be.Uint64(p[111:])), sent)))
	return t
}
func (p *Packed) ReleaseAlone(head *sig.Hash) {
	p[0] = byte(lock.Released)<<4 | p[0]&15
	*(*sig.Hash)(p[1:]) = *head
	be.PutUint64(p[85:], 0)
	be.PutUint32(p[97:], 0)
}
func (w *PartWriter) Taken(p *Packed, m lock.Mode, op uint64, claim uint16, sent int64, name, value []byte) {
	w.leaves = append(w.leaves, sig.Hash{})
	b := (*[grantSize]byte)(w.extend(grantSize))
	b[0] = byte(lock.Taken)<<4 | byte(m)
	be.PutUint64(b[1:], be.Uint64(p[73:]))
	be.PutUint64(b[9:], op)
	be.PutUint16(b[17:], claim)
	be.PutUint64(b[19:], uint64(max(int64(be.Uint64(p[111:])), sent)))
	copy(b[27:], p[:])
	if w.granted && w.content == *p.Content() {
		return
	}
	w.granted, w.content = true, *p.Content()
	c := w.extend(9 + len(name) + len(value))
	be.PutUint32(c, uint32(len(name)))
	c = c[4+copy(c[4:], name):]
	c[0] = 1
	be.PutUint32(c[1:], uint32(len(value)))
	copy(c[5:], value)
}
