// Package bundles model-checks that a leader cannot drop a write which a gateway carries, by ../rules.md.
// The product has no gateways yet.
//
// A worker starts a session through two honest gateways, and may move between them. The witnesses stop holding
// batches for a bundle once the log has taken it. So each write in such a bundle must be in the log too. The leader
// stamps bundles in any order, the key may have no room for a session, and a failover undoes what is not certified.
package bundles

import "github.com/lockledger/lockledger/models/explore"

const (
	chained        explore.Rule = "a gateway's bundles are chained"
	resendsAll     explore.Rule = "a worker that moves resends every uncertified frame"
	resendsSigned  explore.Rule = "it signs those frames"
	knocks         explore.Rule = "a carried first frame has no request, and requests wait for its part"
	awaitsMoves    explore.Rule = "they also wait for each move that was made before that part"
	tellsOfSkip    explore.Rule = "a first frame that finds no room is reported, and sent again"
	onlyCertified  explore.Rule = "a worker goes by certified parts alone"
	keepsBundles   explore.Rule = "a bundle that a failover undoes is sent and offered again"
	closesItsLinks explore.Rule = "a gateway whose session ends closes its workers' links"

	notDropped explore.Promise = "the log takes no bundle without the writes in it"
)

// Each frame and each mishap can take a bundle.
const gateways, maxBundles = 2, 8

// A set of frames, or of one gateway's bundles, from number 0.
type set uint8

func below(n uint8) set        { return 1<<n - 1 }
func (s set) has(n uint8) bool { return s>>n&1 == 1 }

type bundle struct{ unsigned, signed set }

type gateway struct {
	bundles [maxBundles + 1]bundle // the one after those that are cut is being filled
	cut     uint8
	lost    set // nobody has them any more
	heard   set // the worker has been told that they found no room
}

type log struct {
	taken, noRoom [gateways]set
	length, named uint8 // of the worker's frames, and its gateway
}

type state struct {
	// The worker.
	made, known, gateway, moves uint8 // known counts the frames that it takes for certified
	opening                     uint8 // the frames that it made before it knew of any
	writes                      set
	toSecond                    set // of the frames that name a gateway
	naming                      set

	gateways           [gateways]gateway
	stamped, certified log
	mishaps            uint8
}

type scene struct {
	frames, moves uint8
	mishaps       uint8 // failovers, moments without room, and gateways' sessions that end
}

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) model(e *explore.Mover[state]) {
	m, now := mover{e, n}, &e.Now
	m.work()
	for g := range uint8(gateways) {
		m.carry(g)
	}
	m.Must(func(s *state) { m.certify(s) }, "the log is certified")
	if now.mishaps < m.mishaps && now.stamped != now.certified {
		m.May(func(s *state) {
			for g := range s.gateways {
				if !m.Keeps(keepsBundles) {
					s.gateways[g].lost |= s.stamped.taken[g] &^ s.certified.taken[g]
				}
			}
			m.Reach("a failover undoes a move", s.stamped.named != s.certified.named)
			s.stamped, s.mishaps = s.certified, s.mishaps+1
		}, "a failover undoes what is not certified")
	}
	m.Done(now.certified.length == now.made)
}

// filling returns the bundle that the worker's frames go into.
func (s *state) filling() *bundle { g := &s.gateways[s.gateway]; return &g.bundles[g.cut] }

func (s *state) uncertified() set { return below(s.made) &^ below(s.known) }

// name adds a signed frame that names the worker's gateway.
func (s *state) name() {
	s.filling().signed |= 1 << s.made
	s.naming, s.toSecond, s.made = s.naming|1<<s.made, s.toSecond|set(s.gateway)<<s.made, s.made+1
	if s.known == 0 {
		s.opening = s.made
	}
}

func (m mover) mayRequest() bool {
	return m.Now.known > 0 && (m.Now.known >= m.Now.opening || !m.Keeps(awaitsMoves)) || !m.Keeps(knocks)
}

func (m mover) work() {
	now := &m.Now
	switch {
	case now.made == 0:
		m.May(func(s *state) {
			if s.name(); !m.Keeps(knocks) {
				s.writes = 1
			}
		}, "the worker gives its first frame to gateway 1")
	case now.made < m.frames && m.mayRequest():
		m.May(func(s *state) {
			s.filling().unsigned |= 1 << s.made
			s.writes, s.made = s.writes|1<<s.made, s.made+1
		}, "the worker gives a write to gateway %d, as frame %d", now.gateway+1, now.made+1)
	}
	if now.made > 0 && now.made < m.frames && now.moves < m.moves {
		m.May(m.move, "the worker moves to gateway %d, with frame %d", 2-now.gateway, now.made+1)
	}
	if now.made > 0 && now.mishaps < m.mishaps && !m.Keeps(closesItsLinks) {
		m.May(func(s *state) { s.gateway, s.mishaps = 1-s.gateway, s.mishaps+1 }, "the gateway goes on in a new session, as gateway %d", 2-now.gateway)
	}
	if now.known < now.certified.length {
		m.Must(func(s *state) { s.known++ }, "the worker learns that frame %d is certified", now.known+1)
	} else if now.known < now.stamped.length && !m.Keeps(onlyCertified) {
		m.May(func(s *state) { s.known++ }, "the worker takes a receipt for frame %d as its part", now.known+1)
	}
	if g := now.gateway; now.certified.noRoom[g] != now.gateways[g].heard && m.Keeps(tellsOfSkip) {
		m.Must(func(s *state) {
			s.gateways[g].heard = s.certified.noRoom[g]
			s.filling().signed |= s.uncertified()
		}, "the worker hears that there was no room, and sends its frames again")
	}
}

func (m mover) move(s *state) {
	s.gateway, s.moves = 1-s.gateway, s.moves+1
	switch {
	case !m.Keeps(resendsAll):
	case m.Keeps(resendsSigned):
		s.filling().signed |= s.uncertified()
	default:
		s.filling().unsigned |= s.uncertified()
	}
	s.name()
}

func (m mover) carry(g uint8) {
	now := &m.Now
	gw, taken := &now.gateways[g], now.stamped.taken[g]
	if gw.bundles[gw.cut] != (bundle{}) {
		m.Must(func(s *state) { s.gateways[g].cut++ }, "gateway %d sends and relays bundle %d", g+1, gw.cut+1)
	}
	for b := range gw.cut {
		if taken.has(b) || gw.lost.has(b) || taken != below(b) && m.Keeps(chained) {
			continue
		}
		m.Must(func(s *state) { s.replay(g, b) }, "the leader stamps bundle %d of gateway %d", b+1, g+1)
		if now.stamped.length == 0 && gw.bundles[b].signed.has(0) && now.mishaps < m.mishaps {
			m.May(func(s *state) {
				s.stamped.taken[g] |= 1 << b
				s.stamped.noRoom[g] |= 1 << b
				s.mishaps++
			}, "the leader stamps bundle %d of gateway %d while the key has no room", b+1, g+1)
		}
	}
}

// replay takes each of a bundle's frames that is in turn, and skips the others.
func (s *state) replay(g, b uint8) {
	l, frames := &s.stamped, s.gateways[g].bundles[b]
	l.taken[g] |= 1 << b
	for ; frames.signed.has(l.length) || frames.unsigned.has(l.length) && l.length > 0 && l.named == g; l.length++ {
		if s.naming.has(l.length) {
			l.named = uint8(s.toSecond >> l.length & 1)
		}
	}
}

func (m mover) certify(s *state) {
	s.certified = s.stamped
	for g, gw := range s.gateways {
		for b, frames := range gw.bundles {
			missing := (frames.signed | frames.unsigned) & s.writes &^ below(s.certified.length)
			m.Require(notDropped, !s.certified.taken[g].has(uint8(b)) || missing == 0)
		}
		m.Reach("a write is saved though the key had no room at first", s.certified.noRoom[g] != 0 && s.writes&below(s.certified.length) != 0)
	}
}
