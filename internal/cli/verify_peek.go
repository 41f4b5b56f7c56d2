package cli

import (
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

// provedPeek has the fields of a provenEntry that a peek has too.
type provedPeek struct {
	Record      string  `json:"record"`
	Version     uint64  `json:"version"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	// Pinned is set if a transfer across shards held the record.
	Pinned     bool          `json:"pinned"`
	Key        sig.PublicKey `json:"key"`
	Shard      uint16        `json:"shard"`
	Batch      uint64        `json:"batch"`
	Time       time.Time     `json:"time"`
	LatestTime time.Time     `json:"latest_time"`
	// OrEarlier is set if the certificate is of a later batch or epoch than the peek.
	OrEarlier bool `json:"or_earlier"`
}

func verifyPeek(f *cluster.File, content []byte) (*verified, error) {
	p, err := verify.Peek(f, content)
	if err != nil {
		return nil, err
	}
	shown := &provedPeek{
		Record: string(p.Name), Version: p.Version, Pinned: p.Home != nil, Key: p.Opener.Key, Shard: p.Header.Shard, Batch: p.Header.Index,
		Time: instantOf(p.Certificate.Time()), LatestTime: instantOf(p.Certificate.Latest()), OrEarlier: p.MayBeLater(),
	}
	value := "no value"
	if p.HasValue {
		if value = fmt.Sprintf("the value %q", p.Value); utf8.Valid(p.Value) {
			shown.Value = new(string(p.Value))
		} else {
			shown.ValueBase64 = p.Value
		}
	}
	return &verified{Valid: true, Kind: "peek", Peek: shown, print: func() { shown.print(value) }}, nil
}

func (p *provedPeek) print(value string) {
	fmt.Fprintf(stdout, "Valid peek. It is no grant. A majority of witnesses certified that %q had version %d and %s.\n", p.Record, p.Version, value)
	fmt.Fprintf(stdout, "The key %v asked. They saw batch %d of shard %d between %s and %s.\n", p.Key, p.Batch, p.Shard, p.Time.Format(time.RFC3339Nano), p.LatestTime.Format(time.RFC3339Nano))
	if p.OrEarlier {
		fmt.Fprintln(stdout, "The answer was certified late, as after a failover, so the value may be from before that.")
	}
	if p.Pinned {
		fmt.Fprintln(stdout, "A transfer across shards held the record. This file does not show that it was still undecided.")
	}
}
