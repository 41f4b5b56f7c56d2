package changes

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// The first hangs up at once, and the others only when all of them have been dialled.
func TestWitnessesThatHaveLeftAreNotAwaitedInTurn(t *testing.T) {
	member := cluster.Generate(1, 5, 1, 1).Client(cluster.Reader, 0)
	s := stream{source: Witnesses{Member: member}}
	defer s.close()
	var dialled sync.WaitGroup
	dialled.Add(len(member.File.Shards[0].Witnesses))
	for n := range member.File.Shards[0].Witnesses {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		member.File.Shards[0].Witnesses[n].Address = l.Addr().String()
		s.former = append(s.former, ask.To(member, 0, core.Witness(n), time.Hour))
		go func() {
			conn, err := l.Accept()
			if dialled.Done(); n > 0 {
				dialled.Wait()
			}
			if err == nil {
				conn.Close()
			}
		}()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if page := s.askFormer(ctx); page != nil || ctx.Err() != nil {
		t.Errorf("got %v and %v, want neither", page, ctx.Err())
	}
}
