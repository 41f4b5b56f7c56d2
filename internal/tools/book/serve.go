package book

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file answers enrolled keys from the book. It replays nothing for them, and bounds what they take, since the same process keeps the log.

const (
	// So many links are kept, of all keys and of one. A key's further ones are refused.
	mostLinks, linksPerKey = 512, 64
	// So many questions are worked on at once, of all keys and of one. The others wait.
	mostAtWork, atWorkPerKey = 16, 4
	// An asker has this long for its question, and this long to take each part of the answer.
	askWithin, takeWithin = 10 * time.Second, time.Minute
)

// refusal is an error that the asker is told as it is.
type refusal struct {
	books.Refusal
	error
}

// Server serves one book.
type Server struct {
	*Keeper
	Member *cluster.Member

	witnesses witnesses
	atWork    chan struct{}

	mu    sync.Mutex
	links int
	byKey map[sig.PublicKey]*asker
}

// asker is a key that has links.
type asker struct {
	links  int
	atWork chan struct{}
}

// Serve returns once ctx has ended and no question is being worked on. It closes the listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	if err := s.start(); err != nil {
		return err
	}
	s.witnesses.connect(s.Member)
	defer s.witnesses.close()
	s.atWork, s.byKey = make(chan struct{}, mostAtWork), map[sig.PublicKey]*asker{}
	context.AfterFunc(ctx, func() { listener.Close() })
	guests := shell.Guests{
		Config: func() (*tls.Config, error) { return profiles.ServerTLS(s.Member.Newest()) },
		Begin: func(raw net.Conn) (net.Conn, func(*tls.Conn), error) {
			return raw, func(conn *tls.Conn) { s.serve(ctx, conn) }, nil
		},
		Failed: func(error) {}, // the dialler is told
	}
	guests.Serve(ctx, listener, mostLinks)
	for range mostAtWork {
		s.atWork <- struct{}{}
	}
	return nil
}

func (s *Server) serve(ctx context.Context, conn *tls.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	who, err := profiles.PeerOf(conn)
	if err != nil {
		return
	}
	out := &replier{conn: conn, buffer: bufio.NewWriterSize(conn, 64<<10)}
	a, err := s.join(who.Key)
	var reach *books.Reach
	if err == nil {
		defer s.leave(who.Key)
		go out.keepAlive(ctx, cancel)
		reach, err = s.answer(ctx, conn, who, a, out)
	}
	last := &books.Reply{Reach: reach}
	if refused, ok := errors.AsType[refusal](err); ok {
		last = &books.Reply{Refusal: refused.Refusal, Reason: refused.Error()}
	} else if err != nil {
		if ctx.Err() != nil || out.failed() {
			return
		}
		s.Logger.Error("the book could not answer a question", "error", err) // which may name a file, or another key's record
		last = &books.Reply{Refusal: books.Unavailable, Reason: "it cannot be read, and its keeper's log says why"}
	}
	_ = out.send(last) // an asker that is gone needs none
}

func (s *Server) join(key sig.PublicKey) (*asker, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.byKey[key]
	if s.links >= mostLinks || a != nil && a.links >= linksPerKey {
		return nil, refusal{books.Unavailable, errors.New("too many questions are waiting")}
	} else if a == nil {
		a = &asker{atWork: make(chan struct{}, atWorkPerKey)}
		s.byKey[key] = a
	}
	a.links++
	s.links++
	return a, nil
}

func (s *Server) leave(key sig.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links--
	if s.byKey[key].links--; s.byKey[key].links == 0 {
		delete(s.byKey, key)
	}
}

func (s *Server) answer(ctx context.Context, conn *tls.Conn, who cluster.Credential, a *asker, out *replier) (*books.Reach, error) {
	var q books.Request
	if err := errors.Join(conn.SetReadDeadline(time.Now().Add(askWithin)), books.Receive(conn, &q, books.MaxRequest)); err != nil {
		return nil, refusal{books.Invalid, fmt.Errorf("the question cannot be read by this release: %w", err)}
	}
	name, isJob := strings.CutPrefix(q.Name, wire.OncePrefix)
	check := books.CheckName
	if isJob {
		check = books.CheckID
	}
	if err := check(name); err != nil {
		return nil, refusal{books.Invalid, err}
	}
	grant := &permit{witnesses: &s.witnesses, who: who, name: name}
	if _, err := grant.rights(ctx); err != nil {
		return nil, err
	}
	for _, turns := range []chan struct{}{a.atWork, s.atWork} {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	if isJob {
		return s.answerJob(ctx, name, q.Around, grant, out)
	}
	return s.answerStatement(ctx, q.Question, grant, out)
}

func (s *Server) reader(horizons map[uint16]horizon) (*Reader, error) {
	a, err := s.Reader()
	return &Reader{Archive: a, OnlyBook: true, horizons: horizons}, err
}

func (s *Server) answerStatement(ctx context.Context, q books.Question, grant *permit, out *replier) (*books.Reach, error) {
	var horizons map[uint16]horizon
	if q.To == 0 || !s.isPast(time.Unix(0, q.To).Add(time.Second)) {
		present := s.catchUp(ctx, q.Name)
		horizons = present.horizons(everyShard)
		present.stop()
	}
	r, err := s.reader(horizons)
	if err != nil {
		return nil, err
	}
	q.UpToGap = true
	return r.Statement(ctx, q, func(l *books.Line) error {
		rights, err := grant.rights(ctx)
		if err != nil {
			return err
		}
		l.Confine(rights)
		return out.send(&books.Reply{Line: l})
	})
}

func (s *Server) answerJob(ctx context.Context, id string, proved bool, grant *permit, out *replier) (*books.Reach, error) {
	jobs, reach, err := s.jobs(ctx, id, proved)
	for i := 0; err == nil && i < len(jobs); i++ {
		var rights cluster.Rights
		if rights, err = grant.rights(ctx); err == nil {
			jobs[i].Confine(rights)
			err = out.send(&books.Reply{Job: &jobs[i]})
		}
	}
	return reach, err
}

// jobs waits for the other shards only if the answer needs them, so that one which is down delays no other's jobs.
// It gives no job from a book that is behind, since askers take one without Current from keepers of 0.6.0.
func (s *Server) jobs(ctx context.Context, id string, proved bool) (jobs []books.Job, reach *books.Reach, _ error) {
	present, own := s.catchUp(ctx, wire.OncePrefix+id), s.Member.File.ShardOf([]byte(wire.OncePrefix+id))
	defer present.stop()
	var lacks books.Shortfall
	for _, awaited := range []func(uint16) bool{func(shard uint16) bool { return shard == own }, everyShard} {
		r, err := s.reader(present.horizons(awaited))
		if err != nil {
			return nil, nil, err
		} else if jobs, reach, err = r.Jobs(ctx, id, proved); err != nil {
			return nil, nil, err
		}
		if lacks, _ = reach.CoversJobs(jobs); !lacks.Behind && (len(jobs) == 0 || !jobs[len(jobs)-1].Spent.Partial) {
			break
		}
	}
	if lacks.Behind && len(jobs) > 0 {
		return nil, nil, refusal{books.Unavailable, fmt.Errorf("it has yet to catch up with shard %d, where the id may have been used again", own)}
	}
	return jobs, reach, nil
}

// replier sends one answer.
type replier struct {
	conn net.Conn

	mu     sync.Mutex
	buffer *bufio.Writer
	err    error
}

// send keeps lines back until the buffer is full or a second has passed.
func (r *replier) send(reply *books.Reply) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = errors.Join(r.conn.SetWriteDeadline(time.Now().Add(takeWithin)), books.Send(r.buffer, reply))
	}
	if r.err == nil && reply.Line == nil {
		r.err = r.buffer.Flush()
	}
	return r.err
}

func (r *replier) failed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err != nil
}

// keepAlive also finds out that the asker is gone.
func (r *replier) keepAlive(ctx context.Context, gone func()) {
	defer gone()
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if r.send(new(books.Reply)) != nil {
			return
		}
	}
}
