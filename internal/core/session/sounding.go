package session

import (
	"cmp"
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

// A round grows behind a queue, which a smaller window mends, and on a longer path, which needs a larger
// one. A greeting to the witnesses passes no leader's queue, so its round trip tells the two apart.

type sounding struct {
	open bool // a greeting is out
	// queued says that it has left behind the session's own relays, and so shows no longer path however slow it is.
	queued bool
	slow   bool          // the last was. It takes two in a row, since a pause can delay one.
	base   time.Duration // the rounds', before those
	size   int           // the window's, likewise
	// former is the base from before the window last started afresh. Witnesses that are short of cores answer slowly too, but not always.
	former time.Duration
}

// sound is given each round, and greets the witnesses while long ones keep requests waiting.
// Greetings are a round apart, so that a late answer to one is not taken for the next's. A slow one is
// always followed up, since a window that has closed meanwhile no longer finds the rounds long.
func (s *Session) sound(round time.Duration) {
	o := &s.outbox
	d := &o.sounding
	if o.crowded && s.route.direct && (s.rounds.long(round) || d.slow || d.former != 0) && s.now-s.relays.askedAt >= round {
		if d.slow = d.slow && s.now-s.relays.askedAt < 4*round; !d.slow {
			d.base, d.size = s.rounds.base, o.window.size
		}
		d.open, d.queued = true, s.relaysQueue()
		s.ask(s.hello())
	}
}

// relaysQueue reports whether so many links to witnesses have a backlog that no majority can answer promptly.
func (s *Session) relaysQueue() bool {
	free := 0
	for _, w := range s.relays.witnesses {
		if !s.env.Backlogged(w.Peer) {
			free++
		}
	}
	return free < s.file.Shards[s.Shard].Quorum()
}

// sounded is told how long f+1 witnesses took to answer. If that is longer than a whole round used to be, the path has
// changed. It matters if three such trips make a long round: to the leader, from there to the witnesses, and between those.
func (s *Session) sounded(trip time.Duration) {
	o := &s.outbox
	d := &o.sounding
	if !d.open {
		return
	}
	if d.former != 0 && trip <= d.former+core.UsualJitter {
		s.rounds.base, d.base = min(s.rounds.base, d.former), d.former
		o.pacer.Moved(s.rounds.base)
		d.former = 0
	}
	slow := !d.queued && trip > d.base+core.UsualJitter && 3*trip > d.base+longRound
	if slow && d.slow && !on("h") {
		d.former = cmp.Or(d.former, d.base)
		if s.sheds() {
			d.size = 0 // overloaded witnesses answer slowly too, and a wide window would then fail every hurried request
		}
		o.window.size, o.window.late = max(o.window.size, 2*d.size), false
		s.rounds.base, s.rounds.longSince, s.rounds.queuedSince = s.rounds.latest[0], 0, 0
		o.pacer.Moved(s.rounds.base)
	}
	d.open, d.slow = false, slow && !d.slow
}
