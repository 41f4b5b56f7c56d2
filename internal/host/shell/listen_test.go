package shell

import (
	"crypto/tls"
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
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if computing.Add(1) > allowed {
			over.Add(1)
		}
		time.Sleep(time.Millisecond)
		computing.Add(-1)
		return config, nil
	}
	sh := n.start(n.Witness(0)).shell
	l := &listener{shell: sh, config: config, handshakes: maxHandshakes, turns: make(turns, allowed), clientSlots: make(chan struct{}, wave)}
	go l.run(n.ports["witness-0"])
	var dials sync.WaitGroup
	worker := n.Client(cluster.Worker, 0)
	for range wave {
		dials.Go(func() {
			if c, err := Dial(t.Context(), worker, 0, core.Witness(0)); err != nil {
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
