package agent

import (
	"context"
	"crypto/rand"
	"math"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// This file serves the change feed in pages, which any HTTP library can fetch, and any caller can ask for again.

const (
	// A page ends once it has this many bytes, or this long after its first commit.
	changesPerPage = 1 << 20
	pageGathers    = 10 * time.Millisecond
	// A call that has waited this long for a commit gets only a newer cursor.
	progressEvery = 4 * time.Second
	// If there is none by then, as in an outage, it gets its own back.
	answerWithin = 5 * time.Second
	// This many readers are kept for their callers' next calls.
	maxIdleReaders = 16
)

func (a *Agent) pageOfChanges(ctx context.Context, r *agentpb.ChangesRequest) (*agentpb.ChangesResponse, error) {
	if r.After == "" {
		ctx, cancel := throughOutages(ctx) // a caller that had to ask again would start later, and miss the commits between
		defer cancel()
		now, err := a.sessions.usual.Cursor(changes.CalledAt(ctx, startOf(r), r.SinceUs != 0))
		return &agentpb.ChangesResponse{Cursor: now, Done: r.UntilNow}, err
	}
	at := place{r.Prefix, r.After, r.UntilNow, r.Loop}
	reader := a.readers.take(at)
	if reader == nil {
		reader = newReader(a.sessions.usual, at)
	}
	page, err := reader.page(ctx, r.Text)
	if err != nil || page.Done {
		reader.stop()
	} else {
		a.readers.keep(reader)
	}
	return page, err
}

// startOf is when a reader without a cursor began. It keeps the monotonic clock's reading, which no later step of the time of day moves.
func startOf(r *agentpb.ChangesRequest) time.Time {
	now := time.Now()
	age := time.Duration(min(r.AgeMs, milliseconds(forEver))) * time.Millisecond
	if r.SinceUs != 0 && r.SinceUs < uint64(now.UnixMicro()) {
		age = max(age, now.Sub(time.UnixMicro(int64(r.SinceUs))))
	}
	return now.Add(-age)
}

// place is all that decides which commits come next.
type place struct {
	prefix, cursor string
	untilNow       bool
	// loop names a reader that ends, since its end was fixed when it began, and is too early for any later caller.
	loop string
}

// reader is a loop over the feed. It outlasts a call, since a new one would have to dial every witness. It ends with the client.
type reader struct {
	place
	commits chan lockledger.Commit
	err     error // once commits is closed
	stop    context.CancelFunc
	// spared is until when it is kept beyond maxIdleReaders. One that has had no page in a whole call may be in the middle of a long one.
	spared time.Time
}

// throughOutages gives ctx a deadline, since a call that has one waits out any outage.
func throughOutages(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, math.MaxInt64)
}

func newReader(client *lockledger.Client, at place) *reader {
	ctx, stop := throughOutages(context.Background())
	r := &reader{place: at, commits: make(chan lockledger.Commit), stop: stop}
	options := []lockledger.ChangesOption{lockledger.WithProgress(progressEvery)}
	if at.untilNow {
		options, r.loop = append(options, lockledger.UntilNow()), rand.Text()
	}
	go func() {
		defer close(r.commits)
		for commit, err := range client.Changes(ctx, at.prefix, at.cursor, options...) {
			if r.err = err; err != nil || commit.Cursor == at.cursor {
				continue
			}
			select {
			case r.commits <- commit:
			case <-ctx.Done():
				return
			}
		}
	}()
	return r
}

// page leaves an error that follows some commits to the next call.
func (r *reader) page(ctx context.Context, text bool) (*agentpb.ChangesResponse, error) {
	page := &agentpb.ChangesResponse{Cursor: r.cursor, Loop: r.loop}
	var gathered <-chan time.Time
	silent := time.After(answerWithin)
	for size := 0; size < changesPerPage; {
		select {
		case commit, more := <-r.commits:
			if !more && r.err != nil && gathered == nil {
				return nil, r.err
			} else if !more {
				page.Done = r.err == nil
				return page, nil
			}
			if r.cursor, page.Cursor = commit.Cursor, commit.Cursor; gathered == nil {
				gathered, silent = time.After(pageGathers), nil
			}
			if len(commit.Writes) > 0 {
				c := committed(commit, text)
				page.Commits, size = append(page.Commits, c), size+proto.Size(c)
			}
		case <-silent:
			r.spared = time.Now().Add(answerWithin)
			return page, nil
		case <-gathered:
			return page, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return page, nil
}

func committed(commit lockledger.Commit, text bool) *agentpb.Committed {
	c := &agentpb.Committed{Cursor: commit.Cursor, Key: commit.Key, Partial: commit.Partial}
	for _, id := range commit.IDs {
		if utf8.ValidString(id) {
			c.Ids = append(c.Ids, id)
		} else {
			c.BinaryIds = append(c.BinaryIds, []byte(id))
		}
	}
	if len(c.Ids) > 0 {
		c.Once = c.Ids[0]
	}
	for _, w := range commit.Writes {
		written := &agentpb.Written{Name: w.Name, Old: valueOf(w.Old, text), New: valueOf(w.New, text), Version: w.Version}
		if !utf8.ValidString(w.Name) {
			written.Name, written.BinaryName = "", []byte(w.Name)
		}
		c.Writes = append(c.Writes, written)
	}
	return c
}

func valueOf(value []byte, text bool) *agentpb.Value {
	switch {
	case value == nil:
		return nil
	case text && utf8.Valid(value):
		return &agentpb.Value{Value: &agentpb.Value_Text{Text: string(value)}}
	}
	return &agentpb.Value{Value: &agentpb.Value_Bytes{Bytes: value}}
}

// idleReaders are those between two calls, oldest first.
type idleReaders struct {
	mu   sync.Mutex
	list []*reader
}

func (idle *idleReaders) take(at place) (r *reader) {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	if i := slices.IndexFunc(idle.list, func(r *reader) bool { return r.place == at }); i >= 0 {
		r = idle.list[i]
		idle.list = slices.Delete(idle.list, i, i+1)
	}
	return r
}

func (idle *idleReaders) keep(r *reader) {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	idle.list = append(idle.list, r)
	for i, kept := len(idle.list)-1, 0; i >= 0; i-- {
		if time.Now().Before(idle.list[i].spared) {
			continue
		}
		if kept++; kept > maxIdleReaders {
			idle.list[i].stop()
			idle.list = slices.Delete(idle.list, i, i+1)
		}
	}
}
