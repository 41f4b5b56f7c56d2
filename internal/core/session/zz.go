package session

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

func knob(name string, def int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return def
}

var zzOn = os.Getenv("ZZ") != ""
var zz struct {
	sync.Mutex
	at                                      time.Duration
	n, reqs, window, flight, relayed, first int
	round, base, path                       time.Duration
	idx                                     uint64
}

func (s *Session) zzNote(f *sentFrame) {
	if !zzOn {
		return
	}
	zz.Lock()
	defer zz.Unlock()
	zz.n++
	zz.reqs += f.requests[0] + f.requests[1]
	zz.window += s.outbox.window.size
	zz.flight += len(s.frames)
	zz.round += s.now - f.at
	zz.base += s.rounds.base
	zz.path += s.outbox.pacer.Path()
	if d := s.now - zz.at; d > 500*time.Millisecond {
		n := time.Duration(zz.n) * time.Millisecond
		fmt.Printf("\n      frames/s %d batches/s %d reqs/frame %d window %d flight %d round %d base %d path %d sat %v crowd %d credit %d used %d usual %d heavy %d open %v wait %d %d wr %d", zz.n*2, (s.header.Index-zz.idx)*2, zz.reqs/zz.n, zz.window/zz.n, zz.flight/zz.n, zz.round/n, zz.base/n, zz.path/n, s.outbox.saturated, s.outbox.crowd.sessions, s.outbox.credit.limit, s.outbox.credit.used, s.outbox.credit.usual, len(s.outbox.heavy), s.open, len(s.outbox.requests[0]), len(s.outbox.requests[1]), s.rounds.write/1e6)
		zz.at, zz.n, zz.reqs, zz.window, zz.flight, zz.round, zz.base, zz.path, zz.idx = s.now, 0, 0, 0, 0, 0, 0, 0, s.header.Index
	}
}
