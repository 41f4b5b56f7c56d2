package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

const (
	defaultHold = 5 * time.Second
	minHold     = 100 * time.Millisecond
	maxHold     = time.Minute
	// forEver is as long as any age, and still fits a time.Duration.
	forEver = 100 * 365 * 24 * time.Hour
	// Commit and Release wait this long for their outcome, if the caller does.
	outcomeTimeout = 30 * time.Second
	namesPerPage   = 1000
)

func locksOf(shared, exclusive []string) (locks []lockledger.Lock) {
	for _, name := range shared {
		locks = append(locks, lockledger.Shared(name))
	}
	for _, name := range exclusive {
		locks = append(locks, lockledger.Exclusive(name))
	}
	return locks
}

// Acquire waits for the locks, and starts their hold.
func (a *Agent) Acquire(ctx context.Context, r *agentpb.AcquireRequest) (*agentpb.AcquireResponse, error) {
	asked := time.Now()
	length := cmp.Or(time.Duration(r.HoldMs)*time.Millisecond, defaultHold)
	if length < minHold || length > maxHold {
		return nil, fmt.Errorf("%w: a hold of %v; it must be from %v to %v", lockledger.ErrInvalid, length, minHold, maxHold)
	}
	age := cmp.Or(time.Duration(min(r.MaxAgeMs, milliseconds(forEver)))*time.Millisecond, a.holds.limits.Age)
	if age < minHold {
		return nil, fmt.Errorf("%w: a maximum age of %v; it must be at least %v", lockledger.ErrInvalid, age, minHold)
	}
	once, err := idOf(r.Once, r.Issued)
	if err != nil {
		return nil, err
	}
	locks := locksOf(r.Shared, r.Exclusive)
	may := writable{names: r.Exclusive, bytes: lockledger.MaxCommit}
	if r.Once != nil {
		may.hasID, may.onlyID = true, len(locks) == 0
		locks = append(locks, once)
		may.bytes -= len(wire.Memo{})
	}
	acquire := func(ctx context.Context, locks ...lockledger.Lock) (g *lockledger.Grant, err error) {
		try := func(ctx context.Context) error {
			if r.Repeatable {
				ctx = foreseen.Repeatable(ctx)
			}
			client, giveBack, err := a.sessions.borrow(ctx, time.Duration(r.LeaseMs)*time.Millisecond, r.Label)
			switch {
			case err != nil:
				return err
			case r.NoWait:
				g, err = client.TryAcquire(ctx, locks...)
			default:
				g, err = client.Acquire(ctx, locks...)
			}
			if err != nil {
				giveBack()
			} else if client != a.sessions.usual {
				a.holds.afterDiscard.Store(g, giveBack)
			}
			return err
		}
		if r.NoWait {
			err = try(ctx)
		} else {
			err = patient.Insist(ctx, try)
		}
		return g, err
	}
	names := slices.Concat(r.Shared, r.Exclusive)
	answered, err := a.enter(ctx, a.shards.of(r.Once, names))
	if err != nil {
		return nil, err
	}
	defer answered()
	g, err := a.holds.wait(ctx, acquire, locks)
	if err != nil {
		return nil, err
	}
	reply := &agentpb.AcquireResponse{Records: records(g, names, r.Text)}
	if r.Proof {
		reply.Proof = g.Proof()
	}
	ctx, cancel := context.WithTimeoutCause(ctx, length, errUnread) // it has the locks meanwhile
	defer cancel()
	if err := downloadOf(ctx).await(ctx, a.replies.others, shareOf(reply)); err != nil {
		a.holds.discard(g)
		return nil, err
	}
	id, until, err := a.holds.add(ctx, g, may, length, age)
	reply.Grant, reply.ValidMs = id, milliseconds(until.Sub(asked))
	return reply, err
}

func milliseconds(d time.Duration) uint64 { return uint64(max(0, d.Milliseconds())) }

// answer is a grant, or the result of a call of one round.
type answer interface {
	Value(name string) []byte
	Version(name string) uint64
	Token(name string) uint64
}

func records(from answer, names []string, text bool) map[string]*agentpb.Record {
	all := make(map[string]*agentpb.Record, len(names))
	for _, name := range names {
		all[name] = record(from.Value(name), from.Version(name), text)
		all[name].Token = from.Token(name)
	}
	return all
}

func record(value []byte, version uint64, text bool) *agentpb.Record {
	r := &agentpb.Record{Version: version}
	switch {
	case value == nil:
	case text && utf8.Valid(value):
		r.Value = &agentpb.Record_Text{Text: string(value)}
	default:
		r.Value = &agentpb.Record_Bytes{Bytes: value}
	}
	return r
}

// Get reads records at one moment.
func (a *Agent) Get(ctx context.Context, r *agentpb.GetRequest) (*agentpb.GetResponse, error) {
	return reading(ctx, a, a.shards.of(nil, r.Names), r, a.read)
}

// reading answers a call that changes nothing, within the agent's limits.
func reading[Request any, Reply proto.Message](ctx context.Context, a *Agent, needs shardSet, r Request, read func(context.Context, Request) (Reply, error)) (none Reply, _ error) {
	answered, err := a.enter(ctx, needs)
	if err != nil {
		return none, err
	}
	defer answered()
	defer a.holds.leave()
	ctx, cancel := a.holds.untilStopping(ctx, 0)
	defer cancel()
	for out := downloadOf(ctx); ; {
		done := out.keep()
		reply, err := read(ctx, r)
		done()
		if err != nil {
			return none, err
		}
		share := shareOf(reply)
		if out.try(a.replies.reads, share) {
			return reply, nil
		}
		// Only reading tells the size. To keep the values while waiting would bound nothing, so it
		// reads again, with some room to spare for tokens and values that have grown.
		if err := out.await(ctx, a.replies.reads, min(share+share/16, replyRoom)); err != nil {
			return none, err
		}
	}
}

func (a *Agent) read(ctx context.Context, r *agentpb.GetRequest) (*agentpb.GetResponse, error) {
	var result *lockledger.Result
	if err := patient.Insist(ctx, func(ctx context.Context) error {
		return a.sessions.use(ctx, r.Label, func(client *lockledger.Client) (err error) {
			result, err = client.Read(ctx, r.Names...)
			return err
		})
	}); err != nil {
		return nil, err
	}
	reply := &agentpb.GetResponse{Records: records(result, r.Names, r.Text)}
	if r.Proof {
		reply.Proof = result.Proof()
	}
	return reply, nil
}

// List gives one page of names.
func (a *Agent) List(ctx context.Context, r *agentpb.ListRequest) (*agentpb.ListResponse, error) {
	return reading(ctx, a, a.shards.all(), r, a.page)
}

func (a *Agent) page(ctx context.Context, r *agentpb.ListRequest) (*agentpb.ListResponse, error) {
	page, last := new(agentpb.ListResponse), ""
	for name, err := range a.sessions.usual.ListAfter(ctx, r.Prefix, string(r.After)) {
		switch {
		case err != nil:
			return nil, err
		case len(page.Names)+len(page.BinaryNames) == namesPerPage:
			page.Next = []byte(last)
			return page, nil
		case utf8.ValidString(name):
			page.Names = append(page.Names, name)
		default:
			page.BinaryNames = append(page.BinaryNames, []byte(name))
		}
		last = name
	}
	return page, nil
}

// Commit saves the writes and ends the grant, unless it refuses them.
func (a *Agent) Commit(ctx context.Context, r *agentpb.CommitRequest) (*agentpb.CommitResponse, error) {
	h, err := a.holds.find(r.Grant)
	if err != nil {
		return nil, err
	}
	if h.writable.onlyID {
		return nil, fmt.Errorf("%w: the grant holds an id and no record; end it with MarkDone or MarkFailed, or release it and call CallOff", lockledger.ErrInvalid)
	}
	values, err := valuesOf(r.Writes, h.writable)
	if err != nil {
		return nil, err
	}
	err = a.holds.end(ctx, h, func(ctx context.Context) error {
		for name, value := range values {
			if value == nil {
				h.grant.Delete(name)
			} else {
				h.grant.Set(name, value)
			}
		}
		return h.grant.Commit(ctx)
	})
	reply := new(agentpb.CommitResponse)
	if err == nil && r.Proof {
		reply.Proof = h.grant.Proof()
	}
	return reply, err
}

// writable is what a grant's commit may write. A once id takes some of the bytes.
type writable struct {
	names []string
	bytes int

	hasID, onlyID bool
}

// valuesOf checks every write before the first is Set, since none can be taken
// back and the caller may mend its commit and try again. A deletion is nil.
func valuesOf(writes []*agentpb.Write, may writable) (map[string][]byte, error) {
	values, total := map[string][]byte{}, 0
	for _, w := range writes {
		value := []byte{}
		value = append(append(value, w.GetBytes()...), w.GetText()...)
		if w.GetDelete() {
			value = nil
		}
		total += len(value)
		_, repeated := values[w.Name]
		_, deletes := w.Value.(*agentpb.Write_Delete)
		switch {
		case !slices.Contains(may.names, w.Name):
			return nil, fmt.Errorf("%w: the grant does not hold %.300q exclusively", lockledger.ErrInvalid, w.Name)
		case w.Value == nil || deletes != w.GetDelete():
			return nil, fmt.Errorf("%w: the write to %q has neither text nor bytes, and does not delete", lockledger.ErrInvalid, w.Name)
		case repeated:
			return nil, fmt.Errorf("%w: %q is written twice, and one write would hide the other", lockledger.ErrInvalid, w.Name)
		case len(value) > lockledger.MaxValue || total > may.bytes:
			return nil, fmt.Errorf("%w: %d bytes for %q; the limit is %d for a value and %d for this commit",
				lockledger.ErrTooLarge, len(value), w.Name, lockledger.MaxValue, may.bytes)
		}
		values[w.Name] = value
	}
	return values, nil
}

// Release ends the grant.
func (a *Agent) Release(ctx context.Context, r *agentpb.ReleaseRequest) (*agentpb.ReleaseResponse, error) {
	h, err := a.holds.find(r.Grant)
	if err != nil {
		return nil, err
	}
	return new(agentpb.ReleaseResponse), a.holds.end(ctx, h, h.grant.Release)
}

// Renew starts the hold again.
func (a *Agent) Renew(_ context.Context, r *agentpb.RenewRequest) (*agentpb.RenewResponse, error) {
	asked := time.Now()
	until, err := a.holds.renew(r.Grant)
	return &agentpb.RenewResponse{ValidMs: milliseconds(until.Sub(asked))}, err
}

// Watch waits until the grant is lost or has ended.
func (a *Agent) Watch(ctx context.Context, r *agentpb.WatchRequest) (*agentpb.WatchResponse, error) {
	lost, err := a.holds.watch(ctx, r.Grant)
	return &agentpb.WatchResponse{Lost: lost}, err
}
