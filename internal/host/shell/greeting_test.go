package shell

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// lines is a log.
type lines chan string

func (l lines) Write(b []byte) (int, error) {
	l <- string(b)
	return len(b), nil
}

func (l lines) logger() *slog.Logger { return slog.New(slog.NewTextHandler(l, nil)) }

// refuse plays a witness of another release, which answers every greeting with these bytes.
func (n *network) refuse(witness int, reply string) {
	config, port := must(profiles.ServerTLS(n.Witness(witness)))(n.t), n.ports[n.File.Shards[0].Witnesses[witness].Name]
	go func() {
		for {
			raw, err := port.Accept()
			if err != nil {
				return
			}
			c := tls.Server(raw, config)
			if _, err := io.ReadFull(c, make([]byte, 4)); err == nil {
				_, _ = io.WriteString(c, reply)
			}
			raw.Close()
		}
	}()
}

func TestADiallerThatLacksTheRulesIsRefusedAndLogged(t *testing.T) {
	for greeting, want := range map[string]string{
		"\x00\x02\x00\x00":              fmt.Sprint("runs rules ", cluster.KnownRules) + " on lockledger " + build.Version + ", and lockledger 0.3.0 or earlier knows only",
		"\x00\x04\x00\x00\x050.5.0":     "and lockledger 0.5.0 knows only those up to 4",
		"\x00\x04\x00\x00\x03\x1b[Hnew": "and lockledger of an unknown version",
	} {
		n, log := newNetwork(t), make(lines, 8)
		node, worker, w := New(n.Witness(0), log.logger()), n.Client(cluster.Worker, 0), n.File.Shards[0].Witnesses[0]
		t.Cleanup(node.Close)
		if err := node.serve(n.ports[w.Name]); err != nil {
			t.Fatal(err)
		}
		c := must(tls.Dial("tcp", w.Address, must(profiles.ClientTLS(worker, w.Key))(t)))(t)
		must(io.WriteString(c, greeting))(t)
		reply, _ := io.ReadAll(c)
		// Every release reads the first byte in the same way, and every later one the rest.
		if c.Close(); !bytes.HasPrefix(reply, []byte{1, 0, cluster.KnownRules, byte(len(build.Version))}) || string(reply[4:]) != build.Version {
			t.Errorf("%q is answered with %q", greeting, reply)
		}
		if line := next(t, log); !strings.Contains(line, want) || !strings.Contains(line, worker.Key.Public().String()) {
			t.Errorf("%q is logged as %s", greeting, line)
		}
	}
}

func TestAServerOfAnotherReleaseIsNamed(t *testing.T) {
	for reply, want := range map[string]string{
		"\x01":                  "runs lockledger 0.3.0 or earlier, and this program " + build.Version + ". Upgrade the cluster",
		"\x01\x00\x63\x059.1.0": "runs rules 99 on lockledger 9.1.0, and lockledger " + build.Version + " knows only",
	} {
		n, log := newNetwork(t), make(lines, 8)
		n.refuse(0, reply)
		if _, err := Dial(t.Context(), n.Client(cluster.Worker, 0), 0, core.Witness(0)); !errors.Is(err, ErrVersion) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", reply, err)
		}
		node := New(n.Coordinator(0), log.logger())
		t.Cleanup(node.Close)
		node.Run(0, func(env core.Env) core.Core {
			env.Send(core.Witness(0), &wire.Hello{})
			return &probe{env: env}
		})
		if line := next(t, log); !strings.Contains(line, want) {
			t.Errorf("%q is logged as %s", reply, line)
		}
	}
}

func TestOnlyAMajorityOfAnotherReleaseKeepsAClientOut(t *testing.T) {
	n := newNetwork(t)
	p := n.start(n.Client(cluster.Worker, 0))
	n.refuse(0, "\x01")
	n.refuse(1, "\x01")
	n.ports[n.File.Shards[0].Witnesses[2].Name].Close()
	for witness, keptOut := range []bool{false, true, true} {
		p.send(core.Witness(witness), &wire.Hello{})
		next(t, p.down)
		if err := p.shell.DialError(); errors.Is(err, ErrVersion) != keptOut || !strings.Contains(err.Error(), "0.3.0 or earlier") {
			t.Errorf("after witness %d: %v", witness, err)
		}
	}
}

func TestADiallerOfALaterReleaseIsAdmittedAndCounted(t *testing.T) {
	n := newNetwork(t)
	node, worker, w := n.serve(n.Witness(0)), n.Client(cluster.Worker, 0), n.File.Shards[0].Witnesses[0]
	c := must(tls.Dial("tcp", w.Address, must(profiles.ClientTLS(worker, w.Key))(t)))(t)
	defer c.Close()
	hello := wire.Append(nil, new(wire.Hello))
	must(io.WriteString(c, "\x00\x63\x00\x00\x059.1.0"))(t)
	must(c.Read(make([]byte, 1)))(t)
	must(c.Write(append([]byte{0, 0, 0, byte(len(hello))}, hello...)))(t)
	next(t, node.got)
	counted := make(chan core.Census, 1)
	node.loop.Do(func() { counted <- node.loop.Count() })
	want := core.Linked{Program: cluster.Program{Release: "9.1.0", Rules: 99}, Role: "worker", Key: worker.Key.Public(), Links: 1, Host: netip.MustParseAddr("127.0.0.1")}
	if got := new(next(t, counted)).Oldest(9); len(got) != 1 || got[0] != want {
		t.Errorf("the node counts %+v", got)
	}
}
