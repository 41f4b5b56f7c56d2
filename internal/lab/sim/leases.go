package sim

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Clocks run up to this much faster or slower than true time, so within 1% of each other.
const maxDrift = 0.005

// leases holds each side of a lease to its own half of the bargain, so that an
// error shows even when the other side's margin would have hidden it.
type leases struct {
	sent    map[frameID]time.Duration // when its client made each frame
	length  map[wire.SessionID]time.Duration
	renewed map[frameID]uint64 // the last renewal sent to a session, under frame 0
	logged  map[frameID]uint64 // likewise, with forged ones, since notices name those
	noticed map[inSet]uint     // which witnesses have given notice of the silence after a frame
	// generations is by certified part, whose number stands in for the frame's.
	generations map[frameID]uint32
	// pleaded is when each plea left, with its Asked as the number.
	pleaded map[frameID]time.Duration
	// respites is when the latest plea left that each witness has granted, under frame 0.
	respites map[inSet][cluster.MaxWitnesses]time.Duration
}

type frameID struct {
	shard   uint16
	session wire.SessionID
	number  uint64
}

// inSet keeps the notices and respites of each set apart, since they count only there.
type inSet struct {
	frameID
	set uint32
}

func (r *run) watchLeases() {
	l := &r.leases
	l.sent, l.length, l.renewed = map[frameID]time.Duration{}, map[wire.SessionID]time.Duration{}, map[frameID]uint64{}
	l.logged, l.noticed, l.generations = map[frameID]uint64{}, map[inSet]uint{}, map[frameID]uint32{}
	l.pleaded, l.respites = map[frameID]time.Duration{}, map[inSet][cluster.MaxWitnesses]time.Duration{}
	note := func(f *wire.Frame) {
		if id := (frameID{f.Shard, f.Session, f.Number}); l.sent[id] == 0 {
			l.sent[id] = r.now
		}
		if f.Start != nil {
			l.length[f.Session] = f.Start.Lease
		}
	}
	// Both sides count from when a frame was made, which can be long before it finds a route.
	r.stepped = func(turned *loop) {
		if s, ok := turned.core.(*session.Session); ok {
			for id := (frameID{s.Shard, s.Current(), s.Framed()}); id.number > 0 && l.sent[id] == 0; id.number-- {
				l.sent[id] = r.now
			}
		}
	}
	r.Tap(func(p *Packet) {
		if p.From.isGateway() {
			return // it holds no lock, and only repeats what others have sent
		}
		switch m := p.Message.(type) {
		case *wire.Frame:
			note(m)
		case *wire.Relay: // the first sign of a frame, if the leader could not be dialled
			for i := range m.Frames {
				note(&m.Frames[i])
			}
		case *wire.Plea:
			l.pleaded[frameID{p.Shard, m.Session, uint64(m.Asked)}] = r.now
		case *wire.Bulk:
			for _, d := range m.Deliveries {
				r.delivered(p, d)
			}
		case *wire.Respite:
			set, n := seatOf(p)
			id := inSet{frameID{p.Shard, m.Session, 0}, set}
			all := l.respites[id]
			all[n] = max(all[n], l.pleaded[frameID{p.Shard, m.Session, uint64(m.Asked)}])
			l.respites[id] = all
		case *wire.Delivery:
			r.delivered(p, m)
		case *wire.Notice:
			if p.From.isWitness() {
				r.noticed(p, m)
			}
		}
	})
	var sample func()
	sample = func() {
		r.sampleHolders()
		r.After(20*time.Millisecond, sample)
	}
	sample()
}

// seatOf returns the set of the witness that sends a packet, and its position there.
func seatOf(p *Packet) (set uint32, n int) {
	var f *cluster.File
	if w := p.From.Witness(p.Shard); w != nil {
		f = w.File
	} else { // it gives respites on the way to its seat
		f = p.From.Members(p.Shard).File()
	}
	return f.Set(), f.Shards[p.Shard].Witness(p.From.key())
}

func (r *run) noticed(p *Packet, m *wire.Notice) {
	set, n := seatOf(p)
	l := &r.leases
	for _, s := range m.Silent {
		id := frameID{p.Shard, s.Session, s.Renewed}
		l.noticed[inSet{id, set}] |= 1 << n
		if silence := r.now - l.sent[id]; float64(silence) < float64(l.length[s.Session])/(1-maxDrift) {
			r.Failf("lease: %s gave notice of session %v only %v after its frame %d", p.From, s.Session, silence, s.Renewed)
		}
		asked := l.respites[inSet{frameID{p.Shard, s.Session, 0}, set}][n]
		if asked != 0 && float64(r.now-asked) < float64(wire.RespiteFor(l.length[s.Session]))/(1-maxDrift) {
			r.Failf("lease: %s gave notice of session %v only %v after a plea that it had granted", p.From, s.Session, r.now-asked)
		}
	}
}

func (r *run) delivered(p *Packet, m *wire.Delivery) {
	l := &r.leases
	if len(m.Certificate.Signers) == 0 || p.From.Load != nil && !r.genuine(p.Shard, m) {
		return
	}
	file := r.FileOf(p.Shard).At(m.Header.Epoch)
	quorum := file.Shards[p.Shard].Quorum()
	for _, b := range m.Parts {
		part, err := wire.ParsePart(b)
		if err != nil {
			r.Failf("%s sent a part that does not parse: %w", p.From, err)
			return
		}
		id := func(n uint64) frameID { return frameID{p.Shard, part.Session, n} }
		l.logged[id(0)], l.generations[id(part.Seq)] = max(l.logged[id(0)], part.Renewed), part.Generation
		if l.sent[id(part.Renewed)] != 0 { // no holder counts from a frame that its gateway has forged
			l.renewed[id(0)] = max(l.renewed[id(0)], part.Renewed)
		}
		// A part that one witness delivers may yet be undone.
		if len(m.Certificate.Signers) < quorum {
			delete(l.generations, id(part.Seq))
		} else if before, ok := l.generations[id(part.Seq-1)]; ok && part.Generation > before {
			r.counts["expiries"]++
			if !slices.ContainsFunc(slices.Collect(file.Line), func(f *cluster.File) bool { return r.mayExpire(id(part.Renewed), f) }) {
				r.Failf("lease: session %v expired with too few notices of the silence after frame %d", part.Session, part.Renewed)
			}
		}
	}
}

// mayExpire reports whether a majority of one file's witnesses have given notice of the silence after a frame.
func (r *run) mayExpire(renewal frameID, f *cluster.File) bool {
	return bits.OnesCount(r.leases.noticed[inSet{renewal, f.Set()}]) >= f.Shards[renewal.shard].Quorum()
}

// genuine reports whether a cheat's delivery shows what the shard has certified.
func (r *run) genuine(shard uint16, m *wire.Delivery) bool {
	_, err := verify.Delivery(m)
	return err == nil && r.IsCertified(shard, m.Header.Position(r.File.ID))
}

// checkTrust is for a job that relies on its grant: a tenth of the lease must be left.
func (r *run) checkTrust(j *job) {
	for _, claim := range j.Request.Op.Claims {
		r.checkTrustIn(j, r.File.ShardOf(claim.Name))
	}
}

func (r *run) checkTrustIn(j *job, shard uint16) {
	id := frameID{shard, j.client.Session(shard).Current(), 0}
	id.number = r.leases.renewed[id]
	if age := r.now - r.leases.sent[id]; float64(age) > 0.9*float64(j.client.Lease)/(1-maxDrift) && !r.respited(id, j.client.Lease) {
		r.Failf("lease: %v is trusted %v after frame %d, its last renewal", &j.Job, age, id.number)
	}
}

// respited reports whether f+1 witnesses of one set have given no notice of the silence after a frame, and have promised to give none for a tenth of the lease.
func (r *run) respited(renewal frameID, lease time.Duration) bool {
	session := frameID{renewal.shard, renewal.session, 0}
	logged := frameID{renewal.shard, renewal.session, r.leases.logged[session]}
	for f := range r.FileOf(renewal.shard).Line {
		if r.mayExpire(renewal, f) || r.mayExpire(logged, f) {
			return false // whatever an earlier set has promised
		}
		n, noticed := 0, r.leases.noticed[inSet{renewal, f.Set()}]|r.leases.noticed[inSet{logged, f.Set()}]
		for w, last := range r.leases.respites[inSet{session, f.Set()}] {
			if last != 0 && noticed>>w&1 == 0 && float64(r.now-last) <= float64(wire.RespiteFor(lease)-lease/10)/(1-maxDrift) {
				n++
			}
		}
		if n >= f.Shards[renewal.shard].Quorum() {
			return true
		}
	}
	return false
}
