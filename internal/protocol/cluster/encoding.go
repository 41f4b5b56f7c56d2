package cluster

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	strict "github.com/go-json-experiment/json"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// A file that replaces another has its own format, and so has one that names its rules, so an older release refuses it by name.
const (
	firstFormat   = 1
	changedFormat = 2
	ruledFormat   = 3
)

// MaxFileBytes bounds the text of a cluster file, with those before it. It fits in a client's message.
const MaxFileBytes = 7 << 20

// document is a File as JSON. The signature covers the values, not the text,
// so an editor or a mail program may change the spacing.
type document struct {
	Format       int             `json:"format"`
	ID           sig.Hash        `json:"id"`
	Version      uint32          `json:"version"`
	Incarnation  uint16          `json:"incarnation"`
	Rules        uint16          `json:"rules,omitzero"`
	Owner        sig.PublicKey   `json:"owner"`
	Retention    string          `json:"retention"`
	Tolerance    string          `json:"tolerance"`
	Coordinators []Node          `json:"coordinators"`
	Shards       []Shard         `json:"shards"`
	Issuers      []sig.PublicKey `json:"issuers,omitempty"`
	Signature    sig.Signature   `json:"signature"`
	Consent      sig.Signature   `json:"consent,omitzero"`
	// Earlier has the files before this one, the oldest first. They have no list of their own.
	Earlier []document `json:"earlier,omitempty"`
}

// Digest names the file, and is what its owner signs. It covers the canonical encoding:
// every field, big-endian, with a 32-bit count before each list and string.
func (f *File) Digest() sig.Hash {
	var previous sig.Hash
	if f.Previous != nil {
		previous = f.Previous.Digest()
	}
	return f.digestAfter(previous)
}

// canonical is the start of that, which all files have.
func (f *File) canonical() []byte {
	be := binary.BigEndian
	b := be.AppendUint32(nil, f.Version)
	b = be.AppendUint16(b, f.Incarnation)
	b = append(b, f.Owner[:]...)
	b = be.AppendUint64(b, uint64(f.Retention))
	b = be.AppendUint64(b, uint64(f.Tolerance))
	appendNodes := func(nodes []Node) {
		b = be.AppendUint32(b, uint32(len(nodes)))
		for _, n := range nodes {
			b = append(be.AppendUint32(b, uint32(len(n.Name))), n.Name...)
			b = append(b, n.Key[:]...)
			b = append(be.AppendUint32(b, uint32(len(n.Address))), n.Address...)
		}
	}
	appendNodes(f.Coordinators)
	b = be.AppendUint32(b, uint32(len(f.Shards)))
	for _, shard := range f.Shards {
		appendNodes(shard.Witnesses)
	}
	return b
}

// appendRules ends the encoding. All before it gives its own length, so a file cannot lose or gain its rules and keep its signature.
func (f *File) appendRules(b []byte) []byte {
	if f.Rules == 0 {
		return b
	}
	return binary.BigEndian.AppendUint16(b, f.Rules)
}

func (f *File) firstDigest(canonical []byte) sig.Hash {
	return sig.Digest("lockledger/1/cluster", f.ID, canonical)
}

func (f *File) digestAfter(previous sig.Hash) sig.Hash {
	b := f.canonical()
	if f.Previous == nil {
		return f.firstDigest(f.appendRules(b))
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(f.Issuers)))
	for _, key := range f.Issuers {
		b = append(b, key[:]...)
	}
	return sig.Digest("lockledger/2/cluster", f.ID, f.appendRules(append(b, previous[:]...)))
}

// Sign makes f the word of this owner.
func (f *File) Sign(owner sig.Signer) {
	f.Owner = owner.Public()
	f.signed = f.Digest()
	f.Signature = owner.Sign(f.signed)
}

// Marshal returns the text of cluster.json. It fails where Parse would.
func (f *File) Marshal() ([]byte, error) {
	if err := f.check(); err != nil {
		return nil, err
	}
	d := f.document()
	for old := range f.Previous.Line {
		d.Earlier = append(d.Earlier, old.document())
	}
	slices.Reverse(d.Earlier)
	text, err := json.MarshalIndent(d, "", "  ")
	if len(text) >= MaxFileBytes || len(d.Earlier) > MaxChanges {
		return nil, errors.New("the cluster file has no room for another change; move to a new cluster with `lockledger restore`")
	}
	return append(text, '\n'), err
}

func (f *File) format() int {
	switch {
	case f.Rules != 0:
		return ruledFormat
	case f.Previous == nil:
		return firstFormat
	}
	return changedFormat
}

func (f *File) document() document {
	return document{
		Format: f.format(), ID: f.ID, Version: f.Version, Incarnation: f.Incarnation, Rules: f.Rules, Owner: f.Owner,
		Retention: f.Retention.String(), Tolerance: f.Tolerance.String(),
		Coordinators: f.Coordinators, Shards: f.Shards, Issuers: f.Issuers, Signature: f.Signature, Consent: f.Consent,
	}
}

// Parse decodes a cluster file, and checks the contents and the signatures of it and those before it.
func Parse(text []byte) (*File, error) {
	d, err := decode(text)
	if err != nil {
		return nil, err
	}
	if len(d.Earlier) > MaxChanges {
		return nil, fmt.Errorf("bad cluster file: more than %d earlier files", MaxChanges)
	}
	line := append(d.Earlier, *d) //nolint:gocritic // d is not used again
	line[len(line)-1].Earlier = nil
	var f *File
	for i := range line {
		if f, err = line[i].file(f); err != nil {
			return nil, err
		}
	}
	if err := f.check(); err != nil {
		return nil, err
	}
	return f, nil
}

func (d *document) file(previous *File) (f *File, err error) {
	f = &File{
		ID: d.ID, Version: d.Version, Incarnation: d.Incarnation, Rules: d.Rules, Owner: d.Owner, Coordinators: d.Coordinators, Shards: d.Shards,
		Previous: previous, Issuers: d.Issuers, Signature: d.Signature, Consent: d.Consent,
	}
	if d.Format != f.format() || d.Earlier != nil {
		return nil, fmt.Errorf("bad cluster file: version %d has format %d, which does not fit its rules or the earlier files", d.Version, d.Format)
	}
	if f.Retention, err = time.ParseDuration(d.Retention); err != nil {
		return nil, fmt.Errorf("retention: %w", err)
	}
	if f.Tolerance, err = time.ParseDuration(d.Tolerance); err != nil {
		return nil, fmt.Errorf("tolerance: %w", err)
	}
	f.signed = f.digestAfter(cmp.Or(previous, f).signed)
	return f, nil
}

func decode(text []byte) (*document, error) {
	if len(text) > MaxFileBytes {
		return nil, errors.New("not a cluster file: larger than 7 MiB")
	}
	text = trimBOM(text)
	// The format is read first, since another one may have other fields.
	var head struct{ Format int }
	if err := json.Unmarshal(text, &head); err != nil {
		return nil, fmt.Errorf("not a cluster file: %w", err)
	}
	if head.Format < firstFormat {
		return nil, errors.New(`not a cluster file: it has no "format"`)
	}
	if head.Format > ruledFormat {
		return nil, fmt.Errorf("the cluster file has format %d, and this program reads only those up to %d; %w", head.Format, ruledFormat, ErrLaterRelease)
	}
	// encoding/json takes a repeated member, or one in other capitals, so a file could show one owner and hold another.
	var d document
	if err := strict.Unmarshal(text, &d, strict.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("bad cluster file: %w", err)
	}
	return &d, nil
}

// checked is what the earlier files of a line have shown, so that no file has to go through them again.
type checked struct {
	digest sig.Hash // of the last
	roles  map[sig.PublicKey]string
}

// sound is Sound, which is slow, for a key that no earlier file has.
func (c *checked) sound(key sig.PublicKey) bool { return c.roles[key] != "" || key.Sound() }

func (f *File) check() error { return f.checkLine(&checked{roles: map[sig.PublicKey]string{}}) }

func (f *File) checkLine(before *checked) error {
	if f.Previous != nil {
		if err := f.Previous.checkLine(before); err != nil {
			return err
		}
	}
	if err := f.validate(before); err != nil {
		return err
	}
	digest := f.digestAfter(before.digest)
	if before.digest = digest; !sig.Verify(f.Owner, digest, f.Signature) || f.Consent != (sig.Signature{}) && !sig.Verify(f.Previous.Owner, digest, f.Consent) {
		return errors.New("the owner's signature does not match: the cluster file was changed after signing; get a new copy from the owner")
	}
	return nil
}

func trimBOM(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }
