// The epoch rules as a transition system. Echoes name a batch's proposal, and logs, view changes and certificates
// name its header. No message is ever lost to the adversary: every echo, view change and
// countersignature stays usable forever, and using one is optional. The coordinator has no state: it may
// build any header at any time.
package main

import (
	"fmt"
	"math/bits"
)

const (
	capN, capEpoch, capHeader, capViewChange = 5, 12, 15, 60
	none                                     = 255
)

type witness struct {
	promise, synced uint8 // synced differs from promise only under the fault lazypromise
	ever            uint8 // highest epoch it ever pre-voted to leave: it pre-votes whenever it may
	tip             uint8
	echo            uint8 // last header echoed, with its rank
	echoEp, echoIdx uint8
	run             uint8
	answers, m      uint8 // -query only
	good            bool
	damaged         bool // lost its disk and has not been in good standing since; no guard reads this
}

type header struct {
	ep, parent, idx uint8
	newView         bool
	fresh, echoes   uint8 // sets of witnesses
	cert            uint8 // lowest epoch that certifies it, or 0
	line            uint16
	sigs            [capEpoch]uint8
	proposal        uint8 // the first header that was made for the same proposal
	wrong           bool  // a replay of the proposal gives another header
	unsigned        bool  // no disk has the leader's signature on it
}

// A view change records the true runs at the time of signing. Its roll may list any run up to those for a peer,
// and the choice is left to the adversary until the view change is used.
type viewChange uint32

func (s viewChange) ep() uint8       { return uint8(s & 15) }
func (s viewChange) by() int         { return int(s >> 4 & 7) }
func (s viewChange) tip() uint8      { return uint8(s >> 7 & 15) }
func (s viewChange) good() bool      { return s>>11&1 == 1 }
func (s viewChange) run(w int) uint8 { return uint8(s >> (12 + 4*w) & 15) }

type state struct {
	w                [capN]witness
	nh, ns, restarts uint8
	h                [capHeader]header
	viewChanges      [capViewChange]viewChange
}

const (
	doViewChange = iota
	doOpen
	doBatch
	doEcho
	doStore
	doUndo
	doAnswer
	doTwin
	doMarker
	doStop
	doRestart
	doWipe
	doBlackout
	kinds
)

type action uint32

func act(k, w int, a, b, c uint8) action {
	return action(k) | action(w)<<4 | action(a)<<8 | action(b)<<16 | action(c)<<24
}
func (a action) parts() (int, int, uint8, uint8, uint8) {
	return int(a & 15), int(a >> 4 & 15), uint8(a >> 8), uint8(a >> 16), uint8(a >> 24)
}

// Each fault removes one safeguard.
var off struct {
	noecho, perindex, lazypromise, latesign, earlysign, mixed, nosync, longest, restamp, undoany bool
	trustdisk, nofresh, onefresh, earlygood, recsign, freeprevote, countmarked, noroll, moreloss bool
	nomute, markergood, changetwice, nojump, openedprevote, plainall                             bool
	freefield, dropbare, keepbare, stopbelow                                                     bool
}

var (
	n, f, maxEpoch, maxHeaders, maxRestarts int
	query                                   bool // recover by f+1 answers and m, with no all-witness path
	faulty                                  bool
)

func initial() (s state) {
	s.nh = 1
	s.h[0] = header{ep: 1, newView: true, echoes: 1<<n - 1, cert: 1, line: 1}
	for w := range n {
		s.w[w] = witness{promise: 1, synced: 1, ever: 1, echoEp: 1, good: true}
	}
	return
}

func count(m uint8) int { return bits.OnesCount8(m) }

func (s *state) extends(h, anc uint8) bool { return s.h[h].line>>anc&1 == 1 }

func (s *state) chosen(h uint8) bool { return off.noecho || count(s.h[h].echoes) > f }

func (s *state) rank(x viewChange) int {
	h := &s.h[x.tip()]
	if off.longest {
		return int(h.idx)
	}
	if off.restamp {
		return int(x.run(4))<<8 | int(h.idx) // n = 3 only: the slot holds the promise before the view change
	}
	return int(h.ep)<<8 | int(h.idx)
}

// ceiling is the highest epoch that anyone may promise: one above what f+1 have pre-voted to leave.
func (s *state) ceiling() uint8 {
	if off.freeprevote {
		return capEpoch - 1
	}
	best := uint8(0)
	for w := range n {
		c := 0
		for v := range n {
			if s.w[v].ever >= s.w[w].ever {
				c++
			}
		}
		if c > f {
			best = max(best, s.w[w].ever)
		}
	}
	return best + 1
}

// quorums visits every set of view changes that opens epoch ep, with the witnesses for which it is fresh.
func (s *state) quorums(ep uint8, visit func(set uint64, fresh uint8)) {
	var by [capN]uint64
	have := 0
	for i, x := range s.viewChanges[:s.ns] {
		if x.ep() == ep {
			if by[x.by()] == 0 {
				have++
			}
			by[x.by()] |= 1 << i
		}
	}
	if have > f {
		s.pick(&by, 0, 0, visit)
	}
}

func (s *state) pick(by *[capN]uint64, w int, set uint64, visit func(uint64, uint8)) {
	if w < n {
		s.pick(by, w+1, set, visit)
		for m := by[w]; m != 0; m &= m - 1 {
			s.pick(by, w+1, set|m&-m, visit)
		}
		return
	}
	size := bits.OnesCount64(set)
	if size != f+1 && (size != n || query || *noAll) {
		return
	}
	all, some := uint8(1<<n-1), uint8(0)
	for m := set; m != 0; m &= m - 1 {
		x := s.viewChanges[bits.TrailingZeros64(m)]
		if size != n && !x.good() && !off.countmarked {
			return
		}
		for k := set; size == n && !off.noroll && !off.plainall && k != 0; k &= k - 1 {
			if y := s.viewChanges[bits.TrailingZeros64(k)]; x.run(y.by()) < y.run(y.by()) {
				return // x was signed before y's run began, so their rolls differ
			}
		}
		for v := range n {
			if x.run(v) == s.w[v].run {
				some |= 1 << v
			} else {
				all &^= 1 << v
			}
		}
	}
	if off.onefresh {
		all = some
	}
	if off.plainall && size == n {
		all = 1<<n - 1
	}
	for v := range n {
		if s.w[v].good || query {
			all &^= 1 << v
		}
	}
	visit(set, all)
}

// highest returns the tips of top rank in a set of view changes.
func (s *state) highest(set uint64) (tips uint16) {
	best := -1
	for m := set; m != 0; m &= m - 1 {
		x := s.viewChanges[bits.TrailingZeros64(m)]
		if r := s.rank(x); r > best {
			best, tips = r, 1<<x.tip()
		} else if r == best {
			tips |= 1 << x.tip()
		}
	}
	return
}

func (s *state) freshFor(w int, h *header) bool {
	x := &s.w[w]
	if query {
		if off.nofresh {
			return h.newView && count(x.answers) > f && h.ep >= x.m
		}
		return h.newView && count(x.answers) > f && h.ep > x.m
	}
	return h.newView && (off.nofresh || h.fresh>>w&1 == 1)
}

func (s *state) mayEcho(w int, h *header) bool {
	x := &s.w[w]
	if !x.good && (query || !s.freshFor(w, h)) {
		return false
	}
	if h.newView {
		return h.ep >= x.promise && (h.ep > x.echoEp || off.perindex && h.ep == x.echoEp && h.idx > x.echoIdx)
	}
	return h.ep == x.promise && (h.ep > x.echoEp || h.idx > x.echoIdx) && (s.sameProposal(h.parent, x.echo) || h.parent == x.tip)
}

func (s *state) child(parent, ep uint8, newView bool, fresh uint8) header {
	p := &s.h[parent]
	return header{ep: ep, parent: parent, idx: p.idx + 1, newView: newView, fresh: fresh, line: p.line | 1<<s.nh, proposal: s.nh}
}

func (s *state) mayStore(w int, h uint8) bool {
	return s.h[h].parent == s.w[w].tip && s.chosen(h) && !s.h[h].wrong
}

// hasTwin reports whether the leader has signed two headers for this header's proposal.
func (s *state) hasTwin(h uint8) bool {
	for i := uint8(1); i < s.nh; i++ {
		if i != h && s.h[i].proposal == s.h[h].proposal {
			return true
		}
	}
	return false
}

func (s *state) sameProposal(a, b uint8) bool { return b != none && s.h[a].proposal == s.h[b].proposal }

// mayUndo allows one batch at a time, and even for a new-view batch that is valid but not yet chosen.
func (s *state) mayUndo(w int) bool {
	tip := s.w[w].tip
	for u := uint8(1); u < s.nh && tip != 0; u++ {
		h := &s.h[u]
		if h.newView && (h.ep <= s.w[w].promise || query && !s.w[w].good) && !s.extends(u, tip) && (h.ep > s.h[tip].ep || off.undoany && h.ep == s.h[tip].ep && !s.extends(tip, u)) {
			return true
		}
	}
	return false
}

func (s *state) enabled(out []action) []action {
	top := min(s.ceiling(), uint8(maxEpoch))
	room := int(s.nh) <= maxHeaders
	damaged := 0
	for w := range n {
		if s.w[w].damaged {
			damaged++
		}
	}
	for ep := uint8(2); ep <= top && room && (!*viewChangeOnly || int(ep) != maxEpoch); ep++ {
		var seen [capHeader]uint32
		s.quorums(ep, func(set uint64, fresh uint8) {
			for tips := s.highest(set); tips != 0; tips &= tips - 1 {
				p := uint8(bits.TrailingZeros16(tips))
				if seen[p]>>fresh&1 == 1 {
					continue
				}
				seen[p] |= 1 << fresh
				h := s.child(p, ep, true, fresh)
				for w := range n {
					if s.mayEcho(w, &h) {
						out = append(out, act(doOpen, w, p, ep, fresh))
					}
				}
			}
		})
	}
	for w := range n {
		x := &s.w[w]
		if (x.good || !query) && int(s.ns) < capViewChange-2*n {
			from := x.promise + 1
			if off.changetwice && x.promise > 1 {
				from--
			}
			for ep := from; ep <= top; ep++ {
				out = append(out, act(doViewChange, w, ep, 0, 0))
			}
		}
		for i := uint8(0); i < s.nh; i++ {
			if room && (i == x.tip || s.sameProposal(i, x.echo)) {
				if h := s.child(i, s.h[i].ep, false, 0); s.mayEcho(w, &h) {
					out = append(out, act(doBatch, w, i, 0, 0))
				}
			}
			if i > 0 && s.mayEcho(w, &s.h[i]) {
				out = append(out, act(doEcho, w, i, 0, 0))
			}
			if i > 0 && s.mayStore(w, i) {
				out = append(out, act(doStore, w, i, 0, 0))
			}
			if i > 0 && w == 0 && room && !s.hasTwin(i) {
				out = append(out, act(doTwin, w, i, 0, 0))
			}
		}
		if s.mayUndo(w) {
			out = append(out, act(doUndo, w, 0, 0, 0))
		}
		for v := 0; query && !x.good && count(x.answers) <= f && v < n; v++ {
			if s.w[v].good && x.answers>>v&1 == 0 {
				out = append(out, act(doAnswer, w, uint8(v), 0, 0))
			}
		}
		if int(s.restarts) < maxRestarts {
			if x.good && (faulty || *walks > 0) || off.markergood { // with no fault it only takes steps away
				out = append(out, act(doMarker, w, 0, 0, 0))
			}
			if x.good && x.echoEp == x.synced && (off.stopbelow || *walks > 0) { // likewise
				out = append(out, act(doStop, w, 0, 0, 0))
			}
			out = append(out, act(doRestart, w, 0, 0, 0))
			if x.damaged || damaged < f || query || *noAll || off.moreloss {
				out = append(out, act(doWipe, w, 0, 0, 0))
			}
		}
	}
	if int(s.restarts) < maxRestarts && !query && !*noAll {
		out = append(out, act(doBlackout, 0, 0, 0, 0))
	}
	return out
}

func (s *state) restart(w int) {
	x := &s.w[w]
	*x = witness{promise: x.synced, synced: x.synced, ever: x.ever, tip: x.tip, echo: none, run: x.run + 1, damaged: x.damaged}
	if off.nosync || off.dropbare && s.h[x.tip].unsigned {
		x.tip = s.h[x.tip].parent
	}
	for i := range s.nh {
		s.h[i].fresh &^= 1 << w
	}
}

func (s *state) heal(w int) {
	x := &s.w[w]
	x.good, x.damaged, x.answers, x.m = true, false, 0, 0
	for i := range s.nh {
		s.h[i].fresh &^= 1 << w
	}
}

func (s *state) echo(w int, i uint8) {
	x, h := &s.w[w], &s.h[i]
	x.promise, x.echo, x.echoEp, x.echoIdx = h.ep, i, h.ep, h.idx
	if !off.lazypromise {
		x.synced = h.ep
	}
	if off.earlygood && !x.good {
		s.heal(w)
	}
	for ; ; h = &s.h[h.parent] { // an echo also counts for its ancestors in the epoch
		h.echoes |= 1 << w
		if !faulty && count(h.echoes) > f {
			h.echoes = 1<<n - 1
		}
		for j := range s.nh {
			if s.h[j].proposal == h.proposal {
				s.h[j].echoes = h.echoes
			}
		}
		if h.newView {
			return
		}
	}
}

// countersign signs all that the witness may, at once: more signatures only help the adversary.
func (s *state) countersign(w int) {
	x := &s.w[w]
	ep := s.h[x.tip].ep
	if off.earlysign && x.echoEp == x.promise && x.echo != none && s.extends(x.echo, x.tip) {
		ep = x.promise
	}
	if !x.good && !off.recsign || ep != x.promise && !off.latesign {
		return
	}
	if off.mixed {
		ep = 1
	}
	for i := x.tip; i != 0; i = s.h[i].parent {
		h := &s.h[i]
		if h.cert != 0 && h.cert <= ep {
			continue
		}
		h.sigs[ep] |= 1 << w
		if count(h.sigs[ep]) > f {
			h.cert = ep
			clear(h.sigs[ep:])
		}
	}
}

func (s *state) apply(do action) {
	k, w, a, b, c := do.parts()
	x := &s.w[w]
	switch k {
	case doViewChange:
		z := viewChange(a) | viewChange(w)<<4 | viewChange(x.tip)<<7
		if x.good {
			z |= 1 << 11
		}
		for v := 0; v < n && !query; v++ {
			z |= viewChange(s.w[v].run) << (12 + 4*v)
		}
		if off.restamp {
			z |= viewChange(x.promise) << 28
		}
		s.viewChanges[s.ns] = z
		s.ns++
		x.promise, x.synced = a, a
	case doOpen, doBatch:
		if k == doBatch {
			b = s.h[a].ep
		}
		s.h[s.nh] = s.child(a, b, k == doOpen, c)
		s.h[s.nh].unsigned = off.dropbare || off.keepbare
		s.nh++
		s.echo(w, s.nh-1)
	case doTwin: // with a false root, or with the true one and another value in a field that the proposal leaves free
		t := s.child(s.h[a].parent, s.h[a].ep, s.h[a].newView, s.h[a].fresh)
		t.proposal, t.echoes, t.wrong = s.h[a].proposal, s.h[a].echoes, !off.freefield
		s.h[s.nh] = t
		s.nh++
	case doEcho:
		s.echo(w, a)
	case doStore:
		if p := s.h[a].parent; s.h[p].ep == s.h[a].ep { // the leader's next proposal brings the last header to the disk
			s.h[p].unsigned = false
		}
		x.tip, x.promise = a, max(x.promise, s.h[a].ep)
		x.synced = max(x.synced, s.h[a].ep)
		if !x.good && s.freshFor(w, &s.h[a]) {
			s.heal(w)
		}
	case doUndo:
		x.tip = s.h[x.tip].parent
	case doAnswer:
		x.answers |= 1 << a
		x.m = max(x.m, s.w[a].promise)
	case doMarker:
		x.promise, x.echo, x.echoEp, x.echoIdx = x.synced, none, x.synced, none
		if off.nomute {
			x.echoEp, x.echoIdx = 0, 0
		}
		x.good = true
	case doStop: // the marker has the place of its last echo, but not what that was
		if x.promise, x.echo = x.synced, none; off.stopbelow {
			x.echoIdx = min(x.echoIdx, s.h[x.tip].idx)
		}
	case doRestart:
		s.restart(w)
	case doWipe: // an old disk is an empty one that has caught up part of the way
		s.restart(w)
		x.promise, x.synced, x.tip, x.damaged = 1, 1, 0, true
		if off.trustdisk {
			x.good, x.echoEp, x.echoIdx = true, 1, none
		}
	case doBlackout:
		for v := range n {
			s.restart(v)
		}
	}
	if k >= doMarker {
		s.restarts++
	}
	if x.good || !query {
		x.ever = max(x.ever, x.promise)
	}
	if x.echoEp < x.promise {
		x.echo, x.echoEp, x.echoIdx = none, 0, 0
	}
	s.countersign(w)
}

// sound reports whether a replay gives this header and all before it.
func (s *state) sound(h uint8) bool {
	for ; h != 0; h = s.h[h].parent {
		if s.h[h].wrong {
			return false
		}
	}
	return true
}

// broken names the property that s violates. With no fault it also checks the lemmas behind S1, which fail
// sooner than S1 does and so see past the bounds.
func (s *state) broken(s2 bool) (why string) {
	for i := uint8(1); i < s.nh; i++ {
		for j := uint8(1); j < i; j++ {
			if s.extends(i, j) {
				continue
			}
			if s.h[i].cert != 0 && s.h[j].cert != 0 {
				return fmt.Sprintf("S1: h%d and h%d are both certified", j, i)
			}
			if !faulty && s.h[i].ep == s.h[j].ep && s.chosen(i) && s.chosen(j) && s.sound(i) && s.sound(j) {
				return "lemma: two chosen chains in one epoch"
			}
		}
	}
	for i := uint8(1); i < s.nh && !off.dropbare; i++ {
		if h, p := &s.h[i], &s.h[s.h[i].parent]; h.cert != 0 && h.newView && p.unsigned {
			return fmt.Sprintf("S3: certified h%d follows h%d, whose signed header is on no disk", i, h.parent)
		}
	}
	for w := 0; w < n && !faulty; w++ {
		if x := &s.w[w]; !x.damaged && x.promise < x.ever {
			return "lemma: an undamaged witness forgot a promise"
		}
	}
	for ep := uint8(2); int(ep) <= maxEpoch && (s2 || !faulty); ep++ {
		var buf [32]uint64
		sets := buf[:0]
		s.quorums(ep, func(set uint64, _ uint8) {
			for _, other := range sets {
				if other&set == 0 { // each view change names one leader, so disjoint sets can name two
					why = fmt.Sprintf("S2: two leaders can open epoch %d", ep)
				}
			}
			sets = append(sets, set)
			tip := uint8(bits.TrailingZeros16(s.highest(set)))
			for i := uint8(1); i < s.nh && !faulty; i++ {
				if c := s.h[i].cert; c != 0 && c < ep && !s.extends(tip, i) {
					why = "lemma: a possible new-view batch drops a certified batch"
				}
			}
		})
	}
	return
}

// stuck checks L: any f+1 witnesses in good standing, alone, or all witnesses in any standing, can certify a
// new batch and end in good standing. It plays one fair schedule through the guards, using no old message.
func (s *state) stuck() string {
	var good uint8
	for w := range n {
		if s.w[w].good {
			good |= 1 << w
		}
	}
	for up := uint8(1); up < 1<<n; up++ {
		if count(up) == f+1 && up&^good == 0 || count(up) == n && good != up && !query && !*noAll {
			if t := *s; !t.progress(up) {
				return fmt.Sprintf("L: witnesses %05b cannot certify", up)
			}
		}
	}
	return ""
}

func (s *state) progress(up uint8) bool {
	var buf [capN]int
	ws, top := buf[:0], uint8(0)
	for w := range n {
		if up>>w&1 == 1 {
			ws, top = append(ws, w), max(top, s.w[w].promise)
		}
	}
	preVotes := 0
	for _, w := range ws {
		if s.w[w].promise < top && !off.nojump {
			s.apply(act(doViewChange, w, top, 0, 0))
		}
		if s.w[w].promise == top && (!off.openedprevote || s.h[s.w[w].tip].ep == top) {
			preVotes++
		}
	}
	if preVotes <= f {
		return false
	}
	s.ns = 0
	for _, w := range ws {
		s.apply(act(doViewChange, w, top+1, 0, 0))
	}
	h := uint8(none)
	s.quorums(top+1, func(set uint64, fresh uint8) {
		if bits.OnesCount64(set) == len(ws) {
			h = s.nh
			s.h[h] = s.child(uint8(bits.TrailingZeros16(s.highest(set))), top+1, true, fresh)
		}
	})
	for round := 0; round < 2 && h != none; round++ {
		if round == 1 {
			s.h[s.nh] = s.child(h, top+1, false, 0)
			h = s.nh
		}
		s.nh++
		for _, w := range ws {
			if !s.mayEcho(w, &s.h[h]) {
				return false
			}
			s.apply(act(doEcho, w, h, 0, 0))
		}
		for _, w := range ws {
			for !s.extends(h, s.w[w].tip) && s.mayUndo(w) {
				s.apply(act(doUndo, w, 0, 0, 0))
			}
			for i := uint8(1); i <= h; i++ {
				if s.extends(h, i) && s.mayStore(w, i) {
					s.apply(act(doStore, w, i, 0, 0))
				}
			}
			if !s.w[w].good {
				return false
			}
		}
	}
	return h != none && s.h[h].cert != 0
}

func (s *state) describe(do action) string {
	k, w, a, b, c := do.parts()
	who := string(rune('A' + w))
	switch k {
	case doViewChange:
		return fmt.Sprintf("%s promises %d (tip h%d, good %v)", who, a, s.w[w].tip, s.w[w].good)
	case doOpen:
		return fmt.Sprintf("%s echoes h%d = new-view batch %d on h%d (fresh %03b)", who, s.nh, b, a, c)
	case doBatch:
		return fmt.Sprintf("%s echoes h%d = batch on h%d", who, s.nh, a)
	case doTwin:
		return fmt.Sprintf("the leader signs h%d for the proposal of h%d", s.nh, a)
	case doEcho:
		return fmt.Sprintf("%s echoes h%d", who, a)
	case doStore:
		return fmt.Sprintf("%s stores h%d", who, a)
	case doUndo:
		return fmt.Sprintf("%s undoes h%d", who, s.w[w].tip)
	case doAnswer:
		return fmt.Sprintf("%c answers %s: %d", 'A'+a, who, s.w[a].promise)
	case doMarker:
		return who + " restarts on its marker"
	case doStop:
		return who + " stops, and resumes above its last echo"
	case doRestart:
		return who + " restarts, disk intact"
	case doWipe:
		return who + " restarts, disk lost"
	}
	return "all restart"
}
