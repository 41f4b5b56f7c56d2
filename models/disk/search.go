package disk

import (
	"fmt"
	"iter"
	"math/bits"
	"strings"
)

const (
	maxWrites = 3
	maxCuts   = 2
	maxStale  = 3
)

type state struct {
	disk, before disk
	loose        uint8            // places that the end has been given and not synced, as bits
	saved        [maxWrites]uint8 // writes that have returned, or that a start has found
	returned     uint8            // the former, as bits
	count, at    uint8
	writes, cuts uint8
	resumed      bool // a start has cut the log short
	damaged      bool // a start has come through one garbled sector
}

type change struct {
	at int
	to sector
}

type faults struct{ garbled, stale int }

// search is the visit of every disk of one design.
type search struct {
	design
	seen, cutSeen map[state]bool
	starts        int
	falseAlarm    bool            // a mere power cut passes for damage
	caughtAlarm   bool            // so does one that garbles the first sector of a write, and saves nothing else of it
	losses        map[faults]bool // after which a start lacks a write; true if that write had returned
}

func (g design) search() *search {
	c := &search{design: g, seen: map[state]bool{}, cutSeen: map[state]bool{}, losses: map[faults]bool{}}
	var s state
	for i := 0; i < logSectors && g.blanks && (g.without != filling || i == 0); i++ {
		s.disk[i].kind = blank
	}
	if g.blanks && g.copies && g.without != filling {
		s.disk[slot0].kind, s.disk[slot0+slotSectors].kind = blank, blank
	}
	s.disk[end] = sector{kind: mark, promise: g.blanks}
	s.before = s.disk
	c.run(s)
	return c
}

func (s *state) apply(changes []change, which int) {
	for i, ch := range changes {
		if which>>i&1 == 1 && s.disk[ch.at] != ch.to {
			s.before[ch.at], s.disk[ch.at] = s.disk[ch.at], ch.to
		}
	}
}

// sync tries every power cut during it, and returns the state after it.
func (c *search) sync(s state, changes ...change) state {
	for which := range 1 << len(changes) {
		t := s
		t.apply(changes, which)
		c.cut(t)
		for at := range uint8(logSectors + 1) {
			if u := t; s.loose>>at&1 == 1 && t.disk[end] == s.disk[end] {
				u.disk[end].at = at
				c.cut(u)
			}
		}
	}
	s.apply(changes, -1)
	return s
}

func (c *search) run(s state) {
	if c.seen[s] {
		return
	}
	c.seen[s] = true
	c.sync(s)
	if caught := s.disk; s.at < logSectors && !s.damaged {
		caught[s.at] = sector{}
		_, _, sound := c.open(&caught)
		c.caughtAlarm = c.caughtAlarm || !sound
	}
	for size := uint8(1); size <= longest && s.at+size <= logSectors && s.writes < maxWrites; size++ {
		if !c.allCopied || c.copied(s, size) {
			c.run(c.write(s, size))
		}
	}
}

func (c *search) copied(s state, size uint8) bool {
	return c.copies && size <= slotSectors && !s.resumed
}

func (c *search) write(s state, size uint8) state {
	s.writes++
	copied := c.copied(s, size)
	var body []change
	for i := range size {
		part := sector{kind: data, write: s.writes, part: i, size: size, at: s.at}
		if body = append(body, change{int(s.at + i), part}); copied {
			body = append(body, change{slot0 + int(s.count%2*slotSectors+i), part})
		}
	}
	s = c.sync(s, body...)
	if c.twoSyncs || s.resumed || c.copies && !copied && c.without != secondSync {
		s = c.sync(s, change{end, sector{kind: mark, at: s.at + size, promise: s.disk[end].promise}})
		s.loose = 0
	} else {
		s.loose |= 1 << (s.at + size)
	}
	s.returned |= 1 << s.count
	s.saved[s.count], s.count, s.at = s.writes, s.count+1, s.at+size
	return s
}

// cut starts a disk that a power cut has left, with all faults.
func (c *search) cut(s state) {
	if s.loose, s.cuts = 0, s.cuts+1; s.cuts > maxCuts || c.cutSeen[s] {
		return
	}
	c.cutSeen[s] = true
	var used, changed uint
	for i := range sectors {
		if s.disk[i].kind != junk {
			used |= 1 << i
		}
		if s.disk[i] != s.before[i] {
			changed |= 1 << i
		}
	}
	for garbled := range subsets(used) {
		c.start(s, garbled, 0)
		if bits.OnesCount(garbled) > 2 || s.damaged {
			continue
		}
		for stale := range subsets(changed &^ garbled) {
			if n := bits.OnesCount(stale); n > 0 && n <= maxStale {
				c.start(s, garbled, stale)
			}
		}
	}
}

func subsets(of uint) iter.Seq[uint] {
	return func(yield func(uint) bool) {
		for s := of; yield(s) && s != 0; {
			s = (s - 1) & of
		}
	}
}

// start opens a disk with faults, and goes on from one that has at most one garbled sector.
func (c *search) start(s state, garbled, stale uint) {
	for i := range sectors {
		if garbled>>i&1 == 1 {
			s.disk[i] = sector{}
		} else if stale>>i&1 == 1 {
			s.disk[i] = s.before[i]
		}
	}
	f := faults{bits.OnesCount(garbled), bits.OnesCount(stale)}
	if s.damaged {
		f.garbled++
	}
	c.starts++
	log, at, sound := c.open(&s.disk)
	if !sound {
		c.falseAlarm = c.falseAlarm || f == faults{}
		return
	}
	for i, write := range s.saved[:s.count] {
		if i >= len(log) || log[i].write != write {
			c.losses[f] = c.losses[f] || s.returned>>i != 0
			return
		}
	}
	if f.stale == 0 && f.garbled <= 1 {
		s.damaged = f.garbled > 0
		c.run(c.resume(s, log, at))
	}
}

// resume is what a start writes.
func (c *search) resume(s state, log []sector, at uint8) state {
	var repairs, shortening []change
	for i, w := range log {
		s.saved[i] = w.write
		for ; w.part < w.size; w.part++ {
			if place := int(w.at + w.part); s.disk[place] != w {
				repairs = append(repairs, change{place, w})
			}
		}
	}
	for i := int(at); i < logSectors; i++ {
		if s.disk[i].kind != junk {
			shortening = append(shortening, change{at: i})
		}
	}
	steps := [][]change{repairs, {{end, sector{kind: mark, at: at, promise: c.without == withdrawing}}}, shortening}
	if c.without == endFirst {
		steps[1], steps[2] = steps[2], steps[1]
	}
	for _, changes := range steps {
		s = c.sync(s, changes...)
	}
	s.count, s.at, s.resumed = uint8(len(log)), at, true
	return s
}

// garblingLoses reports whether a disk that honours flushes can lose, unnoticed, a write that had returned or that a start had found.
func (c *search) garblingLoses() bool {
	for f := range c.losses {
		if f.stale == 0 {
			return true
		}
	}
	return false
}

// leastFaults lists the smallest sets of faults with which a start loses a write that had returned, and says nothing.
func (c *search) leastFaults() string {
	var all []string
	for stale, most := 0, sectors+1; stale <= maxStale; stale++ {
		for garbled := range most {
			if c.losses[faults{garbled, stale}] {
				all, most = append(all, fmt.Sprintf("%d garbled + %d stale", garbled, stale)), garbled
				break
			}
		}
	}
	return strings.Join(all, "; ")
}
