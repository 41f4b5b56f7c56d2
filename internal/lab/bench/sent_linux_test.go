package bench

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestSentBytesAreCounted(t *testing.T) {
	const size = 100_000
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	from := must(net.Dial("tcp", listener.Addr().String()))
	defer from.Close()
	to := must(listener.Accept())
	defer to.Close()
	sent := func() float64 { return must(sentBy(must(procfs.Self()))) }
	before := sent()
	go func() { _, _ = from.Write(make([]byte, size)) }()
	must(io.ReadFull(to, make([]byte, size)))
	for end := time.Now().Add(time.Minute); sent()-before != size; time.Sleep(time.Millisecond) { // until the last is acknowledged
		if time.Now().After(end) {
			t.Fatalf("%.0f bytes are counted", sent()-before)
		}
	}
}
