package backup

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// A worker keeps citing batches that the other shard has yet to make, all through a backup.
func TestABackupOpensPastFalseCitesOnlyWithAMajoritysDenials(t *testing.T) {
	b := followtest.NewBank(t)
	b.Transfer(func(int) {})
	for shard, d := range b.Disks {
		worker := d.Open(7, b.Client(cluster.Worker, 1))
		d.Asked = func(m wire.Message) {
			if _, ok := m.(*wire.FetchVoucher); ok {
				d.Stamp(worker.Frame(wire.Op{Verb: wire.Cite, Shard: uint16(1 - shard), Number: d.Ledger.Tip().Index + 2}))
				d.Show()
			}
		}
	}
	b.Show()
	followtest.Serve(t, 3, b.Disks[:]...)
	path := filepath.Join(t.TempDir(), "backup")
	w, err := Create(path, b.File)
	check(t, err)
	cut, err := follow.RecordCut(t.Context(), b.Client(cluster.Reader, 0), false, w)
	check(t, err)
	_, err = w.Commit(cut)
	if check(t, err); b.Values(cut) != [2]string{"after", "after"} || len(cut.Denials) == 0 {
		t.Fatalf("the cut has %v, and %d denials", b.Values(cut), len(cut.Denials))
	}

	// edited signs each denial again, and keeps it if edit says so.
	edited := func(edit func(*wire.Voucher) bool) (blocks [][]byte) {
		_, err := pack.Read(path, kind, func(encoded []byte) error {
			var k block
			if check(t, codec.Decode(encoded, &k)); k.tag != tagDenial {
				blocks = append(blocks, slices.Clone(encoded))
			} else if edit(&k.voucher) {
				k.voucher.Signature = b.Witness(int(k.voucher.Witness)).Key.Sign(k.voucher.Digest(b.File.ID))
				blocks = append(blocks, codec.Append(nil, &k))
			}
			return nil
		})
		check(t, err)
		return blocks
	}
	blocks := edited(func(*wire.Voucher) bool { return true })
	_, err = reopen(t, blocks)
	check(t, err)
	last := blocks[len(blocks)-1]
	if last[len(last)-1]++; authentic(blocks) {
		t.Error("a denial with a false signature passes")
	}
	if _, err := reopen(t, edited(func(v *wire.Voucher) bool { v.Content[0]++; return true })); !errors.Is(err, ErrAltered) {
		t.Errorf("with another backup's denials: %v", err)
	}
	for name, edit := range map[string]func(*wire.Voucher) bool{
		"of one witness, again and again": func(v *wire.Voucher) bool { v.Witness = 0; return true },
		"out of good standing":            func(v *wire.Voucher) bool { v.Good = false; return true },
		"that have the batch":             func(v *wire.Voucher) bool { v.Has = true; return true },
		"that end in the batch":           func(v *wire.Voucher) bool { v.Tip.Index, v.Tip.Hash = v.End.Index, v.End.Hash; return true },
		"that have dropped that log":      func(v *wire.Voucher) bool { v.Since = 0; return true },
	} {
		if _, err := reopen(t, edited(edit)); err == nil || !strings.Contains(err.Error(), "half a transfer") {
			t.Errorf("with denials %s: %v", name, err)
		}
	}
}
