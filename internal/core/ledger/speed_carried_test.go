package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// carriers puts traffic through eight gateways. Each frame takes 5 µs of the log's time.
type carriers struct {
	gateways [8]wire.Frame // the last of each
	now      int64
}

func (c *carriers) open() *wire.Body {
	body := new(wire.Body)
	for n := range c.gateways {
		f := &c.gateways[n]
		*f = wire.Frame{Number: 1, Key: sig.PublicKey{byte(n)}, Start: &wire.Start{Lease: time.Minute, Role: cluster.Gateway}, Cosignature: new(sig.Signature)}
		f.Rehash()
		body.Frames = append(body.Frames, *f)
	}
	return body
}

// route dates a session's frame, and has the first name a gateway.
func (c *carriers) route(session int, f *wire.Frame) {
	c.now += int64(5 * time.Microsecond)
	if f.Sent = c.now; f.Number == 1 {
		f.Via = new(c.gateways[session%len(c.gateways)].Session)
	}
}

// bundle takes frames by their gateway, and returns the body as a witness would have parsed it.
func (c *carriers) bundle(frames [8][]wire.Frame) *wire.Body {
	var body, parsed wire.Body
	for n := range frames {
		f := &c.gateways[n]
		for carried := range slices.Chunk(frames[n], 50) {
			*f = f.Next()
			f.Sent = c.now
			f.Carry(carried)
			f.Rehash()
			body.Frames = append(body.Frames, *f)
		}
	}
	if err := codec.Decode(codec.Append(nil, &body), &parsed); err != nil {
		panic(err)
	}
	return &parsed
}

// BenchmarkCarried is BenchmarkExtend for a crowd behind gateways, while the log's time runs.
func BenchmarkCarried(b *testing.B) {
	t := filled(b, harborline())
	t.carriers = new(carriers)
	t.extend(b, t.carriers.open())
	// Each crowd has the keys of the one before, whose sessions the ledger still has.
	for _, sessions := range []int{2000, 25_000, 25_000} {
		body, _ := t.next(len(t.open), sessions, -1, nil)
		t.extend(b, body)
		clear(t.sessions[:])
		b.Run(fmt.Sprint("sessions=", sessions), func(b *testing.B) { t.cycles(b, 1000, sessions) })
	}
}
