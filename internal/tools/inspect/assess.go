package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file turns the witnesses' answers into a verdict on their shard.

func assess(file *cluster.File, number int, seats []Seat) Shard {
	s := Shard{Number: number, Quorum: file.Shards[number].Quorum(), Witnesses: seats, file: file, freshest: -1}
	for n := range seats {
		seat := &seats[n]
		if seat.reachable() && (s.freshest < 0 || slices.Compare(seat.rank(), seats[s.freshest].rank()) > 0) {
			s.freshest, s.Batch, s.Tickets, s.Records, s.Sessions = n, seat.Batch, seat.Tickets, seat.Records, seat.Sessions
			s.IDs, s.Full, s.State = seat.IDs, seat.Full, seat.State
		}
		s.Epoch = max(s.Epoch, seat.Epoch)
	}
	for n := range seats {
		// The answers are from different moments, so they are compared only for a
		// witness that hears too few peers to know how far the shard has got.
		if seat := &seats[n]; seat.Peers >= s.Quorum-1 {
			seat.Lag = seat.Behind
		} else if seat.reachable() {
			seat.Lag = s.Batch - min(seat.Batch, s.Batch)
		}
	}
	// A witness may have promised an epoch of which the others never heard.
	for _, seat := range seats {
		agreeing := s.count(func(w *Seat) bool {
			return w.Epoch == seat.Epoch && w.Leader == seat.Leader && w.Trouble(s.Quorum) == ""
		})
		if agreeing >= s.Quorum && slices.ContainsFunc(file.Coordinators, func(c cluster.Node) bool { return c.Name == seat.Leader }) {
			s.Epoch, s.Leader, s.Serving = seat.Epoch, seat.Leader, true
		}
	}
	s.Good = s.count(func(w *Seat) bool { return w.good() && !w.lags() })
	for _, node := range file.Coordinators {
		s.Coordinators = append(s.Coordinators, s.coordinator(node.Name))
	}
	if !s.Serving {
		s.Problem = s.problem()
	} else if s.Good < s.Quorum {
		s.Slow = "grants wait for witnesses that are behind or short of disk space: " +
			strings.Join(s.names(func(w *Seat) bool { return s.follows(w) && !s.carries(w) }), ", ")
	}
	return s
}

// rank orders logs as a new-view batch does, with those that may be old last.
func (w *Seat) rank() []uint64 {
	if !w.current() {
		return []uint64{0, w.Batch}
	}
	return []uint64{1, uint64(w.BatchEpoch), w.Batch}
}

// informant returns a witness that has every certified batch: the foremost of a quorum in good standing.
func (s *Shard) informant() (int, error) {
	if s.count((*Seat).current) < s.Quorum {
		return 0, s.Err()
	}
	return s.freshest, nil
}

func (w *Seat) current() bool   { return w.Standing == wire.Good.String() }
func (w *Seat) reachable() bool { return w.Standing != Unreachable }
func (w *Seat) good() bool      { return w.current() && !w.full() && !w.Hangs() }
func (w *Seat) full() bool      { return w.Disk != nil && w.Disk.Free < fullBelow }
func (w *Seat) lags() bool      { return w.Lag > witness.MaxLag }

// follows reports whether a witness countersigns for a leader that it has no quarrel with.
func (s *Shard) follows(w *Seat) bool { return w.Epoch == s.Epoch && w.Trouble(s.Quorum) == "" }

// carries reports whether a witness could be part of a bare quorum at once.
func (s *Shard) carries(w *Seat) bool { return s.follows(w) && !w.full() && !w.lags() }

func (s *Shard) count(f func(*Seat) bool) int { return len(s.names(f)) }

func (s *Shard) names(f func(*Seat) bool) (names []string) {
	for n := range s.Witnesses {
		if f(&s.Witnesses[n]) {
			names = append(names, s.Witnesses[n].Name)
		}
	}
	return names
}

func (s *Shard) coordinator(name string) Coordinator {
	c := Coordinator{Name: name, State: Unreachable}
	tip, lag := uint64(0), uint64(0)
	for _, w := range s.Witnesses {
		if batch, ok := w.Coordinators[name]; ok && batch >= tip {
			then := w.Batch + w.Lag // the shard's last batch when this witness answered
			tip, lag = batch, then-min(batch, then)
		}
		c.Cheated = c.Cheated || slices.Contains(w.Cheats, name)
	}
	hearers := s.count(func(w *Seat) bool { _, ok := w.Coordinators[name]; return ok })
	switch {
	case s.count(func(w *Seat) bool { return slices.Contains(w.Revoked, name) }) > 0:
		c.State = "revoked"
	case name == s.Leader:
		c.State = "leading"
	case s.count(func(w *Seat) bool { return slices.Contains(w.Spares, name) }) >= s.Quorum:
		c.State = "spare"
	case hearers > 0 && hearers >= min(s.Quorum, s.count((*Seat).reachable)): // fewer could not elect it
		c.State, c.Lag = "standby", lag
	}
	return c
}

const refusesProfile = "the witnesses refuse this profile: "

// Refused reports whether the asker's rights keep it from learning if the shard serves.
func (s *Shard) Refused() bool { return strings.HasPrefix(s.Problem, refusesProfile) }

// problem follows the two ways in which an epoch opens: with a quorum in good
// standing, or with every witness and no quorum of emptied disks.
func (s *Shard) problem() string {
	list := func(names []string) string { return strings.Join(names, ", ") }
	all, good := len(s.Witnesses), s.count((*Seat).good) // one that lags can sign a view change
	down := s.names(func(w *Seat) bool { return !w.reachable() })
	emptied := s.names(func(w *Seat) bool { return w.Emptied })
	full := s.names((*Seat).full)
	hung := s.names((*Seat).Hangs)
	denied := slices.IndexFunc(s.Witnesses, func(w Seat) bool { return w.denied })
	unlisted := slices.IndexFunc(s.Witnesses, func(w Seat) bool {
		return w.Leader != "" && !slices.ContainsFunc(s.Coordinators, func(c Coordinator) bool { return c.Name == w.Leader })
	})
	differs := slices.IndexFunc(s.Witnesses, func(w Seat) bool { return w.otherRelease })
	neverRan := s.Epoch == 0
	switch {
	case s.count(func(w *Seat) bool { return w.foreign }) >= s.Quorum:
		return "the witnesses' addresses belong to another cluster than this profile's, as after a restore. Ask the owner to enrol this key again"
	case differs >= 0 && good < s.Quorum:
		return s.Witnesses[differs].Error
	case unlisted >= 0:
		return fmt.Sprintf("%s leads, and this profile's cluster.json does not list it. Get the current file from the owner", s.Witnesses[unlisted].Leader)
	case denied >= 0 && all-len(down) < s.Quorum && strings.HasPrefix(s.Witnesses[denied].Error, access.NotAllowed):
		return refusesProfile + s.Witnesses[denied].Error
	case denied >= 0 && all-len(down) < s.Quorum:
		return refusesProfile + s.Witnesses[denied].Error + ". Ask the owner to enrol a new key"
	case len(down) == all:
		return fmt.Sprintf("no witness answers (%s: %s). Start them, for a local cluster with `lockledger up`, or check the network. "+
			"If all have been replaced, copy a member's cluster.json into this profile",
			s.Witnesses[0].Name, s.Witnesses[0].Error)
	case len(emptied) >= s.Quorum && neverRan:
		return fmt.Sprintf("%d of %d witnesses have emptied disks (%s). Put their data back, or make a new cluster with `lockledger restore`. "+
			"If this one has never run, stop them, move data/ away, and run `lockledger init --dir` on each", len(emptied), all, list(emptied))
	case len(emptied) >= s.Quorum:
		return fmt.Sprintf("%d of %d witnesses have emptied disks (%s), so acknowledged writes may be missing from the rest. "+
			"Put their data back, or make a new cluster with `lockledger restore`", len(emptied), all, list(emptied))
	case good < s.Quorum && len(full) > 0:
		return fmt.Sprintf("%d witnesses are in good standing, and it needs %d. Free some disk space on %s", good, s.Quorum, list(full))
	case good < s.Quorum && len(hung) > 0:
		return fmt.Sprintf("it needs %d witnesses that can save their logs, and has %d. Writes to the disk hang on %s", s.Quorum, good, list(hung))
	case neverRan && len(down) > 0 && len(emptied) == 0:
		return fmt.Sprintf("a new cluster opens once all %d witnesses are up. Start or reconnect %s", all, list(down))
	case good < s.Quorum && all-len(down) < s.Quorum:
		return fmt.Sprintf("only %d of %d witnesses answer, and it needs %d. Start or reconnect %s", all-len(down), all, s.Quorum, list(down))
	case good < s.Quorum && len(down) > 0:
		return fmt.Sprintf("%d witnesses are in good standing, and it needs %d, or else all %d up: those that restarted cannot show that their disks are current. "+
			"Start or reconnect %s; if that cannot be done, see --vouch in `lockledger witness --help`", good, s.Quorum, all, list(down))
	case !slices.ContainsFunc(s.Coordinators, Coordinator.MayLead):
		return "no coordinator that may lead reaches the witnesses. Start one, or check its network"
	case s.count(func(w *Seat) bool { return w.Peers >= s.Quorum-1 }) < s.Quorum:
		return "the witnesses answer, but too few hear each other. Check the network between the sites"
	case good < s.Quorum:
		return "all witnesses are up, and are comparing their logs after a restart. Ask again shortly"
	}
	complaint := ""
	for _, w := range s.Witnesses {
		complaint = cmp.Or(complaint, w.Complaint)
	}
	return fmt.Sprintf("the witnesses are replacing the leader (%s). Ask again shortly", cmp.Or(complaint, "none has opened the epoch"))
}

// adviseOnTolerance names what an owner can mend with `lockledger tolerance`.
func adviseOnTolerance(file *cluster.File, shards []Shard) (advice []string) {
	if file.Tolerance == cluster.OldTolerance {
		advice = append(advice, fmt.Sprintf("the tolerance is %v, the default of format 1, so a coordinator can hold each write back that long. "+
			"Have the owner sign another with `lockledger tolerance`", file.Tolerance))
	}
	for i := range shards {
		s := &shards[i]
		if holding := s.names(func(w *Seat) bool { return s.follows(w) && w.HoldsOften() }); len(holding) > 0 {
			advice = append(advice, fmt.Sprintf("shard %d's rounds wait for writes that %s offered to the leader. "+
				"Either it holds them back, or the tolerance of %v is too low for its links and load", s.Number, strings.Join(holding, ", "), file.Tolerance))
		}
	}
	return advice
}

// adviseOnSpares names the witnesses that the shard gets on without, and would have to wait for.
func adviseOnSpares(shards []Shard) (advice []string) {
	for i := range shards {
		for n := range shards[i].Witnesses {
			if w := &shards[i].Witnesses[n]; w.current() && w.NoSpare() {
				advice = append(advice, fmt.Sprintf("%s is no spare for shard %d: it has just been %v behind the others, and grants would wait as long if it were needed. "+
					"Check its processor, disk and links", w.Name, shards[i].Number, w.Late.Round(10*time.Millisecond)))
			}
		}
	}
	return advice
}
