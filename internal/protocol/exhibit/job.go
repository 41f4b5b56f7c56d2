package exhibit

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Job is what an exhibit proves.
type Job struct {
	ID       string     `json:"id"`
	Shard    uint16     `json:"shard"`
	Attempts []*Attempt `json:"attempts"`
}

// Attempt is one request that named the job's id.
type Attempt struct {
	Session string `json:"session"`
	// Called is by the worker's clock, as corrected by the witnesses' times. It is missing unless those support it.
	Called time.Time `json:"called,omitzero"`
	// If they do not place the call within a second, these give the worker's word and their bounds.
	CalledUnconfirmed   time.Time `json:"called_unconfirmed,omitzero"`
	CalledNoEarlierThan time.Time `json:"called_no_earlier_than,omitzero"`
	CalledNoLaterThan   time.Time `json:"called_no_later_than,omitzero"`
	// UnsentMS is how long its client kept it.
	UnsentMS float64 `json:"unsent_ms"`
	Steps    []Step  `json:"steps"`

	session wire.SessionID
	op      uint64
	called  *time.Duration // by its session's clock
	named   bool
	open    int // tickets
}

// Unended reports whether a ticket of the attempt has no end among its steps.
func (a *Attempt) Unended() bool { return a.open > 0 }

// Step is one entry of an attempt.
type Step struct {
	Batch       uint64 `json:"batch"`
	Coordinator string `json:"coordinator"`
	When
	// TimeWithheld is set in place of all its times if the exhibit's maker gives no proof of any.
	TimeWithheld bool   `json:"time_withheld,omitempty"`
	Record       string `json:"record"`
	Kind         string `json:"step"`
	Mode         string `json:"mode"`
	Ticket       uint64 `json:"ticket,string"`
	Version      uint64 `json:"version"`
	// Ending is how the job ended, on a step that writes its id or finds it spent. Exhibits of earlier releases lack it.
	Ending string `json:"ending,omitempty"`
	// Oldest is the oldest open ticket after a receipt: the one at the head of the queue.
	Oldest uint64 `json:"oldest,string,omitempty"`
	// OvertakenMS, on a receipt, is how much later the latest request ahead of it was sent.
	OvertakenMS float64 `json:"overtaken_ms,omitempty"`
	// OvertakenUnknown is set if a wrong clock could explain that, as far as the exhibit shows.
	OvertakenUnknown bool `json:"overtaken_unknown,omitempty"`
	// ReplyMS is when the worker had it, if it has said: since the call or, for the end of a ticket, at least this long since it asked for that.
	ReplyMS *float64 `json:"reply_ms,omitempty"`
	// SinceCall is set for an end whose ReplyMS is since the call too, as when the rules end an Apply that has waited.
	SinceCall bool `json:"since_call,omitempty"`
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (e *Exhibit) read(f *cluster.File) (*Job, error) {
	job := &Job{ID: string(e.Job[1:]), Shard: f.ShardOf(e.Job)}
	arrivals, times, settles, endings := e.arrivals(), e.certifiedTimes(f), e.settles(), e.endings()
	logs := e.loggings(f, times, settles)
	for i := range e.Parts {
		p := &e.Parts[i]
		when, proved := e.date(f, p, times, settles, logs)
		if !proved && len(p.Entries) > 0 {
			return nil, errors.New("a step's time has been taken out, or replaced by that of a later certificate")
		}
		for j := range p.Entries {
			entry := &p.Entries[j]
			a := job.attempt(p.Stamp.Session, entry.Op)
			a.named = a.named || bytes.Equal(entry.Name, e.Job)
			step := a.step(f, p, entry, when, arrivals[p.Stamp.Session])
			if bytes.Equal(entry.Name, e.Job) && entry.After.Version > 0 {
				if step.Ending = endings[entry.Value]; step.Ending == "" && wire.IDEndings.In(p.Headers[0].Rules) {
					return nil, errors.New("the memo that says how the job ended has been taken out")
				}
			}
			a.Steps = append(a.Steps, step)
		}
	}
	if !wire.IsOnce(e.Job) || len(job.Attempts) == 0 || slices.ContainsFunc(job.Attempts, func(a *Attempt) bool { return !a.named }) {
		return nil, errors.New("it does not show that its requests are the job's")
	}
	return job, nil
}

// endings has what each memo says, by its hash.
func (e *Exhibit) endings() map[sig.Hash]string {
	all := map[sig.Hash]string{}
	for _, memo := range e.Memos {
		all[sig.Sum(memo)] = wire.ReadMemo(memo).Ending().String()
	}
	return all
}

func (e *Exhibit) arrivals() map[wire.SessionID][]wire.Arrival {
	all := map[wire.SessionID][]wire.Arrival{}
	var t wire.Timing
	for i := range e.Parts {
		p := &e.Parts[i]
		for j := range p.covered() {
			if t.Read(&p.Frames[j].Head) {
				all[p.Stamp.Session] = append(all[p.Stamp.Session], t.Arrivals...)
			}
		}
	}
	return all
}

func (j *Job) attempt(session wire.SessionID, op uint64) *Attempt {
	i := slices.IndexFunc(j.Attempts, func(a *Attempt) bool { return a.session == session && a.op == op })
	if i < 0 {
		i, j.Attempts = len(j.Attempts), append(j.Attempts, &Attempt{Session: session.String(), session: session, op: op})
	}
	return j.Attempts[i]
}

func (a *Attempt) date(claimed time.Time, known date) {
	a.Called, a.CalledNoEarlierThan, a.CalledNoLaterThan, a.CalledUnconfirmed = known.exact, known.earliest, known.latest, time.Time{}
	if known.exact.IsZero() || !known.latest.IsZero() {
		a.CalledUnconfirmed = claimed
	}
}

func (a *Attempt) step(f *cluster.File, p *Part, e *Entry, when When, arrivals []wire.Arrival) Step {
	h := &p.Headers[0]
	step := Step{
		Batch: h.Index, Coordinator: f.LeaderName(h.Leader),
		When: when, TimeWithheld: when == When{},
		Record: string(e.Name), Kind: e.Kind.String(), Mode: e.Mode.String(), Ticket: e.Ticket, Version: e.After.Version,
	}
	var t wire.Timing
	var last *wire.Frame
	reply := slices.IndexFunc(arrivals, func(in wire.Arrival) bool { return in.Brought(p.Stamp.Seq) })
	for i := range p.covered() {
		last = &p.Frames[i].Head
		if !t.Read(last) {
			last = nil
		} else if kept, here := t.Kept(a.op); here && e.Kind.Draws() {
			var round time.Duration
			if reply >= 0 {
				round = arrivals[reply].At - t.Clock
			}
			a.called, a.UnsentMS = new(t.Clock-kept), milliseconds(kept)
			a.date(instant(last.Sent).Add(-kept), when.seen().sent(instant(last.Sent), round).before(kept))
			lead := wire.Overtaken(e.After.LatestSend, last.Sent, round)
			step.OvertakenMS, step.OvertakenUnknown = milliseconds(max(0, lead)), lead < 0
		}
	}
	if e.Kind.Draws() {
		step.Oldest = e.After.Oldest
	}
	if e.Kind.Closes() {
		a.open--
	} else if e.Kind.Draws() && !e.Kind.Passes() {
		a.open++
	}
	if reply >= 0 {
		// An end that comes with the attempt's grant answers the call, whatever else the worker has sent.
		granted := slices.ContainsFunc(p.Entries, func(o Entry) bool { return o.Op == a.op && o.Kind == lock.Granted })
		switch in := arrivals[reply]; {
		case e.Kind == lock.Expired:
		case e.Kind.Closes() && !granted && last != nil && in.Frame-last.Number < in.Frames:
			// A head does not say which frame had the commit, but none was sent later than the last.
			step.ReplyMS = new(milliseconds(in.At - t.Clock))
		case a.called != nil:
			step.ReplyMS, step.SinceCall = new(milliseconds(in.At-*a.called)), e.Kind.Closes()
		}
	}
	return step
}
