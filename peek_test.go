package lockledger_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// inTwoShards gives a test a record in each shard. A transfer's home is that of the first.
func inTwoShards(t *testing.T, test func(b *bank, low, high string)) {
	whole := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Gateways: new(1), Agents: new(1)})
	eachWay(whole, func(way string, b *bank) {
		test(b, b.on(0, way), b.on(1, way))
	})
}

func (b *bank) peeks(name, want string) *lockledger.Result {
	b.t.Helper()
	r, err := b.Peek(b.ctx, name)
	if b.check(err); string(r.Value(name)) != want {
		b.t.Fatalf("a peek at %s gave %q, want %q", name, r.Value(name), want)
	}
	proof := r.Proof()
	p, err := verify.Peek(b.cluster.File, proof)
	if b.check(err); string(p.Name) != name || string(p.Value) != want || p.Version != r.Version(name) {
		b.t.Fatalf("the proof of a peek at %s shows %+v", name, p.Sight)
	}
	for at := range proof {
		proof[at] ^= 1
		if _, err := verify.Peek(b.cluster.File, proof); err == nil {
			b.t.Fatalf("a peek's proof verifies with its byte %d changed", at)
		}
		proof[at] ^= 1
	}
	return r
}

func TestAPeekWaitsForNoHolder(t *testing.T) {
	lengthy.Test(t)
	inTwoShards(t, func(b *bank, low, high string) {
		none := b.peeks(low, "")
		if none.Value(low) != nil || none.Token(low) != 0 {
			b.t.Fatal("a peek at a new record has a value or a token")
		}
		b.apply(nil, lockledger.Put(low, []byte("1")).IfVersion(none.Version(low)), lockledger.Put(high, []byte{}))
		if b.peeks(high, "").Value(high) == nil {
			b.t.Fatal("an empty value is none")
		}
		b.apply(nil, lockledger.Add(low, 1).IfVersion(b.peeks(low, "1").Version(low)), lockledger.Put(high, []byte("2")))

		held := b.hold(lockledger.Exclusive(low), lockledger.Exclusive(high))
		held.Set(low, []byte("3"))
		held.Set(high, []byte("3"))
		b.peeks(low, "2")
		b.peeks(high, "2")
		b.check(held.Commit(b.ctx))
		b.peeks(high, "3")
		b.peeks(low, "3")

		for _, name := range []string{"", "\x00id"} {
			if _, err := b.Peek(b.ctx, name); !errors.Is(err, lockledger.ErrInvalid) {
				b.t.Fatalf("a peek at %q gave %v", name, err)
			}
		}
	})
}

// Each transfer adds one to both records, so neither may be seen behind a count that was known before the peek.
func TestAPeekIsNeverOutOfDate(t *testing.T) {
	lengthy.Test(t)
	inTwoShards(t, func(b *bank, low, high string) {
		var known atomic.Int64
		raise := func(to int64) {
			for was := known.Load(); was < to && !known.CompareAndSwap(was, to); {
				was = known.Load()
			}
		}
		ctx, stop := context.WithCancel(b.ctx)
		var all sync.WaitGroup
		writer := b.open()
		for n := range 8 {
			name := [...]string{low, high}[n%2]
			all.Go(func() {
				for ctx.Err() == nil && known.Load() < 100 {
					var r *lockledger.Result
					var err error
					least := known.Load()
					if n < 2 {
						r, err = writer.Apply(b.ctx, lockledger.Add(low, 1), lockledger.Add(high, 1))
					} else {
						r, err = b.Peek(b.ctx, name)
					}
					if err != nil {
						b.t.Error(err)
						break
					}
					count, _ := r.Int(name)
					if raise(count); count < least {
						b.t.Errorf("%s was seen at %d after %d", name, count, least)
						break
					}
				}
				stop()
			})
		}
		all.Wait()
		stop()
	})
}

// BenchmarkPeek times a peek at a record that a transfer holds, in its home's shard and as a pin, beside a Get of a free one.
func BenchmarkPeek(outer *testing.B) {
	b := newBank(outer, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	home, pin := b.on(0, "home"), b.on(1, "pin")
	b.hold(lockledger.Exclusive(home), lockledger.Exclusive(pin))
	outer.Run("get", func(inner *testing.B) {
		for inner.Loop() {
			_, err := b.Get(b.ctx, "free")
			b.check(err)
		}
	})
	for what, name := range map[string]string{"held": home, "pinned": pin} {
		outer.Run(what, func(inner *testing.B) {
			for inner.Loop() {
				b.peeks(name, "")
			}
		})
	}
}
