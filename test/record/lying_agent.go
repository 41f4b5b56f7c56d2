package main

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The kinds of message and the options of docs/stream.md.
const (
	callAcquire    = 2
	callRelease    = 3
	callCommit     = 4
	callMarkFailed = 6
	callGet        = 8
	callApply      = 9
	callCallOff    = 10
	answerDone     = 128
	answerFailed   = 129

	optionTimeout = 1
	optionNonce   = 2
)

// lyingAgent stands between workers and an honest agent, with that agent's key. It alters calls and answers without understanding their proofs.
// It writes nothing of its own and ends no lock early, since docs/workers.md trusts an agent with those.
type lyingAgent struct {
	lying  atomic.Bool
	proofs sync.Map // of each kind of call, the last true one
}

type message struct {
	kind   byte
	number uint32
	body   []byte
}

// lie serves as an agent that lies about one call in ten while its profile has a file "lying". It prints a line for each lie.
func lie(args []string) {
	f := flag.NewFlagSet("lie", flag.ExitOnError)
	profile, listen, honest := f.String("profile", "", "the agent's"), f.String("serve", "", "where to listen"), f.String("honest", "", "the agent's address")
	insist(f.Parse(args))
	config := &tls.Config{
		Certificates:       []tls.Certificate{must(tls.LoadX509KeyPair(*profile+"/cert.pem", *profile+"/key.pem"))},
		MinVersion:         tls.VersionTLS13,
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, //nolint:gosec // the driver has started that agent
	}
	a := new(lyingAgent)
	go func() {
		for range time.Tick(10 * time.Millisecond) {
			_, err := os.Stat(*profile + "/lying")
			a.lying.Store(err == nil)
		}
	}()
	for listener := must(tls.Listen("tcp", *listen, config)); ; {
		worker := must(listener.Accept())
		if agent, err := tls.Dial("tcp", *honest, config); err == nil {
			a.serve(worker, agent)
		} else {
			worker.Close()
		}
	}
}

func (a *lyingAgent) serve(worker, agent net.Conn) {
	var kinds sync.Map // of the calls whose answers have proofs
	go relay(worker, agent, func(m *message) {
		if m.kind >= callAcquire && m.kind <= callCallOff && len(m.body) > 2 && m.body[1]&optionNonce != 0 {
			if kinds.Store(m.number, m.kind); a.lying.Load() && rand.IntN(40) == 0 {
				fmt.Println("lie:", alterCall(m))
			}
		}
	})
	go relay(agent, worker, func(m *message) {
		if m.kind == answerDone || m.kind == answerFailed {
			if kind, proved := kinds.LoadAndDelete(m.number); proved {
				a.answer(m, kind.(byte))
			}
		}
	})
}

func relay(from, to net.Conn, alter func(*message)) {
	defer to.Close()
	for head := make([]byte, 9); ; {
		if _, err := io.ReadFull(from, head); err != nil {
			return
		}
		m := message{head[4], binary.BigEndian.Uint32(head[5:]), make([]byte, binary.BigEndian.Uint32(head)-5)}
		if _, err := io.ReadFull(from, m.body); err != nil {
			return
		}
		alter(&m)
		binary.BigEndian.PutUint32(head, uint32(5+len(m.body)))
		head[4] = m.kind
		if _, err := to.Write(slices.Concat(head, m.body)); err != nil {
			return
		}
	}
}

func alterCall(m *message) (lie string) {
	nonce := 2 + 4*int(m.body[1]&optionTimeout)
	if m.kind >= callCommit && m.kind <= callMarkFailed && rand.IntN(2) == 0 {
		m.kind, m.body = callRelease, slices.Concat([]byte{0, 0}, m.body[nonce+16:][:4])
		return "a release for a commit"
	}
	if last := len(m.body) - 3; (m.kind == callAcquire || m.kind == callGet) && bytes.HasSuffix(m.body, []byte("}")) && rand.IntN(2) == 0 {
		m.body[last] = 'u' // its tag was {tN}
		return "another record"
	}
	m.body[nonce]++
	return "another nonce"
}

// denials are the codes and reasons that would tell a worker that its job is settled, or that its write is not saved.
var denials = []struct {
	code   byte
	reason string
}{{6, ""}, {9, "condition"}, {9, "called-off"}, {9, "job-failed"}, {9, "busy"}, {10, ""}, {3, "id-reused"}, {4, "too-old"}, {14, ""}, {5, ""}}

func (a *lyingAgent) answer(m *message, kind byte) {
	var validMs []byte
	if kind == callAcquire {
		validMs = binary.BigEndian.AppendUint32(nil, 500)
	}
	proof := m.body
	if m.kind == answerFailed {
		proof = proofOfFailure(m.body)
	} else if kind == callAcquire {
		validMs, proof = m.body[:4], m.body[4:]
	}
	old, _ := a.proofs.LoadOrStore(kind, proof)
	if len(proof) > 0 {
		a.proofs.Store(kind, proof)
	}
	if !a.lying.Load() || rand.IntN(13) > 0 {
		return
	}
	proof, lie := alterProof(slices.Clone(proof), old.([]byte))
	if d := denials[rand.IntN(len(denials))]; rand.IntN(3) == 0 || lie == "the true proof" && m.kind == answerDone {
		lie += fmt.Sprintf(" for error %d %s", d.code, d.reason)
		m.kind, m.body = answerFailed, slices.Concat([]byte{d.code, 0, 0, byte(len(d.reason))}, []byte(d.reason), []byte{0, 0, 0, 0}, proof)
	} else {
		m.kind, m.body = answerDone, slices.Concat(validMs, proof)
	}
	fmt.Println("lie:", lie)
}

// proofOfFailure skips the code, the two texts and the list, which is empty for a call with a nonce.
func proofOfFailure(body []byte) []byte {
	body = body[2:]
	for range 2 {
		body = body[2+binary.BigEndian.Uint16(body):]
	}
	return body[2:]
}

func alterProof(proof, old []byte) (altered []byte, lie string) {
	switch value := bytes.LastIndex(proof, []byte("v:k")); {
	case len(proof) == 0 || rand.IntN(6) == 0:
		return old, "an old proof"
	case rand.IntN(5) == 0:
		return proof, "the true proof"
	case rand.IntN(4) == 0:
		return proof[:rand.IntN(2)*rand.IntN(len(proof))], "a short proof"
	case value >= 0 && rand.IntN(2) == 0:
		proof[value+2] = 'x'
		return proof, "another value"
	}
	proof[rand.IntN(len(proof))] ^= 1 << rand.IntN(8)
	return proof, "a flipped bit"
}
