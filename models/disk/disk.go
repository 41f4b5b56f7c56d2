// Package disk checks, sector by sector, how a witness makes a write durable and what a start makes of it.
//
// It visits every disk that three writes and two power cuts can leave, also when a cut falls in a start.
// A cut leaves each unsynced sector as it was, or with any value that it has been given since.
// Each such disk is then started as it is, with every set of sectors garbled, and with up to three of them stale.
// A stale sector has the value from before its last synced write, so that disk has not honoured a flush.
//
// The product's rules are these:
//
//  1. The log is filled with blanks, which no damage can produce. The synced file end promises that.
//  2. A write's first sector gives its extent.
//  3. A write that fits a slot has a copy there, and takes one sync. Any other also syncs the end.
//  4. A start takes a bad write from its copy. Without one, the write is torn only if its first sector,
//     or one in its extent, is blank, or if each slot still starts as before it. Otherwise the disk is damaged.
//  5. A start syncs the log, then an end that promises no blanks, and only then cuts the log short.
//     Later writes to it have no copy.
//
// The model has one segment. The store's own tests cover the move to the next.
package disk

import "slices"

const (
	longest     = 3 // sectors of one write
	slotSectors = 2

	// A disk is the log, two slots for copies, and the end, which says how far the log is synced.
	logSectors = 5
	slot0      = logSectors
	end        = slot0 + 2*slotSectors
	sectors    = end + 1
)

// design is a way to write the log.
type design struct {
	copies    bool
	blanks    bool
	twoSyncs  bool // every write syncs the end
	allCopied bool // only writes that get a copy are tried
	without   safeguard
}

type safeguard string

const (
	pattern     safeguard = "blanks differ from zeros"
	extent      safeguard = "only a blank within the write counts"
	knownSlots  safeguard = "a garbled slot may have held the copy"
	filling     safeguard = "a reused segment is filled again"
	secondSync  safeguard = "a write without a copy syncs the end"
	withdrawing safeguard = "a start withdraws the promise of blanks"
	endFirst    safeguard = "a start syncs the end before it cuts the log short"
)

type kind uint8

const (
	junk kind = iota // zeros, garbage, or cut off
	blank
	data
	mark
)

// sector is one part of a write that has size sectors and belongs at a place in the log. A mark has a place and a promise.
type sector struct {
	kind                  kind
	write, part, size, at uint8
	promise               bool
}

type disk [sectors]sector

// whole returns the write that belongs at a place, if all of it lies between from and limit.
func (d *disk) whole(from, limit int, at uint8) (sector, bool) {
	first := d[from]
	if first.kind != data || first.part != 0 || first.at != at || from+int(first.size) > limit {
		return first, false
	}
	for part := first; part.part < first.size; part.part++ {
		if d[from+int(part.part)] != part {
			return first, false
		}
	}
	return first, true
}

// find returns the write that belongs at a place, from the log or from a slot.
func (d *disk) find(at uint8) (sector, bool) {
	if w, ok := d.whole(int(at), logSectors, at); ok {
		return w, true
	}
	if w, ok := d.whole(slot0, slot0+slotSectors, at); ok {
		return w, true
	}
	return d.whole(slot0+slotSectors, end, at)
}

// open is what a start reads: the log's writes and where they end, or false for a disk that must be set aside.
func (g design) open(d *disk) (log []sector, at uint8, sound bool) {
	if d[end].kind != mark {
		return nil, 0, false
	}
	for at < logSectors {
		w, ok := d.find(at)
		if !ok {
			break
		}
		log, at = append(log, w), at+w.size
	}
	synced := d[end].at
	for later := at + 1; later < logSectors; later++ {
		if _, ok := d.find(later); ok {
			synced = max(synced, later)
		}
	}
	return log, at, synced <= at && (!d[end].promise || at == logSectors || g.torn(d, at) || g.uncopied(d, at))
}

// uncopied reports whether no slot has begun a copy of the write at a place. Had that write returned, the end would cover it.
func (g design) uncopied(d *disk, at uint8) bool {
	earlier := func(s sector) bool {
		return s.kind == blank || s.kind == data && s.at < at || s.kind == junk && g.without == knownSlots
	}
	return g.copies && earlier(d[slot0]) && earlier(d[slot0+slotSectors])
}

// torn reports whether the sync of the write at a place cannot have ended, since one of its sectors is still blank.
func (g design) torn(d *disk, at uint8) bool {
	within := d[at : at+1]
	if first := d[at]; first.kind == data && first.part == 0 && first.at == at {
		within = d[at : at+first.size]
	}
	if g.without == extent {
		within = d[at:logSectors]
	}
	return slices.ContainsFunc(within, func(s sector) bool { return s.kind == blank || s.kind == junk && g.without == pattern })
}
