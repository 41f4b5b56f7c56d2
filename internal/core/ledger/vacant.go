package ledger

import "math/bits"

// vacant is the set of queues that are not in use. It gives out the lowest first, so those in use lie side by side.
// A stack would soon be shuffled, and each would then be a cache miss. See journal/replay-at-the-knee.md.
type vacant struct {
	words []uint64
	from  int // the words before this one are zero
}

func (v *vacant) add(n uint32) {
	word := int(n / 64)
	for word >= len(v.words) {
		v.words = append(v.words, 0)
	}
	v.words[word] |= 1 << (n % 64)
	v.from = min(v.from, word)
}

func (v *vacant) take() (n uint32, ok bool) {
	for ; v.from < len(v.words); v.from++ {
		if word := v.words[v.from]; word != 0 {
			v.words[v.from] = word & (word - 1)
			return uint32(64*v.from + bits.TrailingZeros64(word)), true
		}
	}
	return 0, false
}

// takeQueue returns an empty queue that no record has.
func (l *Ledger) takeQueue() uint32 {
	n, ok := l.vacant.take()
	if !ok {
		n, l.queues = uint32(len(l.queues)), append(l.queues, queue{})
		if int(n/lonesInPage) == len(l.lones) {
			l.lones = append(l.lones, new([lonesInPage]lone))
		}
	}
	return n
}
