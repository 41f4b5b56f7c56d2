package shell

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"testing"

	"pgregory.net/rapid"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A bulk message has control messages between its pieces, and the records of TLS end anywhere.
func TestMessagesArriveWholeHoweverTheirBytesAreCut(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	conns := []*Conn{n.dial(n.Client(cluster.Worker, 0), core.Witness(0)), n.dial(n.Coordinator(0), core.Witness(0))}
	rapid.Check(t, func(r *rapid.T) {
		message := func(most int) []byte {
			text := make([]byte, rapid.IntRange(0, most).Draw(r, "size"))
			for i := range text {
				text[i] = byte(i % 251)
			}
			return wire.Append(nil, &wire.Response{JSON: text})
		}
		var stream []byte
		var want [][]byte
		bulk := message(6 * core.PieceBytes)
		for at := 0; at < len(bulk); at += core.PieceBytes {
			for range rapid.IntRange(0, 2).Draw(r, "control messages") {
				m := message(2 * clientLot)
				stream, want = append(binary.BigEndian.AppendUint32(stream, uint32(len(m))), m...), append(want, m)
			}
			stream = append(binary.BigEndian.AppendUint32(stream, pieceFlag|uint32(len(bulk))), bulk[at:min(at+core.PieceBytes, len(bulk))]...)
		}
		for c := conns[rapid.IntRange(0, 1).Draw(r, "link")]; len(stream) > 0; {
			cut := rapid.IntRange(1, len(stream)).Draw(r, "cut")
			if err := c.socket.writeThrough(c.tls, stream[:cut]); err != nil {
				t.Fatal(err)
			}
			stream = stream[cut:]
		}
		for i, m := range append(want, bulk) {
			if got := wire.Append(nil, next(t, w.got).m); !bytes.Equal(got, m) {
				t.Fatalf("message %d has %d bytes, want %d", i, len(got), len(m))
			}
		}
	})
}

func TestLengthAloneEarnsLittleMemory(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	c := n.dial(n.Client(cluster.Worker, 0), core.Witness(0))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if err := c.socket.writeThrough(c.tls, append(binary.BigEndian.AppendUint32(nil, wire.MaxClientMessage), "short"...)); err != nil {
		t.Fatal(err)
	}
	c.Close()
	next(t, w.down)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 1<<20 {
		t.Fatalf("%d bytes allocated", used)
	}
}

func TestAControlMessagePassesBulkOnesWhichKeepTheirOrder(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	c := n.dial(n.Coordinator(0), core.Witness(0))
	ask(t, c)
	sizes := []int{48 << 20, 1, 1 << 20} // the first is more than the sockets hold
	for _, size := range sizes {
		w.send(core.Coordinator(0), &wire.Evidence{Piece: make([]byte, size)})
	}
	eventually(t, "the link is full", func() bool {
		full := make(chan bool)
		w.loop.Do(func() { full <- w.loop.linkTo(core.Coordinator(0)).conn.socket.backlogged() })
		return <-full
	})
	w.send(core.Coordinator(0), &wire.Hello{})
	hold(t, w)()
	if _, first := must(receive(t, c))(t).(*wire.Hello); !first {
		t.Fatal("the control message has waited")
	}
	for _, size := range sizes {
		if m, _ := must(receive(t, c))(t).(*wire.Evidence); len(m.Piece) != size {
			t.Fatalf("%d bytes came in place of %d", len(m.Piece), size)
		}
	}
	ask(t, c)
}

func TestNoBulkMessagePassesAnEarlierControlMessage(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	c, to := n.dial(n.Coordinator(0), core.Witness(0)), core.Coordinator(0)
	ask(t, c)
	// sendSlowly keeps the link's writer at a control message, and has the core go on meanwhile.
	sendSlowly := func(meanwhile func()) {
		w.env.SendFinished(to, &wire.Response{}, func() {
			done := make(chan struct{})
			go w.loop.Do(func() { meanwhile(); close(done) })
			<-done
		})
	}
	w.loop.Do(func() {
		w.env.Send(to, &wire.Evidence{Piece: make([]byte, core.PieceBytes)}) // two pieces
		last := func() {
			w.env.Send(to, &wire.Hello{})
			w.env.Send(to, &wire.Fetched{})
		}
		sendSlowly(func() { sendSlowly(func() { sendSlowly(last) }) })
	})
	for greeted := false; ; {
		switch must(receive(t, c))(t).(type) {
		case *wire.Hello:
			greeted = true
		case *wire.Fetched:
			if !greeted {
				t.Error("the bulk message came first")
			}
			return
		}
	}
}
