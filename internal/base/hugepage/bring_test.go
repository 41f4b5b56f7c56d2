package hugepage_test

import (
	"bytes"
	"testing"

	"github.com/lockledger/lockledger/internal/base/hugepage"
)

func TestAListKeepsWhatIsWrittenWhileItsMemoryComes(t *testing.T) {
	var list, want []byte
	for i, n := range []int{0, 1, 300 << 10, 5, 3<<20 + 1} {
		more := bytes.Repeat([]byte{byte(i)}, n)
		if list = hugepage.Grow(list, n); cap(list)-len(list) < n {
			t.Fatalf("it has room for %d more, and not %d", cap(list)-len(list), n)
		}
		if list, want = append(list, more...), append(want, more...); !bytes.Equal(list, want) {
			t.Fatalf("it differs after %d more", n)
		}
	}
}
