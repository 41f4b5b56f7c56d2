// Package claim is the file in which a bank holds a period's failures against its provider. It has no record's name or value.
//
// Its unserved seconds and convictions are not stored, but worked out from the witnesses' statements that it encloses.
// Its counts of replies are its signer's word, since only the log could prove those.
package claim

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

// Magic starts every claim, and names its format version.
const Magic = "lockledger/2/claim\n"

// Day is the length of one in Unix time, which has no leap seconds.
const Day = 24 * 60 * 60

// A day's count is below this, so that no sum overflows.
const maxCount = 1 << 40

// Reasons why a claim that is well formed does not verify.
var (
	ErrUnsigned = errors.New("it has been changed since it was made, or its signer is not enrolled")
	ErrStranger = errors.New("it names a coordinator or shard that the cluster does not have")
)

// Claim is the content of the file.
type Claim struct {
	Cluster   sig.Hash
	Period    service.Range
	ReplyTime time.Duration
	Without   []sig.PublicKey // the keys whose calls have been left out
	Runs      []Run
	Replies   []Replies // ascending by Compare
	// Statements may reach beyond the period.
	Statements []service.Statement
	// Without a Signer, the Signature is only a checksum: the digest, and then zeros.
	Signer    *cluster.Credential
	Signature sig.Signature
}

// Run is an unbroken part of the log that the replies were counted in.
type Run struct {
	Shard       uint16
	First, Last uint64
	Seconds     service.Range
}

// Code implements codec.Format.
func (r *Run) Code(c *codec.Coder) {
	codec.U16(c, &r.Shard)
	codec.U64(c, &r.First)
	codec.U64(c, &r.Last)
	r.Seconds.Code(c)
}

// Replies counts the calls that were made on one day, in UTC, and were one coordinator's to answer.
type Replies struct {
	Day         uint32 // since 1970
	Coordinator sig.PublicKey
	Counts
}

// Compare orders by day, and then by key.
func (r Replies) Compare(other Replies) int {
	return cmp.Or(cmp.Compare(r.Day, other.Day), bytes.Compare(r.Coordinator[:], other.Coordinator[:]))
}

// Counts are of calls. Requests includes the other three, which do not overlap.
type Counts struct {
	Requests uint64 `json:"requests"`
	Late     uint64 `json:"late"`
	// LateApart were late, but the record does not show that the provider made them so.
	LateApart uint64 `json:"late_apart"`
	// Unknown are unconfirmed or in doubt.
	Unknown uint64 `json:"unknown"`
}

func (m *Claim) signed(c *codec.Coder) {
	magic := []byte(Magic)
	c.Fixed(magic)
	c.Require(string(magic) == Magic, "not a claim of format 2")
	c.Fixed(m.Cluster[:])
	m.Period.Code(c)
	codec.U64(c, &m.ReplyTime)
	c.Require(m.ReplyTime > 0, "no reply time")
	codec.List(c, &m.Without, func(k *sig.PublicKey, c *codec.Coder) { c.Fixed(k[:]) })
	codec.List(c, &m.Runs, (*Run).Code)
	var before *Replies
	codec.List(c, &m.Replies, func(r *Replies, c *codec.Coder) {
		codec.U32(c, &r.Day)
		c.Fixed(r.Coordinator[:])
		for _, n := range []*uint64{&r.Requests, &r.Late, &r.LateApart, &r.Unknown} {
			codec.U64(c, n)
			c.Require(*n < maxCount, "too many calls")
		}
		c.Require(r.Late+r.LateApart+r.Unknown <= r.Requests, "more replies than requests")
		c.Require(secondsOf(r.Day).Within(m.Period).Len() > 0, "a day outside the period")
		c.Require(before == nil || before.Compare(*r) < 0, "replies out of order")
		before = r
	})
	codec.List(c, &m.Statements, (*service.Statement).Code)
	codec.Optional(c, &m.Signer, func(s *cluster.Credential, c *codec.Coder) {
		c.Fixed(s.Key[:])
		cluster.CodeRole(c, &s.Role, &s.Rights)
		c.Fixed(s.Signature[:])
		c.Require(s.Role.IsClient(), "not a client's role")
	})
}

func secondsOf(day uint32) service.Range {
	return service.Range{From: int64(day) * Day, To: int64(day)*Day + Day}
}

// Code implements codec.Format.
func (m *Claim) Code(c *codec.Coder) {
	m.signed(c)
	c.Fixed(m.Signature[:])
}

func (m *Claim) digest() sig.Hash {
	return sig.Digest("lockledger/2/claim", m.Cluster, codec.Append(nil, codec.Func(m.signed)))
}

func (m *Claim) checksum() (s sig.Signature) {
	digest := m.digest()
	copy(s[:], digest[:])
	return s
}

// Seal returns the file, which a client signs unless that is nil.
func (m *Claim) Seal(signer *cluster.Member) []byte {
	if m.Signer = nil; signer == nil {
		m.Signature = m.checksum()
	} else {
		m.Signer = &signer.Credential
		m.Signature = signer.Key.Sign(m.digest())
	}
	return codec.Append(nil, m)
}

// Is reports whether b is marked as a claim.
func Is(b []byte) bool { return bytes.HasPrefix(b, []byte(Magic)) }

// Check says what a claim shows, or why it shows nothing.
func Check(f *cluster.File, b []byte) (*Summary, error) {
	var m Claim
	if err := codec.Decode(b, &m); err != nil {
		return nil, err
	}
	if m.Cluster != f.ID {
		return nil, verify.ErrCluster
	}
	var statements []*service.Statement
	for i := range m.Statements {
		if err := m.Statements[i].Check(f); err != nil {
			return nil, err
		}
		statements = append(statements, &m.Statements[i])
	}
	if !m.sealed(f) {
		return nil, ErrUnsigned
	}
	if slices.ContainsFunc(m.Runs, func(r Run) bool { return int(r.Shard) >= len(f.Shards) }) ||
		slices.ContainsFunc(m.Replies, func(r Replies) bool {
			return !ever(f, func(f *cluster.File) bool { return f.Coordinator(r.Coordinator) >= 0 })
		}) {
		return nil, ErrStranger
	}
	return m.summary(f, service.Judge(f, statements)), nil
}

// sealed takes any owner's word for the signer, so that a claim outlives a change of owner.
func (m *Claim) sealed(f *cluster.File) bool {
	if m.Signer == nil {
		return m.Signature == m.checksum()
	}
	return sig.Verify(m.Signer.Key, m.digest(), m.Signature) && ever(f, func(f *cluster.File) bool { return f.Enrolled(*m.Signer) })
}

// ever reports whether something holds of f, or of a file before it.
func ever(f *cluster.File, holds func(*cluster.File) bool) bool {
	return slices.ContainsFunc(slices.Collect(f.Line), holds)
}
