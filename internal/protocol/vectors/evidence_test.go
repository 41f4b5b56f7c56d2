package vectors

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

type verdict struct {
	ID          string          `json:"id"`
	Kind        evidence.Kind   `json:"kind"`
	Charge      evidence.Charge `json:"charge"`
	Shard       uint16          `json:"shard"`
	Epoch       wire.Epoch      `json:"epoch,string"`
	Key         sig.PublicKey   `json:"key"`
	Coordinator string          `json:"coordinator"`
	Batch       uint64          `json:"batch,string"`
	Record      hexed           `json:"record"`
	Deposes     bool            `json:"deposes"`
	Signers     []string        `json:"signers"`
}

type piece struct {
	Name    string   `json:"name"`
	Cluster string   `json:"cluster"`
	Bytes   hexed    `json:"bytes"`
	Verdict *verdict `json:"verdict,omitempty"`
	Failure string   `json:"failure,omitempty"`
}

func accuse(kind evidence.Kind, c evidence.Accusation, h *wire.Header, record string, reporter ...byte) *verdict {
	v := &verdict{
		ID: digest("accusation", id, append(encode(&c), reporter...)).String()[:16], Kind: kind, Charge: c.Charge, Shard: c.Shard, Epoch: c.Epoch,
		Key: c.Accused, Record: hexed(record),
	}
	if n := x.File.Coordinator(c.Accused); n >= 0 {
		v.Coordinator = x.File.Coordinators[n].Name
	}
	if h != nil {
		v.Batch = h.Index
	}
	return v
}

// proves is a piece that convicts h's leader.
func proves(name string, e evidence.Exhibit, h wire.Header, charge evidence.Charge, record string) piece {
	v := accuse(evidence.KindProof, evidence.Against(&h, charge), &h, record)
	v.Deposes, v.Signers = true, []string{v.Coordinator}
	return piece{name, "main", evidence.Encode(x.File, e), v, ""}
}

func fails(name string, e evidence.Exhibit, failure string) piece {
	return piece{name, "main", evidence.Encode(x.File, e), nil, failure}
}

// in has the piece checked with another cluster file.
func (p piece) in(cluster string) piece {
	p.Cluster = cluster
	return p
}

// grantCharge is the specification's table from a grant's failure to its charge.
var grantCharge = map[string]evidence.Charge{
	"jumped": evidence.JumpedQueue, "passed-over": evidence.PassedOver, "conflict": evidence.Conflict, "value": evidence.StaleValue,
	"ticket": evidence.FalseEntry,
}

func envelopes() []piece {
	good, head := forks()[1].Bytes, len(evidence.Magic)
	return []piece{
		{"another format version", "main", patched(good, len("lockledger/"), '9'), nil, "malformed"},
		{"form 0", "main", patched(good, head+32, 0), nil, "malformed"},
		{"form 255", "main", patched(good, head+32, 255), nil, "malformed"},
		{"a trailing byte", "main", append(slices.Clone(good), 0), nil, "malformed"},
		{"cut short", "main", good[:len(good)-1], nil, "malformed"},
		{"another cluster's file", "twin", good, nil, "cluster"},
		{"relabelled for a cluster with the same keys", "twin", slices.Concat(good[:head], twin.ID[:], good[head+32:]), nil, "unsigned"},
	}
}

func TestEvidence(t *testing.T) {
	var cases []piece
	for _, group := range []struct {
		name   string
		pieces []piece
	}{
		{"piece", envelopes()}, {"fork", forks()}, {"delivery", deliveries()}, {"batch", batches()},
		{"grant", grants()}, {"finding", findings()}, {"report", reports()}, {"delay", delays()},
		{"proposal", proposals()}, {"change", changes(t)}, {"receipt", falseReceipts()}, {"overtaking", overtakings()},
		{"rules", underRules()},
	} {
		for _, p := range group.pieces {
			p.Name = group.name + ": " + p.Name
			cases = append(cases, p)
		}
	}
	charged := map[evidence.Charge]bool{}
	for _, c := range cases {
		var got *verdict
		v, err := evidence.Check(files[c.Cluster], c.Bytes)
		if err == nil {
			got = &verdict{v.ID, v.Kind, v.Charge, v.Shard, v.Epoch, v.Accused, v.Coordinator, v.Batch, hexed(v.Record), v.Deposes, v.Signers}
			charged[v.Charge] = true
		}
		expect(t, c.Name, err, c.Failure, got, c.Verdict)
	}
	for n := range 128 { // higher numbers stand for the charges that only format 1 has
		if c := evidence.Charge(n); c.UnmarshalText([]byte(c.String())) == nil && !charged[c] {
			t.Errorf("no vector has the charge %v", c)
		}
	}
	publish(t, "evidence.json", cases)
}
