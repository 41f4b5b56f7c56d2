package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Service is a lock service under load.
type Service struct {
	// Open opens one more client.
	Open func(context.Context) (Client, error)
	// OpenOwn, if set, is used instead, and opens the workload's n-th client with a key of its own.
	OpenOwn func(ctx context.Context, n int) (Client, error)
	// Unordered says that the service promises no order of grants, so its tokens go unchecked.
	Unordered bool
	// Nodes are its processes, whose use of the machine is reported.
	Nodes []Node
}

// Client is safe for any number of goroutines.
type Client interface {
	Acquire(context.Context, Request) (Grant, error)
	Close() error
}

// Applier is a Client that also does a job in one call, on records that hold integers.
// Both calls append the records' values to into, with 0 for one that has none.
type Applier interface {
	Get(ctx context.Context, names []string, into []int64) ([]int64, error)
	// Apply adds all the amounts, unless that would take the first record below zero.
	Apply(ctx context.Context, r Request, amounts, into []int64) ([]int64, error)
}

// Request asks for distinct records, all in one mode. Names stays unchanged until the grant ends.
type Request struct {
	Names     []string
	Exclusive bool
	Once      string    // empty for none
	Issued    time.Time // of that id, which the cluster would otherwise keep for good
}

// Grant follows the contract of [lockledger.Grant], its errors included. The
// value given to Set stays unchanged until Commit returns.
type Grant interface {
	Value(name string) []byte
	Version(name string) uint64
	NextVersion(name string) uint64
	Token(name string) uint64
	Set(name string, value []byte)
	Commit(context.Context) error
	Release(context.Context) error
	Lost() <-chan struct{}
}

// Lockledger is the cluster that a profile directory admits to, driven through the public API alone.
func Lockledger(profile string) Service {
	return Service{Open: func(ctx context.Context) (Client, error) {
		c, err := lockledger.Open(ctx, profile, lockledger.WithEarlyCommits())
		if err != nil {
			return nil, err
		}
		file, err := profiles.Load(filepath.Join(profile, cluster.FileName))
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		return publicClient{c, file}, nil
	}}
}

type publicClient struct {
	*lockledger.Client
	file *cluster.File
}

func (c publicClient) shardOf(name string) uint16 { return c.file.ShardOf([]byte(name)) }

// locks appends the request's locks.
func (r Request) locks(locks []lockledger.Lock) []lockledger.Lock {
	for _, name := range r.Names {
		if r.Exclusive {
			locks = append(locks, lockledger.Exclusive(name))
		} else {
			locks = append(locks, lockledger.Shared(name))
		}
	}
	if r.Once != "" {
		locks = append(locks, lockledger.Once(r.Once).Issued(r.Issued))
	}
	return locks
}

func (c publicClient) Acquire(ctx context.Context, r Request) (Grant, error) {
	room := make([]lockledger.Lock, 0, 3) // on the stack for a read or a plain transfer
	g, err := c.Client.Acquire(ctx, r.locks(room)...)
	if err != nil {
		return nil, err
	}
	return g, nil
}

func (c publicClient) Get(ctx context.Context, names []string, into []int64) ([]int64, error) {
	r, err := c.Read(ctx, names...)
	return integers(r, err, names, into)
}

func (c publicClient) Apply(ctx context.Context, r Request, amounts, into []int64) ([]int64, error) {
	steps := append(make([]lockledger.Step, 0, 4), lockledger.Add(r.Names[0], amounts[0]).AtLeast(0))
	for i := 1; i < len(amounts); i++ {
		steps = append(steps, lockledger.Add(r.Names[i], amounts[i]))
	}
	if r.Once != "" {
		steps = append(steps, lockledger.Once(r.Once).Issued(r.Issued))
	}
	result, err := c.Client.Apply(ctx, steps...)
	return integers(result, err, r.Names, into)
}

func integers(r *lockledger.Result, err error, names []string, into []int64) ([]int64, error) {
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		n, ok := r.Int(name)
		if !ok {
			return nil, fmt.Errorf("%s holds %.40q, which is not an integer", name, r.Value(name))
		}
		into = append(into, n)
	}
	return into, nil
}

func lost(g Grant) bool {
	select {
	case <-g.Lost():
		return true
	default:
		return false
	}
}
