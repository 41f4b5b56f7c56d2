package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/changelog"
	"github.com/lockledger/lockledger/internal/core/election"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Order is the witnesses that a version of the cluster file gives each shard.
type Order struct {
	Version uint32          `json:"version"`
	Shards  []cluster.Shard `json:"shards"`
}

// Status is what a witness says of itself.
type Status struct {
	Version     string     `json:"version"`
	Standing    string     `json:"standing"`
	Emptied     bool       `json:"emptied"`
	Epoch       wire.Epoch `json:"epoch"`
	Leader      string     `json:"leader"` // empty until the epoch opens
	Complaint   string     `json:"complaint,omitempty"`
	Batch       uint64     `json:"batch"`
	BatchEpoch  wire.Epoch `json:"batch_epoch"`
	Settled     uint64     `json:"settled"`
	Records     int        `json:"records"`
	IDs         int        `json:"once_ids"`
	Undated     uint64     `json:"undated_ids"` // among those
	MostUndated uint64     `json:"most_undated_ids"`
	Sessions    int        `json:"sessions"`
	// State says whether the owner has frozen the shard.
	State cluster.State `json:"state"`
	// Full means that the shard refuses to grow, and Fill how near this node is to asking for that.
	Full bool      `json:"full"`
	Fill core.Fill `json:"fill"`
	// Coordinators gives the last batch of each coordinator that answers.
	Coordinators map[string]uint64 `json:"coordinators"`
	// Spares names those of them that need not follow the shard.
	Spares []string `json:"spares,omitempty"`
	// Twins names those that are running twice.
	Twins []string `json:"twins,omitempty"`
	// Cheats names the coordinators that a conviction or a finding stands against.
	Cheats  []string `json:"cheats,omitempty"`
	Revoked []string `json:"revoked,omitempty"` // coordinators
	Tickets uint64   `json:"tickets"`           // drawn so far
	Peers   int      `json:"peers"`             // other witnesses that it hears
	// Hears names them.
	Hears []string `json:"hears,omitempty"`
	// Heard is how long ago it last heard each that it ever has.
	Heard  map[string]time.Duration `json:"heard_ns,omitempty"`
	Behind uint64                   `json:"behind"` // batches, against the foremost of them
	// Late is the longest that it has lately taken to save what f+1 others had.
	Late time.Duration `json:"late_ns"`
	// Held is the share of its last few hundred countersignatures that waited for an offered write.
	Held float64 `json:"held"`
	// Writing is how long the write to its log that is under way has taken.
	Writing time.Duration `json:"writing_ns"`
	// ClockGains has the share by which each peer's clock has lately gained on its own, for those that it could compare.
	ClockGains map[string]float64 `json:"clock_gains,omitempty"`
	Changes    changelog.Status   `json:"changes"`
	// Order is the change of members that it holds, if any.
	Order *Order `json:"order,omitempty"`
	// Awake is how long it has run since its start.
	Awake time.Duration `json:"awake_ns,omitempty"`
	Disk  *Disk         `json:"disk,omitempty"` // only in the answer to a query
	// UnchangedSince is [ledger.Ledger.UnchangedSince] for the name in a query. A witness that cannot tell leaves it out.
	UnchangedSince *uint64 `json:"unchanged_since,omitempty"`
}

// Hangs reports whether its disk keeps it from countersigning. It then still
// speaks to its peers, and they see only a leader that makes no progress.
func (s *Status) Hangs() bool { return s.Writing > silenceLimit }

// HoldsOften reports whether offers slow down more rounds than a leader's pauses would explain.
func (s Status) HoldsOften() bool { return s.Held > 0.25 }

// Trouble says why the witness is not countersigning for a working leader, if so.
func (s *Status) Trouble(quorum int) string {
	switch {
	case s.Hangs():
		return "its disk hangs"
	case s.Peers < quorum-1:
		return "it hears too few other witnesses"
	case s.Standing != wire.Good.String():
		return "it is " + s.Standing
	case s.Leader == "":
		return "no coordinator leads"
	case s.Complaint != "":
		return "the leader has failed: " + s.Complaint
	}
	return ""
}

// Disk gives the bytes that a shard's files take, and those free beside them.
type Disk struct {
	Used int64 `json:"used"`
	Free int64 `json:"free"`
	// FewInodes means that the disk is about to refuse new files, however many bytes are free.
	FewInodes bool `json:"few_inodes,omitempty"`
}

// MaxLag is how many batches a node may be behind and still count as ready to be needed.
const MaxLag = election.MaxLag

// Status must be called in the core's turn.
func (w *Witness) Status() Status {
	s := Status{
		Standing: w.standing.String(), Emptied: w.vote.Emptied, Epoch: w.promise(), Complaint: w.complaint(),
		Batch: w.disk.tip.Index, Settled: w.Ledger.Settled().Index, Coordinators: map[string]uint64{},
		Tickets: w.Ledger.Drawn(), Peers: w.count(w.up), BatchEpoch: w.disk.tip.Epoch, Version: build.Version, Held: w.rule.Held(),
	}
	s.Changes = w.changes.Status()
	if f := w.stopping.order; f != nil {
		s.Order = &Order{f.Version, f.Shards}
	}
	s.Late, s.Awake = max(w.lag.worst[0], w.lag.worst[1]), w.now-firstNow
	if job := w.disk.writing; job != nil {
		s.Writing = w.now - job.began
	}
	if w.epoch.opened {
		s.Leader = w.name(w.epoch.leader)
	}
	_, s.Sessions = w.Ledger.Size()
	s.Records, s.IDs = w.Ledger.CountWritten(), w.Ledger.IDs()
	s.Undated, s.MostUndated = w.Ledger.UndatedIDs()
	s.State, s.Full, s.Fill = w.Ledger.State(), w.Ledger.Full(), w.room.fill
	for n, node := range w.File.Coordinators {
		c := w.election.Candidate(n)
		if w.election.Answers(n) {
			s.Coordinators[node.Name] = c.Tip.Index
			if c.Spare {
				s.Spares = append(s.Spares, node.Name)
			}
		}
		if w.election.RunsTwice(n) {
			s.Twins = append(s.Twins, node.Name)
		}
		if c.Cheated {
			s.Cheats = append(s.Cheats, node.Name)
		}
		if w.Ledger.Revoked(node.Key) {
			s.Revoked = append(s.Revoked, node.Name)
		}
	}
	s.ClockGains = w.clockGains()
	s.Heard = map[string]time.Duration{}
	for n := range w.peers {
		p := &w.peers[n]
		if p.heard != 0 {
			s.Heard[w.shard.Witnesses[n].Name] = w.now - p.heard
		}
		if w.up(p) {
			s.Hears = append(s.Hears, w.shard.Witnesses[n].Name)
			s.Behind = max(s.Behind, p.Tip.Index-min(p.Tip.Index, s.Batch))
		}
	}
	return s
}
