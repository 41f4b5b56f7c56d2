package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file adds up the counts of consecutive periods to one claim.

// part is what one replay has counted.
type part struct {
	period  service.Range
	runs    []claim.Run
	counts  map[row]*claim.Counts
	without []sig.PublicKey
	forged  string
	// vouched has the seconds near the period that each shard's statements vouched for. Later statements can only add to those.
	vouched []int64
	// final is set if the log went on far enough to settle every call.
	final bool
	// links are as of the period's end. Guessed has the first that each session named in the period, where none was known from before.
	links, guessed links
	// long has the calls that outlasted this replay or an earlier one. They are not in counts.
	long longCalls
	// lingered is set if a call took so long that it may count otherwise in a period that ends sooner.
	lingered bool
}

// row is the calls of one hour that were one coordinator's to answer.
type row struct {
	hour        int64 // its first second
	coordinator sig.PublicKey
	// doubt is set for late calls that may lie outside the hour or the part. It has the seconds in which they were made.
	doubt service.Range
}

// links has the gateway that each session has last named, which no saved state has.
type links map[linked]link

type linked struct {
	shard   uint16
	session wire.SessionID
}

// vouchedNear allows for calls that last beyond the period.
func vouchedNear(vouched []service.Seconds, period service.Range) (counts []int64) {
	near := service.Range{From: period.From - int64(warmUp.Seconds()), To: period.To + int64(maxOverrun.Seconds())}
	for _, seconds := range vouched {
		counts = append(counts, seconds.Count(near))
	}
	return counts
}

// misled reports whether the part has taken a worker that only asked again for one that had moved.
func (p *part) misled(before links) bool {
	for session, named := range p.guessed {
		if before[session] == named {
			return true
		}
	}
	return false
}

// within returns what the part has of a period, which is all of it or whole hours.
func (p *part) within(period service.Range, hour int64) *part {
	some := *p
	if some.period = p.period.Within(period); some.period.From > p.period.From {
		some.period.From = (some.period.From + hour - 1) / hour * hour
	}
	if some.period.To < p.period.To {
		some.period.To, some.links = some.period.To/hour*hour, nil
	}
	some.counts = maps.Clone(p.counts)
	maps.DeleteFunc(some.counts, func(at row, _ *claim.Counts) bool {
		return some.period.Within(service.Range{From: at.hour, To: at.hour + hour}).Len() == 0
	})
	return &some
}

// sum makes the claim of a period from parts that are in order and do not overlap. It claims no call that may lie outside the period.
func sum(file *cluster.File, period service.Range, replyTime time.Duration, statements []*service.Statement, parts ...*part) *claim.Claim {
	m, days := &claim.Claim{Cluster: file.ID, Period: period, ReplyTime: replyTime}, map[claim.Replies]claim.Counts{}
	add := func(at row, n *claim.Counts) {
		day := claim.Replies{Day: uint32(at.hour / claim.Day), Coordinator: at.coordinator}
		all := days[day]
		if all.Requests += n.Requests; at.doubt.Within(period).Len() < at.doubt.Len() {
			all.Unknown += n.Requests
		} else {
			all.Late, all.LateApart, all.Unknown = all.Late+n.Late, all.LateApart+n.LateApart, all.Unknown+n.Unknown
		}
		days[day] = all
	}
	long := longCalls{}
	for _, p := range parts {
		m.Without, m.Runs = append(m.Without, p.without...), append(m.Runs, p.countedRuns(period)...)
		for at, n := range p.counts {
			add(at, n)
		}
		long.follow(p)
	}
	for _, call := range long {
		if call.Requests > 0 {
			add(call.row, &call.Counts)
		}
	}
	for day, counts := range days {
		day.Counts = counts
		m.Replies = append(m.Replies, day)
	}
	slices.SortFunc(m.Replies, claim.Replies.Compare)
	slices.SortFunc(m.Without, func(a, b sig.PublicKey) int { return slices.Compare(a[:], b[:]) })
	m.Without, m.Runs = slices.Compact(m.Without), joinRuns(m.Runs)
	for _, s := range statements {
		// A new witness states old convictions again, and only the earlier statements show their dates.
		if len(s.Convictions) > 0 || slices.ContainsFunc(s.Spans, func(p service.Span) bool { return p.During(period).Len() > 0 }) {
			m.Statements = append(m.Statements, *s)
		}
	}
	return m
}

// countedRuns leaves out the seconds of a claim's period that the part has only read, to warm up or to see its calls end.
func (p *part) countedRuns(period service.Range) (runs []claim.Run) {
	for _, r := range p.runs {
		if p.period.From > period.From {
			r.Seconds.From = max(r.Seconds.From, p.period.From)
		}
		if p.period.To < period.To {
			r.Seconds.To = min(r.Seconds.To, p.period.To)
		}
		if r.Seconds.From < r.Seconds.To {
			runs = append(runs, r)
		}
	}
	return runs
}

func joinRuns(runs []claim.Run) (joined []claim.Run) {
	slices.SortFunc(runs, func(a, b claim.Run) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Seconds.From, b.Seconds.From), cmp.Compare(a.First, b.First))
	})
	for _, r := range runs {
		if n := len(joined) - 1; n < 0 || joined[n].Shard != r.Shard || joined[n].Last+1 < r.First || joined[n].Seconds.To < r.Seconds.From {
			joined = append(joined, r)
		} else {
			joined[n].First = min(joined[n].First, r.First)
			joined[n].Last, joined[n].Seconds.To = max(joined[n].Last, r.Last), max(joined[n].Seconds.To, r.Seconds.To)
		}
	}
	return joined
}

// Code implements codec.Format, for all but the links.
func (p *part) Code(c *codec.Coder) {
	p.period.Code(c)
	codec.List(c, &p.runs, (*claim.Run).Code)
	codec.List(c, &p.without, func(k *sig.PublicKey, c *codec.Coder) { c.Fixed(k[:]) })
	c.String(&p.forged)
	codec.U64s(c, &p.vouched)
	codeMap(c, &p.counts, func(at *row, n **claim.Counts) {
		*n = cmp.Or(*n, new(claim.Counts))
		codeRow(c, at, *n)
	})
	p.long.Code(c)
	c.Bool(&p.lingered)
}

func codeRow(c *codec.Coder, at *row, n *claim.Counts) {
	c.Fixed(at.coordinator[:])
	for _, second := range []*int64{&at.hour, &at.doubt.From, &at.doubt.To} {
		codec.U64(c, second)
	}
	for _, count := range []*uint64{&n.Requests, &n.Late, &n.LateApart, &n.Unknown} {
		codec.U64(c, count)
	}
}

// Code implements codec.Format.
func (l *links) Code(c *codec.Coder) {
	codeMap(c, l, func(of *linked, named *link) {
		codec.U16(c, &of.shard)
		of.session.Code(c)
		named.gateway.Code(c)
		c.Fixed(named.token[:])
	})
}

func codeMap[M ~map[K]V, K comparable, V any](c *codec.Coder, m *M, code func(*K, *V)) {
	type pair struct {
		key   K
		value V
	}
	var pairs []pair
	for key, value := range *m {
		pairs = append(pairs, pair{key, value})
	}
	if codec.List(c, &pairs, func(p *pair, _ *codec.Coder) { code(&p.key, &p.value) }); c.Reading() {
		*m = M{}
		for _, p := range pairs {
			(*m)[p.key] = p.value
		}
	}
}
