package sig

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestSumIsSHA256AtEveryLength(t *testing.T) {
	b := make([]byte, 8*sha256.BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	for n := range b {
		if got, want := Sum(b[:n]), Hash(sha256.Sum256(b[:n])); got != want {
			t.Fatalf("%d bytes: %v, want %v", n, got, want)
		}
	}
}

func TestTheCheckAtTheStartNoticesAMovedState(t *testing.T) {
	for offset := range 200 {
		if got := readsState(offset); got != (offset == stateAt) {
			t.Errorf("offset %d: %v", offset, got)
		}
	}
}

// Lengths are mixed, so that each message follows others of every length in the Hasher's memory.
func TestHasherIsSHA256AtEveryLength(t *testing.T) {
	t.Run("by this processor's way", func(t *testing.T) { testHasher(t, (*Hasher).Flush) })
	t.Run("by the library", func(t *testing.T) {
		testHasher(t, func(h *Hasher) {
			sumByLibrary(h.messages[:h.n])
			h.n = 0
		})
	})
}

func testHasher(t *testing.T, flush func(*Hasher)) {
	b := make([]byte, 2*MaxShort) // each message starts elsewhere, so that no block of one passes for another's
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	var h Hasher
	random, sums := rand.New(rand.NewPCG(1, 1)), make([]Hash, MaxShort+1)
	for range 20 {
		clear(sums)
		for _, n := range random.Perm(len(sums)) {
			if copy(h.Add(&sums[n], n), b[n:]); h.n == together || random.IntN(40) == 0 {
				flush(&h)
			}
		}
		flush(&h)
		for n, got := range sums {
			if want := Hash(sha256.Sum256(b[n:][:n])); got != want {
				t.Fatalf("%d bytes: %v, want %v", n, got, want)
			}
		}
	}
}

// Each message is paired with others of many lengths, and the last of each Flush with none.
func TestHasherIsSHA256ForLongMessages(t *testing.T) {
	b := make([]byte, 1<<17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	var h Hasher
	random, sums := rand.New(rand.NewPCG(1, 2)), make([]Hash, 2000)
	message := func(n int) []byte { return b[n:][:n+n%7/6*n*30] }
	for _, n := range random.Perm(len(sums)) {
		if h.AddAny(&sums[n], message(n)); random.IntN(6) == 0 {
			h.Flush()
		}
	}
	h.Flush()
	for n, got := range sums {
		if want := Hash(sha256.Sum256(message(n))); got != want {
			t.Fatalf("%d bytes: %v, want %v", len(message(n)), got, want)
		}
	}
}

func TestMessagesInPlaceAreSHA256WhateverFollowsThem(t *testing.T) {
	testInPlace(t, new(Hasher).SumInPlace)
	testInPlace(t, new(Hasher).sumCopies)
}

func testInPlace(t *testing.T, sumAll func([]InPlace)) {
	b := make([]byte, 4*sha256.BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	for n := range 3 * together {
		messages := make([]InPlace, n)
		for i := range messages {
			messages[i] = InPlace{new(Hash), (*[2 * sha256.BlockSize]byte)(b[n+i:])}
		}
		sumAll(messages)
		for i, m := range messages {
			if want := Hash(sha256.Sum256(m.Bytes[:InPlaceLength])); *m.Sum != want {
				t.Fatalf("message %d of %d: %v, want %v", i, n, m.Sum, want)
			}
		}
	}
}

// BenchmarkHash's operation is a message of an entry's length.
func BenchmarkHash(b *testing.B) {
	var message [119]byte
	var sums [together]Hash
	b.Run("alone", func(b *testing.B) {
		for i := range b.N {
			sums[i%together] = Sum(message[:])
		}
	})
	b.Run("together", func(b *testing.B) {
		var h Hasher
		for i := range b.N {
			copy(h.Add(&sums[i%together], len(message)), message[:])
		}
	})
}
