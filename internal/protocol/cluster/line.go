package cluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// A cluster's files form one line, in which each includes the one that it replaces.
// Each file brings a set of witnesses, even if they are the same as before.

// Epoch numbers the terms in which one coordinator process leads a shard. The low 32 bits count, and the high ones are its Set.
type Epoch uint64

// Set names the file by which the epoch's batches are judged: see File.Set.
func (e Epoch) Set() uint32 { return uint32(e >> 32) }

// FirstEpoch is the epoch that a set promises as it takes over. No batch has it.
func FirstEpoch(set uint32) Epoch { return Epoch(set) << 32 }

// Set is the file's version, or zero for a cluster's first file. An older release
// signed that one again for each new coordinator or tolerance, so it can have any version.
func (f *File) Set() uint32 {
	if f.Previous == nil {
		return 0
	}
	return f.Version
}

// SetID stands for the cluster's id in statements that count only in f's set.
func (f *File) SetID() sig.Hash {
	if f.Previous == nil {
		return f.ID
	}
	return f.signed
}

// Newest returns the last file of the line, which is f unless f came from OfSet.
func (f *File) Newest() *File {
	if f.newest != nil {
		return f.newest
	}
	return f
}

// Line yields f and then each file before it, the latest first.
func (f *File) Line(yield func(*File) bool) {
	for g := f; g != nil && yield(g); g = g.Previous { //nolint:revive // the condition does the work
	}
}

// OfSet returns the file of a set, or nil if the line lacks it. The result can
// still find the later files, since other shards may have gone on to those.
func (f *File) OfSet(set uint32) *File {
	if f.Set() == set || f.alone {
		return f
	}
	newest := f.Newest()
	for g := range newest.Line {
		switch {
		case g.Set() != set:
		case g == newest:
			return g
		default:
			view := *g
			view.newest, view.Limits, view.Hasty = newest, newest.Limits, newest.Hasty
			return &view
		}
	}
	return nil
}

// At returns the file by which an epoch's batches are judged, or nil if the line lacks it.
func (f *File) At(e Epoch) *File { return f.OfSet(e.Set()) }

// BeforeSets returns the first file as the judge of every epoch. It is for what was signed before epochs named sets.
func (f *File) BeforeSets() *File {
	first := *f.OfSet(0)
	first.alone = true
	return &first
}

// standsFor reports whether f is g, or a later version of the same first file.
func (f *File) standsFor(g *File) bool {
	if f.Previous != nil || g.Previous != nil {
		return f.Digest() == g.Digest()
	}
	sameKeys := func(a, b Shard) bool {
		return slices.EqualFunc(a.Witnesses, b.Witnesses, func(v, w Node) bool { return v.Key == w.Key })
	}
	return f.ID == g.ID && f.Owner == g.Owner && f.Rules == g.Rules && f.Version >= g.Version && slices.EqualFunc(f.Shards, g.Shards, sameKeys)
}

// Includes reports whether g is f or one of the files before it.
func (f *File) Includes(g *File) bool {
	for own := range f.Line {
		if own.Set() == g.Set() {
			return own.standsFor(g)
		}
	}
	return false
}

// NewestOf returns the last file of f's line among some files, or else f. If they fork, it follows the one that comes first.
func (f *File) NewestOf(files []*File) *File {
	for _, g := range files {
		if g.Includes(f) {
			f = g
		}
	}
	return f
}

// Succeeds says why f is not an order that replaces g, if so.
func (f *File) Succeeds(g *File) error {
	switch {
	case f.ID != g.ID:
		return errors.New("it is for another cluster")
	case f.Previous == nil || f.Version <= g.Version:
		return fmt.Errorf("it is version %d of the cluster file, and version %d is already in force", f.Version, g.Version)
	case f.Previous.standsFor(g):
		return nil
	case f.Previous.Version == g.Version:
		return fmt.Errorf("it does not replace this cluster's own version %d, so the owner has not signed it", g.Version)
	}
	return fmt.Errorf("it replaces version %d of the cluster file, but version %d is in force", f.Previous.Version, g.Version)
}

// Next returns a copy of f that replaces it, for the owner to edit and Sign.
func (f *File) Next(version uint32) *File {
	previous := *f
	previous.newest = nil
	next := previous.WithAddresses(func(n Node) string { return n.Address })
	next.Version, next.Previous, next.Issuers = version, &previous, slices.Clone(f.Issuers)
	next.Signature, next.Consent = sig.Signature{}, sig.Signature{}
	return next
}

// SignOver is Sign for a file that gives the cluster to another owner. Both keys
// sign, so nobody can name an owner who has not agreed, or whose key nobody holds.
func (f *File) SignOver(old, owner sig.Signer) {
	f.Sign(owner)
	f.Consent = old.Sign(f.Digest())
}

// Newcomers returns the positions in f of the shard's witnesses that it did not have under old.
func (f *File) Newcomers(shard uint16, old *File) (positions []int) {
	for n, w := range f.Shards[shard].Witnesses {
		if old.Shards[shard].Witness(w.Key) < 0 {
			positions = append(positions, n)
		}
	}
	return positions
}

// Owners lists the owner and each one before it, the latest first.
func (f *File) Owners() (owners []sig.PublicKey) {
	for g := range f.Line {
		if !slices.Contains(owners, g.Owner) {
			owners = append(owners, g.Owner)
		}
	}
	return owners
}

// AdmitsFewer reports whether f refuses the clients of an owner whose clients an earlier file admits.
func (f *File) AdmitsFewer(earlier *File) bool {
	ended := func(owner sig.PublicKey) bool { return owner != f.Owner && !slices.Contains(f.Issuers, owner) }
	return f.Set() > earlier.Set() && (ended(earlier.Owner) || slices.ContainsFunc(earlier.Issuers, ended))
}

// NameOf returns the name under which the line last listed a key, or "".
func (f *File) NameOf(key sig.PublicKey) string {
	n, _ := f.Newest().LastWith(key).Node(key)
	return n.Name
}

// LastWith returns the latest file up to f that lists a node with this key, or else f.
func (f *File) LastWith(key sig.PublicKey) *File {
	for g := range f.Line {
		if g.ServerRole(key) != 0 {
			return g
		}
	}
	return f
}

// LeaderName is NameOf for a header's leader, whose key is zero if the witnesses have made the batch themselves.
func (f *File) LeaderName(key sig.PublicKey) string {
	if key == (sig.PublicKey{}) {
		return "the witnesses"
	}
	return f.NameOf(key)
}

// validateChange checks f against the files before it.
func (f *File) validateChange() error {
	old := f.Previous
	if (old != nil && old.Owner != f.Owner) != (f.Consent != sig.Signature{}) {
		return errors.New("a file has the previous owner's consent if it names a new owner, and only then")
	}
	former := f.Owners()[1:]
	if slices.ContainsFunc(f.Issuers, func(key sig.PublicKey) bool { return !slices.Contains(former, key) }) {
		return errors.New("only a former owner can be an issuer")
	}
	switch {
	case old == nil:
		return nil
	case f.Version <= old.Version:
		return fmt.Errorf("version %d cannot replace version %d", f.Version, old.Version)
	case f.ID != old.ID || f.Incarnation != old.Incarnation || len(f.Shards) != len(old.Shards):
		return errors.New("a change keeps the cluster's id, its incarnation and its number of shards")
	}
	for _, w := range f.Witnesses() {
		serves := func(a, b Shard) bool { return (a.Witness(w.Key) < 0) == (b.Witness(w.Key) < 0) }
		if old.ServerRole(w.Key) == Witness && !slices.EqualFunc(f.Shards, old.Shards, serves) {
			return fmt.Errorf("%s would serve other shards than before, which a running witness cannot", w.Name)
		}
	}
	return nil
}

// validateRoles refuses a key that has had another part in the cluster, since its old certificate and signatures remain.
func (f *File) validateRoles(before *checked) error {
	for key, is := range f.roles() {
		if was := before.roles[key]; was != "" && is != was {
			return fmt.Errorf("the key %s was that of %s, and cannot be that of %s; make a new one with `lockledger keygen`", key, was, is)
		}
		before.roles[key] = is
	}
	return nil
}

func (f *File) roles() map[sig.PublicKey]string {
	roles := map[sig.PublicKey]string{f.Owner: "the owner"}
	for _, n := range f.Coordinators {
		roles[n.Key] = "a coordinator"
	}
	for _, shard := range f.Shards {
		for _, n := range shard.Witnesses {
			roles[n.Key] = "a witness"
		}
	}
	return roles
}
