// Package bookclient asks an archive's keeper about the past, and checks the proof of each line that it gives.
package bookclient

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A keeper that is at work says so every second, so one that is silent for this long has failed.
const silence = 10 * time.Second

// ErrNoJob means that the book has no ending for an id.
var ErrNoJob = errors.New("lockledger: no such job")

// Client dials for each question.
type Client struct {
	Member  *cluster.Member
	Address string
}

// File is the newest cluster file that the client knows.
func (c Client) File() *cluster.File { return c.Member.Newest().File }

// Statement gives a run of a record's consecutive writes, which has those of the period up to any gap.
func (c Client) Statement(ctx context.Context, q books.Question, each func(*books.Line) error) (*books.Reach, error) {
	if err := books.CheckName(q.Name); err != nil {
		return nil, fmt.Errorf("%w: %w", session.ErrInvalid, err)
	}
	around, s := q.Around, &books.Statement{Name: []byte(q.Name), Period: q.Period}
	q.Around = true // or else a line that is dated out of its order would leave a hole
	// A line between two of the period is given whatever its time, which is only the keeper's word.
	var outside []*books.Line
	begun := q.After != books.Cursor{}
	return c.ask(ctx, q, func(r *books.Reply) (err error) {
		if r.Line == nil {
			return nil
		} else if err := c.check(ctx, func(file *cluster.File) error { s.File = file; return s.Add(r.Line) }); err != nil {
			return err
		} else if !around && !q.Has(r.Line.When) {
			if begun {
				outside = append(outside, r.Line)
			}
			return nil
		}
		for _, l := range append(outside, r.Line) {
			if err == nil {
				err = each(l)
			}
		}
		outside, begun = nil, true
		return err
	})
}

// Jobs returns each use of an id, oldest first.
func (c Client) Jobs(ctx context.Context, id string, proved bool) (jobs []books.Job, _ *books.Reach, _ error) {
	if err := books.CheckID(id); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", session.ErrInvalid, err)
	}
	reach, err := c.ask(ctx, books.Question{Name: wire.OncePrefix + id, Around: proved}, func(r *books.Reply) error {
		if r.Job == nil {
			return nil
		}
		jobs = append(jobs, *r.Job)
		return c.check(ctx, func(file *cluster.File) error {
			if r.Job.ID() != id {
				return errors.New("it is another job")
			}
			_, err := r.Job.Check(file)
			return err
		})
	})
	if err == nil && len(jobs) > 0 && !reach.Current { // only a keeper of 0.6.0 answers so, and it has not looked for a later use
		reach.Current, reach.Gaps = true, nil
	}
	return jobs, reach, err
}

// WholeStatement is Statement for a caller that takes no answer which lacks some of the period.
func (c Client) WholeStatement(ctx context.Context, q books.Question, each func(*books.Line) error) error {
	reach, err := c.Statement(ctx, q, each)
	if err != nil {
		return err
	}
	lacks, _ := reach.Covers(q.Period)
	return errorOfShortfall(reach, lacks)
}

// WholeJobs is Jobs, for a caller that wants the id's last use. If a gap may hide that, it returns the uses that it has with ErrGap.
func (c Client) WholeJobs(ctx context.Context, id string) ([]books.Job, error) {
	jobs, reach, err := c.Jobs(ctx, id, false)
	if err == nil {
		err = RefuteCallOff(ctx, c, jobs)
	}
	if err != nil {
		return nil, err
	}
	lacks, whole := reach.CoversJobs(jobs)
	switch {
	case lacks.Behind:
		return nil, errorOfShortfall(reach, books.Shortfall{Behind: true})
	case len(jobs) == 0 && whole:
		return nil, fmt.Errorf("%w: none with the id %q has ended", ErrNoJob, id)
	case len(jobs) == 0:
		return nil, fmt.Errorf("%w as %q in the book (%w)", ErrNoJob, id, errorOfShortfall(reach, lacks))
	case !whole:
		return jobs, fmt.Errorf("%w, where the id %q may have been used again", errorOfShortfall(reach, lacks), id)
	}
	return jobs, nil
}

func errorOfShortfall(reach *books.Reach, lacks books.Shortfall) error {
	if len(lacks.Gaps) > 0 {
		return fmt.Errorf("%w: the book has no log from just before %s", changes.ErrGap, stamp(lacks.Gaps[0].Latest))
	} else if lacks.Behind {
		return fmt.Errorf("%w: the book of shard %d reaches only %s", session.ErrUnavailable, reach.Shard, stamp(reach.Time))
	}
	return nil
}

func stamp(unixNano int64) string { return time.Unix(0, unixNano).UTC().Format(time.RFC3339Nano) }

// check learns of later members first, if the proof is of those.
func (c Client) check(ctx context.Context, check func(*cluster.File) error) error {
	err := check(c.File())
	if errors.Is(err, verify.ErrUnknownSet) {
		err = check(ask.CatchUp(ctx, c.Member).File)
	}
	if err != nil {
		return fmt.Errorf("lockledger: the answer of the book at %s does not verify: %w", c.Address, err)
	}
	return nil
}

func (c Client) ask(ctx context.Context, q books.Question, each func(*books.Reply) error) (*books.Reach, error) {
	if c.Address == "" {
		return nil, fmt.Errorf("%w: no book is named; give the address of `lockledger archive --book --listen` to WithBooks, as --books or in %s", session.ErrInvalid, profiles.BooksVariable)
	}
	conn, err := c.dial(ctx)
	if known := c.File(); errors.Is(err, cluster.ErrForeign) && ask.CatchUp(ctx, c.Member).File.Set() > known.Set() {
		conn, err = c.dial(ctx) // the keeper's certificate may be from a later owner
	}
	if err != nil {
		return nil, c.failed(ctx, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	err = books.Send(conn, &books.Request{Question: q})
	for in := bufio.NewReaderSize(conn, 64<<10); err == nil; {
		var r books.Reply
		if err = errors.Join(conn.SetReadDeadline(time.Now().Add(silence)), books.Receive(in, &r, books.MaxReply)); err != nil {
			break
		} else if r.Refusal != 0 {
			return nil, fmt.Errorf("%w: the book at %s: %s", errorOf(r.Refusal), c.Address, r.Reason)
		} else if err := each(&r); err != nil || r.Last() {
			return r.Reach, err
		}
	}
	return nil, c.failed(ctx, err)
}

func errorOf(r books.Refusal) error {
	switch r {
	case books.Invalid:
		return session.ErrInvalid
	case books.Denied:
		return session.ErrDenied
	case books.Unavailable:
	}
	return session.ErrUnavailable
}

func (c Client) failed(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if shell.RefusesGuest(err) {
		return fmt.Errorf("%w: the book at %s refuses this profile's certificate: %w", session.ErrDenied, c.Address, err)
	}
	return fmt.Errorf("%w: the book at %s: %s", session.ErrUnavailable, c.Address, err.Error())
}

func (c Client) dial(ctx context.Context) (net.Conn, error) {
	_ = c.Member.Refresh() // a certificate that is of no use is refused below
	config, err := profiles.GuestTLS(c.Member.Newest(), func(keeper cluster.Credential) error {
		if !keeper.Rights.ReadsAll() {
			return errors.New("a confined key answers there, which can keep no book")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return (&tls.Dialer{Config: config, NetDialer: &net.Dialer{Timeout: silence}}).DialContext(ctx, "tcp", c.Address)
}
