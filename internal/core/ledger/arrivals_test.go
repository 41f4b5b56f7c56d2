package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestManyChunksAtOnceLoadEachRecordOnce(t *testing.T) {
	file := cluster.Generate(1, 3, 1, 1).File
	l := ledger.Restored(file, 0)
	for n := range 40_000 {
		size := []int{128, 128, 0, 8, 700}[n%5]
		if n%1000 == 0 {
			size = wire.LongValue
		}
		l.Restore(&ledger.Kept{Name: fmt.Append(nil, "acct/", n), Value: bytes.Repeat([]byte{byte(n)}, size), Version: 1})
	}
	l.EndRestore()
	chunks := save(t, l)
	if len(chunks) < 2*ledger.ChunksAtOnce {
		t.Fatalf("only %d chunks", len(chunks))
	}
	loaded, err := loadSupplemented(file, chunks)
	if err != nil {
		t.Fatal(err)
	}
	if err := l.Matches(loaded); err != nil || !slices.Equal(loaded.RecordBytes(), l.RecordBytes()) || loaded.CountWritten() != l.CountWritten() {
		t.Error("the records differ:", err)
	}
	if _, err := loadSupplemented(file, slices.Insert(chunks, 2, chunks[2])); err == nil {
		t.Error("records that come twice are loaded")
	}
}
