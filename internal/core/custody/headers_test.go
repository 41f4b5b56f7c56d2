package custody

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestSavedHeadersLoadWithOrWithoutTheirCount(t *testing.T) {
	headers := []wire.Header{{Rules: wire.Rules, Index: 1}, {Rules: wire.Rules, Index: 2}, {Rules: wire.Rules, Index: 3}}
	uncounted := codec.Append([]byte(headersMagic), codec.Func(func(c *codec.Coder) { codec.List(c, new(headers[1:2]), (*wire.Header).Code) }))
	w := start(t, nil)
	w.SaveHeaders([]wire.Header{headers[0], headers[2]}, 1, func() {})
	w.jobs[0]()
	if got, led := start(t, [][]byte{uncounted, w.store[0]}).Headers(); !slices.Equal(got, headers) || led != 1 {
		t.Errorf("%d of %+v were led", led, got)
	}
}
