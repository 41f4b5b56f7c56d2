package agent

import (
	"container/list"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/eager"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// smallMessages is for the services beside the agent's, which pass no intake.
var smallMessages = connect.WithReadMaxBytes(smallBody)

// Listener is where callers connect, with what keeps others out.
type Listener struct {
	net.Listener
	token string // empty only for a Unix socket
}

// Serve answers calls until ctx ends. It then lets the holders finish, and
// returns when the agent can be closed without taking a lock from under one.
// If network is not nil, it serves enrolled keys there. If admin is not, it serves health and metrics there to anybody.
func (a *Agent) Serve(ctx context.Context, l *Listener, network, admin net.Listener) error {
	failed, open := make(chan error, 3), &files{place: map[net.Conn]*list.Element{}}
	start := func(l net.Listener, rest http.Handler) *http.Server {
		mux := http.NewServeMux()
		a.health.mount(mux) // needs no token, which few probes can send
		mux.Handle("/", rest)
		server := &http.Server{
			Handler: freeingFiles(untilHangUp(mux)), ConnContext: open.withConn, ConnState: open.follow,
			ReadHeaderTimeout: 10 * time.Second, MaxHeaderBytes: 64 << 10, Protocols: new(http.Protocols),
			// If waiters could use up a connection's streams, the holder's Commit would never get through.
			// A stream that is cut off for not being read ends only once its reset is written, so a caller that reads nothing loses its connection.
			HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 3*a.limits.Grants + 100, WriteByteTimeout: transferTimeout},
		}
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true)
		go func() { failed <- server.Serve(l) }()
		return server
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	until, end := context.WithCancel(context.Background())
	defer end()
	serving.Go(func() { a.lines.serve(until) })
	serveStream := func(conn net.Conn) { a.serveLocal(conn, l.token, open.used(conn)) }
	server := start(tcpListener{withoutStreams(l.Listener, open, serveStream)}, a.guard(l.token, a.routes()))
	if admin != nil {
		pages := http.NewServeMux()
		pages.Handle("GET /metrics", a.metrics)
		defer start(admin, pages).Close()
	}
	if network != nil {
		if poller, err := eager.NewPoller(until); err != nil {
			failed <- err
		} else {
			serving.Go(func() { a.serveNetwork(a.room.stopping, until, network, poller) })
		}
	}
	var err error
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	a.drain()
	a.links.close(time.Now().Add(time.Second))
	lastReplies, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = server.Shutdown(lastReplies) // only idle callers are left
	return errors.Join(err, server.Close())
}

func (a *Agent) routes() http.Handler {
	prefix, calls := agentpb.NewAgentHandler(a,
		connect.WithReadMaxBytes(maxMessage), withDeflate,
		connect.WithCompressMinBytes(math.MaxInt), // on one machine a reply gains nothing by compression
		connect.WithCodec(strictProtobuf{}), connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(a.answer)))
	admitted, mux := asJSON(newIntake().admit(counted(calls), a.refuse)), http.NewServeMux()
	var names []string
	methods := agentpb.File_lockledger_v1_agent_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		names = append(names, string(methods.Get(i).Name()))
		mux.Handle("POST "+prefix+names[i], admitted)
	}
	unknown := fmt.Errorf("%w; POST to %s and one of %s", agentlink.ErrNoCall, prefix, strings.Join(names, ", "))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { a.refuse(w, r, unknown) })
	mux.Handle("GET /metrics", a.metrics)
	reflector := grpcreflect.NewStaticReflector(agentpb.AgentName, grpchealth.HealthV1ServiceName)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, smallMessages))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, smallMessages))
	return mux
}

func (a *Agent) guard(token string, next http.Handler) http.Handler {
	if token == "" {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		if strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(given), []byte(token)) == 1 {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close")
		a.refuse(w, r, errNoToken)
	})
}

// asJSON takes for JSON the types that curl, fetch and requests give a string by default.
func asJSON(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch kind, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";"); kind {
		case "", "application/x-www-form-urlencoded", "text/plain":
			r.Header.Set("Content-Type", "application/json")
		}
		next.ServeHTTP(w, r)
	})
}

// refuser answers a request that gets no further.
type refuser func(http.ResponseWriter, *http.Request, error)

var errorWriter = connect.NewErrorWriter()

func (a *Agent) refuse(w http.ResponseWriter, r *http.Request, err error) {
	a.metrics.refused(err)
	_ = errorWriter.Write(w, r, withCode(err)) // fails only if the caller has gone
}

// answer surrounds each call once its request is decoded.
func (a *Agent) answer(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		decoded(ctx)
		start := time.Now()
		if err = undecoded(request.Any()); err == nil {
			response, err = next(ctx, request)
			downloadOf(ctx).sending()
		}
		if a.metrics.count(path.Base(request.Spec().Procedure), time.Since(start), err); err != nil {
			refusal := withCode(err)
			addUnmet(refusal, err, request.Peer().Protocol)
			response, err = nil, refusal
		}
		return response, err
	}
}
