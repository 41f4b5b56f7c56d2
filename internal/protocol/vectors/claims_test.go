package vectors

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/service"
)

type figures struct {
	Day         string `json:"day,omitempty"`
	Coordinator string `json:"coordinator,omitempty"`
	Unserved    int64  `json:"unservedSeconds"`
	Convictions int    `json:"convictions"`
	Late        uint64 `json:"late,string"`
}

type claimed struct {
	Name    string    `json:"name"`
	Cluster string    `json:"cluster"`
	Bytes   hexed     `json:"bytes"`
	Figures []figures `json:"figures,omitempty"` // the whole period's, and then each day's
	Failure string    `json:"failure,omitempty"`
	Undated []string  `json:"undated,omitempty"`
	// MS is what the period has beyond its whole unserved seconds.
	MS int64 `json:"furtherMs,omitempty"`
}

// Version 2 has rules under which witnesses agree on dates. Version 3 keeps three of the five, in other positions.
var (
	raisedToSix = x.Change(func(f *cluster.File) { f.Rules = 6 })
	agreeing    = raisedToSix.ChangeWitnesses(8, 9, 0, 1, 2)
)

// around returns the seconds between two that count from now, which is a midnight.
func around(from, to int64) service.Range {
	return service.Range{From: now/1e9 + from, To: now/1e9 + to}
}

func unserved(from, to int64, leader uint8) service.Span {
	return service.Span{Millis: around(from, to).Millis(), Heard: 0b11111, Leader: leader}
}

// stated has some witnesses of a set sign the same statement.
func stated(set *cluster.Fixture, s service.Statement, witnesses ...uint8) (all []service.Statement) {
	for _, n := range witnesses {
		s.Set, s.Witness, s.Begun = set.File.Set(), n, now
		s.Signature = set.Server(set.File.Shards[s.Shard].Witnesses[n]).Key.Sign(s.Digest(id))
		all = append(all, s)
	}
	return all
}

func spans(shard uint16, list ...service.Span) service.Statement {
	return service.Statement{Name: service.Name{Shard: shard}, Spans: list}
}

func claimOf(statements ...[]service.Statement) claim.Claim {
	return claim.Claim{Cluster: id, Period: around(-100, 100), ReplyTime: 20 * time.Millisecond, Statements: slices.Concat(statements...)}
}

func claimCases() []claimed {
	const eve, day, first, second = "2029-12-31", "2030-01-01", "coordinator-0", "coordinator-1"
	shows := func(name string, m claim.Claim, all ...figures) claimed {
		return claimed{name, "main", m.Seal(worker), all, "", nil, 0}
	}
	under := func(cluster string, c claimed) claimed { return with(c, func(c *claimed) { c.Cluster = cluster }) }
	ten, tenSeconds := spans(0, unserved(0, 10, 0)), []figures{{Unserved: 10}, {day, first, 10, 0, 0}}
	hearing := func(witness uint8, heard uint16) []service.Statement {
		return stated(x, spans(0, with(unserved(0, 10, 0), func(p *service.Span) { p.Heard = heard })), witness)
	}
	fork := func(seen int64) service.Statement {
		return service.Statement{Convictions: []service.Conviction{{Accusation: evidence.Against(new(header()), evidence.Forked), Seen: now/1e9 + seen}}}
	}
	forkUnderSix := fork(1)
	forkUnderSix.Convictions[0].Epoch = cluster.FirstEpoch(raisedToSix.File.Set())
	undated := func(c claimed) claimed {
		c.Undated = []string{fork(0).Convictions[0].Name(id)}
		return c
	}
	full := with(claimOf(stated(x, ten, 0, 1, 2)), func(m *claim.Claim) {
		m.Without, m.Runs = []sig.PublicKey{outsider.Public()}, []claim.Run{{Shard: 1, First: 1, Last: 9, Seconds: around(-5, 50)}}
		m.Replies = []claim.Replies{{Day: uint32(now / 1e9 / claim.Day), Coordinator: leader.Public(), Counts: claim.Counts{Requests: 9, Late: 3, LateApart: 2, Unknown: 1}}}
	})
	whole := []figures{{Unserved: 10, Late: 3}, {day, first, 10, 0, 3}}
	refused := func(name, failure string, edit func(*claim.Claim)) claimed {
		m := full
		m.Replies, m.Statements = slices.Clone(m.Replies), slices.Clone(m.Statements)
		edit(&m)
		return claimed{name, "main", m.Seal(worker), nil, failure, nil, 0}
	}
	fine := func(from, to int64, witnesses ...uint8) []service.Statement {
		s := spans(0, with(unserved(0, 0, 0), func(p *service.Span) { p.From, p.To = p.From+from, p.To+to }))
		s.Fine = true
		return stated(x, s, witnesses...)
	}
	further := func(ms int64, c claimed) claimed { return with(c, func(c *claimed) { c.MS = ms }) }
	replyTime := len(claim.Magic) + 32 + 16 + 7
	return []claimed{
		shows("every field", full, whole...),
		{"no signer", "main", full.Seal(nil), whole, "", nil, 0},
		under("retired", shows("a signer whose owner has retired", full, whole...)),
		shows("a minority", claimOf(stated(x, ten, 0, 1)), figures{}),
		shows("one witness three times", claimOf(stated(x, ten, 0, 0, 0)), figures{}),
		shows("witnesses of two shards", claimOf(stated(x, ten, 0, 1), stated(x, spans(1, ten.Spans...), 2)), figures{}),
		shows("a majority of which one was served", claimOf(stated(x, ten, 0, 1), stated(x, spans(0, with(ten.Spans[0], func(p *service.Span) { p.Served = true })), 2)), figures{}),
		shows("a majority of which one did not hear another", claimOf(hearing(0, 0b11011), stated(x, ten, 1, 2)), figures{}),
		shows("a majority beside one that heard nobody", claimOf(hearing(0, 1), stated(x, ten, 1, 2, 4)), tenSeconds...),
		shows("clocks that differ", claimOf(stated(x, ten, 0, 1), stated(x, spans(0, unserved(4, 14, 1)), 2, 3)), figures{Unserved: 6}, figures{day, "", 6, 0, 0}),
		shows("two shards at midnight, and beyond the period", claimOf(stated(x, spans(0, unserved(-3, 5, 0)), 0, 1, 2), stated(x, spans(1, unserved(2, 200, 1)), 2, 3, 4)),
			figures{Unserved: 103}, figures{eve, first, 3, 0, 0}, figures{day, first, 5, 0, 0}, figures{day, second, 98, 0, 0}),
		shows("a conviction that a majority has by the second day", claimOf(stated(x, fork(-1), 0, 1), stated(x, fork(1), 2)), figures{Convictions: 1}, figures{day, first, 0, 1, 0}),
		shows("a conviction that a minority has", claimOf(stated(x, fork(1), 0, 1, 1)), figures{}),
		under("changed", shows("an old conviction that a later set repeats", claimOf(stated(x, fork(-500), 0, 1, 2), stated(replaced, fork(1), 0, 1)), figures{})),
		under("changed", undated(shows("an old conviction that only a later set states", claimOf(stated(replaced, fork(1), 0, 1)), figures{}))),
		under("agreeing", shows("a conviction that its own witnesses date under a later set", claimOf(stated(agreeing, forkUnderSix, 2, 3, 4)), figures{Convictions: 1}, figures{day, first, 0, 1, 0})),
		under("agreeing", undated(shows("the same, of an epoch before rules 6", claimOf(stated(agreeing, fork(1), 2, 3, 4)), figures{}))),
		under("agreeing", with(shows("the same, with too few of its own witnesses", claimOf(stated(agreeing, forkUnderSix, 0, 1, 2, 3)), figures{}), func(c *claimed) {
			c.Undated = []string{forkUnderSix.Convictions[0].Name(id)}
		})),
		shows("a conviction that a majority has seen within a minute", claimOf(stated(x, fork(1), 0, 1), stated(x, fork(61), 2)), figures{Convictions: 1}, figures{day, first, 0, 1, 0}),
		undated(shows("a conviction that no majority has seen together", claimOf(stated(x, fork(1), 0, 1), stated(x, fork(62), 2)), figures{})),
		shows("an undated conviction from before the period", claimOf(stated(x, fork(-500), 0, 1), stated(x, fork(-200), 2), stated(x, fork(1), 3)), figures{}),
		under("changed", shows("a later set's majority", claimOf(stated(replaced, ten, 0, 1)), tenSeconds...)),
		under("changed", shows("witnesses of two sets", claimOf(stated(x, ten, 1, 2), stated(replaced, ten, 0)), figures{})),
		further(300, shows("milliseconds at midnight", claimOf(fine(-1700, 2600, 0, 1), fine(-1900, 2601, 2)), figures{Unserved: 4}, figures{eve, first, 1, 0, 0}, figures{day, first, 2, 0, 0})),
		further(750, shows("milliseconds beside whole seconds", claimOf(stated(x, ten, 0, 1), fine(250, 12000, 2)), figures{Unserved: 9}, figures{day, first, 9, 0, 0})),

		refused("a set that the file lacks", "file", func(m *claim.Claim) { m.Statements = stated(replaced, ten, 0, 1) }),
		under("raised", refused("a set of unknown rules", "later", func(m *claim.Claim) { m.Statements = stated(raised, ten, 0, 1, 2) })),
		refused("a statement made longer", "unsigned", func(m *claim.Claim) { m.Statements[0].Spans = []service.Span{unserved(0, 11, 0)} }),
		refused("seconds passed off as milliseconds", "unsigned", func(m *claim.Claim) { m.Statements[0].Fine = true }),
		refused("a statement under another's name", "unsigned", func(m *claim.Claim) { m.Statements[0].Witness = 3 }),
		refused("a witness that the shard lacks", "unsigned", func(m *claim.Claim) { m.Statements[0].Witness = 200 }),
		refused("spans that overlap", "malformed", func(m *claim.Claim) { m.Statements = stated(x, spans(0, unserved(0, 10, 0), unserved(9, 11, 0)), 0) }),
		refused("another cluster", "cluster", func(m *claim.Claim) { m.Cluster[0]++ }),
		refused("an empty period", "malformed", func(m *claim.Claim) { m.Period.To = m.Period.From }),
		refused("a day twice", "malformed", func(m *claim.Claim) { m.Replies = append(m.Replies, m.Replies...) }),
		refused("a day outside the period", "malformed", func(m *claim.Claim) { m.Replies[0].Day++ }),
		refused("more late replies than requests", "malformed", func(m *claim.Claim) { m.Replies[0].Late = 7 }),
		refused("a stranger's replies", "stranger", func(m *claim.Claim) { m.Replies[0].Coordinator = outsider.Public() }),
		{"a signer that nobody enrolled", "main", full.Seal(&cluster.Member{Key: outsider, Credential: x.File.Enrol(outsider, outsider.Public(), cluster.Reader)}), nil, "unsigned", nil, 0},
		{"a changed reply time", "main", patched(full.Seal(worker), replyTime, 1), nil, "unsigned", nil, 0},
		{"a changed reply time and no signer", "main", patched(full.Seal(nil), replyTime, 1), nil, "unsigned", nil, 0},
	}
}

func TestClaims(t *testing.T) {
	cases := claimCases()
	for _, c := range cases {
		var got []figures
		s, err := claim.Check(files[c.Cluster], c.Bytes)
		if err == nil {
			if !slices.EqualFunc(s.Undated, c.Undated, func(v claim.Conviction, id string) bool { return v.ID == id }) {
				t.Errorf("%s: the undated convictions are %+v", c.Name, s.Undated)
			}
			if s.UnservedMS != 1000*s.UnservedSeconds+c.MS {
				t.Errorf("%s: %d ms are unserved", c.Name, s.UnservedMS)
			}
			for _, r := range append([]claim.Row{{Figures: s.Figures}}, s.Days...) {
				got = append(got, figures{r.Day, r.Coordinator, r.UnservedSeconds, r.Convictions, r.Late})
			}
		}
		expect(t, c.Name, err, c.Failure, got, c.Figures)
	}
	publish(t, "claims.json", cases)
}
