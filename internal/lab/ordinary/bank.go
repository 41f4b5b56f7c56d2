package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/lockledger/lockledger"
)

const (
	valueBytes = 128
	skew       = 0.6
	writer     = 1 << 20 // counts as so many holders
)

// bank does the jobs, and knows what each grant must show.
type bank struct {
	clients  []*lockledger.Client
	accounts []account
	// The integral of the skew's weights runs from low to low+span.
	low, span float64
}

type account struct {
	writes  atomic.Uint32 // which decide its value
	holders atomic.Int32
}

func newBank(records int) *bank {
	low := math.Pow(0.5, 1-skew)
	return &bank{accounts: make([]account, records), low: low, span: math.Pow(float64(records)+0.5, 1-skew) - low}
}

func (b *bank) pick() int {
	return min(int(math.Pow(b.low+b.span*rand.Float64(), 1/(1-skew))-0.5), len(b.accounts)-1)
}

func name(account int) string { return "acct/" + strconv.Itoa(account) }

// appendValue appends what an account holds after so many writes.
func appendValue(to []byte, account int, writes uint32) []byte {
	x := uint64(account)<<32 | uint64(writes)
	for i := 0; i < valueBytes && writes > 0; i += 8 {
		to = binary.LittleEndian.AppendUint64(to, x)
		x = (x^x>>29)*0xbf58476d1ce4e5b9 + 1
	}
	return to
}

func (b *bank) createAccounts(ctx context.Context) error {
	var steps []lockledger.Step
	for i := range b.accounts {
		steps = append(steps, lockledger.Put(name(i), appendValue(nil, i, b.accounts[i].writes.Add(1))))
		if len(steps) == 5000 || i == len(b.accounts)-1 {
			if _, err := b.clients[0].Apply(ctx, steps...); err != nil {
				return err
			}
			steps = steps[:0]
		}
	}
	return nil
}

// enter checks that nobody holds an account who should not, and that the grant has its last write.
func (b *bank) enter(g *lockledger.Grant, name string, i int, weight int32) error {
	a := &b.accounts[i]
	if a.holders.Add(weight) > max(weight, writer-1) {
		return fmt.Errorf("%s has two holders", name)
	}
	var room [valueBytes]byte
	if !bytes.Equal(g.Value(name), appendValue(room[:0], i, a.writes.Load())) {
		return fmt.Errorf("%s does not have its last write", name)
	}
	return nil
}

func (b *bank) read(ctx context.Context, c *lockledger.Client) error {
	i := b.pick()
	account := name(i)
	g, err := c.Acquire(ctx, lockledger.Shared(account))
	if err != nil {
		return err
	}
	if err := b.enter(g, account, i, 1); err != nil {
		g.Drop()
		return err
	}
	b.accounts[i].holders.Add(-1)
	return g.Release(ctx)
}

func (b *bank) transfer(ctx context.Context, c *lockledger.Client) error {
	parties := [2]int{b.pick(), b.pick()}
	if parties[0] == parties[1] {
		parties[1] = (parties[1] + 1) % len(b.accounts)
	}
	names := [2]string{name(parties[0]), name(parties[1])}
	g, err := c.Acquire(ctx, lockledger.Exclusive(names[0]), lockledger.Exclusive(names[1]))
	if err != nil {
		return err
	}
	for n, i := range parties {
		if err := b.enter(g, names[n], i, writer); err != nil {
			g.Drop()
			return err
		}
		var room [valueBytes]byte
		g.Set(names[n], appendValue(room[:0], i, b.accounts[i].writes.Add(1)))
	}
	for _, i := range parties {
		b.accounts[i].holders.Add(-writer)
	}
	return g.Commit(ctx)
}
