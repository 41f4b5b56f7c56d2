package ask

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Pool lets any number of one member's callers share a few open files. Each has a link only while its question lasts. The zero Pool is ready.
type Pool struct {
	// PerServer, if set, is how many links of one kind may lead to each server of each shard.
	PerServer int

	mu      sync.Mutex
	users   int
	servers map[kind]*shared
}

// kind is all that two links must agree in to stand for each other.
type kind struct {
	set     uint32
	shard   int
	address string
	silence time.Duration
}

type shared struct {
	lent chan struct{} // whose capacity is the limit
	idle []*Link
}

type poolKey struct{}

// Share returns a context whose questions use the pool's links. Those are closed once every user is done.
func (p *Pool) Share(ctx context.Context) (_ context.Context, done func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.users++
	return context.WithValue(ctx, poolKey{}, p), func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.users--; p.users == 0 {
			p.closeIdle(func(kind) bool { return true })
		}
	}
}

func (p *Pool) closeIdle(of func(kind) bool) {
	for k, s := range p.servers {
		if of(k) {
			for _, link := range s.idle {
				link.Close()
			}
			s.idle = nil
		}
	}
}

// most keeps all links within an eighth of the process's open files. The feed has two kinds for each witness.
func (p *Pool) most(file *cluster.File) int {
	if p.PerServer > 0 {
		return p.PerServer
	}
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it fails only for an unknown resource
	kinds := 0
	for _, s := range file.Shards {
		kinds += 2*len(s.Witnesses) + len(file.Coordinators)
	}
	return max(int(min(files.Cur, 1<<30))/8/kinds, 1)
}

func (p *Pool) sharedFor(l *Link) *shared {
	p.mu.Lock()
	defer p.mu.Unlock()
	k := kind{l.Set(), l.shard, l.address(), l.silence}
	if p.servers == nil {
		p.servers = map[kind]*shared{}
	}
	if p.servers[k] == nil {
		p.closeIdle(func(old kind) bool { return old.shard == k.shard && old.set < k.set })
		p.servers[k] = &shared{lent: make(chan struct{}, p.most(l.member.File))}
	}
	return p.servers[k]
}

// borrow returns the link to use for one question: one of the context's pool, or else l itself.
func (l *Link) borrow(ctx context.Context) (_ *Link, giveBack func(), _ error) {
	p, pooled := ctx.Value(poolKey{}).(*Pool)
	if !pooled {
		return l, func() {}, nil
	}
	s := p.sharedFor(l)
	select {
	case s.lent <- struct{}{}:
	case <-time.After(l.silence): // or a crowd would wait out a hung server one by one
		return nil, nil, fmt.Errorf("%s has yet to answer earlier questions", l.address())
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	link := To(l.member, l.shard, l.server, l.silence)
	if last := len(s.idle) - 1; last >= 0 {
		link, s.idle = s.idle[last], s.idle[:last]
	}
	return link, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		s.idle = append(s.idle, link)
		<-s.lent
	}, nil
}
