package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lockledger/lockledger"
)

// A job is one message of the queue. Accounts are written MEMBER/NUMBER.
type job struct {
	ID     string    `json:"id"`
	Issued time.Time `json:"issued"` // set once by whoever made the job, so every delivery has the same
	Line   string    `json:"line"`   // retail or trade
	Do     string    `json:"do"`     // open, pay or close
	From   string    `json:"from"`
	To     string    `json:"to"`
	Amount int64     `json:"amount"` // in cents
}

// settle does a job, once however often and however late it is delivered.
// With an outcome the message can be acknowledged. After an error it must be delivered again.
func settle(ctx context.Context, c *lockledger.Client, j job) (outcome string, err error) {
	switch err := j.do(ctx, c); {
	case err == nil:
		return "settled", nil
	case errors.Is(err, lockledger.ErrAlreadyCommitted):
		return "settled before", nil
	case errors.Is(err, lockledger.ErrCalledOff):
		return "called off", nil
	case errors.Is(err, lockledger.ErrTooOld):
		return "too old: look in the books for whether it was settled", nil
	case errors.Is(err, errRefused):
		return err.Error(), nil
	case errors.Is(err, lockledger.ErrCondition), errors.Is(err, lockledger.ErrIDReused),
		errors.Is(err, lockledger.ErrInvalid), errors.Is(err, lockledger.ErrTooLarge):
		return "refused: " + err.Error(), nil
	default:
		return "", err // ErrUnknownOutcome and ErrTooEarly too: the next delivery finds out
	}
}

func (j job) do(ctx context.Context, c *lockledger.Client) error {
	l := line{c, j.Line}
	id := l.once(j.ID, j.Issued)
	member, number, _ := strings.Cut(j.To, "/")
	switch {
	case j.ID == "" || j.Issued.IsZero():
		return fmt.Errorf("%w: a job needs an id and the time at which it was issued", errRefused)
	case member == "" || number == "":
		return fmt.Errorf("%w: a job needs to as MEMBER/NUMBER", errRefused)
	case j.Line != "retail" && j.Line != "trade":
		return fmt.Errorf("%w: there is no line %q", errRefused, j.Line)
	case j.Do == "open":
		return l.final(ctx, id, l.open(ctx, id, member, number, j.Amount))
	case j.Do == "pay":
		return l.final(ctx, id, l.pay(ctx, id, j.From, j.To, j.Amount))
	case j.Do == "close":
		return l.final(ctx, id, l.close(ctx, id, j.From, j.To))
	default:
		return fmt.Errorf("%w: cannot do %q", errRefused, j.Do)
	}
}

// final calls a refused job off, so that no later delivery does it once the balances have changed.
// Only a refusal by a condition needs none of that, since the id remembers it.
func (l line) final(ctx context.Context, id lockledger.Lock, err error) error {
	if errors.Is(err, errRefused) || errors.Is(err, lockledger.ErrInvalid) {
		return cmp.Or(l.c.CallOff(ctx, id), err)
	}
	return err
}
