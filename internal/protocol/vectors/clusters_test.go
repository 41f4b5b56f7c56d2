package vectors

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

var (
	twin  = amended(func(f *cluster.File) { f.ID = label("twin") })
	newer = amended(func(f *cluster.File) {
		f.Version = 2
		f.Coordinators = append(f.Coordinators, cluster.Node{Name: "coordinator-new", Key: sig.NewPrivateKey(label("new")).Public(), Address: "new.invalid:7400"})
	})
	files = map[string]*cluster.File{
		"main": x.File, "twin": twin, "newer": newer, "changed": changed.File, "retired": retired.File, "ousted": ousted.File,
		"ruled": ruled, "rules 6": underSix, "raised": raised.File, "unknown": unknownFromStart, "agreeing": agreeing.File,
	}
)

// amended is the main file, signed again after the edits.
func amended(edits ...func(*cluster.File)) *cluster.File {
	f := with(*x.File.WithAddresses(func(n cluster.Node) string { return n.Address }), edits...)
	f.Sign(x.Owner)
	return &f
}

// small is amended with one coordinator and one shard of three witnesses.
func small(edit func(*cluster.File)) *cluster.File {
	return amended(func(f *cluster.File) {
		f.Coordinators, f.Shards = f.Coordinators[:1], []cluster.Shard{{Witnesses: f.Shards[0].Witnesses[:3]}}
	}, edit)
}

// text is File.Marshal without its checks.
func text(f *cluster.File) string { return string(must(json.Marshal(members(f)))) }

// line is text for a file that has others before it.
func line(f *cluster.File) string {
	var earlier []map[string]any
	for old := range f.Previous.Line {
		earlier = slices.Insert(earlier, 0, members(old))
	}
	all := members(f)
	all["earlier"] = earlier
	return string(must(json.Marshal(all)))
}

func members(f *cluster.File) map[string]any {
	all := map[string]any{
		"format": 1, "id": f.ID, "version": f.Version, "incarnation": f.Incarnation, "owner": f.Owner, "signature": f.Signature,
		"retention": f.Retention.String(), "tolerance": f.Tolerance.String(), "coordinators": f.Coordinators, "shards": f.Shards,
	}
	if f.Previous != nil {
		all["format"] = 2
	}
	if f.Rules != 0 {
		all["format"], all["rules"] = 3, f.Rules
	}
	if len(f.Issuers) > 0 {
		all["issuers"] = f.Issuers
	}
	if f.Consent != (sig.Signature{}) {
		all["consent"] = f.Consent
	}
	return all
}

func fileDigest(f *cluster.File) sig.Hash {
	var rules []byte
	if f.Rules != 0 {
		rules = put(nil, f.Rules)
	}
	if f.Previous == nil {
		return digest("cluster", f.ID, put(canonical(f), rules))
	}
	return sig.Digest("lockledger/2/cluster", f.ID, put(canonical(f), uint32(len(f.Issuers)), f.Issuers, fileDigest(f.Previous), rules))
}

// canonical is the ClusterFile of the specification, without its signature.
func canonical(f *cluster.File) []byte {
	var b []byte
	nodes := func(list []cluster.Node) {
		b = put(b, uint32(len(list)))
		for _, n := range list {
			b = put(b, uint32(len(n.Name)), []byte(n.Name), n.Key, uint32(len(n.Address)), []byte(n.Address))
		}
	}
	b = put(b, f.Version, f.Incarnation, f.Owner, f.Retention, f.Tolerance)
	nodes(f.Coordinators)
	b = put(b, uint32(len(f.Shards)))
	for _, s := range f.Shards {
		nodes(s.Witnesses)
	}
	return b
}

func TestClusters(t *testing.T) {
	type vector struct {
		Name    string   `json:"name"`
		Text    string   `json:"text"`
		Digest  sig.Hash `json:"digest,omitzero"`
		Failure string   `json:"failure,omitempty"`
	}
	valid := func(name, text string, f *cluster.File) vector {
		return vector{name, text, fileDigest(f), ""}
	}
	plain := small(func(*cluster.File) {})
	altered := func(name, old, to string) vector {
		return vector{Name: name, Text: strings.Replace(text(plain), old, to, 1), Failure: "invalid"}
	}
	signed := func(name string, edit func(*cluster.File)) vector {
		return vector{Name: name, Text: text(small(edit)), Failure: "invalid"}
	}
	witness := func(name string, edit func(*cluster.Node)) vector {
		return signed(name, func(f *cluster.File) { edit(&f.Shards[0].Witnesses[0]) })
	}
	unusual := small(func(f *cluster.File) {
		f.Incarnation, f.Retention, f.Tolerance, f.Coordinators[0].Address = 258, 4000*time.Hour+1, 1500, "[::1]:7400"
	})
	neighbour := x.File.Shards[0].Witnesses[1]
	cases := []vector{
		valid("main", string(must(x.File.Marshal())), x.File),
		valid("twin", text(twin), twin),
		valid("newer", text(newer), newer),
		valid("changed", line(changed.File), changed.File),
		valid("retired", line(retired.File), retired.File),
		valid("ousted", line(ousted.File), ousted.File),
		valid("a byte order mark", "\ufeff"+text(plain), plain),
		valid("another spelling of a duration", strings.Replace(text(plain), "1h0m0s", "60m", 1), plain),
		valid("fractions, an incarnation and IPv6", text(unusual), unusual),
		altered("another format", `"format":1`, `"format":2`),
		altered("an unknown member", `"format":1`, `"format":1,"quorum":1`),
		altered("an unknown member of a node", `"name"`, `"weight":2,"name"`),
		altered("a repeated member", `"format":1`, `"format":1,"owner":"`+outsider.Public().String()+`"`),
		altered("a repeated member, with an escape", `"format":1`, `"format":1,"\u0076ersion":2`),
		altered("a repeated member of a node", `"name"`, `"name":"other","name"`),
		altered("a member in other capitals", `"version"`, `"Version"`),
		altered("a node's member in other capitals", `"key"`, `"KEY"`),
		altered("an altered version", `"version":1`, `"version":2`),
		altered("an altered incarnation", `"incarnation":0`, `"incarnation":1`),
		altered("an altered id", id.String(), twin.ID.String()),
		altered("an altered tolerance", "3ms", "5s"),
		altered("an altered address", ":7400", ":7401"),
		altered("an altered key", neighbour.Key.String(), outsider.Public().String()),
		altered("a short key", neighbour.Key.String(), neighbour.Key.String()[2:]),
		{Name: "text after the object", Text: text(plain) + "{}", Failure: "invalid"},
		signed("version zero", func(f *cluster.File) { f.Version = 0 }),
		signed("no tolerance", func(f *cluster.File) { f.Tolerance = 0 }),
		signed("no coordinator", func(f *cluster.File) { f.Coordinators = f.Coordinators[:0] }),
		signed("no shard", func(f *cluster.File) { f.Shards = f.Shards[:0] }),
		signed("one witness", func(f *cluster.File) { f.Shards[0].Witnesses = f.Shards[0].Witnesses[:1] }),
		signed("four witnesses", func(f *cluster.File) { f.Shards[0].Witnesses = f.Shards[0].Witnesses[:4] }),
		signed("shards of two sizes", func(f *cluster.File) { f.Shards = append(f.Shards, x.File.Shards[1]) }),
		signed("one key under two names in two shards", func(f *cluster.File) {
			f.Shards = append(f.Shards, cluster.Shard{Witnesses: slices.Clone(f.Shards[0].Witnesses)})
			f.Shards[1].Witnesses[0].Name, f.Shards[1].Witnesses[0].Address = "alias", "alias.invalid:1"
		}),
		witness("a witness twice in a shard", func(n *cluster.Node) { *n = neighbour }),
		witness("a shared name", func(n *cluster.Node) { n.Name = neighbour.Name }),
		witness("a shared address", func(n *cluster.Node) { n.Address = neighbour.Address }),
		witness("a witness that is the coordinator", func(n *cluster.Node) { *n = x.File.Coordinators[0] }),
		witness("a witness with the owner's key", func(n *cluster.Node) { n.Key = x.File.Owner }),
		witness("a key of small order", func(n *cluster.Node) { n.Key = orderEight }),
		witness("the identity as a key", func(n *cluster.Node) { n.Key = identity }),
		witness("a neighbour's key plus a point of small order", func(n *cluster.Node) { n.Key = twisted(neighbour.Key) }),
		witness("a key off the curve", func(n *cluster.Node) { n.Key = offCurve }),
		witness("a bad name", func(n *cluster.Node) { n.Name = "../witness" }),
		witness("port zero", func(n *cluster.Node) { n.Address = "witness.invalid:0" }),
		{Name: "an owner of small order", Failure: "invalid", Text: text(new(with(*plain, func(f *cluster.File) { f.Owner, f.Signature = identity, sig.Signature{1} })))},
	}
	for _, bad := range []map[string]string{badLines(), badRules()} {
		for _, name := range slices.Sorted(maps.Keys(bad)) {
			cases = append(cases, vector{Name: name, Text: bad[name], Failure: "invalid"})
		}
	}
	cases = append(cases,
		valid("ruled", string(must(ruled.Marshal())), ruled),
		valid("rules 6", text(underSix), underSix),
		valid("raised", line(raised.File), raised.File),
		valid("agreeing", line(agreeing.File), agreeing.File),
		valid("unknown", text(unknownFromStart), unknownFromStart),
		vector{Name: "a later format", Text: strings.Replace(text(plain), `"format":1`, `"format":999,"quorum":1`, 1), Failure: "later"},
	)
	for _, c := range cases {
		f, err := cluster.Parse([]byte(c.Text))
		if (err == nil) != (c.Failure == "") || (failure(err) == "later") != (c.Failure == "later") || err == nil && !sig.Verify(f.Owner, c.Digest, f.Signature) {
			t.Errorf("%s: got %v, want the failure %q", c.Name, err, c.Failure)
		}
	}
	publish(t, "clusters.json", cases)
}
