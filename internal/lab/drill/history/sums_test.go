package history

import (
	"slices"
	"strconv"
	"testing"
)

const payer, payee = 10, 11

// sums adds a call of one round on two sums. With an amount it is an Apply, which is saved or not as the test says.
func (b *bank) sums(amount int64, end End, saved bool) *Job {
	b.now += 100
	j := Job{ID: uint64(len(b.Jobs) + 1), OneRound: true, Answer: Granted, End: end, Sent: b.now, Ending: b.now, Answered: b.now + 10, Ended: b.now + 10}
	for i, change := range []int64{-amount, amount} {
		l := b.records[uint32(payer+i)]
		l.Record, l.Sum = uint32(payer+i), true
		next := l
		l.Exclusive, l.Writes, l.Floored, l.Amount = amount != 0, amount != 0, change < 0, change
		if saved {
			next.Version, next.Read.Balance = l.Version+1, l.Read.Balance+change
		}
		b.records[l.Record], j.Locks = next, append(j.Locks, l)
	}
	if end == CommitUnknown || end == CommitFailed {
		j.Answer = Refused
	}
	b.Jobs = append(b.Jobs, j)
	return b.job(len(b.Jobs) - 1)
}

func (b *bank) apply(amount int64) *Job { return b.sums(amount, Committed, true) }
func (b *bank) get() *Job               { return b.sums(0, Released, false) }

func (b *bank) answer(a Answer, amount int64, once uint64) {
	j := b.sums(amount, Abandoned, false)
	j.Answer, j.Once = a, once
}

func TestEachCheckOfOneRoundCanFail(t *testing.T) {
	for name, c := range map[string]struct {
		build func(b *bank)
		want  []Rule
	}{
		"every honest end": {func(b *bank) {
			b.apply(5).Once = 1
			b.answer(AlreadyCommitted, 5, 1)
			b.sums(6, CommitUnknown, true).Once = 2
			b.answer(AlreadyCommitted, 6, 2)
			b.sums(7, CommitUnknown, true)
			b.sums(8, CommitUnknown, false)
			b.answer(Unmet, -Floor, 3)
			b.answer(StillUnmet, -Floor, 3)
			b.apply(-Floor - 18)
			b.get().AllSums = true
		}, nil},
		"a batch in order":     {func(b *bank) { first := b.apply(5).ID; b.apply(5).Follows = first }, nil},
		"a batch out of order": {func(b *bank) { first := b.apply(5); first.Follows = first.ID + 1; b.apply(5) }, []Rule{OutOfTurn}},
		"past a skipped job":   {func(b *bank) { b.answer(Cancelled, 5, 1); next := b.apply(5); next.Follows = next.ID - 1 }, []Rule{OutOfTurn}},
		"wrong sum":            {func(b *bank) { b.apply(5); b.get(); b.apply(5).Locks[1].Read.Balance++ }, []Rule{FalseValue, Phantom}},
		"ignored floor":        {func(b *bank) { b.apply(1 - Floor) }, []Rule{WrongFloor}},
		"false refusal":        {func(b *bank) { b.answer(Unmet, -Floor, 0) }, []Rule{WrongFloor}},
		"write lost":           {func(b *bank) { b.sums(5, Committed, false); b.apply(5) }, []Rule{LostWrite, StaleRead}},
		"failure saved":        {func(b *bank) { b.sums(5, CommitFailed, true) }, []Rule{Phantom}},
		"other amount":         {func(b *bank) { b.sums(5, CommitUnknown, true).Locks[0].Amount = -6 }, []Rule{Phantom}},
		"saved twice":          {func(b *bank) { b.apply(5).Once = 1; b.apply(5).Once = 1 }, []Rule{Repeated}},
		"twice, in doubt":      {func(b *bank) { b.sums(5, CommitUnknown, true).Once = 1; b.apply(5).Once = 1 }, []Rule{Phantom}},
		"said, not saved":      {func(b *bank) { b.sums(5, CommitUnknown, false).Once = 1; b.answer(AlreadyCommitted, 5, 1) }, []Rule{LostWrite}},
		"said, not sent":       {func(b *bank) { b.answer(AlreadyCommitted, 5, 1) }, []Rule{Repeated}},
		"never refused":        {func(b *bank) { b.answer(StillUnmet, 5, 1) }, []Rule{Repeated}},
		"refusal undone":       {func(b *bank) { b.answer(StillUnmet, 5, 1); b.apply(5).Once = 1 }, []Rule{Repeated}},
		"stale read": {func(b *bank) {
			b.apply(5)
			l := &b.get().Locks[0]
			l.Version, l.Read = 0, Value{}
		}, []Rule{StaleRead}},
		"half a transfer": {func(b *bank) {
			b.apply(5).Ended += 500
			b.Jobs[0].Answered += 500
			j := b.get()
			j.AllSums, j.Locks[0].Version, j.Locks[0].Read = true, 0, Value{}
			b.now += 500
		}, []Rule{Torn}},
		"passes a holder": {func(b *bank) {
			j := b.get()
			j.OneRound, j.Held, j.Locks[0].Token, j.Locks[1].Token = false, j.Answered+150, 1, 1
			b.apply(5)
		}, []Rule{Conflict}},
		"tokens against versions": {func(b *bank) {
			b.apply(5).Locks[0].Token = 2
			b.Jobs[0].Answered += 200
			b.apply(5).Locks[0].Token = 1
			b.now += 200
		}, []Rule{OutOfOrder}},
		"stale Get of a plain record": {func(b *bank) {
			b.transfer()
			j := b.job(b.read(0))
			j.OneRound, j.Locks[0] = true, Lock{}
			b.job(b.read(0)).Final = true
			b.job(b.read(1)).Final = true
		}, []Rule{StaleRead}},
	} {
		b := newBank()
		c.build(b)
		b.get().Final = true
		if v := Check(&b.History); !slices.Equal(rules(v), c.want) {
			t.Errorf("%s: want %v, got %+v", name, c.want, v.Examples)
		}
	}
}

func TestASumKeepsANegativeBalanceApartFromItsVersion(t *testing.T) {
	l := Lock{Amount: -7}
	l.ReadNewSum(strconv.AppendInt(nil, SumOf(-3, 4)+SumOf(-7, 1), 10))
	if l.Version != 4 || l.Read != (Value{Balance: -3}) || string(l.SumText()) != "-42949672955" {
		t.Errorf("%+v writes %s", l, l.SumText())
	}
}
