package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/coordinator"
	"github.com/lockledger/lockledger/internal/core/gateway"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

const (
	// A core that takes no turn for this long is stuck.
	stuckAfter = 5 * time.Second
	watchEvery = time.Second
	// Listing all locks takes some of a witness's time, so it is done less often.
	timeQueuesEvery = 5 * time.Second
)

// view is what one core says of itself, which health checks, metrics and the log share.
type view struct {
	shard       *shard
	witness     *witness.Status
	coordinator *coordinator.Status
	gateway     *gateway.Status
	file        *cluster.File // the newest that the shard has reached
	working     *cluster.File // the newest whose witnesses have certified a batch
	order       uint32
	ordered     *cluster.File
	untried     []cluster.Node
	stall       *listing.Lock
	stuck       bool
	trouble     string // why it is not ready
}

// name is the one in the cluster file. A gateway has none there, and goes by the start of its key.
func (n *node) name() string {
	return cmp.Or(n.member.File.NameOf(n.member.Credential.Key), fmt.Sprintf("%s-%.8s", n.member.Credential.Role, n.member.Credential.Key))
}

// views is empty while the node loads.
func (n *node) views() []view {
	if !n.running.Load() {
		return nil
	}
	views := make([]view, len(n.shards))
	var asking sync.WaitGroup
	for i, s := range n.shards {
		asking.Go(func() {
			seen := make(chan view, 1)
			s.loop.Do(func() { seen <- s.view() })
			select {
			case views[i] = <-seen:
			case <-s.loop.Done():
				views[i] = view{shard: s, stuck: true, trouble: "it has stopped"}
			case <-time.After(stuckAfter):
				views[i] = view{shard: s, stuck: true, trouble: "it is stuck"}
			}
		})
	}
	asking.Wait()
	return views
}

// view runs in the core's turn.
func (s *shard) view() view {
	if g, ok := s.core.(interface{ Status() gateway.Status }); ok {
		status := g.Status()
		return view{shard: s, gateway: &status, trouble: status.Problem}
	} else if s.members == nil {
		return view{shard: s}
	}
	v := view{shard: s, file: s.members.File(), working: s.members.Working(), order: s.members.OrderVersion(), trouble: s.members.Trouble()}
	v.ordered, v.untried = s.members.Ordered(), s.members.Untried()
	quorum := v.file.Shards[s.number].Quorum()
	var behind uint64
	switch w, c := s.members.Witness(), s.members.Coordinator(); {
	case v.trouble != "":
	case w != nil:
		v.witness, v.stall = new(w.Status()), w.LongestStall()
		v.trouble, behind = v.witness.Trouble(quorum), v.witness.Behind
	case c != nil:
		v.coordinator = new(c.Status())
		if v.coordinator.Spare {
			v.coordinator.Behind = 0 // nothing is asked of it
		}
		behind = v.coordinator.Behind
		if v.coordinator.Revoked {
			v.trouble = "its key has been revoked"
		} else if v.coordinator.Witnesses < quorum {
			v.trouble = "it hears too few witnesses"
		}
	}
	if v.trouble == "" && behind > witness.MaxLag {
		v.trouble = "it is catching up"
	}
	return v
}

// watch logs the start and the end of each trouble that lasts, and nothing in between.
func (n *node) watch(ctx context.Context, files *files) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	every := func(period time.Duration, f func()) {
		watching.Go(func() {
			for tick := time.Tick(period); ; f() {
				select {
				case <-ctx.Done():
					return
				case <-tick:
				}
			}
		})
	}
	states, serving := make([]watched, len(n.shards)), n.options.Serving
	every(watchEvery, func() {
		views := n.views()
		for i, v := range views {
			n.note(&states[i], &v)
		}
		files.follow(ctx, views)
		if serving != nil && slices.ContainsFunc(views, func(v view) bool { return v.trouble == "" }) && serving(n.member) == nil {
			serving = nil
		}
	})
	every(watchEvery, n.measureMemory)
	for _, s := range n.shards {
		if s.store != nil {
			every(watchEvery, func() { s.measureDisk(n.dir) })
		}
		if s.members != nil {
			s.loop.Do(s.tend)
			every(timeQueuesEvery, func() { s.loop.Do(s.tend) })
		}
	}
	return func() {
		cancel()
		watching.Wait()
	}
}

// tend does a witness's chores in its turn. Each change of the cluster file brings a new one.
func (s *shard) tend() {
	switch w := s.members.Witness(); w {
	case nil:
	case s.tended:
		w.TimeQueues()
	default:
		s.tended = w
		w.PrepareNames()
	}
}

func (s *shard) measureDisk(nodeDir string) {
	used, _, err := s.store.Usage()
	room, roomErr := vfs.RoomAt(ShardDir(nodeDir, s.number))
	if err != nil || roomErr != nil {
		s.usage.Store(nil)
		s.room.Store(nil)
		return
	}
	s.usage.Store(&witness.Disk{Used: used, Free: room.Bytes, FewInodes: room.FewInodes()})
	s.room.Store(&room)
}

type watched struct {
	since          time.Time // zero while all is well
	seen, reported string
	twins          []string
	noMarker, full bool
	room           vfs.RoomWarner
}

func (n *node) note(w *watched, v *view) {
	log := n.log.With("shard", v.shard.number)
	switch {
	case v.trouble == "":
		if w.reported != "" {
			log.Info("ready again", "after", time.Since(w.since).Round(time.Second))
		}
		w.since, w.reported = time.Time{}, ""
	case w.since.IsZero():
		w.since = time.Now()
	case v.trouble == w.seen && v.trouble != w.reported:
		log.Warn("not ready", "why", v.trouble)
		w.reported = v.trouble
	}
	w.seen = v.trouble
	if s := v.witness; s != nil && s.Full != w.full {
		w.full = s.Full
		if s.Full {
			log.Warn("the shard is full, and refuses to grow", "data_mib", s.Fill.Data>>20, "limit_mib", s.Fill.Limit>>20, "of", s.Fill.Of)
		} else {
			log.Info("the shard has room again")
		}
	}
	if s := v.witness; s != nil && !slices.Equal(s.Twins, w.twins) {
		if w.twins = s.Twins; len(s.Twins) > 0 {
			log.Warn("a coordinator is running twice with the same key; stop one of the two", "coordinator", strings.Join(s.Twins, ", "))
		}
	}
	if v.shard.store == nil {
		return
	}
	err := v.shard.store.MarkerError()
	if err != nil && !w.noMarker {
		log.Warn("running without a marker, so a restart will count as a reboot", "err", err)
	}
	w.noMarker = err != nil
	if room := v.shard.room.Load(); room != nil {
		w.room.Note(log, *room)
	}
}
