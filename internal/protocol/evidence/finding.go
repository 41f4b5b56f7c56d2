package evidence

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Finding is witnesses' word on what only a holder of the log
// can see. They agree on the accusation, and each gives its own particulars.
type Finding struct {
	Accusation  Accusation
	Testimonies []Testimony // at least one, ascending by witness
}

// Testimony is one witness's part in a Finding.
type Testimony struct {
	Witness uint8
	Particulars
	Signature sig.Signature
}

// Code implements codec.Format.
func (e *Finding) Code(c *codec.Coder) {
	e.Accusation.Code(c)
	codec.List(c, &e.Testimonies, func(t *Testimony, c *codec.Coder) {
		codec.U8(c, &t.Witness)
		t.Particulars.Code(c) //nolint:staticcheck // t.Code would read as the whole testimony
		c.Fixed(t.Signature[:])
	})
	c.Require(e.Accusation.Charge < BadReply && chargeNames[e.Accusation.Charge] != "", "not a finding's charge")
	c.Require(len(e.Testimonies) > 0, "no witness")
}

func (t *Testimony) digest(f *cluster.File, accusation *Accusation) sig.Hash {
	return sig.Digest("lockledger/2/finding", f.ID, codec.Append(append(codec.Append(nil, accusation), t.Witness), &t.Particulars))
}

// Testify returns the finding of one witness of the accusation's shard.
func Testify(witness *cluster.Member, accusation Accusation, a Particulars) *Finding {
	t := Testimony{Witness: uint8(witness.File.Shards[accusation.Shard].Witness(witness.Credential.Key)), Particulars: a}
	t.Signature = witness.Key.Sign(t.digest(witness.File, &accusation))
	return &Finding{accusation, []Testimony{t}}
}

// join returns the finding with the testimonies of both, which have one accusation.
func (e *Finding) join(other *Finding) *Finding {
	all := slices.Concat(e.Testimonies, other.Testimonies)
	slices.SortStableFunc(all, func(a, b Testimony) int { return cmp.Compare(a.Witness, b.Witness) })
	return &Finding{e.Accusation, slices.CompactFunc(all, func(a, b Testimony) bool { return a.Witness == b.Witness })}
}

func (e *Finding) epoch() wire.Epoch { return e.Accusation.Epoch }

func (e *Finding) check(f *cluster.File) (*Verdict, error) {
	first := &e.Testimonies[0]
	v, err := verdict(f, e.Accusation, first.Header, first.deed(e.Accusation.Charge))
	if err != nil {
		return nil, err
	}
	shard := &f.Shards[e.Accusation.Shard]
	for i := range e.Testimonies {
		t := &e.Testimonies[i]
		if i > 0 && e.Testimonies[i-1].Witness >= t.Witness ||
			!verify.Witness(f, e.Accusation.Shard, t.Witness, t.digest(f, &e.Accusation), t.Signature) || !t.bearsOn(f, e.Accusation) {
			return nil, ErrUnsigned
		}
		v.Signers = append(v.Signers, shard.Witnesses[t.Witness].Name)
	}
	v.Record, v.Deposes = string(first.Record), len(v.Signers) >= shard.Quorum()
	v.RestsOn = fmt.Sprintf("the word of %d of the %d witnesses (%s); %d depose a coordinator.",
		len(v.Signers), len(shard.Witnesses), strings.Join(v.Signers, ", "), shard.Quorum())
	return v, nil
}
