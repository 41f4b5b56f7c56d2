// Package locks model-checks a worker's session behind a gateway that lies, by ../rules.md.
//
// One worker has up to two requests, each for a record of its own. Another worker may be granted a record as soon as
// the log has no open ticket on it, so a conflict is a grant that is trusted and not open. The log is one certified
// chain, and the witnesses are one honest quorum. The leader may delay, drop, repeat and reorder all that it has seen,
// which covers a failover. It has the key of gateway 1, which the worker has named, or of one that the worker never names.
package locks

import (
	"fmt"

	"github.com/lockledger/lockledger/models/explore"
)

const (
	latched      explore.Rule = "an unsigned release needs its secret"
	ownSecret    explore.Rule = "each request has a secret of its own"
	hasNonce     explore.Rule = "every frame has bytes that nobody can foresee"
	fewVerbs     explore.Rule = "an unsigned frame cannot write or move"
	risingOps    explore.Rule = "requests' numbers rise"
	checksDigest explore.Rule = "the worker checks its own digest"
	onlyHints    explore.Rule = "a gateway's acknowledgement renews nothing"
	respiteMAC   explore.Rule = "a respite carries its witness's MAC"
	freshPleas   explore.Rule = "a plea counts only once"
	signsOften   explore.Rule = "unsigned frames count only soon after a signed one"
	wholeFrames  explore.Rule = "a signed frame travels whole"
	blamesGate   explore.Rule = "a strange digest is the gateway's fault"
	namedOnly    explore.Rule = "unsigned frames count only from the named gateway"
	uniqueSeats  explore.Rule = "a session's number is never reused"
	frameNumbers explore.Rule = "a frame is stamped only as its session's next"

	oneHolder   explore.Promise = "a trusted grant is open in the log"
	ownWrites   explore.Promise = "only the worker's own writes are saved"
	fresh       explore.Promise = "no answer is older than its call"
	writtenOnce explore.Promise = "a write is saved once"
	trueOutcome explore.Promise = "the worker is told a write's true outcome"
	expires     explore.Promise = "a silent worker's locks expire"
	noBlame     explore.Promise = "no honest party is accused"
	ownFrames   explore.Promise = "the log has only frames that the worker made"
)

// In ticks.
const lease, respite, lapse = 2, 2, 2

// A frame is its verb, its operation and its secret or latch. A digest is the whole list of frames up to it.
type frame uint8

const (
	renew = iota + 1
	acquire
	release
	commit
	apply // a write that needs no grant
	move  // names a gateway in place of an operation
)

// Secrets 1 and 2 are the worker's.
const theirs = 3

func frameOf(verb, op, secret uint8) frame { return frame(verb<<4 | op<<2 | secret) }
func (f frame) verb() uint8                { return uint8(f) >> 4 }
func (f frame) op() uint8                  { return uint8(f) >> 2 & 3 }
func (f frame) secret() uint8              { return uint8(f) & 3 }

func (f frame) String() string {
	if f.verb() == renew {
		return "a renewal"
	}
	verb := [...]string{acquire: "request", release: "release", commit: "commit", apply: "Apply", move: "a move to gateway"}[f.verb()]
	return fmt.Sprint(verb, " ", f.op(), [...]string{"", " (secret 1)", " (secret 2)", " (the gateway's secret)"}[f.secret()])
}

// What a request is to the worker.
const (
	asked = iota + 1
	trusted
	closing
	ended
	acknowledged
	failed
)

// What a part tells.
const (
	granted = iota + 1
	written
	refused
	expired
)

type part struct{ frames, renewed, event, op uint8 }

const maxFrames = 5

type state struct {
	// The worker. Gateways are 0 and 1 here, and 1 and 2 in frames.
	sent           [maxFrames]frame
	age            [maxFrames]uint8
	made, signed   uint8 // signed is a set of frames
	certified      uint8
	gateway        uint8
	requests       [3]uint8
	trust          uint8
	pleaded, asked uint8 // 1 once sent and 2 once heard; its age
	stopped        bool

	// The log and the witnesses.
	log                  [8]frame
	length, renewed      uint8
	lastOp, named        uint8
	latches              [3]uint8 // of open requests
	writes               [3]uint8
	parts                [5]part // that the worker has yet to accept
	unread               uint8
	silence, respite     uint8
	sinceSigned, sinceUs uint8 // since a signed frame, and since that or a fresh plea
	evicted              bool

	forged   uint8
	foreseen uint8 // the first frame that the log had before the worker made it
}

func (s *state) holds() bool     { return s.latches != [3]uint8{} }
func (s *state) expirable() bool { return s.silence >= lease && s.respite == 0 }

// agree compares the worker's digest of its nth frame with the log's.
func (s *state) agree(n uint8) bool {
	return n <= s.made && string(s.sent[:n]) == string(s.log[:n])
}

type scene struct {
	stranger          bool // the leader has the key of a gateway that the worker never names
	frames, forgeries uint8
	strict            bool // ownFrames is checked against the named gateway too
}

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) model(e *explore.Mover[state]) {
	m, now := mover{e, n}, &e.Now
	if !now.stopped {
		m.work()
		m.hear()
	}
	if int(now.unread) < len(now.parts) {
		m.stamp()
		m.forge()
		if now.holds() && now.expirable() {
			m.step(func(s *state) { s.latches = [3]uint8{}; s.tell(expired, 0) }, "the witnesses' notices expire the session")
		}
	}
	m.step(func(s *state) { s.evicted = true }, "an operator evicts the session")
	if now.pleaded == 1 {
		m.step(func(s *state) { s.pleaded, s.respite, s.sinceUs = 2, respite, 0 }, "the witnesses hear the plea")
	} else if now.pleaded == 2 && !m.Keeps(freshPleas) {
		m.step(func(s *state) { s.respite = respite }, "the gateway repeats the plea")
	}
	m.step((*state).tick, "a tick passes")
}

func (m mover) step(change func(*state), format string, args ...any) {
	m.May(func(s *state) {
		change(s)
		for op, r := range s.requests {
			m.Require(oneHolder, r != trusted || s.latches[op] != 0)
			m.Require(writtenOnce, s.writes[op] <= 1)
			m.Require(trueOutcome, (r != acknowledged || s.writes[op] > 0) && (r != failed || s.writes[op] == 0))
			m.Reach("a write is acknowledged", r == acknowledged)
		}
		m.Require(expires, s.sinceUs < lapse+lease || !s.holds() || s.expirable())
		m.Require(ownFrames, !m.stranger && !m.strict || s.agree(s.length))
	}, format, args...)
}

func (s *state) tick() {
	for i := s.certified; i < s.made; i++ {
		s.age[i] = min(s.age[i]+1, lease)
	}
	if s.pleaded != 0 {
		s.asked = min(s.asked+1, respite)
	}
	s.silence, s.sinceSigned, s.sinceUs = min(s.silence+1, lease), min(s.sinceSigned+1, lapse), min(s.sinceUs+1, lapse+lease)
	if s.trust, s.respite = max(s.trust, 1)-1, max(s.respite, 1)-1; s.trust == 0 {
		s.lose()
	}
}
