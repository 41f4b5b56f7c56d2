package store

import (
	"bytes"
	"slices"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// scanned is a segment's bytes, and the records at its start that are whole or have a whole copy.
type scanned struct {
	buf     []byte
	header  fileHeader
	records []record
	slots   slots
	copies  []patch // from the slots
	repairs []patch // the copies that buf needed, and that the file still lacks
	err     error
}

// scan reads a segment, and reuses the memory of the one that c held before.
func (c *scanned) scan(dir vfs.Dir, e vfs.Entry) {
	*c = scanned{buf: slices.Grow(c.buf[:0], int(e.Size))[:e.Size], records: c.records[:0]}
	if c.buf, c.err = readAt(named{dir, e.Name}, c.buf, 0); c.err == nil {
		c.header, c.err = decodeFileHeader(e.Name, c.buf)
	}
	for end := int64(fileHeaderSize); c.err == nil; {
		r, ok := decodeRecord(c.buf[end:], c.header.salt, end)
		if !ok && c.mend(end) {
			r, ok = decodeRecord(c.buf[end:], c.header.salt, end)
		}
		if ok && r.kind == kindSlots {
			// Slots with no whole copy are a bad record. So damage that takes them along with the log is noticed.
			c.slots = slotsOf(r, end)
			c.copies = c.slots.copies(e.Name, c.buf, c.header.salt)
			ok = len(c.copies) > 0
		}
		if !ok || r.kind == kindEnd {
			break
		}
		c.records, end = append(c.records, r), end+r.size()
	}
}

// mend puts back the write that covers offset, and reports whether there is a copy of it.
func (c *scanned) mend(offset int64) bool {
	i := slices.IndexFunc(c.copies, func(p patch) bool { return p.offset <= offset && offset < p.end() })
	if i < 0 {
		return false
	}
	p := c.copies[i]
	c.buf = append(c.buf, p.bytes[copy(c.buf[p.offset:], p.bytes):]...)
	c.repairs = append(c.repairs, p)
	return true
}

// neverCopied reports whether both slots are known to start as they did before the write at offset.
// That write then has no copy, and has not returned unless the file end covers it.
func (c *scanned) neverCopied(offset int64) bool {
	return c.slots.size > 0 && c.slotPrecedes(c.slots.at[0], offset) && c.slotPrecedes(c.slots.at[1], offset)
}

// slotPrecedes reports whether the slot at an offset starts with a blank, or with a copy of log from before end.
// It takes that copy's body from the log, since a power cut may have left the slot with later sectors of the next one.
func (c *scanned) slotPrecedes(at, end int64) bool {
	first := c.buf[min(at, int64(len(c.buf))):]
	if len(first) < sectorBytes {
		return false
	} else if isBlank(first[:sectorBytes], c.header.salt, at) {
		return true
	}
	from, size := syncedOf(first), recordSize(first)-recordHeaderSize
	if from < 0 || from >= end || size > end-from {
		return false
	}
	rebuilt := slices.Concat(first[:recordHeaderSize], c.buf[from:from+size])
	invert(rebuilt[recordHeaderSize:])
	r, ok := decodeRecord(rebuilt, c.header.salt, at)
	return ok && r.kind == kindCopy
}

// syncedPast reports whether a later write, or its copy, shows that end had been synced over.
func (c *scanned) syncedPast(end int64) bool {
	if slices.ContainsFunc(c.copies, func(p patch) bool { return p.offset > end }) {
		return true
	}
	needle := le.AppendUint64(nil, c.header.salt)
	for offset := end; ; offset++ {
		i := bytes.Index(c.buf[offset:], needle)
		if i < 0 {
			return false
		}
		offset += int64(i)
		if r, ok := decodeRecord(c.buf[offset:], c.header.salt, offset); ok && r.synced > end {
			return true
		}
	}
}
