package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Unreachable is the standing of a witness that does not answer.
const Unreachable = "unreachable"

// CatchingUp is the standing of a witness that is good but lags. Grants would wait if it were needed.
const CatchingUp = "catching up"

// DiskFull is the standing of a witness with less than fullBelow free, whatever it
// says of itself. It may countersign for a moment after each start, but stops
// at its next log file or checkpoint.
const (
	DiskFull  = "disk full"
	fullBelow = 64 << 20
)

// DiskHung is the standing of a witness whose write to its log does not end.
const DiskHung = "disk hung"

// Cluster is the state of every shard and node.
type Cluster struct {
	ID           string    `json:"cluster"`
	At           time.Time `json:"at"`
	Serving      bool      `json:"serving"` // every shard is
	Shards       []Shard   `json:"shards"`
	Witnesses    []Witness `json:"witnesses"`
	Coordinators []Contact `json:"coordinators,omitempty"` // only from Survey
	Gateways     []Gateway `json:"gateways,omitempty"`     // for the caller to fill in
	// Advice says what the owner should look into, though all works.
	Advice []string `json:"advice,omitempty"`
}

// Shard is what its witnesses' answers add up to.
type Shard struct {
	Number  int  `json:"shard"`
	Serving bool `json:"serving"`
	// Problem says why it is not serving, and what to do.
	Problem string `json:"problem,omitempty"`
	// Slow says why calls to a shard that is serving take long.
	Slow         string        `json:"slow,omitempty"`
	State        cluster.State `json:"state"`
	Full         bool          `json:"full"` // it refuses to grow
	Leader       string        `json:"leader"`
	Epoch        wire.Epoch    `json:"epoch"`
	Good         int           `json:"good"`   // witnesses in good standing that have caught up
	Quorum       int           `json:"quorum"` // how many of those it needs
	Batch        uint64        `json:"batch"`
	Tickets      uint64        `json:"tickets"`
	Records      int           `json:"records"`
	IDs          int           `json:"once_ids"`
	Sessions     int           `json:"sessions"`
	Witnesses    []Seat        `json:"witnesses"`
	Coordinators []Coordinator `json:"coordinators"`

	file     *cluster.File   // by which it was judged
	coming   []cluster.Shard // see noteChanges
	freshest int             // the seat with the newest log, or -1
}

// Seat is one witness in one shard.
type Seat struct {
	Name string `json:"name"`
	witness.Status
	Lag   uint64 `json:"lag"`             // batches
	Error string `json:"error,omitempty"` // why it is unreachable

	denied       bool
	busy         bool // it is up, but turned the handshake away
	silent       bool // it has neither answered nor refused
	foreign      bool // another cluster's node has its address
	otherRelease bool
	unseated     bool // it has left, or has yet to take up its file
}

// Coordinator is one coordinator in one shard, as the witnesses see it.
type Coordinator struct {
	Name    string `json:"name"`
	State   string `json:"state"` // leading, standby, spare, revoked or unreachable
	Lag     uint64 `json:"lag"`
	Cheated bool   `json:"cheated"`
}

// MayLead reports whether the coordinator is up and not revoked.
func (c Coordinator) MayLead() bool { return c.State != "revoked" && c.State != Unreachable }

// Witness gives a witness's worst figures over its shards.
type Witness struct {
	Name     string        `json:"name"`
	Address  string        `json:"address"`
	Version  string        `json:"version,omitempty"`
	Standing string        `json:"standing"`
	Error    string        `json:"error,omitempty"`
	Lag      uint64        `json:"lag"`
	Disk     *witness.Disk `json:"disk,omitempty"`
	// SafeToStop means that each of its shards keeps a quorum without it, of witnesses that keep up, and hear the leader and each other,
	// and that no other witness is still being dialled by a crowd.
	SafeToStop bool `json:"safe_to_stop"`
}

// Status asks every witness of every shard at once. It gives each 2 seconds.
func Status(ctx context.Context, member *cluster.Member) *Cluster {
	shards := make([]Shard, len(member.File.Shards))
	var asking sync.WaitGroup
	for n := range shards {
		asking.Go(func() { shards[n] = ShardStatus(ctx, inShard(ctx, member, n), n) })
	}
	asking.Wait()
	return combine(member.File, shards)
}

// inShard returns the member with the file that is in force in a shard. During a change, that may not yet be its newest.
func inShard(ctx context.Context, member *cluster.Member, shard int) *cluster.Member {
	if member.In(uint16(shard)).File.Set() >= member.File.Set() {
		return member
	}
	return ask.CatchUpIn(ctx, member, uint16(shard))
}

// ShardStatus is Status for one shard.
func ShardStatus(ctx context.Context, member *cluster.Member, shard int) Shard {
	seats := make([]Seat, len(member.File.Shards[shard].Witnesses))
	var asking sync.WaitGroup
	for n, w := range member.File.Shards[shard].Witnesses {
		asking.Go(func() {
			s := &seats[n]
			if err := Ask(ctx, member, shard, n, wire.Query{Topic: "status"}, &s.Status); err != nil {
				_, refused := errors.AsType[ask.Refusal](err)
				*s = Seat{Status: witness.Status{Standing: Unreachable}, Error: brief(err), denied: refused || errors.Is(err, shell.ErrDenied)}
				s.foreign, s.busy, s.otherRelease = errors.Is(err, cluster.ErrForeign), errors.Is(err, shell.ErrBusy), errors.Is(err, shell.ErrVersion)
				s.silent = errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
				s.unseated = errors.Is(err, ask.ErrNotServing)
			}
			s.Name = w.Name
		})
	}
	asking.Wait()
	// A file that was copied into the profile may be ahead of the shard.
	if set, known := reportedSet(seats); known && set < member.File.Set() && member.File.OfSet(set) != nil {
		earlier := *member
		earlier.File = member.File.OfSet(set)
		return ShardStatus(ctx, &earlier, shard)
	}
	return assess(member.File, shard, seats)
}

func brief(err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno.Error()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Sprintf("no answer in %v", answerTimeout)
	}
	return err.Error()
}

// Rate returns the tickets drawn per second since an earlier status: one for each record of each request.
// It covers the shards that served at both times, and also returns how many those are.
func (c *Cluster) Rate(earlier *Cluster) (rate float64, shards int) {
	var drawn uint64
	for n, s := range c.Shards {
		if before := earlier.Shards[n]; before.Serving && s.Serving {
			drawn, shards = drawn+s.Tickets-min(before.Tickets, s.Tickets), shards+1
		}
	}
	return float64(drawn) / c.At.Sub(earlier.At).Seconds(), shards
}

func combine(file *cluster.File, shards []Shard) *Cluster {
	c := &Cluster{ID: file.ID.String(), At: time.Now(), Shards: shards}
	c.Serving = !slices.ContainsFunc(shards, func(s Shard) bool { return !s.Serving })
	c.Advice = slices.Concat(noteChanges(file, shards), adviseOnRoom(shards), adviseOnTolerance(file, shards))
	c.Advice = append(c.Advice, adviseOnSpares(shards)...)
	c.Advice = append(c.Advice, adviseOnTwins(file, shards)...)
	c.Advice = append(c.Advice, adviseOnLinks(shards)...)
	c.Advice = append(c.Advice, adviseOnClocks(shards)...)
	awaiting := awaitingClients(shards)
	for _, name := range awaiting {
		c.Advice = append(c.Advice, fmt.Sprintf("%s has just stopped or started, and many clients have yet to dial it. No other witness is safe to stop for %v after that", name, redialledWithin))
	}
	nodes := file.Witnesses()
	for i := range shards {
		for _, node := range shards[i].file.Shards[i].Witnesses {
			if !slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Key == node.Key }) {
				nodes = append(nodes, node)
			}
		}
	}
	for _, node := range nodes {
		w := Witness{Name: node.Name, Address: node.Address, Standing: wire.Good.String()}
		w.SafeToStop = !slices.ContainsFunc(awaiting, func(name string) bool { return name != node.Name })
		for i := range shards {
			if n := shards[i].file.Shards[i].Witness(node.Key); n >= 0 {
				w.add(&shards[i], n)
			} else if file.Shards[i].Witness(node.Key) >= 0 {
				if w.SafeToStop = false; w.Standing == wire.Good.String() {
					w.Standing = Joining
				}
			}
		}
		c.Witnesses = append(c.Witnesses, w)
	}
	return c
}

func (w *Witness) add(s *Shard, n int) {
	seat := &s.Witnesses[n]
	if !seat.good() && w.Standing != Unreachable {
		w.Standing, w.Error = seat.Standing, seat.Error
		if seat.full() {
			w.Standing = DiskFull
		} else if seat.Hangs() {
			w.Standing = DiskHung
		}
	} else if seat.lags() && w.Standing == wire.Good.String() {
		w.Standing = CatchingUp
	}
	w.Lag, w.Version = max(w.Lag, seat.Lag), cmp.Or(w.Version, seat.Version)
	if d := seat.Disk; d != nil && w.Disk == nil {
		w.Disk = new(*d)
	} else if d != nil {
		w.Disk.Used, w.Disk.Free = w.Disk.Used+d.Used, min(w.Disk.Free, d.Free)
		w.Disk.FewInodes = w.Disk.FewInodes || d.FewInodes
	}
	w.SafeToStop = w.SafeToStop && s.canSpare(seat)
}
