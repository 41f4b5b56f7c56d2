package store

import (
	"encoding/json"
	"math"
	"time"
)

// clockFile lets the times in the log be compared with the clock after a restart. Losing it is safe.
const clockFile = "clock"

// setting tells whether the time of day has been set. Only that changes the time at which the machine seems to have booted.
type setting struct {
	Boot             string
	Earliest, Latest int64
}

// clockNote says that the batches from First on were saved under one setting, and all others before Since.
type clockNote struct {
	Machine string
	Setting setting
	First   uint64
	Since   int64
}

// OneClock implements core.Store.
func (s *Store) OneClock() (first uint64, since int64) {
	if s.setting == nil {
		return 0, math.MaxInt64
	}
	now := s.setting()
	s.mu.Lock()
	defer s.mu.Unlock()
	note := s.clock.after(now, s.last)
	return note.First, note.Since
}

// after returns the note for a log that ends with last.
func (n clockNote) after(now setting, last uint64) clockNote {
	switch was := n.Setting; {
	case was.Boot == now.Boot && was.Earliest <= now.Latest && now.Earliest <= was.Latest:
		return clockNote{n.Machine, was, min(n.First, last+1), n.Since}
	case last == 0:
		return clockNote{n.Machine, now, 1, 0}
	case was.Boot != now.Boot && was.Boot != "": // a reboot
		return clockNote{n.Machine, now, last + 1, now.Latest}
	}
	return clockNote{n.Machine, now, last + 1, time.Now().UnixNano()}
}

func (s *Store) loadClock(setting func() setting) {
	saved, _ := readAt(named{s.dir, clockFile}, make([]byte, blockSize), 0)
	if s.setting = setting; json.Unmarshal(saved, &s.clock) != nil || s.clock.Machine != s.opts.Machine {
		s.clock = clockNote{Machine: s.opts.Machine}
	}
	s.savedClock = s.clock
	s.noteClock()
}

// noteClock follows each change to the log. The caller holds s.writing.
func (s *Store) noteClock() {
	if s.setting == nil {
		return
	}
	now := s.setting()
	s.mu.Lock()
	s.clock = s.clock.after(now, s.last)
	note := s.clock
	s.mu.Unlock()
	if note == s.savedClock {
		return
	}
	s.savedClock = note
	encoded, _ := json.Marshal(note)
	_ = s.dir.Remove(clockFile) // a full disk must neither stop the node nor keep the old note
	if f, err := s.create(clockFile, s.rand(), encoded); err == nil {
		_ = f.Close()
	}
}
