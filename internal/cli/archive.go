package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/book"
)

func init() {
	register(command{
		name: "archive", group: groupDisputes, order: 50, flags: &archiveCommand{},
		summary: "Keep the log for disputes, after the witnesses have dropped it.",
		detail: "It runs until SIGTERM or Ctrl-C, waits out outages, and resumes where it stopped. `up` runs one by itself. " +
			"Other commands can read the archive meanwhile.",
		example: "lockledger archive --profile reader --dir archive --keep 2160h --admin 127.0.0.1:9402\n" +
			"lockledger archive --profile reader --dir archive --keep 1080h --book --reply-time 20ms",
	})
}

type archiveCommand struct {
	ProfileFlag
	Dir       string        `required:"" placeholder:"DIR" help:"The archive, or a new or empty directory."`
	Keep      time.Duration `placeholder:"2160h" help:"Drop log that is older than this. By default none is dropped."`
	Size      byteSize      `placeholder:"500GB" help:"Drop the oldest log to stay near this size."`
	Book      bool          `help:"Also keep a book of every commit with its proof, so that statement and job are quick. It takes the memory for all shards. Log is kept beyond --keep and --size until it is booked."`
	KeepBook  time.Duration `placeholder:"87600h" help:"Drop what the book has that is older than this. By default none is dropped, and --keep and --size do not apply to it."`
	Listen    string        `placeholder:"ADDR" help:"With --book: answer enrolled keys from it over TLS here, each within its prefixes: 0.0.0.0:7420."`
	ReplyTime time.Duration `placeholder:"20ms" help:"Count each hour's late replies against this time, so that a claim only adds them up. It takes the memory for all shards."`
	Admin     string        `placeholder:"ADDR" help:"Serve metrics here, without authentication: 127.0.0.1:9402."`
}

// Validate is called by the parser.
func (c *archiveCommand) Validate() error {
	switch {
	case min(c.Keep, c.KeepBook, c.ReplyTime) < 0:
		return errors.New("--keep, --keep-book and --reply-time must not be below zero")
	case !c.Book && (c.KeepBook > 0 || c.Listen != ""):
		return errors.New("--keep-book and --listen go with --book")
	}
	return nil
}

func (c *archiveCommand) Run(ctx context.Context) error {
	member, err := c.unconfined(ctx)
	if err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	keeper, err := archive.Keep(c.Dir, member.File)
	if err != nil {
		return err
	}
	defer keeper.Close()
	var pages *book.Keeper
	if c.Book {
		pages = &book.Keeper{Log: keeper, Keep: c.KeepBook, Logger: log}
	}
	if c.Admin != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Admin)
		if err != nil {
			return fmt.Errorf("--admin: %w", err)
		}
		mux := http.NewServeMux()
		mux.Handle("GET /metrics", promhttp.HandlerFor(c.metrics(keeper, pages), promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
		server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: 2 * time.Minute}
		defer server.Close()
		go func() { _ = server.Serve(listener) }()
		log.Info("serving the archive's metrics", "address", listener.Addr().String())
	}
	return c.follow(ctx, keeper, pages, member, log)
}

func (c *archiveCommand) metrics(keeper *archive.Keeper, pages *book.Keeper) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	if registry.MustRegister(keeper.Archive); pages != nil {
		registry.MustRegister(pages)
	}
	if c.Size > 0 {
		size := prometheus.NewGauge(prometheus.GaugeOpts{Name: "lockledger_archive_size_limit_bytes", Help: "What --size allows the log of all shards."})
		size.Set(float64(c.Size))
		registry.MustRegister(size)
	}
	return registry
}

// Once the log has been saved, the book has this long to take it in. The rest is booked at the next start.
const lastPagesWithin = 5 * time.Second

func (c *archiveCommand) follow(ctx context.Context, keeper *archive.Keeper, pages *book.Keeper, member *cluster.Member, log *slog.Logger) error {
	var listener net.Listener
	if c.Listen != "" {
		var err error
		if listener, err = shell.ListenForGuests(ctx, c.Listen); err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		fmt.Fprintf(stdout, "ready: the book is on %s\n", listener.Addr())
	}
	var readers errgroup.Group
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	if c.ReplyTime > 0 {
		readers.Go(func() error { audit.KeepCounting(reading, keeper.Reader, c.ReplyTime, log); return nil })
	}
	writing, stopWriting := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWriting()
	saved := make(chan struct{})
	limits := archive.Limits{Keep: c.Keep, Size: int64(c.Size)}
	if pages != nil {
		limits.Needs = pages.Needs
		readers.Go(func() error { return pages.Run(writing, saved) })
		if listener != nil {
			readers.Go(func() error { return (&book.Server{Keeper: pages, Member: member}).Serve(reading, listener) })
		}
	}
	err := keeper.Follow(ctx, member, limits, log)
	stopReading()
	close(saved)
	defer time.AfterFunc(lastPagesWithin, stopWriting).Stop()
	return errors.Join(err, readers.Wait())
}

// keepUp is for `up`, which has no service manager to start it again. It returns when ctx ends.
func (c *archiveCommand) keepUp(ctx context.Context) {
	for said := ""; ctx.Err() == nil; {
		if err := c.Run(ctx); err != nil && ctx.Err() == nil && err.Error() != said {
			said = err.Error()
			fmt.Fprintf(os.Stderr, "the log is not being archived: %v\n", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(5 * time.Second):
		}
	}
}
