package claim

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/service"
)

// Summary is what a claim that verifies shows.
type Summary struct {
	From        time.Time `json:"from"`
	To          time.Time `json:"to"`
	ReplyTimeMS float64   `json:"reply_time_ms"`
	Figures
	// Proved names the figures that the witnesses' signatures show, and Asserted those that rest on the Signer's word.
	Proved   []string        `json:"proved"`
	Asserted []string        `json:"asserted"`
	Signer   sig.PublicKey   `json:"signer,omitzero"`
	Without  []sig.PublicKey `json:"without_keys,omitempty"`

	Coordinators []Row        `json:"coordinators"`
	Days         []Row        `json:"days"` // one for each day and coordinator
	Shards       []Shard      `json:"shards"`
	Outages      []Outage     `json:"outages"`
	Convicted    []Conviction `json:"convicted"`
	// Undated convictions are proved too, but each may be older than its time, so no figure counts it.
	Undated []Conviction `json:"undated,omitempty"`
}

// Figures are those of the period, or of a part of it.
type Figures struct {
	// Unserved counts a moment once, however many shards went unserved in it.
	Unserved
	Convictions int `json:"convictions"`
	Counts

	outages []service.Millis
}

// Unserved is a length of time, in milliseconds and rounded down to seconds.
type Unserved struct {
	UnservedSeconds int64 `json:"unserved_seconds"`
	UnservedMS      int64 `json:"unserved_ms"`
}

func unserved(times service.Times, in service.Range) Unserved {
	return Unserved{times.Count(in), times.Length(in).Milliseconds()}
}

// Row has one coordinator's figures. It has no name for seconds whose leader no majority of witnesses agrees on.
type Row struct {
	Day         string        `json:"day,omitempty"`
	Coordinator string        `json:"coordinator"`
	Key         sig.PublicKey `json:"key,omitzero"`
	Figures
}

// Shard says how much is known about one.
type Shard struct {
	Shard uint16 `json:"shard"`
	Unserved
	// UnvouchedSeconds are those in which the witnesses were down or frozen, or whose statements are missing.
	UnvouchedSeconds int64 `json:"unvouched_seconds"`
	Log              []Log `json:"log"`
}

// Log is a Run.
type Log struct {
	First uint64    `json:"first_batch"`
	Last  uint64    `json:"last_batch"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
}

// Outage is a time in which one shard was not served.
type Outage struct {
	Shard       uint16    `json:"shard"`
	From        time.Time `json:"from"`
	Seconds     int64     `json:"seconds"` // rounded down
	MS          int64     `json:"ms"`
	Coordinator string    `json:"coordinator"`
}

// Conviction names the evidence, which is no part of the claim since it can hold values.
type Conviction struct {
	ID          string    `json:"id"`
	Time        time.Time `json:"time"`
	Coordinator string    `json:"coordinator"`
	evidence.Accusation
}

func (m *Claim) summary(f *cluster.File, record *service.Record) *Summary {
	s := &Summary{
		From: service.Time(m.Period.From), To: service.Time(m.Period.To), ReplyTimeMS: float64(m.ReplyTime) / float64(time.Millisecond), Without: m.Without,
		Proved: []string{"unserved_seconds", "convictions"}, Asserted: []string{"requests", "late", "late_apart", "unknown"},
		Shards: m.shards(record), Outages: []Outage{}, Convicted: []Conviction{},
	}
	if m.Signer != nil {
		s.Signer = m.Signer.Key
	}
	coordinators, days := table{}, table{}
	// sums returns all the figures that a coordinator's day counts in.
	sums := func(day int64, key sig.PublicKey) []*Figures {
		return []*Figures{&s.Figures, coordinators.at("", key), days.at(service.Time(day*Day).Format(time.DateOnly), key)}
	}
	for _, r := range m.Replies {
		for _, sum := range sums(int64(r.Day), r.Coordinator) {
			sum.Counts = Counts{sum.Requests + r.Requests, sum.Late + r.Late, sum.LateApart + r.LateApart, sum.Unknown + r.Unknown}
		}
	}
	for _, o := range record.Outages {
		during := o.During(m.Period)
		if during.Len() == 0 {
			continue
		}
		s.Outages = append(s.Outages, Outage{o.Shard, time.UnixMilli(during.From).UTC(), during.Len() / service.PerSecond, during.Len(), f.NameOf(o.Coordinator)})
		for day := during.From / service.PerSecond / Day; day*Day*service.PerSecond < during.To; day++ {
			for _, sum := range sums(day, o.Coordinator) {
				sum.outages = append(sum.outages, during.During(secondsOf(uint32(day))))
			}
		}
	}
	for _, c := range record.Convictions {
		if m.Period.Has(c.Seen) {
			s.Convicted = append(s.Convicted, named(f, c))
			for _, sum := range sums(c.Seen/Day, c.Accused) {
				sum.Convictions++
			}
		}
	}
	for _, c := range record.Undated {
		if m.Period.Has(c.Seen) {
			s.Undated = append(s.Undated, named(f, c))
		}
	}
	s.countSeconds()
	s.Coordinators, s.Days = coordinators.rows(f), days.rows(f)
	return s
}

func named(f *cluster.File, c service.Conviction) Conviction {
	return Conviction{c.Name(f.ID), service.Time(c.Seen), f.NameOf(c.Accused), c.Accusation}
}

func (s *Figures) countSeconds() {
	s.Unserved, s.outages = unserved(service.TimesOf(s.outages), service.Range{To: service.LastSecond}), nil
}

func (m *Claim) shards(record *service.Record) []Shard {
	shards := make([]Shard, len(record.Vouched))
	for n := range uint16(len(shards)) {
		times := record.UnservedBy(func(o *service.Outage) bool { return o.Shard == n })
		shards[n] = Shard{n, unserved(times, m.Period), m.Period.Len() - record.Vouched[n].Count(m.Period), []Log{}}
	}
	for _, r := range m.Runs {
		shards[r.Shard].Log = append(shards[r.Shard].Log, Log{r.First, r.Last, service.Time(r.Seconds.From), service.Time(r.Seconds.To)})
	}
	return shards
}

type place struct {
	day string
	key sig.PublicKey
}

type table map[place]*Figures

func (t table) at(day string, key sig.PublicKey) *Figures {
	if t[place{day, key}] == nil {
		t[place{day, key}] = new(Figures)
	}
	return t[place{day, key}]
}

func (t table) rows(f *cluster.File) []Row {
	rows := []Row{}
	for p, figures := range t {
		figures.countSeconds()
		rows = append(rows, Row{p.day, f.NameOf(p.key), p.key, *figures})
	}
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), cmp.Compare(a.Coordinator, b.Coordinator), slices.Compare(a.Key[:], b.Key[:]))
	})
	return rows
}
