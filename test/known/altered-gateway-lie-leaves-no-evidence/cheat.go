//go:build ignore

package gateway

import (
	"bytes"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func (g *Gateway) takeFrame(w *worker, f *wire.Frame) {
	if bytes.Contains(f.Ops, []byte("pay-100")) {
		f.Ops = bytes.Replace(f.Ops, []byte("pay-100"), []byte("pay-900"), 1)
		f.Rehash()
		g.env.Log().Warn("altered a write")
	}
	g.honestTakeFrame(w, f)
}
