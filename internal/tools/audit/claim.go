package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Claimant is an Audit that also counts calls by hour and by coordinator.
type Claimant struct {
	*Audit
	period     service.Range
	hour       int64 // in seconds
	statements []*service.Statement
	vouched    []service.Seconds
	counts     map[row]*claim.Counts
	// A late call across shards may have waited for any shard's witnesses, so it is judged once all have been read.
	across   map[across]uint64
	lapses   [][]lapse // by shard, in the order of the log
	carried  []carriedCall
	rounds   map[callID]otherRounds
	lingered bool // as in a part
}

// across is what late calls across shards can share.
type across struct {
	row
	during  service.Range
	rounds  uint64
	vouched time.Duration // by the worker, in whole milliseconds
}

type lapse struct {
	service.Range
	hindrance
}

const anHour = 60 * 60

// NewClaimant takes statements that have been checked. It narrows the terms to whole seconds.
func NewClaimant(file *cluster.File, terms Terms, statements service.Collection) *Claimant {
	c := &Claimant{period: service.Between(terms.From, terms.To), hour: anHour, statements: statements.Sorted(), counts: map[row]*claim.Counts{}}
	terms.From, terms.To = service.Time(c.period.From), service.Time(c.period.To)
	c.Audit, c.vouched = New(file, terms), service.Judge(file, c.statements).Vouched
	c.across, c.lapses = map[across]uint64{}, make([][]lapse, len(file.Shards))
	c.tally.links, c.tally.guessed, c.tally.long = links{}, links{}, longCalls{}
	c.tally.counted, c.tally.abandoned = c.count, c.countUnsent
	c.rounds, c.tally.chargedRound = map[callID]otherRounds{}, c.addRound
	c.tally.lapsed = func(shard uint16, first, last int64, h hindrance) {
		c.lapses[shard] = append(c.lapses[shard], lapse{service.Range{From: first, To: last + 1}, h})
	}
	return c
}

func second(unixNano int64) int64 { return unixNano / int64(time.Second) }

// count goes by a call's likeliest time, so that no two periods have the same one.
func (c *Claimant) count(shard uint16, r *request, late, known bool) {
	called := second(r.date())
	if r.long == nil && !c.period.Has(called) {
		return
	}
	at := c.rowOf(called, r.coordinator)
	if first, last := r.period(); late && second(first) != second(last) {
		made := service.Range{From: second(first), To: second(last) + 1}
		if made.Within(c.period).Within(service.Range{From: at.hour, To: at.hour + c.hour}) != made {
			at.doubt = made
		}
	}
	var n *claim.Counts
	if r.long != nil {
		r.long.row, n = at, &r.long.Counts
	} else {
		n = c.countsOf(at)
	}
	lingered := r.long != nil && len(r.long.from) > 0 || max(r.lasted, r.lockWait.most) > c.tally.overrun()/2
	c.lingered = c.lingered || lingered
	switch n.Requests++; {
	case late && r.due() > c.tally.ReplyTime && c.vouchedFor(shard, r):
		n.Late++
	case late && (lingered || r.long != nil): // no one replay need have all its rounds
		n.LateApart++
	case late && r.call != nil && r.call.Rounds > 0 && r.bundle == nil && !r.moved() && c.vouchedFor(shard, r):
		c.across[across{at, r.during(), r.call.Rounds, (r.call.Took - r.call.Doubt).Truncate(time.Millisecond)}]++
	case late && r.call != nil && r.bundle != nil && c.vouchedFor(shard, r):
		id := callID{r.session.author.Key, wire.LeadOf(shard, r.op), r.call.Took, r.call.Doubt}
		c.carried = append(c.carried, carriedCall{at, id, r.due()})
	case late:
		n.LateApart++
	case !known:
		n.Unknown++
	}
}

// countUnsent claims none of the calls, since nothing shows how long they waited.
func (c *Claimant) countUnsent(coordinator sig.PublicKey, at int64, calls uint64) {
	n := c.countsOf(c.rowOf(second(at), coordinator))
	n.Requests, n.Unknown = n.Requests+calls, n.Unknown+calls
}

func (c *Claimant) rowOf(second int64, coordinator sig.PublicKey) row {
	return row{hour: second / c.hour * c.hour, coordinator: coordinator}
}

func (c *Claimant) countsOf(at row) *claim.Counts {
	if c.counts[at] == nil {
		c.counts[at] = new(claim.Counts)
	}
	return c.counts[at]
}

// during returns the seconds in which the call may have been under way.
func (r *request) during() service.Range {
	first, last := r.period()
	return service.Range{From: second(first), To: second(last+int64(r.lasted)) + 1}
}

// hindered returns what the witnesses of all shards may have added to replies in some seconds. The lapses must be sorted.
func (c *Claimant) hindered(during service.Range) (all hindrance) {
	for _, lapses := range c.lapses {
		covered := during.From
		for i := sort.Search(len(lapses), func(i int) bool { return lapses[i].To > during.From }); i < len(lapses) && lapses[i].From <= min(covered, during.To-1); i++ {
			all.add(lapses[i].hindrance)
			covered = lapses[i].To - 1 // its last second has only begun
		}
		if covered < during.To {
			return unvouched
		}
	}
	return all
}

func (c *Claimant) judgeAcross() {
	for _, lapses := range c.lapses {
		slices.SortStableFunc(lapses, func(a, b lapse) int { return cmp.Compare(a.To, b.To) })
	}
	for a, calls := range c.across {
		if a.vouched-c.hindered(a.during).of(a.rounds) > c.tally.ReplyTime {
			c.counts[a.row].Late += calls
		} else {
			c.counts[a.row].LateApart += calls
		}
	}
	clear(c.across)
}

// vouchedFor reports whether the witnesses were fit for all of a call. One across shards may have waited for any of them.
func (c *Claimant) vouchedFor(shard uint16, r *request) bool {
	during, shards := r.during(), c.vouched[shard:shard+1]
	if r.role == wire.Leading {
		shards = c.vouched
	}
	return !slices.ContainsFunc(shards, func(s service.Seconds) bool { return s.Count(during) < during.Len() })
}

// Claim returns what the pass has found, to be sealed.
func (c *Claimant) Claim() *claim.Claim {
	return sum(c.file, c.period, c.tally.ReplyTime, c.statements, c.part())
}

func (c *Claimant) part() *part {
	c.judgeAcross()
	c.judgeCarried()
	report := c.Report()
	p := &part{
		period: c.period, counts: c.counts, without: report.Without, vouched: vouchedNear(c.vouched, c.period),
		final: c.tally.finished == len(c.file.Shards), links: c.tally.links, guessed: c.tally.guessed, long: c.tally.long, lingered: c.lingered,
	}
	if forged := c.Forged(); forged != nil {
		p.forged = forged.Error()
	}
	for _, r := range report.Runs {
		if seconds := (service.Range{From: r.From.Unix(), To: r.To.Unix() + 1}); r.First <= r.Last && seconds.From >= 0 && seconds.Len() > 0 {
			p.runs = append(p.runs, claim.Run{Shard: r.Shard, First: r.First, Last: r.Last, Seconds: seconds})
		}
	}
	return p
}
