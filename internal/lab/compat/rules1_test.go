package compat

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const rulesOne = "testdata/rules1.zip"

// A replay checks each header's root, which covers every byte that the batch gave its clients and the other shard.
func TestLogUnderRules1ReplaysFromEachState(t *testing.T) {
	t.Parallel()
	dir, states := unzip(t, rulesOne), 0
	file := must(profiles.Load(filepath.Join(dir, cluster.FileName)))
	for shard := range uint16(len(file.Shards)) {
		ledgers := []*ledger.Ledger{ledger.New(file, shard)}
		for c := codec.Reader(read(dir, fmt.Sprint("log-", shard))); len(c.Rest()) > 0; {
			var b wire.Batch
			b.Code(&c)
			for n, l := range ledgers {
				if _, err := l.Replay(&b.Header, must(verify.Body(&b))); err != nil || l.Rules() != 1 {
					t.Fatalf("shard %d, batch %d, from state %d: rules %d, %v", shard, b.Header.Index, n, l.Rules(), err)
				}
			}
			released, err := os.ReadFile(filepath.Join(dir, fmt.Sprintf("state-%d-%03d", shard, b.Header.Index)))
			if err != nil {
				continue
			}
			loader := ledger.NewLoader(file, shard)
			check(loader.Add(released))
			ledgers, states = append(ledgers, must(loader.Ledger())), states+1

			// Until a shard has moved on, a node of the earlier release must be able to copy it.
			var saved []byte
			check(ledgers[0].Save(func(chunk []byte) error { saved = append(saved, chunk...); return nil }))
			if !bytes.Equal(saved, released) {
				t.Errorf("shard %d saves batch %d in other bytes", shard, b.Header.Index)
			}
		}
	}
	if states != 3 {
		t.Errorf("%d states were loaded", states)
	}
}

func TestArchiveAndExhibitUnderRules1(t *testing.T) {
	t.Parallel()
	dir := unzip(t, rulesOne)
	for name, want := range map[string]string{"archive": "Valid archive", "exhibit": "applied"} {
		out, err := command(t, "verify", "--cluster", filepath.Join(dir, cluster.FileName), filepath.Join(dir, name))
		if err != nil || !strings.Contains(out, want) {
			t.Errorf("%s: %v\n%s", name, err, out)
		}
	}
}
