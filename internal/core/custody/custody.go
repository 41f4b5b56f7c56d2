// Package custody is a witness's keeping of evidence. It takes pieces in, counts
// who stands convicted, saves the pieces and spreads them to other witnesses.
package custody

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/anyformat"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Clients' pieces and headers are checked this many at a time, and sent again if passed over.
// A key with none under way always gets a turn, so that no set of keys can shut out another.
const (
	maxClientJobs = 12
	maxKeyJobs    = 4
)

// View is what a Keeper reads of its witness.
type View interface {
	// Now is the time that the witness has spent awake.
	Now() time.Duration
	// Epoch is the latest that it or a peer has promised.
	Epoch() wire.Epoch
	// Peer returns the run of the shard's nth witness, and whether that is another one and up.
	Peer(n int) (run wire.Run, up bool)
}

// Config says whose Keeper it is.
type Config struct {
	File  *cluster.File
	Shard uint16
	Store core.EvidenceStore
}

// Keeper holds one witness's evidence for one shard. It runs in the witness's turn.
type Keeper struct {
	Config
	view      View
	env       core.Env
	convicted func(*evidence.Verdict)

	kept     []*piece // oldest first
	bySlot   map[string]*piece
	dossiers map[string]*dossier // by ID
	pools    map[poolKey]*pool
	agreed   map[evidence.Accusation]uint16 // the witnesses that have signed each finding
	checking map[core.Peer]bool

	assemblies  Assemblies
	void        headerList // as loaded
	headerLists [][]byte   // in the store

	disk   disk
	spread []handover // by peer
	abroad []export   // by coordinator
}

type piece struct {
	*evidence.Verdict
	hash    sig.Hash
	stored  bool   // it is in the store, or on its way there
	saved   bool   // durably
	settled func() // tells its sender so
}

func without(pieces []*piece, p *piece) []*piece {
	return slices.DeleteFunc(pieces, func(other *piece) bool { return other == p })
}

// Load reads the disk, and blocks. Convicted is given each piece that makes the case
// against a coordinator: now those on the disk, so a restart pardons nobody, and later the new.
func Load(cfg Config, view View, convicted func(*evidence.Verdict)) (*Keeper, error) {
	k := &Keeper{
		Config: cfg, view: view, convicted: convicted,
		bySlot: map[string]*piece{}, dossiers: map[string]*dossier{}, pools: map[poolKey]*pool{},
		agreed: map[evidence.Accusation]uint16{}, checking: map[core.Peer]bool{}, assemblies: Assemblies{},
		spread: make([]handover, len(cfg.File.Shards[cfg.Shard].Witnesses)), abroad: make([]export, len(cfg.File.Coordinators)),
	}
	pieces, err := cfg.Store.Evidence()
	if err != nil {
		return nil, fmt.Errorf("evidence: %w", err)
	}
	var pools []*pool
	for _, encoded := range pieces {
		if k.loadHeaders(encoded) {
			continue
		}
		v, err := anyformat.CheckEvidence(cfg.File, encoded)
		if err != nil {
			continue // it is about nodes that have left the cluster file, and stays on disk, unlisted
		}
		v.Seen = cfg.Store.EvidenceSaved(encoded).UTC()
		p := &piece{Verdict: v, hash: hash(v), stored: true, saved: true}
		if k.bySlot[v.Slot()] != nil {
			k.disk.remove(p)
			continue
		}
		pool, deposes := k.shelve(p)
		pools = append(pools, pool)
		if deposes {
			convicted(v)
		}
		k.list(p)
	}
	// Only now, when each finding has all its testimonies. A crash may have put off deletions.
	for _, pool := range pools {
		k.trim(pool)
	}
	return k, nil
}

func hash(v *evidence.Verdict) sig.Hash { return (&wire.Evidence{Piece: v.Piece}).Hash() }

// Attach gives the keeper its place in a running core.
func (k *Keeper) Attach(env core.Env) { k.env = env }

// Keep takes a piece that the witness has made itself.
func (k *Keeper) Keep(v *evidence.Verdict) { k.take(v, func() {}) }

// Testified reports whether the shard's nth witness is known to have signed a finding.
func (k *Keeper) Testified(accusation evidence.Accusation, n int) bool {
	return k.agreed[accusation]&(1<<n) != 0
}

// Piece returns the bytes of the piece in a slot, or nil.
func (k *Keeper) Piece(slot string) []byte {
	if p := k.bySlot[slot]; p != nil {
		return p.Piece
	}
	return nil
}

// List returns what is kept, oldest first.
func (k *Keeper) List() []*evidence.Verdict {
	verdicts := make([]*evidence.Verdict, len(k.kept))
	for i, p := range k.kept {
		verdicts[i] = p.Verdict
	}
	return verdicts
}

// take acts on a piece that has verified, and saves and spreads it unless all that is kept
// is worth more. It calls settled once the sender has no more need to repeat it.
func (k *Keeper) take(v *evidence.Verdict, settled func()) {
	if held := k.bySlot[v.Slot()]; held != nil {
		// The first may have come before its epoch began.
		if k.dossiers[v.ID].share.deposes {
			k.convicted(v)
		}
		if held.saved {
			settled()
		}
		return
	}
	p := &piece{Verdict: v, settled: settled}
	pool, deposes := k.shelve(p)
	if deposes {
		k.convicted(v)
	}
	k.trim(pool)
	if k.dossiers[v.ID] == nil {
		settled()
		return
	}
	v.Seen = time.Unix(0, k.env.Wall()).UTC()
	k.env.Log().Warn("evidence", "kind", v.Kind, "id", v.ID, "signers", v.Signers, "shows", v.Summary)
	p.hash = hash(v)
	k.list(p)
	k.disk.add(p)
	for n := range k.spread {
		k.spread[n].add(p)
	}
}

func (k *Keeper) list(p *piece) {
	k.kept, k.bySlot[p.Slot()] = append(k.kept, p), p
	k.export(p)
}

// drop forgets a piece that has lost its room.
func (k *Keeper) drop(p *piece) {
	if k.bySlot[p.Slot()] != p {
		return // it never had any
	}
	delete(k.bySlot, p.Slot())
	k.kept = without(k.kept, p)
	k.disk.remove(p)
	for n := range k.spread {
		k.spread[n].owed = without(k.spread[n].owed, p)
	}
}

// Step brings the disk up to date, and offers peers and other shards what they may lack.
func (k *Keeper) Step() {
	k.flush()
	k.offer()
	k.assemblies.DropStalled(len(k.File.Shards[k.Shard].Witnesses), k.view.Now())
}

// Beside runs one job at a time for each peer. Clients get one for each key, and few more together.
func (k *Keeper) Beside(from core.Peer, work, done func()) {
	checking, sameKey := k.checking, 0
	for other := range checking {
		if other.Key == from.Key {
			sameKey++
		}
	}
	if checking[from] || from.Role.IsClient() && sameKey > 0 && (len(checking) >= maxClientJobs || sameKey >= maxKeyJobs) {
		return
	}
	checking[from] = true
	k.env.Go(work, func() {
		delete(checking, from)
		done()
	})
}

// Receive takes any message that moves a piece.
func (k *Keeper) Receive(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Custody:
		k.ReceiveCustody(from, m)
	case *wire.Evidence:
		k.ReceivePiece(from, m)
	case *wire.Portion:
		k.ReceivePortion(from, m)
	case *wire.FetchPortion:
		if from.Role == cluster.Witness {
			k.ServePortion(from.N, m)
		}
	}
}

var errMisdirected = errors.New("it is not for this witness to keep")

// ReceivePiece checks a piece from a peer, another shard or a client, and keeps it.
func (k *Keeper) ReceivePiece(from core.Peer, m *wire.Evidence) {
	var v *evidence.Verdict
	var err error
	answer := &wire.Custody{Step: wire.Settled}
	k.Beside(from, func() {
		answer.Piece = m.Hash()
		v, err = anyformat.CheckEvidence(k.File, m.Piece)
	}, func() {
		settled := func() {
			if from.Role != core.Abroad { // that link is one-way
				k.env.Send(from, answer)
			}
		}
		if err == nil && v.Kind != evidence.KindProof &&
			(v.Kind == evidence.KindOvertaking || v.Shard != k.Shard || len(v.Signers) > 1 || from.Role.IsClient() && v.Epoch > k.view.Epoch()) {
			err = errMisdirected
		}
		if err != nil {
			k.env.Log().Debug("refused evidence", "from", from.Role, "err", err)
			settled()
			return
		}
		k.take(v, settled)
	})
}
