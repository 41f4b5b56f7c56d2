package merkle_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/lockledger/lockledger/internal/merkle"
	"github.com/lockledger/lockledger/internal/sig"
)

func TestHasherAgreesForEveryTwoLengths(t *testing.T) {
	const longest = 260 // too long to pair
	var h merkle.Hasher
	random, data := rand.NewChaCha8([32]byte{}), make([]byte, 2*longest)
	for a := range longest {
		for b := range longest {
			_, _ = random.Read(data)
			var sums [2]sig.Hash
			leaves := [][]byte{data[:a], data[longest:][:b]}
			h.Leaf(&sums[0], leaves[0])
			h.Leaf(&sums[1], leaves[1])
			h.Flush()
			for i, leaf := range leaves {
				if want := rfc6962.DefaultHasher.HashLeaf(leaf); !bytes.Equal(sums[i][:], want) {
					t.Fatalf("lengths %d and %d: leaf %d is %v, want %x", a, b, i, sums[i], want)
				}
			}
		}
	}
}

func TestRootsOfUnequalTrees(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var h merkle.Hasher
	for range 200 {
		trees := make([][]sig.Hash, random.IntN(6))
		var got []*sig.Hash
		var want [][]byte
		for i := range trees {
			trees[i] = make([]sig.Hash, 1+random.IntN(1<<random.IntN(7)))
			theirs := testonly.New(rfc6962.DefaultHasher)
			for j := range trees[i] {
				data := []byte{byte(i), byte(j)}
				h.Leaf(&trees[i][j], data)
				theirs.AppendData(data)
			}
			got, want = append(got, &trees[i][0]), append(want, theirs.Hash())
		}
		h.Roots(trees)
		for i := range got {
			if !bytes.Equal(got[i][:], want[i]) {
				t.Fatalf("tree %d has root %v, want %x", i, got[i], want[i])
			}
		}
	}
}
