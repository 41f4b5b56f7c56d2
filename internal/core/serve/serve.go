// Package serve answers reads of a witness's disk: the log and checkpoints for whoever
// catches up or audits, vouchers for backups, and the times of its countersignatures.
// It writes nothing, and needs neither the ledger nor a leader.
package serve

import (
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Clients are served only while fewer reads than this run, so nodes come first.
const maxReads = 16

// View is what a Server can see of its witness.
type View interface {
	// Now is the time that the witness has spent awake.
	Now() time.Duration
	Run() wire.Run
	// Good reports whether it is in good standing.
	Good() bool
	// Stopped reports whether the set of the saved tip may have stopped.
	Stopped() bool
	Saved() Saved
	// Writing is the batch of the checkpoint that it is writing, or zero.
	Writing() uint64
}

// Saved is what the disk is known to hold.
type Saved struct {
	Tip wire.Position
	// Index is how far the log is known to be good. The store may have more.
	Index uint64
	// Truncations counts those that were ever queued.
	Truncations int
	// Emptied is as in a view change.
	Emptied bool
}

// Store is the part of a [core.Store] that reads.
type Store interface {
	Bounds() (first, last uint64)
	ReadTo(from, to uint64, maxBytes int) ([][]byte, error)
	OneClock() (first uint64, since int64)
	Checkpoint() (index uint64, size int64)
	ReadChunk(index uint64, offset int64) (chunk []byte, next int64, err error)
}

// Config says whose Server it is.
type Config struct {
	*cluster.Member
	Shard       uint16
	Witness     uint8
	Store       Store
	LogPerReply int
	// Retry is given back a request that has waited for another's read, or a client's whose own met a truncation.
	Retry func(from core.Peer, request wire.Message)
}

// Server runs in its witness's turn, and reads beside it.
type Server struct {
	Config
	view      View
	env       core.Env
	reading   map[core.Peer]*reading
	copiers   []*copier
	signings  signings
	readiness readiness
	savings   savings
	began     time.Duration
}

// New returns a Server that knows the time of no countersignature yet.
func New(cfg Config, view View, env core.Env) *Server {
	return &Server{Config: cfg, view: view, env: env, reading: map[core.Peer]*reading{}, began: env.Now()}
}

// reading is a peer's request that is being read for, and the one that waits for that.
type reading struct{ request, next wire.Message }

// wait keeps a request for another stretch of the log. Its sender has given up on this read, and would otherwise wait for a time-out.
func (r *reading) wait(request wire.Message) {
	now, _ := r.request.(*wire.Fetch)
	if m, is := request.(*wire.Fetch); is && now != nil {
		if r.next = nil; m.From != now.From {
			r.next = m
		}
	}
}

// Reply answers a request with what read returns, beside the core. A peer has one read at a
// time, and asks again if it is passed over.
func (s *Server) Reply(to core.Peer, request wire.Message, read func() (wire.Message, error)) {
	if earlier := s.reading[to]; earlier != nil {
		earlier.wait(request)
		return
	} else if to.Role.IsClient() && len(s.reading) >= maxReads {
		return
	}
	own := &reading{request: request}
	s.reading[to] = own
	var reply wire.Message
	var err error
	truncations := s.view.Saved().Truncations
	s.env.Go(func() { reply, err = read() }, func() {
		delete(s.reading, to)
		if s.failed(err) {
			return
		}
		if truncations == s.view.Saved().Truncations { // or it may have read a batch that had yet to be replayed
			s.env.Send(to, reply)
		} else if to.Role.IsClient() && own.next == nil { // which would ask again only after seconds
			own.next = request
		}
		if own.next != nil {
			s.Retry(to, own.next)
		}
	})
}

// failed stops the node if a read has met a fault of the disk, and reports whether it has.
func (s *Server) failed(err error) bool {
	if err == nil || errors.Is(err, core.ErrGone) {
		return false
	}
	s.env.Fail(fmt.Errorf("reading the disk: %w", err))
	return true
}
