package through

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

func TestAnAnswerThatKeepsComingIsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		go func() {
			for in := (stream.Reader{From: far, Max: stream.MaxCall}); ; {
				switch m, err := in.Next(); {
				case err != nil || m == nil && in.Fill() != nil:
					return
				case m != nil && m.Kind() == stream.Hello:
					_, _ = far.Write((&stream.Answer{Version: stream.Version}).Append(nil, stream.Hello, m.Number()))
				}
			}
		}()
		link, err := agentlink.Open(t.Context(), near, "")
		if err != nil {
			t.Fatal(err)
		}
		c := &conn{agents: &Agents{Config: Config{Lease: time.Minute}}, link: link, left: make(chan struct{}), calls: map[*call]bool{}}
		k := &call{Call: stream.Call{Kind: stream.HandOver}}
		if err := c.send(t.Context(), k); err != nil {
			t.Fatal(err)
		}
		answer := (&stream.Answer{Proof: make([]byte, 100)}).Append(nil, k.Kind, k.Number)
		for i := range 50 {
			_, _ = far.Write(answer[i : i+1]) // the checks below show any failure
			if time.Sleep(lookEvery); c.silent() {
				t.Fatalf("it is taken for silent after %d bytes", i+1)
			}
		}
		if time.Sleep((silentAfter + 1) * lookEvery); !c.silent() {
			t.Error("once the bytes have stopped, it is not taken for silent")
		}
	})
}

func TestAnIdleWorkerRereadsItsCertificate(t *testing.T) {
	member := cluster.Generate(1, 3, 1, 1).Client(cluster.Worker, 0)
	synctest.Test(t, func(t *testing.T) {
		profile := make(chan *cluster.Issued, 1)
		member.Renewals.Load = func() (next *cluster.Issued, _ error) {
			select {
			case next = <-profile:
			default:
			}
			return next, nil
		}
		a := &Agents{Config: Config{Member: member}, open: t.Context()}
		a.certificate.member = member
		defer a.certificate.stop()
		_, _ = a.dialRound(nil) // which has no agent to dial
		for range 2 {
			renewed := new(member.Current())
			profile <- renewed
			time.Sleep(shell.RereadAfter(member))
			if synctest.Wait(); member.Renewed() != renewed {
				t.Fatal("it has not taken the certificate up")
			}
		}
	})
}

func TestAWorkerSendsNoMoreThanItsAgentLetsWait(t *testing.T) {
	c, _ := mute(t)
	c.room, c.bytes = make(chan struct{}, leastWindow), semaphore.NewWeighted(stream.MaxUnderWay)
	large := func() *call {
		return &call{Call: stream.Call{Kind: stream.Other, JSON: make([]byte, stream.MaxUnderWay/5)}}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel() // so that a call which would have to wait says so
	for range 4 {
		if err := c.takeRoom(ended, large()); err != nil {
			t.Fatal(err)
		}
	}
	if err := c.takeRoom(ended, large()); err == nil || len(c.room) != 4 {
		t.Errorf("one too many gives %v, and leaves %d under way", err, len(c.room))
	}
	if err := c.takeRoom(ended, new(call)); err != nil {
		t.Errorf("a small one gives %v", err)
	}
}
