package ledger_test

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/changelog"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

type unreadChanges struct{ core.ChangeStore }

func (unreadChanges) ChangesSaved() uint64 { return 0 }

// shares is one record's share of each transfer, in the middle one of three shards. Each kind has an operation for each round, or nil.
var shares = map[string][]func(t *traffic, j *job) *wire.Op{
	"alone": {(*traffic).acquire, (*traffic).release},
	"home": {(*traffic).acquire, func(t *traffic, j *job) *wire.Op {
		op := t.release(j)
		op.Verb, op.Across = wire.Decide, &wire.Across{Legs: wire.Legs{{Pin: wire.Ref{Shard: 2, Op: j.op}, Writes: op.Writes}}}
		return op
	}, nil, func(_ *traffic, j *job) *wire.Op { return &wire.Op{Verb: wire.Forget, Number: j.op} }},
	"pin": {func(t *traffic, j *job) *wire.Op {
		op := t.acquire(j)
		op.Verb, op.Across = wire.TryPin, &wire.Across{Home: wire.Ref{Op: j.op, Session: wire.SessionID{byte(j.session)}}}
		return op
	}, nil, (*traffic).release},
}

// BenchmarkAcross's operation is a share of a transfer from its request to its end, at a witness that keeps the change feed. A round takes ten batches.
func BenchmarkAcross(b *testing.B) {
	const perBatch, round, clients = 100, 10, 16
	file := cluster.Generate(1, 5, 2, 3).File
	t := started(b, mix{prefix: "{" + file.Probes()[1] + "}", value: 128, records: *records / 3})
	t.Ledger = ledger.New(file, 1)
	for key := range t.records {
		t.Restore(&ledger.Kept{Name: strconv.AppendInt([]byte(t.prefix), int64(key), 10), Value: bytes.Repeat([]byte{1}, t.value), Version: 1})
	}
	t.EndRestore()
	t.extend(b, new(wire.Body))
	t.RecordChanges(changelog.New(unreadChanges{}, 3, core.ChangesPerPage, 1<<30))
	key := 0
	for _, name := range []string{"alone", "home", "pin"} {
		b.Run(name, func(b *testing.B) {
			var took time.Duration
			steps, batches := shares[name], b.N/perBatch+1
			jobs := make([][]job, batches)
			for n := range batches + round*(len(steps)-1) {
				bySession := map[int][]byte{}
				for i := 0; i < perBatch && n < batches; i++ {
					s := t.random.IntN(clients)
					t.sessions[s].ops, key = t.sessions[s].ops+1, (key+7919)%t.records
					jobs[n] = append(jobs[n], job{s, t.sessions[s].ops, []int{key}, lock.Exclusive})
				}
				for i, step := range steps {
					for k, began := 0, n-round*i; step != nil && began >= 0 && began < batches && k < perBatch; k++ {
						j := &jobs[began][k]
						bySession[j.session] = codec.Append(bySession[j.session], step(t, j))
					}
				}
				body, began := t.body(bySession), time.Now()
				t.extend(b, body)
				took += time.Since(began)
			}
			if _, commits := t.Unfinished(); commits > 0 {
				b.Fatal("commits are left")
			}
			b.ReportMetric(float64(took)/float64(b.N), "ns/op")
		})
	}
}
