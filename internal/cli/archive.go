package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

func init() {
	register(command{
		name: "archive", group: groupDisputes, order: 50, flags: &archiveCommand{},
		summary: "Keep the log for disputes, after the witnesses have dropped it.",
		detail: "It runs until SIGTERM or Ctrl-C, waits out outages, and resumes where it stopped. `up` runs one by itself. " +
			"`audit`, `history`, `verify` and `restore` can read the archive meanwhile.",
		example: "lockledger archive --profile reader --dir archive --keep 2160h --admin 127.0.0.1:9402",
	})
}

type archiveCommand struct {
	ProfileFlag
	Dir       string        `required:"" placeholder:"DIR" help:"The archive, or a new or empty directory."`
	Keep      time.Duration `placeholder:"2160h" help:"Drop log that is older than this. By default none is dropped."`
	Size      byteSize      `placeholder:"500GB" help:"Drop the oldest log to stay near this size."`
	ReplyTime time.Duration `placeholder:"20ms" help:"Count each hour's late replies against this time, so that a claim only adds them up. It takes the memory for all shards."`
	Admin     string        `placeholder:"ADDR" help:"Serve metrics here, without authentication: 127.0.0.1:9402."`
}

// Validate is called by the parser.
func (c *archiveCommand) Validate() error {
	if c.Keep < 0 || c.ReplyTime < 0 {
		return errors.New("--keep and --reply-time must not be below zero")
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
	if c.Admin != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Admin)
		if err != nil {
			return fmt.Errorf("--admin: %w", err)
		}
		registry, mux := prometheus.NewRegistry(), http.NewServeMux()
		registry.MustRegister(keeper.Archive)
		mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
		server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: 2 * time.Minute}
		defer server.Close()
		go func() { _ = server.Serve(listener) }()
		log.Info("serving the archive's metrics", "address", listener.Addr().String())
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if c.ReplyTime > 0 {
		readers.Go(func() { audit.KeepCounting(ctx, keeper.Reader, c.ReplyTime, log) })
	}
	return keeper.Follow(ctx, member, archive.Limits{Keep: c.Keep, Size: int64(c.Size)}, log)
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
