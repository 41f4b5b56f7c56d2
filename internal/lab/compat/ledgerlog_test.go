package compat

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ledgerLog is what the released ledger was given for one shard, and what it made of that. It is stored as a gob.
// Signatures are blank, since a ledger takes them on trust and they would not compress.
type ledgerLog struct {
	File    string // a cluster.File as JSON. It is not a cluster file's text, because tests set retentions that no owner can sign.
	Hasty   bool
	Shard   uint16
	Start   [][]byte // the snapshot from which it starts, if any
	Batches []loggedBatch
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
	var limits []cluster.Limits
	for _, b := range g.Batches {
		if b.Limits != "" {
			limits = append(limits, decode[cluster.Limits](b.Limits))
		}
	}
	if limits != nil {
		file.Limits = func(_ uint16, tip uint64) cluster.Limits {
			return limits[min(max(int(tip+1)-int(g.Batches[0].Index), 0), len(limits)-1)]
		}
	}
	return &file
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

// check replays the log from its start, from each released snapshot, and from this program's snapshot of the same batch.
func (g *ledgerLog) check() error {
	file := g.file()
	ledgers, origins := []*ledger.Ledger{g.load(file, g.Start)}, []string{"the start"}
	ledgers[0].Crew = new(ledgertest.Crew)
	for _, b := range g.Batches {
		for n, l := range ledgers {
			if err := b.replay(l); err != nil {
				return fmt.Errorf("batch %d under rules %d, from %s: %w", b.Index, b.Rules, origins[n], err)
			}
		}
		if b.State != nil {
			ledgers = append(ledgers[:1], g.load(file, b.State), g.load(file, snapshot(ledgers[0])))
			origins = append(origins[:1], fmt.Sprint("the released snapshot of batch ", b.Index), fmt.Sprint("a new snapshot of batch ", b.Index))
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
	t.Parallel()
	var logs []*zip.File
	for _, name := range []string{rulesTwo + "/ledgers.zip", rulesTwo + "/ledgers-more.zip", rulesThree + "/ledgers.zip"} {
		archive := must(zip.OpenReader(name))
		t.Cleanup(func() { check(archive.Close()) })
		logs = append(logs, archive.File...)
	}
	for _, f := range logs {
		t.Run(f.Name, func(t *testing.T) {
			t.Parallel()
			if err := readLedgerLog(must(f.Open())).check(); err != nil {
				t.Error(err)
			}
		})
	}
}
