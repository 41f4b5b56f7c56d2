package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Locks lists the longest stalls and queues of the whole cluster, listing.MaxListed at most.
// If only some shards answer, it returns theirs beside the error.
func Locks(ctx context.Context, member *cluster.Member) (*listing.Locks, error) {
	return list(ctx, member, wire.Query{Topic: "locks"}, (*listing.Lock).Compare)
}

// LocksOf is Locks for the records that one session holds or waits for.
func LocksOf(ctx context.Context, member *cluster.Member, session string) (*listing.Locks, error) {
	return list(ctx, member, wire.Query{Topic: "session", Argument: []byte(session)}, (*listing.Lock).Compare)
}

// Find is Locks for a page of a search. Its Locked counts the records of this page and all later ones.
func Find(ctx context.Context, member *cluster.Member, search listing.Search) (*listing.Locks, error) {
	return list(ctx, member, wire.Query{Topic: "find", Argument: codec.Append(nil, &search)}, (*listing.Lock).CompareName)
}

func list(ctx context.Context, member *cluster.Member, q wire.Query, order func(a, b *listing.Lock) int) (*listing.Locks, error) {
	shards := make([]listing.Locks, len(member.File.Shards))
	answered, err := eachShard(member, func(n int) error { return askFreshest(ctx, member, n, q, &shards[n]) })
	if !answered {
		return nil, err
	}
	all := new(listing.Locks)
	for _, s := range shards {
		all.Locked, all.Records, all.Longest = all.Locked+s.Locked, append(all.Records, s.Records...), append(all.Longest, s.Longest...)
	}
	all.Records = first(all.Records, listing.MaxListed, order)
	all.Longest = first(all.Longest, listing.MaxLongest, (*listing.Lock).CompareLength)
	checkNames(member.File, all)
	return all, err
}

// checkNames removes each client's name that the owner has not signed.
func checkNames(file *cluster.File, locks *listing.Locks) {
	type claim struct {
		key   sig.PublicKey
		badge cluster.Badge
	}
	proved := map[claim]bool{}
	for _, l := range slices.Concat(locks.Records, locks.Longest) {
		for i := range l.Tickets {
			t := &l.Tickets[i]
			c := claim{t.Key, cluster.Badge{Name: t.Client, Signature: t.Naming}}
			if _, checked := proved[c]; !checked {
				proved[c] = t.Client != "" && file.Named(c.key, c.badge)
			}
			if t.Naming = (sig.Signature{}); !proved[c] {
				t.Client = ""
			}
		}
	}
}

func first(locks []listing.Lock, n int, compare func(a, b *listing.Lock) int) []listing.Lock {
	slices.SortFunc(locks, func(a, b listing.Lock) int { return cmp.Or(compare(&a, &b), a.CompareName(&b)) })
	return locks[:min(len(locks), n)]
}

// eachShard asks all shards at once, so one that has failed holds up no other. It reports whether any has answered.
func eachShard(member *cluster.Member, ask func(shard int) error) (answered bool, err error) {
	errs := make([]error, len(member.File.Shards))
	var asking sync.WaitGroup
	for n := range errs {
		asking.Go(func() { errs[n] = ask(n) })
	}
	asking.Wait()
	if !slices.Contains(errs, nil) {
		return false, errs[0]
	}
	return true, errors.Join(errs...)
}

// Lock lists one record, or none if no request has ever named it.
func Lock(ctx context.Context, member *cluster.Member, name string) (*listing.Locks, error) {
	return Queue(ctx, member, listing.QueuePage{Name: name})
}

// Queue is Lock for any page of the record's tickets.
func Queue(ctx context.Context, member *cluster.Member, page listing.QueuePage) (*listing.Locks, error) {
	q, locks := wire.Query{Topic: "lock", Argument: codec.Append(nil, &page)}, new(listing.Locks)
	err := askFreshest(ctx, member, int(member.File.ShardOf([]byte(page.Name))), q, locks)
	checkNames(member.File, locks)
	return locks, err
}

func askFreshest(ctx context.Context, member *cluster.Member, shard int, q wire.Query, answer any) error {
	return withInformant(ctx, member, shard, func(member *cluster.Member, n int, _ *Shard) error { return Ask(ctx, member, shard, n, q, answer) })
}

// A question waits so long for a hand-over that has got in its way.
const handOverWithin = 5 * time.Second

// withInformant passes over a witness that is catching up, whose answer would be old news.
// It gives use the member with the file that numbers that witness, and calls it again if the shard hands over meanwhile.
func withInformant(ctx context.Context, member *cluster.Member, shard int, use func(member *cluster.Member, n int, s *Shard) error) error {
	var giveUp time.Time
	for member = inShard(ctx, member, shard); ; member = ask.CatchUpIn(ctx, member, uint16(shard)) {
		s := ShardStatus(ctx, member, shard)
		n, err := s.informant()
		if err == nil {
			in := *member
			in.File = s.file
			err = use(&in, n, &s)
		}
		if giveUp.IsZero() && (errors.Is(err, ask.ErrNotServing) || s.count(func(w *Seat) bool { return w.unseated }) > 0) {
			giveUp = time.Now().Add(handOverWithin)
		} else if time.Now().After(giveUp) {
			return err
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// ErrNotServing is what Shard.Err wraps, unless the asker was refused.
var ErrNotServing = errors.New("is not serving")

// Err is nil if the shard is serving.
func (s *Shard) Err() error {
	if s.Serving {
		return nil
	}
	if s.Refused() {
		return errors.New(s.Problem)
	}
	return fmt.Errorf("shard %d %w: %s", s.Number, ErrNotServing, s.Problem)
}

// Printable quotes a record's name if it could steer a terminal,
// pass for another or turn the text beside it around.
func Printable(name string) string {
	if quoted := strconv.Quote(name); quoted[1:len(quoted)-1] != name || strings.TrimSpace(name) != name {
		return quoted
	}
	return name
}
