package cli

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says what a grant's proof shows.

type provenEntry struct {
	Record      string        `json:"record"`
	Step        string        `json:"step"`
	Mode        string        `json:"mode"`
	Ticket      uint64        `json:"ticket,string"`
	Version     uint64        `json:"version"`
	ValueHash   sig.Hash      `json:"value_sha256"`
	Value       *string       `json:"value,omitempty"`
	ValueBase64 []byte        `json:"value_base64,omitempty"`
	Ending      string        `json:"ending,omitempty"` // of the job, if the record is a spent Once id
	Session     string        `json:"session"`
	Key         sig.PublicKey `json:"key,omitzero"` // which a proof of format 1 lacks
	Shard       uint16        `json:"shard"`
	Epoch       uint64        `json:"epoch"`
	Batch       uint64        `json:"batch"`
	Time        time.Time     `json:"time"`                 // the earliest at which a signer saw the batch, by its own clock
	LatestTime  time.Time     `json:"latest_time"`          // and the latest: any one of those clocks may be wrong
	OrEarlier   bool          `json:"or_earlier,omitempty"` // the batch, its coordinator and the times only bound the entry's own
	Coordinator string        `json:"coordinator"`
	Witnesses   []string      `json:"witnesses"`
	Summary     string        `json:"summary"`
}

func describeShown(f *cluster.File, s *wire.Shown) provenEntry {
	h, found := &s.Header, s.Content
	if s.Kind == lock.Applied {
		s = new(*s)
		s.Content = s.Wrote
	}
	e := provenEntry{
		Record: string(s.Name), Step: s.Kind.String(), Mode: s.Mode.String(), Ticket: s.Ticket, Version: s.After.Version,
		ValueHash: s.ValueHash(), Session: s.Stamp.Session.String(), Key: s.Opener.Key, Shard: h.Shard, Epoch: uint64(h.Epoch), Batch: h.Index,
		Time: time.Unix(0, s.Certificate.Time()).UTC(), LatestTime: time.Unix(0, s.Certificate.Latest()).UTC(),
		OrEarlier: s.MayBeLater(), Coordinator: f.LeaderName(h.Leader),
	}
	for _, signer := range s.Certificate.Signers {
		e.Witnesses = append(e.Witnesses, f.At(s.Certificate.Epoch).Shards[h.Shard].Witnesses[signer.Witness].Name)
	}
	if !utf8.Valid(s.Value) {
		e.ValueBase64 = s.Value
	} else if s.HasValue {
		e.Value = new(string(s.Value))
	}
	ticket := fmt.Sprintf("%s ticket %d on %q", e.Mode, e.Ticket, s.Name)
	if wire.IsOnce(s.Name) {
		ticket = fmt.Sprintf("%s ticket %d on the Once id %q", e.Mode, e.Ticket, s.Name[len(wire.OncePrefix):])
		if s.HasValue {
			e.Ending = wire.ReadMemo(s.Value).Ending().String()
		}
	}
	switch {
	case s.Kind.Writes() && wire.IsOnce(s.Name):
		e.Summary = fmt.Sprintf("Session %s recorded its job as %s, under %s.", e.Session, e.Ending, ticket)
	case s.Kind.Writes() && !s.HasValue:
		e.Summary = fmt.Sprintf("Session %s deleted the record as version %d, under %s.", e.Session, e.Version, ticket)
	case s.Kind == lock.Applied:
		e.Summary = fmt.Sprintf("Session %s wrote version %d, %.80q (%d bytes, SHA-256 %v), in place of %s, in the turn of %s.",
			e.Session, e.Version, s.Value, len(s.Value), e.ValueHash, describeFound(&found), ticket)
	case s.Kind.Grants() && !s.HasValue:
		e.Summary = fmt.Sprintf("Session %s was granted %s in its turn, with version %d (no value).", e.Session, ticket, e.Version)
	case s.Kind.Grants():
		e.Summary = fmt.Sprintf("Session %s was granted %s in its turn, with version %d (%d bytes).", e.Session, ticket, e.Version, len(s.Value))
	case s.Kind == lock.Written:
		e.Summary = fmt.Sprintf("Session %s committed version %d, %.80q (%d bytes, SHA-256 %v), under %s.", e.Session, e.Version, s.Value, len(s.Value), e.ValueHash, ticket)
	default:
		e.Summary = fmt.Sprintf("Session %s's %s was %s.", e.Session, ticket, e.Step)
	}
	return e
}

func describeFound(k *wire.Content) string {
	if !k.HasValue {
		return "no value"
	}
	return fmt.Sprintf("%.80q", k.Value)
}

func describeFormat1(f *cluster.File, s *format1.Shown) provenEntry {
	h := &s.Header
	e := provenEntry{
		Record: string(s.Name), Step: s.Kind.String(), Mode: s.Mode.String(), Ticket: s.Ticket, Version: s.After.Version,
		ValueHash: s.After.Value, Session: s.Session.String(), Shard: h.Shard, Epoch: h.Epoch, Batch: h.Index,
		Time: time.Unix(0, s.Certificate.Time()).UTC(), LatestTime: time.Unix(0, s.Certificate.Latest()).UTC(),
		OrEarlier: s.MayBeLater(), Coordinator: f.NameOf(h.Leader), Summary: s.String(),
	}
	for _, signer := range s.Certificate.Signers {
		e.Witnesses = append(e.Witnesses, f.Shards[h.Shard].Witnesses[signer.Witness].Name)
	}
	return e
}

// seen gives both ends, since a proof has too few clocks to outvote a wrong one.
func (e *provenEntry) seen() string {
	const layout = "2006-01-02 15:04:05.000 MST"
	first, last := e.Time.Format(layout), e.LatestTime.Format(layout)
	if first == last {
		return "at " + first
	}
	return fmt.Sprintf("between %s and %s, by their own clocks", first, last)
}

func printEntries(entries []provenEntry) {
	fmt.Fprintln(stdout, "Valid proof of a grant. It accuses nobody.")
	for _, e := range entries {
		fmt.Fprintln(stdout, e.Summary)
		if e.Key != (sig.PublicKey{}) {
			fmt.Fprintf(stdout, "  Asked by the key %v.\n", e.Key)
		}
		signed := fmt.Sprintf("by %s (shard %d, epoch %d, batch %d) and countersigned by %s, who saw it %s",
			e.Coordinator, e.Shard, e.Epoch, e.Batch, strings.Join(e.Witnesses, ", "), e.seen())
		if e.OrEarlier {
			fmt.Fprintf(stdout, "  It was no later than a batch stamped %s.\n  It may have been much earlier, and under another coordinator: this file does not date it.\n", signed)
		} else {
			fmt.Fprintf(stdout, "  Stamped %s.\n", signed)
		}
	}
	fmt.Fprintln(stdout, "The order was checked against the entry before each grant. Older history rests on those witnesses' word.")
}
