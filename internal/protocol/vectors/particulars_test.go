package vectors

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func particulars(edits ...func(*evidence.Particulars)) evidence.Particulars {
	return with(evidence.Particulars{Header: new(header()), Session: session, Number: 4, Record: []byte(record), Delay: 70 * time.Millisecond}, edits...)
}

func accusationOf(charge evidence.Charge, edits ...func(*evidence.Accusation)) evidence.Accusation {
	return with(evidence.Against(new(header()), charge), edits...)
}

// unfitParticulars do not bear on accusationOf().
var unfitParticulars = []struct {
	name   string
	header wire.Header
}{
	{"a header of another epoch", header(func(h *wire.Header) { h.Epoch++ })},
	{"a header of another shard", header(func(h *wire.Header) { h.Shard++ })},
	{"another coordinator's header", ledBy(standby, header())},
	{"a header with a false signature", signedBy(standby, header())},
}

func finding(c evidence.Accusation, a evidence.Particulars, witnesses ...int) *evidence.Finding {
	e := &evidence.Finding{Accusation: c}
	for _, n := range witnesses {
		t := evidence.Testimony{Witness: uint8(n), Particulars: a}
		t.Signature = x.Witness(n).Key.Sign(digest("finding", id, append(append(encode(&c), t.Witness), encode(&a)...)))
		e.Testimonies = append(e.Testimonies, t)
	}
	return e
}

func findings() []piece {
	found := func(name string, e *evidence.Finding, deposes bool) piece {
		first := e.Testimonies[0]
		v := accuse(evidence.KindFinding, e.Accusation, first.Header, string(first.Record))
		v.Deposes = deposes
		for _, t := range e.Testimonies {
			v.Signers = append(v.Signers, cluster.NodeName(cluster.Witness, int(t.Witness)))
		}
		return piece{name, "main", evidence.Encode(x.File, e), v, ""}
	}
	c, a, bare := accusationOf(evidence.WrongResult), particulars(), evidence.Particulars{}
	joined := func(e, more *evidence.Finding) *evidence.Finding {
		e.Testimonies = append(e.Testimonies, more.Testimonies...)
		return e
	}
	edited := func(edit func(*evidence.Finding)) *evidence.Finding { return new(with(*finding(c, bare, 1), edit)) }
	all := []piece{
		found("a quorum", finding(c, a, 0, 2, 4), true),
		found("one short of a quorum", finding(c, a, 1, 3), false),
		found("accounts that differ", joined(finding(c, bare, 0), finding(c, a, 1, 2)), true),
		fails("no witness", finding(c, a), "malformed"),
		fails("charge 0", finding(accusationOf(0), bare, 0), "malformed"),
		fails("charge 2", finding(accusationOf(2), bare, 0), "malformed"),
		fails("charge 4", finding(accusationOf(4), bare, 0), "malformed"),
		fails("charge 8", finding(accusationOf(8), bare, 0), "malformed"),
		fails("a delay record's charge", finding(accusationOf(evidence.HeldWrite), bare, 0), "malformed"),
		fails("a proof's charge", finding(accusationOf(evidence.Forked), bare, 0), "malformed"),
		fails("a record of 257 bytes", finding(c, evidence.Particulars{Record: make([]byte, 257)}, 0), "malformed"),
		{"a flag of 2", "main", patched(evidence.Encode(x.File, finding(c, a, 0)), len(evidence.Magic)+33+len(encode(&c))+5, 2), nil, "malformed"},
		fails("a repeated witness", finding(c, bare, 0, 2, 2), "unsigned"),
		fails("witnesses out of order", finding(c, bare, 2, 0, 4), "unsigned"),
		fails("an unknown witness", finding(c, bare, 0, 2, 5), "unsigned"),
		fails("testimonies on two epochs", joined(finding(c, bare, 0, 1), finding(accusationOf(c.Charge, func(c *evidence.Accusation) { c.Epoch++ }), bare, 2)), "unsigned"),
		fails("an altered charge", edited(func(e *evidence.Finding) { e.Accusation.Charge = evidence.WrongBatch }), "unsigned"),
		fails("an altered shard", edited(func(e *evidence.Finding) { e.Accusation.Shard++ }), "unsigned"),
		fails("an altered accused", edited(func(e *evidence.Finding) { e.Accusation.Accused = standby.Public() }), "unsigned"),
		fails("an altered account", edited(func(e *evidence.Finding) { e.Testimonies[0].Delay++ }), "unsigned"),
		fails("an accused who is no coordinator", finding(accusationOf(c.Charge, func(c *evidence.Accusation) { c.Accused = outsider.Public() }), bare, 0), "stranger"),
		fails("a shard that does not exist", finding(accusationOf(c.Charge, func(c *evidence.Accusation) { c.Shard = 2 }), bare, 0), "stranger"),
	}
	for _, charge := range []evidence.Charge{evidence.WrongResult, evidence.WrongBatch, evidence.Usurped} {
		all = append(all, found(charge.String(), finding(accusationOf(charge), a, 3), false))
	}
	for _, u := range unfitParticulars {
		all = append(all, fails(u.name, joined(finding(c, bare, 0), finding(c, evidence.Particulars{Header: &u.header}, 1)), "unsigned"))
	}
	return all
}

// report is signed by its author after the edits.
func report(author *cluster.Member, charge evidence.Charge, edits ...func(*evidence.Report)) *evidence.Report {
	e := with(evidence.Report{Accusation: accusationOf(charge), Worker: author.Credential, Particulars: particulars(), Received: []byte("not decoded")}, edits...)
	b := encode(&e)
	e.Signature = author.Key.Sign(digest("report", id, b[:len(b)-64]))
	return &e
}

func reports() []piece {
	told := func(name string, e *evidence.Report) piece {
		v := accuse(evidence.KindReport, e.Accusation, e.Header, string(e.Record), e.Worker.Key[:]...)
		v.Signers = []string{e.Worker.Key.String()}
		return piece{name, "main", evidence.Encode(x.File, e), v, ""}
	}
	const charge = evidence.BadReply
	bare := func(e *evidence.Report) { e.Particulars, e.Received = evidence.Particulars{}, nil }
	all := []piece{
		told("a reader's, without particulars", report(x.Client(cluster.Reader, 0), charge, bare)),
		told("a gateway's", report(gateway, charge, bare)),
		told("about a gateway", report(worker, evidence.BadGateway, bare, aboutGateway)),
		told("about an agent", report(worker, evidence.BadAgent, bare, func(e *evidence.Report) { e.Accusation.Accused = stranger.Key })),
		fails("an agent's charge against a coordinator", report(worker, evidence.BadAgent, bare), "stranger"),
		fails("about a gateway, with a header", report(worker, evidence.BadGateway, aboutGateway), "unsigned"),
		fails("a gateway's charge against a coordinator", report(worker, evidence.BadGateway, bare), "stranger"),
		fails("charge 47", report(worker, 47), "malformed"),
		fails("a finding's charge", report(worker, evidence.WrongResult), "malformed"),
		fails("a coordinator's", report(x.Coordinator(1), charge), "malformed"),
		fails("a role that the owner did not give", report(worker, charge, func(e *evidence.Report) { e.Worker.Role = cluster.Operator }), "unsigned"),
		fails("in another's name", report(x.Client(cluster.Worker, 1), charge, func(e *evidence.Report) { e.Worker = worker.Credential }), "unsigned"),
		fails("an altered enclosure", new(with(*report(worker, charge), func(e *evidence.Report) { e.Received = nil })), "unsigned"),
		fails("an accused who is no coordinator", report(worker, charge, bare, func(e *evidence.Report) { e.Accusation.Accused = outsider.Public() }), "stranger"),
		fails("a shard that does not exist", report(worker, charge, bare, func(e *evidence.Report) { e.Accusation.Shard = 2 }), "stranger"),
	}
	for charge := evidence.BadReply; charge <= evidence.VoidReceipt; charge++ {
		all = append(all, told(charge.String(), report(worker, charge)))
	}
	for _, u := range unfitParticulars {
		all = append(all, fails(u.name, report(worker, charge, func(e *evidence.Report) { e.Header = &u.header }), "unsigned"))
	}
	return all
}
