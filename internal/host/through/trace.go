package through

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// This file is a trial. It writes the times of every eighth call's stages to WORKER_TRACE.

var traced struct {
	sync.Mutex
	n int
	b []byte
}

func init() {
	if dir := os.Getenv("WORKER_TRACE"); dir != "" {
		go func() {
			f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid(), ".stages"))
			for range time.Tick(500 * time.Millisecond) {
				traced.Lock()
				b := traced.b
				traced.b = nil
				traced.Unlock()
				_, _ = f.Write(b)
			}
		}()
	}
}

func (k *call) strip(a *stream.Answer) {
	if a == nil || len(a.Proof) < 24 || k.Kind == stream.HandOver {
		return
	}
	n := len(a.Proof) - 24
	for i := range 3 {
		k.at[1+i] = int64(binary.BigEndian.Uint64(a.Proof[n+8*i:]))
	}
	a.Proof, k.at[4] = a.Proof[:n], time.Now().UnixNano()
}

func (k *call) trace() {
	k.at[6] = time.Now().UnixNano()
	traced.Lock()
	defer traced.Unlock()
	if traced.n++; traced.n%8 == 0 {
		for _, t := range k.at {
			traced.b = binary.LittleEndian.AppendUint64(traced.b, uint64(t))
		}
	}
}
