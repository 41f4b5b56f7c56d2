package agent

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

const probeTimeout = 2 * time.Second

// health says whether a caller would be served now.
type health struct {
	client   *lockledger.Client
	shards   int
	stopping context.Context
	standing atomic.Pointer[standing] // if it serves the network
	probing  singleflight.Group       // however many ask, the cluster sees one probe at a time
}

// ready asks for locks, since nothing less shows that the agent's own session works.
func (h *health) ready() error {
	if h.stopping.Err() != nil {
		return errStopping
	}
	if s := h.standing.Load(); s != nil && s.blindAt(clock()) {
		return errBlind
	}
	return h.probe()
}

// probe takes a lock in each shard, with the agent's usual session.
func (h *health) probe() error {
	_, err, _ := h.probing.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeoutCause(context.Background(), probeTimeout, fmt.Errorf("no grant within %v", probeTimeout))
		defer cancel()
		var shards errgroup.Group
		for n := range h.shards {
			shards.Go(func() error { return h.client.Shard(n).Ping(ctx) })
		}
		return nil, shards.Wait()
	})
	return err
}

// Check implements grpchealth.Checker.
func (h *health) Check(_ context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if r.Service != "" && r.Service != agentpb.AgentName {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the only service is %s", agentpb.AgentName))
	}
	if h.ready() != nil {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// mount adds the checks. /healthz asks nothing of the cluster: restarting the
// agent in an outage would only lose the grants that could have outlasted it.
func (h *health) mount(mux *http.ServeMux) {
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := h.ready(); err != nil {
			http.Error(w, withCode(err).Message(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	mux.Handle(grpchealth.NewHandler(h, smallMessages))
}
