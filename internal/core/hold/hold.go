// Package hold is a witness's one rule against a leader that holds writes back.
// Clients relay their writes, and the witness opens an offer for each, which it sends to the leader
// unless a batch soon brings the write. It countersigns no batch that came more than the tolerance
// after the relay of an offer which is still open. A leader that sits on a write thus stalls all its replies.
//
// The rule can delay a countersignature or an echo, have a delay record signed and ask for
// an epoch. It cannot cause a countersignature or a promise, so no mistake here can cost safety.
//
// The witness signs the delay record held-write once writes have been overtaken for a tenth of the time
// and 200 ms more. If a later batch shows that the leader had the offer, it does so at once, and asks for the
// next epoch. After a second it signs withheld-frame and asks likewise. It treats an expiry, an owner's order,
// another shard's outcome and notices of a full shard in that last way.
// A new epoch gives its leader a new second, but wipes out no record: see arrears.go.
//
// A witness's open offers take at most its share of 512 KiB, and keys take turns, so each key that
// floods delays the others by a round. A frame larger than that share goes beside it, one at a time.
// A worker's holds batches whatever it asks for, since its session's later writes wait behind it.
// So does a knock: the empty frame with which a session that may have no room, or be forgotten, goes before its writes.
package hold

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/clearance"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Patience is how long a leader may ignore what it owes before a witness gives up on it.
const Patience = time.Second

// Witness is all that the rule can see of its witness, and do through it.
type Witness interface {
	// Now is the time that it has spent awake.
	Now() time.Duration
	Wall() int64
	// Offer sends frames to the leader.
	Offer(m *wire.Offers)
	// Detour has the other witnesses send them.
	Detour(m *wire.Offers)
	// Backlogged reports whether earlier messages to the leader have yet to leave.
	Backlogged() bool
	// CutOff reports whether the log grows though the leader is not heard. Offers then take the detour too.
	CutOff() bool
	// Horizon returns the nth witness's last Status.Horizon, and whether it is up and in good standing.
	Horizon(n int) (horizon int64, votes bool)
	// Inquire sends m to the nth witness, unless that is this one.
	Inquire(n int, m *wire.Inquiry)
	// Record signs and keeps a delay record against the leader. The offer may be nil.
	Record(charge evidence.Charge, particulars evidence.Particulars, offer *evidence.Offer)
	// Confirm tells a client that the log has its frames.
	Confirm(client core.Peer, m *wire.Stamped)
	Hangup(client core.Peer)
	// Go is that of core.Env.
	Go(work, done func())
}

// Rule runs in its witness's turn. Only Look reads the ledger.
type Rule struct {
	witness Witness
	file    *cluster.File
	shard   uint16
	me      int

	relays
	offers
	line    line
	behind  behind
	records records
	habits  map[sig.PublicKey]habit // by coordinator
	reach   reach

	tip, countersigned uint64
	held               float64       // see Held
	came               time.Duration // the latest time at which a batch came that is to be countersigned
	excused            time.Duration // the last call of Excuse
	// doubt is set when the log has changed, or a later batch has come, since the last Look.
	doubt      bool
	inspecting bool // see inspect
}

// New returns the rule of a shard's nth witness.
func New(file *cluster.File, shard uint16, n int, w Witness) *Rule {
	return &Rule{
		witness: w, file: file, shard: shard, me: n, habits: map[sig.PublicKey]habit{},
		relays: relays{
			sessions: map[wire.SessionID][]*session{}, byLink: map[int]*session{}, byPrint: map[wire.Fingerprint]*relay{},
			keys: map[sig.PublicKey]*key{}, forgers: map[sig.PublicKey]bool{}, Room: int(core.Ample.Frames),
		},
		line:   line{byRecord: map[string][]*listing{}},
		behind: behind{gate: clearance.New(len(file.Shards[shard].Witnesses), file.Shards[shard].Quorum())},
		offers: offers{share: wire.OfferBytes / len(file.Shards[shard].Witnesses)},
	}
}

// Holds reports whether a batch that came at this time must wait for its countersignature. A large
// frame spares a new-view batch, since the leader may take no such frame until that is certified.
func (r *Rule) Holds(came time.Duration, newView bool) bool {
	r.noteCame(came)
	for _, o := range r.open {
		if came-o.first <= r.file.Tolerance {
			break
		}
		// Whatever keeps a worker's frame from being offered holds too, or junk could shield a leader from it.
		inTheWay := r.workers > 0
		if r.large(o) {
			if newView {
				continue
			}
			inTheWay = r.largeWriteWaits()
		}
		if o.open && (o.holds || !o.checked || inTheWay) {
			return true
		}
	}
	return !newView && r.behind.heldFrom != 0 && came-r.behind.heldFrom > r.file.Tolerance
}

// noteCame has the next Look check the offers that a batch is late for.
func (r *Rule) noteCame(came time.Duration) {
	if came > r.came {
		r.came, r.doubt = came, true
	}
}

// largeWriteWaits reports whether a worker's large frame waits for its turn behind another.
func (r *Rule) largeWriteWaits() bool {
	return slices.ContainsFunc(r.bulky, func(s *session) bool { return s.mayWrite })
}

// Countersigned is given each batch as its countersignature leaves, and whether that was held.
func (r *Rule) Countersigned(index uint64, held bool) {
	const span = 256
	r.countersigned = max(r.countersigned, index)
	r.held -= r.held / span
	if held {
		r.held += 1.0 / span
	}
}

// Held is the share of the last few hundred countersignatures that were held.
func (r *Rule) Held() float64 { return r.held }

// Stored is given each batch that enters the log, and when it came: zero if the leader has sent nothing of it.
func (r *Rule) Stored(b *replica.Batch, came time.Duration, result *ledger.Result) {
	r.tip, r.came, r.doubt = b.Position.Index, max(r.came, came), true
	r.noteSound(b.Parsed.Frames)
	for i := range result.Parts {
		p := &result.Parts[i]
		r.reach.count(p, r.sessions[p.Session])
		for _, s := range r.sessions[p.Session] {
			r.advance(s, &p.Stamp, p.Dropped || p.Barred)
		}
	}
	r.sweep()
	r.reached()
	r.passed(b, came, result)
	if settles := b.Parsed.Settles; settles != nil {
		r.settle(settles.Position.Index)
		r.detour(settles.Position.Index)
	}
}

// Undone says that the log has lost batches, or been replaced. Every offer opens
// again with its first time, until Look finds that the log still has its frame.
func (r *Rule) Undone() {
	for _, o := range r.stamped {
		o.stampedIn, o.sound = 0, false
		r.offer(o, r.witness.Now())
	}
	r.stamped = nil
	r.waitBehindLarge()
	r.forgetBrought()
	for _, namesakes := range r.sessions {
		for _, s := range namesakes {
			s.placed, s.stamped = false, 0
		}
	}
	for _, o := range r.open {
		r.unplaced = append(r.unplaced, o.session)
	}
	r.Resend() // the leader skips later frames without these
}

// Opened says that an epoch has a leader, which is given every open offer. An offer
// holds batches from its first time on, but can cost this leader its epoch only from now.
func (r *Rule) Opened() {
	for _, o := range r.open {
		r.handOn(o)
		r.owe(o)
	}
	r.records, r.countersigned, r.reach.census = records{}, 0, nil
	r.forgetBrought()
	r.Resend()
}

// Excuse is for an outage of the witnesses. All that is open counts against leaders only from now, but still holds batches.
func (r *Rule) Excuse() {
	for _, o := range r.open {
		r.owe(o)
		o.arrears = arrears{}
	}
	r.reach.census, r.excused = nil, r.witness.Now()
}

// Look does all that needs the ledger. That is once for a link's session, and otherwise only
// for offers that are late, so a usual relay costs no read and no check of its signature.
func (r *Rule) Look(l *ledger.Ledger) {
	r.tip = l.Tip().Index
	for _, s := range r.unplaced {
		if !s.placed {
			r.place(s, l)
		}
	}
	clear(r.unplaced)
	r.unplaced = r.unplaced[:0]
	late := 0
	for r.doubt && late < len(r.open) && r.came-r.open[late].first > r.file.Tolerance {
		late++
	}
	r.checkTogether(r.open[:late])
	for _, o := range r.open[:late] {
		if o.open {
			r.check(o, l)
		}
	}
	r.doubt = false
	r.sweep()
}

// checkTogether does for many offers what genuine would do for each, in half the time.
func (r *Rule) checkTogether(offers []*relay) {
	var due []*relay
	var frames []wire.Frame
	for _, o := range offers {
		if o.open && !o.genuine && !r.closing(o) {
			due, frames = append(due, o), append(frames, o.Frame)
		}
	}
	if len(due) < 2 {
		return
	}
	for i, valid := range verify.OuterFrames(r.file, r.shard, frames) {
		due[i].genuine = valid
	}
}

func (r *Rule) place(s *session, l *ledger.Ledger) {
	stamp := l.Stamp(s.id)
	s.tight = s.tight || stamp.Frame == 0 && l.Tight(s.opener.Key)
	if first := s.at(1); s.tight && first != nil && l.Fit(&first.Frame) == ledger.Crowded {
		s.crowded = true
	}
	r.advance(s, &stamp, barred(s, l))
}

func barred(s *session, l *ledger.Ledger) bool {
	holder, _ := l.Holder(s.id)
	return holder.Barred || l.Revoked(s.opener.Key)
}

// check closes a late offer if no leader could stamp it, or any key could stall the shard.
func (r *Rule) check(o *relay, l *ledger.Ledger) {
	s := o.session
	tight := s.stamped == 0 && (s.tight || l.Tight(s.opener.Key))
	if barred(s, l) || l.Fit(&s.frames[s.find(s.stamped+1)].Frame) != ledger.Next {
		r.refuse(s)
	} else if (r.closing(o) || r.signed(o)) && !o.checked {
		o.checked = true
		o.knock = len(o.Ops) == 0 && o.Number == s.stamped+1 && (tight || l.Resting(s.id))
		o.holds = s.mayWrite && (o.knock || r.large(o) || o.ofGateway() || o.Number <= s.confirm || writesOf(&o.Frame).any())
	}
	// A session that fits now may have had no room in a batch that passed it. Room comes back once a second, which is too seldom for a habit.
	o.excused = o.excused || tight || o.knock
	if s.stamped == 0 && s.crowded {
		o.holds = false
	}
}

// closing reports whether a batch that has come is about to close an offer, whose signature then matters only for blame.
// In a crowd most late offers are such, and checking them in the witness's turn would make the next ones late too.
func (r *Rule) closing(o *relay) bool {
	return o.Number <= o.session.brought && r.witness.Now()-o.first < resendAfter
}

// genuine checks a frame's signature. It must precede any blame.
func (r *Rule) genuine(o *relay) bool {
	o.genuine = o.genuine || verify.OuterFrames(r.file, r.shard, []wire.Frame{o.Frame})[0]
	return o.genuine
}

// signed is genuine, and drops the link's relays if that is false.
func (r *Rule) signed(o *relay) bool {
	valid := r.genuine(o)
	if !valid {
		r.forged(o.session)
	}
	return valid
}

func (r *Rule) forged(s *session) {
	r.forgers[s.opener.Key] = true
	r.refuse(s)
	if s.linked {
		r.witness.Hangup(s.client)
		r.Leave(s.client)
	}
}
