package audit

import (
	"bytes"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file finds what a job was told without a ticket. An exhibit cannot prove that: only the
// operations of a frame say which job such an answer is for, and they are signed together with their values.

// Ticketless is a request that named a job's id, and was answered with no entry on any record.
type Ticketless struct {
	Session string `json:"session"`
	// Look is set if it only asked about the id, for a call whose request may be an attempt too, or be in another shard.
	Look   bool   `json:"look,omitempty"`
	Batch  uint64 `json:"batch"`
	Answer string `json:"answer"`
	exhibit.When
	ReplyMS *float64 `json:"reply_ms,omitempty"`

	session wire.SessionID
	part    uint64
	called  *time.Duration // by its session's clock
}

// answers are those that end a job's request, or tell a look that the id is used.
var answers = map[wire.Answer]string{
	wire.Busy: "busy", wire.Denied: "denied", wire.Overloaded: "overloaded", wire.Orphaned: "orphaned",
	wire.Spent: "already committed", wire.Refused: "already refused", wire.Reused: "id reused",
	wire.Late: "late", wire.TooLarge: "too large", wire.Full: "full", wire.Frozen: "frozen",
	wire.CalledOff: "called off", wire.Failed: "already failed",
	wire.TooOld: "too old", wire.Ahead: "dated ahead", wire.Forgotten: "may have been forgotten",
	wire.NoRoomForID: "full", wire.NeedsDate: "full of undated ids",
}

// ticketless notes those in the batch's ith part. It must follow attempts.
func (f *finder) ticketless(step *follow.Step, i int) error {
	whole := &step.Result.Parts[i]
	if start, living := step.Ledger.Living(whole.Session); living && !start.Role.May(cluster.Worker) {
		return nil // a reader has no jobs
	}
	asked := f.asked(step, whole.Session)
	if len(asked) == 0 {
		return nil
	}
	parsed, err := wire.ParsePart(whole.Unacked[len(whole.Unacked)-1].Bytes())
	if err != nil {
		return err
	}
	for _, it := range parsed.All {
		if it.Answer == wire.Nonsense { // it may have taken the number of another request
			delete(asked, it.Op)
		}
	}
	for _, it := range parsed.All {
		t, ours := asked[it.Op]
		if delete(asked, it.Op); !ours || answers[it.Answer] == "" {
			continue
		}
		t.Batch, t.Answer, t.part = step.Header.Index, answers[it.Answer], whole.Seq
		var dated bool
		if t.When, dated = whenHandled(step); !dated {
			t.When = exhibit.WhenSeen(step.Earliest, step.Latest)
		}
		f.Ticketless = append(f.Ticketless, t)
		f.owed[whole.Session], f.since.total = whole.Seq, 0
	}
	return nil
}

// asked returns, by their numbers, a session's requests in the batch that name the id and have drawn no ticket on it.
func (f *finder) asked(step *follow.Step, session wire.SessionID) map[uint64]Ticketless {
	asked := map[uint64]Ticketless{}
	var op wire.Op
	var timing wire.Timing
	for i := range step.Result.Frames {
		frame := &step.Result.Frames[i]
		if frame.Session != session || !bytes.Contains(frame.Ops, f.Job) {
			continue
		}
		timed := timing.Read(frame)
		_ = op.ReadEach(frame.Ops, func() bool { // nonsense was never run
			_, drawn := f.open[ref{session, op.Number}]
			if drawn || !slices.ContainsFunc(op.Claims, func(c wire.Claim) bool { return bytes.Equal(c.Name, f.Job) }) {
				return true
			}
			t := Ticketless{Session: session.String(), Look: op.Verb == wire.Look, session: session}
			if kept, here := timing.Kept(op.Number); timed && here {
				t.called = new(timing.Clock - kept)
			}
			asked[op.Number] = t
			return true
		})
	}
	return asked
}

// heard takes a worker's report of an arrival.
func (f *finder) heard(session wire.SessionID, a wire.Arrival) {
	for i := range f.Ticketless {
		if t := &f.Ticketless[i]; t.session == session && t.called != nil && t.ReplyMS == nil && a.Brought(t.part) {
			t.ReplyMS = new(milliseconds(a.At - *t.called))
		}
	}
}
