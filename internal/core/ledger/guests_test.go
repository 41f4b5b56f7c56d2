package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// age is wait for batches that are also undone, and replayed from a snapshot.
func (s *shards) age(l *lt.Log, seconds int) {
	for range seconds {
		l.Now += int64(time.Second)
		s.append(l, wire.Body{})
	}
}

// crowded returns shards in which a key has its two sessions, both silent.
func crowded(t *testing.T, rules ...uint16) (*shards, *lt.Log) {
	s := shardsUnder(t, rules...)
	l := s.logs[0]
	l.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 2, Tickets: 100, Bytes: 1 << 20, Unread: 1 << 20, Silence: 3 * time.Second}
	}
	s.party(0, 1).begun()
	s.party(0, 2).begun()
	third := l.Worker(3)
	third.Uncosigned = false // Fit goes by the latest rules
	if fit := l.Ledger.Fit(new(third.Frame())); fit != ledger.Crowded {
		t.Fatalf("beside live sessions, one too many is %v", fit)
	}
	l.Age(time.Minute) // so that the roster lists guests by themselves
	return s, l
}

func TestAGuestIsForgottenEarlyAndItsFramesCannotReturn(t *testing.T) {
	s, l := crowded(t)
	guest, other := s.party(0, 3), s.stranger(0)
	guest.must(guest.acquire(), wire.NotOpen) // which is the warning
	if s.age(l, 10); !known(l, guest.Client) {
		t.Fatal("a guest that holds a lock is forgotten")
	}
	guest.must(lt.Commit(1, "a"), 0)
	if s.age(l, 3); !known(l, guest.Client) {
		t.Fatal("a guest is forgotten before it is silent")
	}
	s.age(l, 3)
	if _, n := l.Ledger.Size(); n != 2 || known(l, guest.Client) {
		t.Fatalf("%d sessions are left; want the two that are no guests", n)
	}
	if fit := l.Ledger.Fit(&guest.First); fit != ledger.Never {
		t.Errorf("its first frame is %v", fit)
	}
	if fit := l.Ledger.Fit(new(other.Frame())); fit != ledger.Next {
		t.Errorf("another key's, which cites the same batch, is %v", fit)
	}
}

func TestAGuestStaysUntilAParcelMakesUpForItsCites(t *testing.T) {
	s, l := crowded(t)
	guest, cited := s.party(0, 3), s.logs[1].Ledger.Tip()
	guest.must(wire.Op{Verb: wire.Cite, Shard: 1, Number: cited.Index, Hash: cited.Hash}, wire.NotOpen)
	if s.age(l, 10); !known(l, guest.Client) {
		t.Fatal("it is forgotten with its cite")
	}
	s.carry()
	s.age(l, 1)
	if needs := slices.Collect(l.Ledger.Cited); known(l, guest.Client) || len(needs) != 1 || needs[0].Shard != 1 || needs[0].Index < cited.Index {
		t.Errorf("known: %v, with the needs %v", known(l, guest.Client), needs)
	}
}

func TestAClientOfTheFirstReleaseIsNeverAGuest(t *testing.T) {
	s, l := crowded(t, 2)
	old := s.party(0, 3)
	old.must(old.acquire(), 0)
	old.must(lt.Commit(1, "a"), 0)
	if s.age(l, 10); !known(l, old.Client) {
		t.Error("it is forgotten early, and cannot know that")
	}
}
