package shell

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/lab/seeded"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A bulk message has control messages between its pieces, and the records of TLS end anywhere.
func TestMessagesArriveWholeHoweverTheirBytesAreCut(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	conns := []*Conn{n.dial(n.Client(cluster.Worker, 0), core.Witness(0)), n.dial(n.Coordinator(0), core.Witness(0))}
	seeded.Check(t, func(r *rapid.T) {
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

// messagesIn is a naive reader of a link's bytes. It stops at the first that are wrong.
func messagesIn(stream []byte) (messages [][]byte, wrong bool) {
	var bulk []byte
	for bulkSize := 0; len(stream) >= prefixBytes; {
		prefix := binary.BigEndian.Uint32(stream)
		size, isPiece := int(prefix&^pieceFlag), prefix&pieceFlag != 0
		length := size
		if isPiece {
			length = min(core.PieceBytes, size-len(bulk))
		}
		if stream = stream[prefixBytes:]; size > wire.MaxClientMessage || isPiece && bulkSize != 0 && size != bulkSize {
			return messages, true
		} else if len(stream) < length {
			break
		}
		m := stream[:length]
		if stream = stream[length:]; isPiece {
			if bulk, bulkSize = append(bulk, m...), size; len(bulk) < size {
				continue
			}
			m, bulk, bulkSize = bulk, nil, 0
		}
		decoded, err := wire.Decode(m)
		if err != nil {
			return messages, true
		}
		messages = append(messages, wire.Append(nil, decoded))
	}
	return messages, false
}

// The filler lets a short input have pieces.
func FuzzReadBody(f *testing.F) {
	whole := wire.Append(nil, &wire.Response{JSON: []byte("1")})
	short := append(binary.BigEndian.AppendUint32(nil, uint32(len(whole))), whole...)
	long := wire.Append(nil, &wire.Evidence{Piece: make([]byte, core.PieceBytes)})
	prefix := binary.BigEndian.AppendUint32(nil, pieceFlag|uint32(len(long)))
	f.Add(short, uint32(0), short[:7])
	f.Add(short, uint32(4), short)
	f.Add(slices.Concat(prefix, long[:32]), uint32(core.PieceBytes-32), slices.Concat(short, prefix, long[core.PieceBytes:]))
	f.Add(prefix, uint32(core.PieceBytes), []byte{128, 0, 0, 1, 0})
	f.Fuzz(func(t *testing.T, head []byte, filler uint32, tail []byte) {
		stream := slices.Concat(head, make([]byte, filler%(2*core.PieceBytes)), tail)
		want, wrong := messagesIn(stream)
		n := newNetwork(t)
		w, c := n.serve(n.Witness(0)), n.dial(n.Client(cluster.Worker, 0), core.Witness(0))
		if err := c.socket.writeThrough(c.tls, stream); err != nil && !wrong {
			t.Fatal(err)
		}
		if wrong {
			next(t, w.down)
			want = want[:min(len(want), len(w.got))] // the last messages may end with the link
		}
		for i, m := range want {
			if got := wire.Append(nil, next(t, w.got).m); !bytes.Equal(got, m) {
				t.Fatalf("message %d has %d bytes, want %d", i, len(got), len(m))
			}
		}
		if c.Close(); !wrong {
			next(t, w.down)
		}
		if len(w.got) > 0 {
			t.Fatal("a message too many")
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
