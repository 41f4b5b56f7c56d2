// Package dashboard serves a page about a cluster. Go renders all of it, so
// html/template is the one place where a record's name meets markup.
package dashboard

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

const (
	listed        = 10 // rows in a list of records
	hottestEvery  = 5 * time.Second
	evidenceEvery = 2 * time.Second
	// Waits are timed from here, so the queues are also read while nobody looks.
	unwatchedEvery = 5 * time.Second

	maxLookups = 64
	// Each takes a shard's worth of memory.
	maxTimelines = 2
)

type dashboard struct {
	member   *cluster.Member
	monitor  *monitor
	hottest  *cached[[]inspect.Hot]
	evidence *cached[[]*evidence.Verdict]
	queues   *cached[*queues]

	records   *shelf[listing.QueuePage, *listing.Locks]
	sessions  *shelf[string, *listing.Locks]
	searches  *shelf[listing.Search, *listing.Locks]
	timelines *shelf[string, *replay]
}

// Serve answers browsers on l until ctx ends. The cluster need not be up.
func Serve(ctx context.Context, l *Listener, member *cluster.Member) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	d := &dashboard{member: member, monitor: newMonitor(ctx, member)}
	d.hottest = newCached(ctx, hottestEvery, d.fetchHottest)
	d.evidence = newCached(ctx, evidenceEvery, d.fetchEvidence)
	d.queues = newCached(ctx, sampleEvery, (&waitTimer{monitor: d.monitor}).fetch)
	d.records = newShelf(ctx, maxLookups, d.fetchRecord)
	d.sessions = newShelf(ctx, maxLookups, d.fetchSession)
	d.searches = newShelf(ctx, maxLookups, d.fetchFound)
	d.timelines = newShelf(ctx, maxTimelines, func(name string) fetch[*replay] { return (&follower{member: member, name: name}).advance })
	background.Go(func() { d.monitor.sample(ctx) })
	if member.Rights().ReadsAll() {
		background.Go(func() { d.monitor.probe(ctx) })
	}
	background.Go(func() { repeat(ctx, unwatchedEvery, func() { d.queues.ask() }) })

	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", d.page)
	mux.HandleFunc("GET /search", d.search)
	mux.HandleFunc("GET /evidence/{id}", func(w http.ResponseWriter, r *http.Request) { download(w, r, d.evidence.ask()().Value) })
	return l.serve(ctx, mux)
}

func (d *dashboard) fetchHottest(ctx context.Context) ([]inspect.Hot, error) {
	hot, err := inspect.Hottest(ctx, d.member.Newest(), listed+len(d.monitor.names))
	hot = slices.DeleteFunc(hot, func(h inspect.Hot) bool { return d.monitor.isProbe(h.Name) })
	return hot[:min(len(hot), listed)], cmp.Or(d.monitor.outage(), ofSomeShards(hot != nil, err))
}

func (d *dashboard) shardOf(name string) int { return int(d.member.File.ShardOf([]byte(name))) }

func (d *dashboard) fetchRecord(page listing.QueuePage) fetch[*listing.Locks] {
	return func(ctx context.Context) (*listing.Locks, error) {
		locks, err := inspect.Queue(ctx, d.member.Newest(), page)
		return locks, cmp.Or(d.monitor.outage(d.shardOf(page.Name)), err)
	}
}

func (d *dashboard) fetchSession(id string) fetch[*listing.Locks] {
	return func(ctx context.Context) (*listing.Locks, error) {
		locks, err := inspect.LocksOf(ctx, d.member.Newest(), id)
		return locks, cmp.Or(d.monitor.outage(), ofSomeShards(locks != nil, err))
	}
}

func (d *dashboard) fetchFound(search listing.Search) fetch[*listing.Locks] {
	return func(ctx context.Context) (*listing.Locks, error) {
		locks, err := inspect.Find(ctx, d.member.Newest(), search)
		return locks, cmp.Or(d.monitor.outage(), ofSomeShards(locks != nil, err))
	}
}

type overview struct {
	focus
	*health
	Hottest  answer[[]inspect.Hot]
	Evidence answer[pieces]
	Queues   answer[*queues]

	Holders  answer[*recordQueue]
	Page     answer[*recordQueue] // of the record's tickets
	Found    answer[*found]
	Timeline answer[*window]
	Places   answer[*places]
}

// page draws on shared answers, so any number of viewers cost the cluster the same as one.
func (d *dashboard) page(w http.ResponseWriter, r *http.Request) {
	f, err := focusOf(r)
	if err != nil {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.WriteHeader(http.StatusBadRequest)
		render(w, "refused", err)
		return
	}
	hottest, verdicts, queues := d.hottest.ask(), d.evidence.ask(), d.queues.ask()
	record, timeline, session := d.records.ask(listing.QueuePage{Name: f.Record}), d.timelines.ask(f.Record), d.sessions.ask(f.Session)
	page, search := d.records.ask(listing.QueuePage{Name: f.Record, After: f.Behind}), d.searches.ask(f.Search)
	// One status decides both the banner and what is withheld, or a page could show figures under "Not serving".
	held, health := verdicts(), d.monitor.health()
	outage, recordOutage := outageIn(health.Cluster), outageIn(health.Cluster, d.shardOf(f.Record))
	render(w, "page.html", overview{
		focus:    f,
		Hottest:  hottest().unless(outage),
		Evidence: derive(held, listPieces),
		Queues:   queues().unless(outage),
		Holders:  derive(record().unless(recordOutage), newRecordQueue),
		Page:     derive(page().unless(recordOutage), newRecordQueue),
		Found:    derive(search().unless(outage), newFound),
		Timeline: derive(timeline().unless(recordOutage), func(r *replay) *window { return r.page(f.Ticket, held.Value) }),
		Places:   derive(session().unless(outage), func(l *listing.Locks) *places { return placesOf(f.Session, l) }),
		health:   health,
	})
}
