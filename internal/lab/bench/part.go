package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Part is one machine's share of a workload. Parts own disjoint records,
// dealt out by popularity like cards, so each sees every grant on its records
// and can check them alone. The zero Part is the whole workload.
type Part struct {
	index  int // from 0
	others int // how many parts there are beside this one
}

const maxParts = 1000

// UnmarshalText reads "i/n", with i from 1 to n.
func (p *Part) UnmarshalText(text []byte) error {
	left, right, _ := strings.Cut(string(text), "/")
	i, errI := strconv.Atoi(left)
	n, errN := strconv.Atoi(right)
	if errI != nil || errN != nil || i < 1 || i > n || n > maxParts {
		return fmt.Errorf("%q is not a part; write i/n with i from 1 to n and n up to %d, such as 2/4", text, maxParts)
	}
	*p = Part{index: i - 1, others: n - 1}
	return nil
}

// MarshalText writes "i/n".
func (p Part) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d/%d", p.index+1, p.count()), nil
}

func (p Part) count() int { return p.others + 1 }

// share is this part's count of total things.
func (p Part) share(total int) int { return (total - p.index + p.others) / p.count() }

// rank is the popularity in the whole workload, from 0, of this part's i-th record.
func (p Part) rank(i int) int { return i*p.count() + p.index }

// clients is how many clients the part opens.
func (p Part) clients(w Workload) int { return max(p.share(w.Clients), 1) }

// meetEvery is how often a part looks for the others, and so about how far apart they start.
const meetEvery = 20 * time.Millisecond

// Meet returns once every part has called it with the same name. They count themselves in a record.
func (b *Bench) Meet(ctx context.Context, name string) error {
	c, ok := b.clients[0].(Applier)
	if !ok {
		return errors.New("this service has no record in which parts can meet")
	}
	names, parts := []string{"bench/together/" + name}, int64(b.Part.count())
	come, err := c.Apply(ctx, Request{Names: names, Exclusive: true}, []int64{1}, nil)
	if err == nil && come[0] > parts {
		return fmt.Errorf("%d parts have already met as %q; give each run a new name", parts, name)
	}
	defer everySecond(func() { b.progress("waiting for the other parts") })()
	for err == nil && come[0] < parts {
		time.Sleep(meetEvery)
		come, err = c.Get(ctx, names, come[:0])
	}
	return err
}
