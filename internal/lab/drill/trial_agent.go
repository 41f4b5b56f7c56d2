package drill

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/falseagent"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
)

// This file has the cheats in which the whole load goes through an agent that lies. The simulator has no agents, so package liar lacks them.

// Cheats lists all that Lies can run.
var Cheats = append(slices.Clip(liar.Cheats),
	&liar.Cheat{
		Name: "lying-agent", Does: "is honest, while an agent replays, swaps, forges and denies its workers' answers",
		Charge: evidence.BadAgent, Needs: liar.LyingAgent | liar.SecondShard,
	},
	&liar.Cheat{
		Name: "lying-agent-and-leader", Does: "serves stale values, and gives that agent its key and those of f witnesses",
		Charge: evidence.BadAgent, Needs: liar.LyingAgent | liar.SecondShard,
		Accomplice: liar.Cheats[slices.IndexFunc(liar.Cheats, func(c *liar.Cheat) bool { return c.Name == "stale-value" })],
	},
)

// startFalseAgent puts one in front of the cluster's agent, and returns its address.
func (t *trial) startFalseAgent(r *run) ([]string, error) {
	member, err := profiles.LoadMember(r.cluster.Agents[0].Dir())
	if err != nil {
		return nil, err
	}
	var stolen []*sig.PrivateKey
	if t.cheat.Accomplice != nil {
		for _, n := range slices.Concat(r.coordinators, r.witnesses[:r.tolerated()]) {
			key, err := profiles.LoadKey(n.Dir())
			if err != nil {
				return nil, err
			}
			stolen = append(stolen, key)
		}
	}
	if t.falseAgent, err = falseagent.Start(falseagent.Config{Member: member, Honest: r.cluster.AgentAddresses()[0], Stolen: stolen}); err != nil {
		return nil, err
	}
	return []string{t.falseAgent.Address()}, nil
}

// catchAgent is the rest of a trial in which the agent tells each lie in turn. The history will show any harm.
func (t *trial) catchAgent() {
	leader := t.leaderOf(0)
	if accomplice := t.cheat.Accomplice; accomplice != nil {
		t.cheats = []string{leader.Name}
		t.problem(liar.Order(leader.Dir(), liar.Orders{Cheat: accomplice}))
		t.within(trialPatience, leader.Name+" found no chance to cheat", func(ctx context.Context) error {
			_, err := liar.AwaitLie(ctx, leader.Dir())
			return err
		})
		defer func() { t.problem(liar.Order(leader.Dir(), liar.Orders{})) }()
	}
	for _, lie := range falseagent.Deceptions() {
		t.say("the agent tries %s", lie.Name)
		t.within(trialPatience, "the agent found no chance to try "+lie.Name, func(ctx context.Context) error { return t.tellOnce(ctx, lie) })
		if lied := time.Now(); t.caught.Evidence == "" && lie.Reported {
			t.within(trialPatience, "no worker reported the agent", func(ctx context.Context) error { return t.awaitReport(ctx, lied) })
		}
		t.awaitService()
	}
	t.within(trialPatience, "no coordinator leads", t.awaitSuccessor)
}

func (t *trial) tellOnce(ctx context.Context, lie *falseagent.Lie) error {
	defer t.falseAgent.Tell(nil)
	before := t.falseAgent.Told()
	for t.falseAgent.Tell(lie); t.falseAgent.Told() == before && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

// awaitReport looks in the workers' profile, since they have no link to a witness.
func (t *trial) awaitReport(ctx context.Context, lied time.Time) error {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		paths, _ := filepath.Glob(filepath.Join(t.cluster.Profile(), "evidence", "report-bad-agent-*.evidence")) // the pattern is sound
		if len(paths) > 0 {
			piece, unread := os.ReadFile(paths[0])
			v, err := evidence.Check(t.cluster.File, piece)
			if err == nil {
				t.record(v, time.Since(lied))
			}
			return errors.Join(unread, err)
		}
	}
	return ctx.Err()
}
