package compat

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ledgerLog is what the released ledger was given for one shard, and what it made of that. It is stored as a gob.
// Signatures are blank, since a ledger takes them on trust and they would not compress.
type ledgerLog struct {
	File  string // a cluster.File as JSON. It is not a cluster file's text, because tests set retentions that no owner can sign.
	Hasty bool
	Shard uint16
	Start [][]byte // the snapshot from which it starts, if any
	// From the fixture of rules 4 on, an index may fall or repeat. The batches that it replaces were undone.
	Batches []loggedBatch

	limits cluster.Limits // of the batch that is being replayed
}

type loggedBatch struct {
	Rules        uint16
	Epoch, Index uint64
	Hash, Root   [32]byte
	Body         []byte
	Limits       string   // the cluster.Limits for this batch as JSON, if they were not the real ones
	State        [][]byte // after some batches, the snapshot that the released program wrote
	Contents     string   // after those and the last, what contents gave
}

func (g *ledgerLog) file() *cluster.File {
	file := decode[cluster.File](g.File)
	file.Hasty = g.Hasty
	if g.useLimitsOf(&g.Batches[0]); g.Batches[0].Limits != "" {
		file.Limits = func(uint16, uint64) cluster.Limits { return g.limits }
	}
	return &file
}

func (g *ledgerLog) useLimitsOf(b *loggedBatch) {
	if b.Limits != "" {
		g.limits = decode[cluster.Limits](b.Limits)
	}
}

func (g *ledgerLog) load(file *cluster.File, state [][]byte) *ledger.Ledger {
	if state == nil {
		return ledger.New(file, g.Shard)
	}
	loader := ledger.NewLoader(file, g.Shard)
	for _, chunk := range state {
		check(loader.Add(chunk))
	}
	return must(loader.Ledger())
}

func snapshot(l *ledger.Ledger) (chunks [][]byte) {
	check(l.Save(func(chunk []byte) error { chunks = append(chunks, bytes.Clone(chunk)); return nil }))
	return chunks
}

// replay applies the batch, and fails unless it has the root and the grants that it had. The root covers every
// byte that the batch gave its clients and the other shards.
func (b *loggedBatch) replay(l *ledger.Ledger) error {
	for l.Tip().Index >= b.Index {
		l.Undo()
	}
	var body wire.Body
	if err := codec.Decode(b.Body, &body); err != nil {
		return err
	}
	_, err := l.ExtendUnder(b.Rules, &body, func(r *ledger.Result) (wire.Position, error) {
		if r.Tree.Root() != b.Root || !slices.Equal(r.Grants, body.Grants) {
			return wire.Position{}, ledger.ErrRoot
		}
		return wire.Position{Epoch: wire.Epoch(b.Epoch), Hash: b.Hash}, nil
	})
	if err == nil && b.Contents != "" && contents(l) != b.Contents {
		err = fmt.Errorf("the ledger holds %s, and held %s", contents(l), b.Contents)
	}
	return err
}

// contents counts and hashes what a backup or an operator would see of a ledger.
func contents(l *ledger.Ledger) string {
	var written, deleted, tickets, revoked []string
	for k := range l.Written {
		written = append(written, fmt.Sprintf("%q %d %x", key(&k), k.Version, sha256.Sum256(k.Value)))
	}
	for k := range l.Deleted {
		deleted = append(deleted, fmt.Sprintf("%q %d", k.Name, k.Version))
	}
	for r := range l.Locked {
		for ticket := range r.Tickets {
			tickets = append(tickets, fmt.Sprintf("%q %d %d %v %x", r.Name, ticket.Number, uint8(ticket.Mode), ticket.Held, ticket.Session[:]))
		}
	}
	for key := range l.Revocations() {
		revoked = append(revoked, fmt.Sprintf("%x", key[:]))
	}
	sum := func(rows []string) string {
		slices.Sort(rows)
		return fmt.Sprintf("%d (%.4x)", len(rows), sha256.Sum256([]byte(strings.Join(rows, "\n"))))
	}
	return fmt.Sprintf("%s written, %s deleted, %s tickets, %s revoked", sum(written), sum(deleted), sum(tickets), sum(revoked))
}

// check replays the log to its end from its start, from each released snapshot, and from this program's snapshot of the same batch.
func (g *ledgerLog) check() error {
	type origin struct {
		name   string
		loaded uint64 // the batch, which a snapshot cannot undo
		ledger *ledger.Ledger
	}
	file := g.file()
	first := g.load(file, g.Start)
	origins := []origin{{"the start", 0, first}}
	for n, b := range g.Batches {
		g.useLimitsOf(&b)
		origins = slices.DeleteFunc(origins, func(o origin) bool { return o.loaded >= b.Index })
		for _, o := range origins {
			if err := b.replay(o.ledger); err != nil {
				return fmt.Errorf("batch %d (step %d) under rules %d, from %s: %w", b.Index, n, b.Rules, o.name, err)
			}
		}
		if b.State != nil {
			origins = append(origins,
				origin{fmt.Sprint("the released snapshot of batch ", b.Index), b.Index, g.load(file, b.State)},
				origin{fmt.Sprint("a new snapshot of batch ", b.Index), b.Index, g.load(file, snapshot(first))})
		}
	}
	return nil
}

func readLedgerLog(r io.Reader) *ledgerLog {
	var g ledgerLog
	check(gob.NewDecoder(r).Decode(&g))
	return &g
}

// Each log is named after the released test that played it, which says what the log is about.
func TestReleasedLedgerLogsReplay(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	replay := func(name string, log io.Reader) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := readLedgerLog(log).check(); err != nil {
				t.Error(err)
			}
		})
	}
	for _, name := range []string{rulesTwo + "/ledgers.zip", rulesTwo + "/ledgers-more.zip", rulesThree + "/ledgers.zip"} {
		archive := must(zip.OpenReader(name))
		t.Cleanup(func() { check(archive.Close()) })
		for _, f := range archive.File {
			replay(f.Name, must(f.Open()))
		}
	}
	for _, name := range []string{rulesFour + "/ledgers", rulesFour + "/ledgers-more", rulesFive + "/ledgers"} {
		for header, log := range untar(name + ".tar.zst") {
			replay(filepath.Base(filepath.Dir(name))+"/"+header.Name, bytes.NewReader(log))
		}
	}
}
