// Package changestest reads the change feed from batches in memory, and checks what every reader is promised.
package changestest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// Logs is a changes.Source of each shard's batches from the first on. Its pages are short, and of no fixed length.
type Logs [][]*feed.Batch

// Shards implements changes.Source.
func (l Logs) Shards() int { return len(l) }

// Present implements changes.Source.
func (l Logs) Present(_ context.Context, shard uint16) (changes.Present, error) {
	last := l[shard][len(l[shard])-1].Mark
	return changes.Present{Certified: last, Worked: last.Batch, Tip: last.Batch}, nil
}

// OpenAfter returns the transfers that are open after one of a shard's batches.
func (l Logs) OpenAfter(shard uint16, at feed.Mark) *feed.Batch {
	open := feed.Open{}
	for _, b := range l[shard][:at.Batch] {
		open.FollowBatch(b)
	}
	return open.After(at)
}

// Read implements changes.Source.
func (l Logs) Read(_ context.Context, shard uint16, after feed.Mark, prefix []byte, each func([]*feed.Batch) bool) error {
	if after.Batch > uint64(len(l[shard])) || after.Batch > 0 && l[shard][after.Batch-1].Mark != after {
		return changes.ErrOtherHistory
	}
	var page feed.Page
	page.Add(l.OpenAfter(shard, after))
	for rest, empty := l[shard][after.Batch:], 0; empty < 10_000; page = nil {
		n := min(len(rest), 1+len(rest)*7%11)
		for _, b := range rest[:n] {
			page.Add(b)
		}
		batches, err := page.Batches()
		for _, b := range batches {
			b.Under(prefix, cluster.Rights{})
		}
		if err != nil || !each(batches) {
			return err
		}
		if rest = rest[n:]; n == 0 {
			empty++
		}
	}
	return fmt.Errorf("the reader waits for ever at the end of shard %d", shard)
}

// After returns the commits under a prefix after a cursor, or all if that is empty.
func (l Logs) After(prefix, cursor string) (commits []*changes.Commit, err error) {
	after := feed.Cursor{Cut: feed.CutID{Shards: make([]feed.Mark, len(l))}}
	if cursor != "" {
		err = after.UnmarshalText([]byte(cursor))
	}
	if err == nil {
		_, err = changes.Reader{Source: l, Prefix: prefix, Each: func(c *changes.Commit) error {
			commits = append(commits, c)
			return nil
		}}.Read(context.Background(), after)
	}
	return commits, err
}

// Records returns each record's last write. It fails unless every write replaces just what the one before it left.
func Records(commits []*changes.Commit) (map[string]feed.Write, error) {
	records := map[string]feed.Write{}
	for _, c := range commits {
		for _, w := range c.Writes {
			last := records[string(w.Name)]
			if !reflect.DeepEqual(w.Old, last.New) || w.Version <= last.Version || w.Old != nil && w.Version != last.Version+1 {
				return nil, fmt.Errorf("at %s, version %d of %s replaces %q, but version %d left %q", c.Cursor, w.Version, w.Name, w.Old, last.Version, last.New)
			}
			records[string(w.Name)] = w
		}
	}
	return records, nil
}

// Describe returns each commit that writes under a prefix as text, without its cursor, sorted.
func Describe(prefix string, commits []*changes.Commit) (all []string) {
	for _, c := range commits {
		writes := slices.DeleteFunc(slices.Clone(c.Writes), func(w feed.Write) bool { return !strings.HasPrefix(string(w.Name), prefix) })
		if len(writes) > 0 {
			all = append(all, fmt.Sprintf("%q by %.8s: %+v", c.IDs, c.Key, writes))
		}
	}
	slices.Sort(all)
	return all
}

// CheckResuming fails unless a reader of a prefix has its share of all commits, and gets just the rest after some of its cursors.
// It is for honest clients, none of whose commits may be marked as partial.
func (l Logs) CheckResuming(rng *rand.Rand, prefix string, all []*changes.Commit) error {
	cursor, want := "", all
	for range 6 {
		got, err := l.After(prefix, cursor)
		if err != nil {
			return err
		} else if !slices.Equal(Describe("", got), Describe(prefix, want)) {
			return fmt.Errorf("under %q after %q come\n%q\nin place of\n%q", prefix, cursor, Describe("", got), Describe(prefix, want))
		}
		if i := slices.IndexFunc(got, func(c *changes.Commit) bool { return c.Partial }); i >= 0 {
			return fmt.Errorf("under %q after %q, %q is marked as partial", prefix, cursor, Describe("", got[i:i+1]))
		}
		if len(got) == 0 {
			break
		}
		at := rng.IntN(1 + len(got)/4)
		cursor, want = got[at].Cursor, got[at+1:]
	}
	return nil
}
