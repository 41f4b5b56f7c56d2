package shell

import (
	"crypto/tls"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestAWaveOfHandshakesTakesFewCores(t *testing.T) {
	const wave, allowed = 40, 2
	n := newNetwork(t)
	config := must(profiles.ServerTLS(n.Witness(0)))(t)
	var computing, over atomic.Int32
	certificate := &config.Certificates[0]
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if computing.Add(1) > allowed {
			over.Add(1)
		}
		time.Sleep(time.Millisecond)
		computing.Add(-1)
		return certificate, nil
	}
	sh := n.start(n.Witness(0)).shell
	l := &listener{shell: sh, config: config, handshakes: maxHandshakes, turns: make(turns, allowed), slots: &slots{files: wave}}
	go l.run(n.ports["witness-0"])
	var dials sync.WaitGroup
	worker := n.Client(cluster.Worker, 0)
	for range wave {
		dials.Go(func() {
			began := time.Now()
			c, err := Dial(t.Context(), worker, 0, core.Witness(0))
			// A slow machine turns some away, but none before its grace is over.
			for try := 0; errors.Is(err, ErrBusy) && try < wave && time.Since(began) >= handshakeGrace; try++ {
				began = time.Now()
				c, err = Dial(t.Context(), worker, 0, core.Witness(0))
			}
			if err != nil {
				t.Error(err)
			} else {
				c.Close()
			}
		})
	}
	if dials.Wait(); over.Load() > 0 {
		t.Errorf("%d of %d handshakes computed beside %d others", over.Load(), wave, allowed)
	}
}

func TestAWaveOfWorkersKeepsNoNodeOutAndIsNotLeftWaiting(t *testing.T) {
	n := newNetwork(t)
	l := &listener{
		shell: n.start(n.Witness(0)).shell, config: must(profiles.ServerTLS(n.Witness(0)))(t), handshakes: maxHandshakes,
		turns: make(turns, 1), staffTurns: make(turns, 1), slots: &slots{files: 3},
	}
	l.turns <- struct{}{}
	go l.run(n.ports["witness-0"])
	dial := func(m *cluster.Member) error {
		c, err := Dial(t.Context(), m, 0, core.Witness(0))
		if err == nil {
			c.Close()
		}
		return err
	}
	for _, m := range []*cluster.Member{n.Witness(1), n.Coordinator(0), n.Client(cluster.Operator, 0)} {
		if err := dial(m); err != nil {
			t.Errorf("%v: %v", m.Credential.Role, err)
		}
	}
	worker := n.Client(cluster.Worker, 1)
	if err := dial(worker); !errors.Is(err, ErrBusy) || errors.Is(err, ErrDenied) {
		t.Errorf("a worker that gets no turn is told %v", err)
	}
	if c, err := Dial(PastWorkers(t.Context()), worker, 0, core.Witness(0)); err != nil {
		t.Errorf("one that asks for the status is told %v", err)
	} else {
		c.Close()
	}
	<-l.turns
	if err := dial(worker); err != nil {
		t.Error(err)
	}
}

func TestACrowdOfWorkersKeepsNoOperatorOut(t *testing.T) {
	n := newNetwork(t)
	l := &listener{
		shell: n.start(n.Witness(0)).shell, config: must(profiles.ServerTLS(n.Witness(0)))(t), handshakes: maxHandshakes,
		turns: make(turns, 1), staffTurns: make(turns, 1), slots: &slots{files: 1, staff: 1},
	}
	go l.run(n.ports["witness-0"])
	worker, operator := n.Client(cluster.Worker, 0), n.Client(cluster.Operator, 1)
	refused := func(m *cluster.Member) {
		t.Helper()
		if _, err := Dial(t.Context(), m, 0, core.Witness(0)); err == nil || !strings.Contains(err.Error(), crowded.err().Error()) {
			t.Fatalf("one %v too many is told %v", m.Credential.Role, err)
		}
	}
	defer must(Dial(t.Context(), worker, 0, core.Witness(0)))(t).Close()
	refused(worker)
	first := must(Dial(t.Context(), operator, 0, core.Witness(0)))(t)
	refused(operator)
	first.Close()
	eventually(t, "the operator's slot is free", func() bool {
		l.slots.mu.Lock()
		defer l.slots.mu.Unlock()
		return l.slots.extra == 0
	})
	refused(worker)
}

func TestOneKeysLinksLeaveRoomForAnotherKey(t *testing.T) {
	const files = 16
	n := newNetwork(t)
	l := &listener{
		shell: n.start(n.Witness(0)).shell, config: must(profiles.ServerTLS(n.Witness(0)))(t), handshakes: maxHandshakes,
		turns: make(turns, 1), staffTurns: make(turns, 1), slots: &slots{files: files, staff: 1},
	}
	go l.run(n.ports["witness-0"])
	for range files * greed / (greed + 1) {
		defer must(Dial(t.Context(), n.Client(cluster.Worker, 0), 0, core.Witness(0)))(t).Close()
	}
	if _, err := Dial(t.Context(), n.Client(cluster.Worker, 0), 0, core.Witness(0)); err == nil || !strings.Contains(err.Error(), crowded.err().Error()) {
		t.Errorf("the key that has its share is told %v", err)
	}
	defer must(Dial(t.Context(), n.Client(cluster.Worker, 1), 0, core.Witness(0)))(t).Close()
}
