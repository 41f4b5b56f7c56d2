// Package moment finds where the logs of all shards stood at one instant.
//
// Questions reach the shards at different times, so their answers about the present are of no one moment. Instead it reads
// every witness's clock, picks an instant, and asks each where its log stood then. A write is saved by a majority after
// its call and before its acknowledgement. So the result has every write that was acknowledged before any that it has was called.
package moment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// A witness that is silent for this long has failed.
	askTimeout = 3 * time.Second
	// Once a majority of a shard has answered, the others get this much longer.
	grace = 250 * time.Millisecond
	// A clock is read so many times. The first reading waits for the link, and any may meet a delay.
	readings = 4
)

// Unknown is the error of a shard in a failover or an outage. A later call may succeed.
type Unknown struct {
	Shard uint16
	cause error
}

func (u *Unknown) Error() string {
	return fmt.Sprintf("too few witnesses of shard %d can say where its log stood at one moment: %v", u.Shard, u.cause)
}

// Now returns the last batch that a majority of each shard had saved, at an instant during the call.
func Now(ctx context.Context, member *cluster.Member) ([]uint64, error) {
	began := time.Now()
	shards, clocks := readClocks(ctx, member, began, func(uint16) bool { return true })
	defer hangUp(shards)
	instant, usual := int64(time.Since(began)), commonest(clocks)
	askAll(ctx, shards, func(w *witness, ctx context.Context) error { return w.askAbout(ctx, instant+w.clock.nearest(usual)) })
	ends := make([]uint64, len(shards))
	for n, s := range shards {
		var known bool
		if ends[n], known = s.end(); !known {
			return nil, s.unknown()
		}
	}
	return ends, nil
}

// readClocks links to the witnesses of the wanted shards. The caller must hang up.
func readClocks(ctx context.Context, member *cluster.Member, began time.Time, wanted func(shard uint16) bool) (shards []shard, clocks []offset) {
	for n := range uint16(len(member.File.Shards)) {
		if !wanted(n) {
			continue
		}
		in := member.In(n)
		s := shard{number: n, set: &in.File.Shards[n]}
		for i := range s.set.Witnesses {
			link := ask.To(in, int(n), core.Witness(i), askTimeout)
			s.links, s.answering = append(s.links, link), append(s.answering, &witness{link: link, began: began, clock: anyOffset})
		}
		shards = append(shards, s)
	}
	askAll(ctx, shards, (*witness).readClock)
	for _, s := range shards {
		for _, w := range s.answering {
			clocks = append(clocks, w.clock)
		}
	}
	return shards, clocks
}

func hangUp(shards []shard) {
	for _, s := range shards {
		for _, link := range s.links {
			link.Close()
		}
	}
}

type shard struct {
	number    uint16
	set       *cluster.Shard
	links     []*ask.Link
	answering []*witness
	failure   error // of one of the others
	forgotten int   // how many of those were asked too late
}

func (s *shard) unknown() *Unknown {
	return &Unknown{s.number, cmp.Or(s.failure, errors.New("it is changing its leader"))}
}

// end goes by a majority in good standing, or else by all the witnesses. One of either had each batch that was certified by then.
func (s *shard) end() (batch uint64, known bool) {
	var epoch wire.Epoch
	for _, w := range s.answering {
		epoch = max(epoch, w.Epoch)
	}
	var good []uint64
	var older uint64 // in a log that may yet be undone, where the same number is another batch's
	for _, w := range s.answering {
		if w.Epoch != epoch {
			older = max(older, w.Batch)
		} else if batch = max(batch, w.Batch); w.Good {
			good = append(good, w.Batch)
		}
	}
	if quorum := s.set.Quorum(); len(good) >= quorum {
		slices.Sort(good)
		return good[quorum-1], true
	}
	return batch, len(s.answering) == len(s.set.Witnesses) && older <= batch
}

// askAll calls f for every witness at once, and leaves out those that fail or come too late.
func askAll(ctx context.Context, shards []shard, f func(*witness, context.Context) error) {
	var asking sync.WaitGroup
	var mu sync.Mutex
	for n := range shards {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s, asked, good := &shards[n], shards[n].answering, 0
		s.answering = nil
		for _, w := range asked {
			asking.Go(func() {
				err := f(w, ctx)
				mu.Lock()
				defer mu.Unlock()
				if errors.Is(err, ErrForgotten) {
					s.forgotten++
				}
				if s.failure = cmp.Or(s.failure, err); err != nil {
					return
				}
				if s.answering = append(s.answering, w); w.Good {
					if good++; good == s.set.Quorum() {
						time.AfterFunc(grace, cancel)
					}
				}
			})
		}
	}
	asking.Wait()
}

type witness struct {
	link       *ask.Link
	began      time.Time
	clock      offset // from the time since began
	before     uint64 // see Bounds
	latest     uint64 // the last batch that it can have had at the instant
	unsure     bool   // of any of those
	feed.Stood        // its last answer
}

// ask also narrows what is known of the witness's clock, which was read between the question and the answer.
func (w *witness) ask(ctx context.Context, argument []byte) error {
	sent := time.Since(w.began)
	if err := w.link.Query(ctx, wire.Query{Topic: feed.StoodTopic, Argument: argument}, &w.Stood); err != nil {
		return err
	}
	w.clock = offset{max(w.clock.least, w.Wall-int64(time.Since(w.began))), min(w.clock.most, w.Wall-int64(sent))}
	return nil
}

func (w *witness) readClock(ctx context.Context) error {
	for range readings {
		if err := w.ask(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

// askAbout asks again if the witness's clock has yet to reach the time.
func (w *witness) askAbout(ctx context.Context, then int64) error {
	for {
		switch err := w.ask(ctx, strconv.AppendInt(nil, then, 10)); {
		case err != nil:
			return err
		case w.clock.least-w.clock.most > int64(wire.ClocksAgree):
			return errors.New("a witness's clock was set meanwhile")
		case w.Forgotten:
			return ErrForgotten
		case w.Unknown:
			return errors.New("a witness is handing over")
		case w.Wall >= then:
			return nil
		}
	}
}
