package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/lockledger/lockledger"
)

// updater does the jobs of a workload whose calls are Get and Update. Its records have values of the
// workload's size, and their balances count their writes, so the books of Get and Apply check them.
// Those take only what a call has returned: Update's function may run on values that turn out false.
type updater struct {
	publicClient
	bench *Bench
}

const updatedPrefix = "bench/="

// layout returns a record's rank, and the size of its value.
func (u updater) layout(name string) (rank, size int) {
	rank, _ = strconv.Atoi(strings.TrimPrefix(name, updatedPrefix)) // hold has made the name
	return rank, valueSize(rank, u.bench.Workload.ValueBytes, u.bench.Workload.MaxValueBytes)
}

// balance is 0 for a value that the bench has not written. Once the records are loaded, the books refuse that.
func (u updater) balance(name string, value []byte) int64 {
	rank, size := u.layout(name)
	if balance, intact := decodeValue(value, rank, size); intact {
		return balance
	}
	return 0
}

func (u updater) Get(ctx context.Context, names []string, into []int64) ([]int64, error) {
	values, err := u.Client.Get(ctx, names...)
	for i, value := range values {
		into = append(into, u.balance(names[i], value))
	}
	return into, err
}

func (u updater) Apply(ctx context.Context, r Request, amounts, into []int64) ([]int64, error) {
	balances := into
	err := u.Update(ctx, func(tx *lockledger.Tx) error {
		balances = into
		for i, name := range r.Names {
			balance := u.balance(name, tx.Value(name)) + amounts[i]
			if i == 0 && balance < 0 {
				return fmt.Errorf("%s would be left with %d", name, balance)
			}
			rank, size := u.layout(name)
			value := make([]byte, size)
			encodeValue(value, rank, balance)
			tx.Set(name, value)
			balances = append(balances, balance)
		}
		return nil
	}, Request{r.Names, true, r.Once, r.Issued}.locks(make([]lockledger.Lock, 0, 3))...)
	return balances, err
}
