package agent_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

func TestABatchRunsInOrderAndSaysWhenItStops(t *testing.T) {
	t.Parallel()
	c := startAgent(t, startCluster(t).Profile(), roomy)
	account := func(n int) string { return fmt.Sprint("{bank}", n) }
	pay := func(id string, from int, amount int64) *agentpb.BatchJob {
		debit := add(account(from), -amount)
		debit.AtLeast = new(int64(0))
		return &agentpb.BatchJob{Once: "{bank}" + id, Changes: []*agentpb.Change{debit, add(account(from+1), amount)}}
	}
	batch := func(jobs ...*agentpb.BatchJob) (*agentpb.BatchResponse, error) {
		return c.Batch(t.Context(), &agentpb.BatchRequest{Jobs: jobs, Text: true})
	}
	must(c.Apply(t.Context(), &agentpb.ApplyRequest{Changes: []*agentpb.Change{add(account(0), 5)}}))
	jobs := []*agentpb.BatchJob{pay("too much", 0, 6)}
	for n := range 500 { // each spends what the one before has brought
		jobs = append(jobs, pay(fmt.Sprint("pay-", n), n, 5))
	}
	first, again := must(batch(jobs...)).Outcomes, must(batch(jobs...)).Outcomes
	if o := first[0]; o.Code != "failed_precondition" || o.Reason != "condition" || o.Unmet.GetName() != account(0) || again[0].Reason != "condition" {
		t.Errorf("the refused job has %v, and then %v", o, again[0])
	}
	for n := 1; n < len(jobs); n++ {
		if first[n].Code != "ok" || first[n].Records[account(n)].GetText() != "5" || again[n].Code != "already_exists" {
			t.Fatalf("job %d has %v, and then %v", n, first[n], again[n])
		}
	}

	expect(t, connect.CodeInvalidArgument, second(batch(pay("valid", 500, 1), &agentpb.BatchJob{Changes: jobs[1].Changes})))
	stopped := []*agentpb.BatchJob{pay("valid", 500, 1), pay("pay-1", 500, 2), pay("skipped", 500, 1)} // the second reuses an id
	expect(t, connect.CodeUnknown, second(batch(stopped...)))
	expect(t, connect.CodeInvalidArgument, second(batch(stopped...)))
	if left := must(c.Get(t.Context(), &agentpb.GetRequest{Names: []string{account(500)}, Text: true})).Records[account(500)]; left.GetText() != "4" {
		t.Errorf("the last account has %v", left)
	}
}
