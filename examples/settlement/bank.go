package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/lockledger/lockledger"
)

// fee is what the payer adds to each payment, in cents.
const fee = 1

// errRefused is a job that will never succeed, so the queue should not deliver it again.
var errRefused = errors.New("refused")

// A line is one business line's books. Its name is only a prefix of its records' names:
// it keeps the lines' accounts and job ids apart, and a worker's key can be confined to it.
type line struct {
	c    *lockledger.Client
	name string
}

// The braces put a line's records and job ids in one shard, so a payment takes
// one round however many others credit the fee account.
func (l line) record(name string) string   { return "{" + l.name + "}/" + name }
func (l line) account(name string) string  { return l.record("acct/" + name) }
func (l line) opened(member string) string { return l.record("opened/" + member) }

// once names a job. With its date, a delivery that comes after the cluster has forgotten the id is refused.
func (l line) once(id string, issued time.Time) lockledger.Lock {
	return lockledger.Once(l.record("job/" + id)).Issued(issued)
}

// open makes an account. The name of a closed one is free again after the cluster's retention.
func (l line) open(ctx context.Context, id lockledger.Lock, member, number string, deposit int64) error {
	_, err := l.c.Apply(ctx, id,
		lockledger.Add(l.account(member+"/"+number), deposit).IfVersion(0).AtLeast(0),
		lockledger.Add(l.opened(member), 1))
	return err
}

// pay moves money between open accounts, and takes the fee.
func (l line) pay(ctx context.Context, id lockledger.Lock, from, to string, amount int64) error {
	// The floor is on an account's sum, so a payment to oneself would pass it without the money.
	if from == to || amount <= 0 || amount > math.MaxInt64-fee {
		return fmt.Errorf("%w: a payment needs two accounts and an amount above zero", errRefused)
	}
	_, err := l.c.Apply(ctx, id,
		lockledger.Add(l.account(from), -amount-fee).IfExists().AtLeast(0),
		lockledger.Add(l.account(to), amount).IfExists(),
		lockledger.Add(l.record("fees"), fee))
	return err
}

// close moves an account's whole balance to another, and deletes it.
// The amount depends on what it reads, so it takes Update and not Apply.
func (l line) close(ctx context.Context, id lockledger.Lock, from, to string) error {
	from, to = l.account(from), l.account(to)
	return l.c.Update(ctx, func(tx *lockledger.Tx) error {
		rest, errFrom := strconv.ParseInt(string(tx.Value(from)), 10, 64)
		balance, errTo := strconv.ParseInt(string(tx.Value(to)), 10, 64)
		if errFrom != nil || errTo != nil || from == to || rest > math.MaxInt64-balance {
			return fmt.Errorf("%w: closing needs two open accounts, and room in the second", errRefused)
		}
		tx.Delete(from)
		tx.Set(to, strconv.AppendInt(nil, balance+rest, 10))
		return nil
	}, id, lockledger.Exclusive(from), lockledger.Exclusive(to))
}

// statement returns all of a member's balances at one moment, by their records' names.
func (l line) statement(ctx context.Context, member string) (map[string]int64, error) {
	opened := l.opened(member)
	for {
		before, err := l.c.Read(ctx, opened)
		if err != nil {
			return nil, err
		}
		var names []string
		for name, err := range l.c.List(ctx, l.account(member+"/")) {
			if err != nil {
				return nil, err
			}
			names = append(names, name)
		}
		// One Read, which is Get with versions, so that no payment is seen half done.
		r, err := l.c.Read(ctx, append(names, opened)...)
		if err != nil {
			return nil, err
		}
		if r.Version(opened) != before.Version(opened) {
			continue // the listing may lack a new account, which may already hold money
		}
		balances := map[string]int64{}
		for _, name := range names {
			if r.Value(name) == nil {
				continue // closed since the listing
			}
			balance, ok := r.Int(name)
			if !ok {
				return nil, fmt.Errorf("%s does not hold a whole number", name)
			}
			balances[name] = balance
		}
		return balances, nil
	}
}
