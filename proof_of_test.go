package lockledger_test

import (
	"bytes"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

func TestProofOfShowsNoOtherRecord(t *testing.T) {
	inTwoShards(t, func(b *bank, low, high string) {
		r := b.apply(nil, lockledger.Once("net/"+low), lockledger.Put(low, []byte("mine")), lockledger.Put(high, []byte("another's")))
		own := r.ProofOf(low)
		p, err := verify.Proof(b.cluster.File, own)
		b.check(err)
		if len(p.Entries) < 2 || !bytes.Contains(own, []byte("mine")) || !bytes.Contains(own, []byte("net/")) ||
			bytes.Contains(own, []byte(high)) || bytes.Contains(own, []byte("another's")) {
			b.t.Fatalf("the proof of %s is %q", low, own)
		}
		if !bytes.Equal(r.ProofOf(high, low), r.Proof()) {
			b.t.Fatal("the proof of all records is not the whole proof")
		}
	})
}
