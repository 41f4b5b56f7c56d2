package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/claim"
)

// claimed is the JSON of claim, and of verify for one.
type claimed struct {
	File    string   `json:"file"`
	Valid   bool     `json:"valid"`
	Kind    string   `json:"kind"`
	Cluster *trusted `json:"cluster"`
	*claim.Summary
}

func printClaim(s *claim.Summary) {
	fmt.Fprintf(stdout, "From %s to %s UTC, against a reply time of %v:\n\n", s.From.Format(secondsLayout), s.To.Format(secondsLayout), time.Duration(s.ReplyTimeMS*float64(time.Millisecond)))
	columns("DAY\tCOORDINATOR\tUNSERVED SECONDS\tCONVICTIONS\tREQUESTS\tLATE\tLATE APART\tUNKNOWN", func(out io.Writer) {
		for _, r := range slices.Concat(s.Days, s.Coordinators, []claim.Row{{Coordinator: "all", Figures: s.Figures}}) {
			fmt.Fprintf(out, "%s\t%s\t%s\t%d\t%d\t%d\t%d\t%d\n", cmp.Or(r.Day, "all"), cmp.Or(r.Coordinator, "-"), inSeconds(r.UnservedMS), r.Convictions, r.Requests, r.Late, r.LateApart, r.Unknown)
		}
	})
	fmt.Fprintln(stdout)
	for _, o := range s.Outages {
		fmt.Fprintf(stdout, "Shard %d: no coordinator served for %s s from %s, under %s.\n", o.Shard, inSeconds(o.MS), o.From.Format(secondsLayout), cmp.Or(o.Coordinator, "no agreed leader"))
	}
	for _, c := range s.Convicted {
		fmt.Fprintf(stdout, "Shard %d: %s was convicted of %v at %s, by the evidence %s.\n", c.Shard, c.Coordinator, c.Charge, c.Time.Format(secondsLayout), c.ID)
	}
	for _, c := range s.Undated {
		fmt.Fprintf(stdout, "Shard %d: %s was convicted of %v at %s or earlier, by the evidence %s. Its day is not proved, so the table lacks it.\n",
			c.Shard, c.Coordinator, c.Charge, c.Time.Format(secondsLayout), c.ID)
	}
	for _, shard := range s.Shards {
		if shard.UnvouchedSeconds > 0 {
			fmt.Fprintf(stdout, "Shard %d: the witnesses do not vouch for %d s. Replies that were late then are listed apart, and not claimed.\n", shard.Shard, shard.UnvouchedSeconds)
		}
		printMissingLog(s, shard)
	}
	for _, key := range s.Without {
		fmt.Fprintf(stdout, "The calls of the key %v are left out.\n", key)
	}
	fmt.Fprintln(stdout, "PROVED: the unserved seconds and the convictions, each by the signatures of a majority of witnesses.")
	if s.Signer == (sig.PublicKey{}) {
		fmt.Fprintln(stdout, "NOT PROVED: the counts of requests and late replies. Nobody has signed those, since the claim was made without a profile.")
	} else {
		fmt.Fprintf(stdout, "NOT PROVED: the counts of requests and late replies. They rest on the word of the client with the key %v.\n", s.Signer)
	}
}

func inSeconds(ms int64) string { return strconv.FormatFloat(float64(ms)/1000, 'f', -1, 64) }

func printMissingLog(s *claim.Summary, shard claim.Shard) {
	from := s.From
	for _, log := range append(slices.Clip(shard.Log), claim.Log{From: s.To}) {
		if to := slices.MinFunc([]time.Time{log.From, s.To}, time.Time.Compare); from.Before(to) {
			fmt.Fprintf(stdout, "Shard %d: there is no log from %s to %s, so no reply is counted then.\n", shard.Shard, from.Format(secondsLayout), to.Format(secondsLayout))
		}
		if log.To.After(from) {
			from = log.To
		}
	}
}
