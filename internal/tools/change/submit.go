package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const lookEvery = 250 * time.Millisecond

// HandIn gives the first shard's witnesses an order. Doing so twice changes nothing.
func HandIn(ctx context.Context, operator *cluster.Member, order *cluster.File) error {
	m, err := Survey(ctx, operator)
	if err != nil || order.Previous != nil && m.file.Includes(order) {
		return err
	}
	if err := order.Succeeds(m.file); err != nil {
		return err
	}
	if !order.Enrolled(operator.Credential) {
		return errors.New("it would shut out this profile, whose certificate is from a former owner's key; enrol every client again first")
	}
	return Offer(ctx, operator, order)
}

// Offer is HandIn with only the witnesses' own checks. It succeeds if any witness takes the order, since that one passes it on.
func Offer(ctx context.Context, operator *cluster.Member, order *cluster.File) error {
	text, err := order.Marshal()
	if err != nil {
		return err
	}
	for _, a := range askAll(ctx, operator.In(0), 1, wire.Query{Topic: members.TopicOrder, Argument: text}, cluster.Witness) {
		if a.err == nil {
			return nil
		}
		if _, refused := errors.AsType[ask.Refusal](err); !refused {
			err = a.err
		}
	}
	return err
}

// Await returns once every shard has certified a batch under an order that has been handed in. It shows each survey to look.
func Await(ctx context.Context, operator *cluster.Member, order *cluster.File, look func(*Members)) error {
	for {
		m, err := Survey(ctx, operator)
		switch reached := m.file.Includes(order); {
		case err != nil: // the witnesses keep the order through an outage
		case reached && len(m.Behind) == 0:
			ask.CatchUp(ctx, operator) // a shard may have handed over during the survey
			return nil
		case reached:
		case order.Succeeds(m.file) != nil:
			return fmt.Errorf("version %d of the cluster file has taken effect in its place", m.Version)
		case m.Order == nil || m.Order.Version < order.Version: // those that took it may have lost it
			if refusal, refused := errors.AsType[ask.Refusal](Offer(ctx, operator, order)); refused {
				m.Order = &Order{Version: order.Version, Waits: string(refusal)}
			}
		}
		look(m)
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Progress says in a few words what a change waits for.
func (m *Members) Progress() string {
	switch {
	case m.Order == nil && len(m.Behind) > 0:
		return fmt.Sprintf("shard %d has yet to certify a batch under version %d", m.Behind[0], m.Version)
	case m.Order == nil:
		return "no change is under way"
	}
	for _, n := range m.Order.Newcomers {
		if !n.Ready && n.Revoked && len(m.Behind) == 0 { // a shard that is behind needs only a majority
			return n.String()
		}
	}
	for _, n := range m.Order.Newcomers {
		if !n.Ready && n.Heard && n.Batch < n.Of {
			return n.String()
		}
	}
	return cmp.Or(m.Order.Waits, "the witnesses are handing over")
}
