package follow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const maxSuspects = 10

// Fault is a batch that a coordinator signed and that breaks the rules.
type Fault struct {
	Shard       uint16     `json:"shard"`
	Epoch       wire.Epoch `json:"epoch"`
	Batch       uint64     `json:"batch"`
	Coordinator string     `json:"coordinator"`
	// Records holds the record concerned or, where the batch does not show
	// which it is, some of those that it touches.
	Records []string `json:"records"`
	Problem string   `json:"problem"`
	// State is the batch of the saved state on which the verdict rests, or zero if
	// it rests on signatures alone. Nobody signs a state, so a forged one could
	// make an honest batch look wrong.
	State uint64 `json:"rests_on_state_at,omitempty"`
}

func (f *Fault) Error() string {
	text := fmt.Sprintf("%s signed batch %d of shard %d in epoch %d, which breaks the rules: %s", f.Coordinator, f.Batch, f.Shard, f.Epoch, f.Problem)
	if f.State > 0 {
		text += fmt.Sprintf(" (provided that the saved state at batch %d is true)", f.State)
	}
	return text
}

func newFault(file *cluster.File, b *replica.Batch, err error) *Fault {
	h := &b.Header
	return &Fault{Shard: h.Shard, Epoch: h.Epoch, Batch: h.Index, Coordinator: file.LeaderName(h.Leader), Problem: err.Error()}
}

// Blame narrows the fault to one record.
func (f *Fault) Blame(name []byte, format string, args ...any) {
	f.Records, f.Problem = []string{string(name)}, fmt.Sprintf("on %q, ", name)+fmt.Sprintf(format, args...)
}

// explain names the record behind a wrong root. The log has the coordinator's
// entries only as that root, so the clues are the contested grants in the body.
// The ledger has just applied the batch by the rules.
func (f *Fault) explain(l *ledger.Ledger, body *wire.Body, honest *ledger.Result) {
	var touched []string
	for _, s := range l.Steps(nil) {
		touched = append(touched, string(s.Name))
	}
	slices.Sort(touched)
	touched = slices.Compact(touched)
	chain := map[sig.Hash]ledger.Step{}
	for s := range l.Predecessors {
		chain[s.Entry.Hash()] = s
	}
	due := set(honest.Grants)
	for _, g := range body.Grants {
		if before, known := chain[g.Prev]; known && !due[g] {
			f.Blame(before.Name, "%v ticket %d was granted against the rules%s", g.Mode, g.Ticket, why(before, g))
			return
		}
	}
	made := set(body.Grants)
	for _, g := range honest.Grants {
		if before, known := chain[g.Prev]; known && !made[g] {
			f.Blame(before.Name, "the rules grant %v ticket %d here, but the batch has no such grant after the record's true history", g.Mode, g.Ticket)
			return
		}
	}
	for _, g := range body.Grants {
		if name, ok := waiter(chain, g.Ticket); ok && !due[g] {
			f.Blame([]byte(name), "%v ticket %d was granted after an entry that is not in the record's true history", g.Mode, g.Ticket)
			return
		}
	}
	if len(touched) == 1 {
		f.Blame([]byte(touched[0]), "its entries are not those that the workers' signed requests give")
		return
	}
	f.Records = touched[:min(len(touched), maxSuspects)]
	if len(touched) > 0 {
		f.Problem += fmt.Sprintf("; it touches %d records, among them %s", len(touched), strings.Trim(fmt.Sprintf("%q", f.Records), "[]"))
	}
}

// waiter returns the record on which a ticket waits, if only one has that number waiting.
func waiter(chain map[sig.Hash]ledger.Step, ticket uint64) (name string, only bool) {
	for _, e := range chain {
		if s := &e.After; s.Oldest != 0 && !s.Holds(ticket) && ticket < s.Next {
			if only && name != string(e.Name) {
				return "", false
			}
			name, only = string(e.Name), true
		}
	}
	return name, only
}

func why(before ledger.Step, g wire.Contested) string {
	if err := before.After.MayGrant(g.Mode, g.Ticket); err != nil {
		return fmt.Sprintf(": %v (the oldest open ticket was %d)", err, before.After.Oldest)
	}
	return ""
}

func set(grants []wire.Contested) map[wire.Contested]bool {
	s := make(map[wire.Contested]bool, len(grants))
	for _, g := range grants {
		s[g] = true
	}
	return s
}
