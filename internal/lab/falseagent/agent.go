// Package falseagent is an agent that lies, for tests and drills. It has an agent's key, and stands between workers and an honest one.
package falseagent

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// Config says whose keys it has.
type Config struct {
	Member *cluster.Member
	Honest string // the address of that agent
	// The provider may have given it the keys of the coordinators, and of a minority of the witnesses.
	Stolen []*sig.PrivateKey
}

// Agent is one that runs. It is honest until it is given a lie.
type Agent struct {
	Config

	listener net.Listener
	lie      atomic.Pointer[Lie]
	told     atomic.Int64
	serving  sync.WaitGroup

	mu     sync.Mutex
	conns  map[net.Conn]bool      // nil once it is closed
	proofs map[stream.Kind][]byte // the last true one
}

// Start listens on a port of the loopback address.
func Start(config Config) (*Agent, error) {
	server, err := profiles.ServerTLS(config.Member)
	if err != nil {
		return nil, err
	}
	a := &Agent{Config: config, conns: map[net.Conn]bool{}, proofs: map[stream.Kind][]byte{}}
	if a.listener, err = tls.Listen("tcp", "127.0.0.1:0", server); err != nil {
		return nil, err
	}
	a.serving.Go(func() {
		for worker, err := a.listener.Accept(); err == nil; worker, err = a.listener.Accept() {
			a.serving.Go(func() { a.serve(worker) })
		}
	})
	return a, nil
}

// Address is where workers find it.
func (a *Agent) Address() string { return a.listener.Addr().String() }

// Tell has it tell a lie from now on, or none for nil.
func (a *Agent) Tell(lie *Lie) { a.lie.Store(lie) }

// Told counts the calls that it has lied about.
func (a *Agent) Told() int { return int(a.told.Load()) }

// Close ends every stream at once, as if it had been killed.
func (a *Agent) Close() {
	a.listener.Close()
	a.endStreams(nil)
	a.serving.Wait()
}

// HangUp is like Close, but takes new streams.
func (a *Agent) HangUp() { a.endStreams(map[net.Conn]bool{}) }

func (a *Agent) endStreams(next map[net.Conn]bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for conn := range a.conns {
		conn.Close()
	}
	a.conns = next
}

func (a *Agent) keep(conns ...net.Conn) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := 0; i < len(conns) && a.conns != nil; i++ {
		a.conns[conns[i]] = true
	}
	return a.conns != nil
}

// asked is a call as its worker made it.
type asked struct {
	stream.Call
	lie *Lie
}

func (a *Agent) serve(worker net.Conn) {
	defer worker.Close()
	config, err := profiles.ClientTLS(a.Member, sig.PublicKey{})
	if err != nil {
		return
	}
	config.NextProtos, config.VerifyConnection = nil, nil
	honest, err := tls.Dial("tcp", a.Honest, config)
	if err != nil {
		return
	}
	defer honest.Close()
	if !a.keep(worker, honest) {
		return
	}
	var calls sync.Map
	a.serving.Go(func() {
		relay(honest, worker, func(m stream.Message) []byte {
			entry, _ := calls.Load(m.Number())
			if call, ok := entry.(*asked); ok && (m.Kind() == stream.Done || m.Kind() == stream.Failed) {
				calls.Delete(m.Number())
				return a.answer(call, m)
			}
			return stream.AppendNotice(nil, m.Kind(), m.Number())
		})
	})
	relay(worker, honest, func(m stream.Message) []byte {
		var own asked
		var passed stream.Call
		if own.Parse(slices.Clone(m)) != nil || passed.Parse(m) != nil {
			return nil
		}
		if lie := a.lie.Load(); lie != nil && slices.Contains(lie.About, own.Kind) {
			if own.lie = lie; lie.ask != nil {
				lie.ask(&passed)
			}
		}
		if !own.Kind.IsNotice() {
			calls.Store(own.Number, &own)
		}
		return passed.Append(nil)
	})
}

func (a *Agent) answer(call *asked, m stream.Message) []byte {
	var answer stream.Answer
	if answer.Parse(m, call.Kind, call.Records()) != nil {
		return nil
	}
	switch {
	case call.lie == nil && answer.Failure == nil:
		a.mu.Lock()
		a.proofs[call.Kind] = slices.Clone(answer.Proof)
		a.mu.Unlock()
	case call.lie != nil:
		if a.told.Add(1); call.lie.say != nil {
			call.lie.say(a, &call.Call, &answer)
		}
	}
	return answer.Append(nil, call.Kind, call.Number)
}

func (a *Agent) lastProof(of stream.Kind) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.proofs[of]
}

// relay passes on what rewrite makes of each message, until either end fails.
func relay(from, to net.Conn, rewrite func(stream.Message) []byte) {
	defer to.Close()
	for in := (stream.Reader{From: from, Max: 1 << 30}); ; {
		m, err := in.Next()
		if m != nil {
			_, err = to.Write(rewrite(m))
		} else if err == nil {
			err = in.Fill()
		}
		if err != nil {
			return
		}
	}
}
