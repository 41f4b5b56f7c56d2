package custody

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file decides what is kept. A coordinator can cause any amount of evidence against
// itself, and a key can sign any, so a full pool makes room and never closes.

const (
	convictingRoom = 32 << 20  // for the proofs, or the findings, against one coordinator
	recordingRoom  = 128 << 20 // for all pieces of a kind that deposes nobody
	// A piece counts as at least this large, so that one limit bounds both bytes and files.
	leastSize = 64 << 10
)

// pool is room that dossiers compete for.
type pool struct {
	room, size int
	dossiers   []*dossier // in order of arrival
	shares     map[shareKey]*share
}

type poolKey struct {
	kind    evidence.Kind
	accused sig.PublicKey // if the kind convicts
}

// share is dossiers of one sort. The largest in a pool gives way, so no sort crowds out another.
type share struct {
	shareKey
	size, dossiers int
}

type shareKey struct {
	charge  evidence.Charge
	deposes bool
	signer  string // if the kind does not convict
}

// dossier is the pieces with one ID: a finding's testimonies, or else a single piece. They stay or go together.
type dossier struct {
	evidence.Accusation
	pieces []*piece
	size   int
	share  *share
}

// shelve adds a piece, even to a full pool. It returns that, and whether the piece's dossier now deposes.
func (k *Keeper) shelve(p *piece) (_ *pool, deposes bool) {
	where, room, sort := poolKey{kind: p.Kind}, recordingRoom, shareKey{charge: p.Charge, deposes: p.Deposes}
	if p.Kind.Convicts() {
		where.accused, room = p.Accused, convictingRoom
	} else {
		sort.signer = p.Signers[0]
	}
	if finding, ok := p.Exhibit.(*evidence.Finding); ok {
		for _, t := range finding.Testimonies {
			k.agreed[p.Accusation] |= 1 << t.Witness
		}
		sort.deposes = bits.OnesCount16(k.agreed[p.Accusation]) >= k.File.At(p.Epoch).Shards[k.Shard].Quorum()
	}
	if k.pools[where] == nil {
		k.pools[where] = &pool{room: room, shares: map[shareKey]*share{}}
	}
	pool, a := k.pools[where], k.dossiers[p.ID]
	if a == nil {
		a = &dossier{Accusation: p.Accusation}
		k.dossiers[p.ID], pool.dossiers = a, append(pool.dossiers, a)
	} else {
		pool.leave(a)
	}
	a.pieces, a.size = append(a.pieces, p), a.size+max(len(p.Piece), leastSize)
	pool.join(a, sort)
	return pool, sort.deposes
}

func (p *pool) join(a *dossier, sort shareKey) {
	if p.shares[sort] == nil {
		p.shares[sort] = &share{shareKey: sort}
	}
	a.share = p.shares[sort]
	a.share.dossiers++
	a.share.size, p.size = a.share.size+a.size, p.size+a.size
}

func (p *pool) leave(a *dossier) {
	a.share.dossiers--
	a.share.size, p.size = a.share.size-a.size, p.size-a.size
	if a.share.size == 0 {
		delete(p.shares, a.share.shareKey)
	}
}

// trim drops dossiers until the pool fits, or has only those that must stay.
func (k *Keeper) trim(pool *pool) {
	for pool.size > pool.room {
		i := k.leastWanted(pool)
		if i < 0 {
			return
		}
		a := pool.dossiers[i]
		pool.dossiers = slices.Delete(pool.dossiers, i, i+1)
		pool.leave(a)
		delete(k.dossiers, a.pieces[0].ID)
		delete(k.agreed, a.Accusation)
		for _, p := range a.pieces {
			k.drop(p)
		}
	}
}

// leastWanted returns the position of the stalest dossier in the largest share, or -1.
// Only a tie goes by arrival, against the later. If newcomers always won, witnesses
// could hand the same pieces round for ever, and a cheat could keep their disks busy.
func (k *Keeper) leastWanted(pool *pool) int {
	found, present := -1, k.view.Epoch()
	var size int
	var staleness wire.Epoch
	met := map[*share]bool{}
	for i, a := range pool.dossiers {
		// The first conviction on a charge stays, or a cheat could bury the lie that it was caught in.
		// So does one more, or it could fill the pool with first ones beforehand.
		first := !met[a.share]
		if met[a.share] = true; a.share.size < size || a.share.deposes && (first || a.share.dossiers <= 2) {
			continue
		}
		if s := k.staleness(a, present); a.share.size > size || s >= staleness {
			found, size, staleness = i, a.share.size, s
		}
	}
	return found
}

// staleness is how many epochs lie between a dossier and the present. A peer's testimony
// can be a little ahead. A proof that is ahead names an epoch which the accused has made up.
func (k *Keeper) staleness(a *dossier, present wire.Epoch) wire.Epoch {
	if a.Shard != k.Shard || a.Epoch > present && a.Charge.Kind() == evidence.KindProof {
		return math.MaxUint64
	}
	return max(a.Epoch, present) - min(a.Epoch, present)
}
