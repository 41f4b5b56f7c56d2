package audit

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
)

// Delayed sums up the delay records about one key's frames.
type Delayed struct {
	Key       sig.PublicKey `json:"key"`
	Records   int           `json:"records"`
	LongestMS float64       `json:"longest_ms"`
	Longest   string        `json:"longest_id"`
}

// DelayRecords lists, by key and longest first, those of the verdicts that are about an offer made within the terms.
func DelayRecords(verdicts []*evidence.Verdict, terms Terms) []Delayed {
	byKey := map[sig.PublicKey]Delayed{}
	for _, v := range verdicts {
		e, ok := v.Exhibit.(*evidence.Delay)
		if !ok || e.Offer == nil || e.Accusation.Charge == evidence.FalseBundle {
			continue
		}
		if at := time.Unix(0, e.Offer.At); at.Before(terms.From) || !terms.To.IsZero() && !at.Before(terms.To) {
			continue
		}
		d := byKey[v.Worker]
		if ms := e.Delay.Seconds() * 1000; ms >= d.LongestMS {
			d.LongestMS, d.Longest = ms, v.ID
		}
		d.Key, d.Records = v.Worker, d.Records+1
		byKey[v.Worker] = d
	}
	keys := []Delayed{}
	for _, d := range byKey {
		keys = append(keys, d)
	}
	slices.SortFunc(keys, func(a, b Delayed) int {
		return cmp.Or(cmp.Compare(b.LongestMS, a.LongestMS), bytes.Compare(a.Key[:], b.Key[:]))
	})
	return keys
}
