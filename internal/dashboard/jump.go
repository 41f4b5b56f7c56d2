package dashboard

import (
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/evidence"
	"github.com/lockledger/lockledger/internal/lock"
	"github.com/lockledger/lockledger/internal/verify"
	"github.com/lockledger/lockledger/internal/wire"
)

// jump is the two requests in a proof that one was served out of turn.
type jump struct {
	Earlier, Later request
	Mark           string // for the earlier
}

type request struct {
	Ticket     uint64 // zero in a proof about frames
	What, Fate string
}

// jumpIn returns nil for evidence of any other kind.
func jumpIn(v *evidence.Verdict) *jump {
	switch e := v.Exhibit.(type) {
	case *evidence.BadDelivery:
		_, fault := verify.Delivery(&e.Delivery)
		if bad, ok := errors.AsType[*verify.EntryError](fault); ok {
			return jumpBy(v.Charge, bad.Step, &bad.Predecessor.After)
		}
	case *evidence.BadGrant:
		if body, err := verify.Body(&e.Batch); err == nil {
			prev := e.Before.Hash(e.Before.Name)
			for _, g := range body.Grants {
				if g.Prev == prev && evidence.Forbids(&e.Before.Link, g.Step) != nil {
					return jumpBy(v.Charge, g.Step, &e.Before.After)
				}
			}
		}
	case *evidence.BadBatch:
		if body, err := verify.Body(&e.Batch); err == nil && v.Charge == evidence.Reordered {
			return jumpAmong(body.Frames)
		}
	}
	return nil
}

func ticket(number uint64, mode lock.Mode, fate string) request {
	verb := map[lock.Mode]string{lock.Shared: ", to read", lock.Exclusive: ", to write"}[mode]
	return request{number, fmt.Sprintf("Ticket %d%s", number, verb), fate}
}

func jumpBy(charge evidence.Charge, grant lock.Step, before *lock.Summary) *jump {
	blocker, mode := before.Blocker(grant.Mode)
	switch charge {
	case evidence.JumpedQueue:
		return &jump{ticket(blocker, mode, "came first, and was left waiting"), ticket(grant.Ticket, grant.Mode, "came later, and was granted"), "jumped"}
	case evidence.PassedOver:
		return &jump{ticket(grant.Ticket, grant.Mode, "came first, and was granted second"), ticket(before.Granted, 0, "came later, and was granted first"), "jumped"}
	case evidence.Conflict:
		return &jump{ticket(blocker, mode, "still held the lock"), ticket(grant.Ticket, grant.Mode, "was granted it too"), "overridden"}
	}
	return nil
}

func jumpAmong(frames []wire.Frame) *jump {
	frame := func(f *wire.Frame, fate string) request {
		return request{What: fmt.Sprintf("Frame %d of session %v", f.Number, f.Session), Fate: fate}
	}
	for i := 1; i < len(frames); i++ {
		if wire.CompareFrames(frames[i-1], frames[i]) > 0 {
			return &jump{frame(&frames[i], "was sent first, and stamped second"), frame(&frames[i-1], "was sent later, and stamped first"), "jumped"}
		}
	}
	return nil
}
