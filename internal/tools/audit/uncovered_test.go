package audit_test

import (
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

func TestAnUnsignedTimingCountsOnlyOnceASignedFrameCoversIt(t *testing.T) {
	for _, covered := range []bool{false, true} {
		s := sceneOf(lt.NewUnder(t, cluster.Generate(1, 5, 2, 1), 0, 3))
		c, holder, gateway := s.client, s.worker(2), s.Open(9, s.Client(cluster.Gateway, 0))
		s.after(1, gateway.Frame(), holder.frame(lt.Acquire(1, lock.Shared, "acct")))
		c.Via, c.next = &gateway.ID, wire.Timing{LastOp: 1, Waits: []wire.Wait{{Ops: 1, Opens: true}}}
		s.after(1, gateway.Bundle(c.frame(lt.Acquire(1, lock.Exclusive, wire.OncePrefix+"pay-7", "acct"))))
		c.hears(99)
		c.Timing = &wire.Timing{Clock: s.clock(), Arrivals: c.next.Arrivals}
		s.after(1, gateway.Bundle(c.Unsigned()), holder.frame(lt.Release(1))) // the grant puts this part into the exhibit
		c.next, c.Timing = wire.Timing{}, nil
		c.hears(1)
		c.Timing = &wire.Timing{Clock: s.clock(), Arrivals: c.next.Arrivals}
		s.after(1, gateway.Bundle(c.Unsigned()))
		if c.next = (wire.Timing{}); covered {
			s.after(1, gateway.Bundle(c.frame()))
		}
		if line := s.report(t, audit.Terms{}).Writes; line.Requests != 1 || (line.Unconfirmed == 0) != covered || !covered && line.Late > 0 {
			t.Errorf("covered: %v. The audit has %+v", covered, line)
		}
		for _, step := range s.exhibit(t).Attempts[0].Steps {
			if (step.ReplyMS != nil) != covered {
				t.Errorf("covered: %v. The exhibit has %+v", covered, step)
			}
		}
	}
}
