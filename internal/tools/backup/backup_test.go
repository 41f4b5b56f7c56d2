package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/codec/codectest"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// take backs a bank up. Its witnesses have one batch more once the horizon is taken, so that the log does not stall.
func take(t *testing.T, b *followtest.Bank) (string, *Backup) {
	b.Show()
	for _, d := range b.Disks {
		d.Stamp()
		d.Asked = func(m wire.Message) {
			if f, ok := m.(*wire.Fetch); ok && f.From > 0 {
				d.Show()
			}
		}
	}
	followtest.Serve(t, 3, b.Disks[:]...)
	path := filepath.Join(t.TempDir(), "backup")
	w, err := Create(path, b.File)
	check(t, err)
	w.Outline = true
	cut, err := follow.RecordCut(t.Context(), b.Client(cluster.Reader, 0), false, w)
	check(t, err)
	written, err := w.Commit(cut)
	check(t, err)
	return path, written
}

func TestWhatIsKept(t *testing.T) {
	b := followtest.NewBank(t)
	l, revoked := b.Disks[0], b.Client(cluster.Worker, 1).Credential.Key
	tagged := "{" + b.Names[0] + "}"
	old := lt.Acquire(1, lock.Exclusive, wire.OncePrefix+tagged+"old", b.Names[0])
	old.Terms = []wire.Terms{{Issued: l.Now}}
	l.Stamp(l.Worker(3).Frame(old, lt.Commit(1, "", "one")))
	l.Checkpoint()
	l.Age(l.File.Retention + wire.OnceWindow + 5*time.Second)
	l.Stamp(l.Open(4, l.Client(cluster.Operator, 0)).Frame(
		lt.Acquire(1, lock.Exclusive, wire.OncePrefix+tagged+"new", b.Names[0]), lt.Commit(1, "", "two"), lt.Acquire(2, lock.Exclusive, b.Names[0], tagged+"held"),
		wire.RevokeOp(3, l.File, l.File.Revoke(l.Owner, revoked))))
	l.Age(time.Minute)

	path, written := take(t, b)
	read, err := Open(path)
	if err != nil || read.Sum != written.Sum || read.Records != 2 || read.OnceIDs != 1 || read.Witnesses != 3 || read.Salvaged || !slices.Equal(read.Revoked, []sig.PublicKey{revoked}) {
		t.Fatalf("read %+v, %v", read, err)
	}
	got := map[string]ledger.Kept{}
	check(t, read.Each(func(k *ledger.Kept) { got[string(k.Name)] = *k }))
	// An id's age is kept in steps of a few seconds, and rounded down.
	idle := time.Duration(got[wire.OncePrefix].Idle)
	if x := got[b.Names[0]]; string(x.Value) != "two" || x.Version != 3 || idle > time.Minute || idle < 55*time.Second {
		t.Fatalf("kept %+v", got)
	}

	var first, second cluster.File
	if read.Succeed(&first, 0) != nil || read.Succeed(&second, 0) != nil || first.ID == second.ID || first.Incarnation != 1 {
		t.Errorf("two restores gave %+v and %+v", first, second)
	}
	if read.Succeed(&first, 1<<16-1) == nil {
		t.Error("the incarnation wrapped around")
	}
}

// sample returns the blocks of a backup that has "before" in its checkpoints, and a transfer in its logs.
func sample(t *testing.T) (b *followtest.Bank, blocks [][]byte) {
	b = followtest.NewBank(t)
	b.Disks[0].Checkpoint()
	b.Disks[1].Checkpoint()
	b.Transfer(func(int) {})
	path, _ := take(t, b)
	_, err := pack.Read(path, kind, func(encoded []byte) error {
		blocks = append(blocks, encoded)
		return nil
	})
	check(t, err)
	_, err = reopen(t, blocks)
	check(t, err)
	return b, blocks
}

func reopen(t *testing.T, blocks [][]byte) (*Backup, error) { return Open(write(t, blocks)) }

// write makes the checksums again.
func write(t *testing.T, blocks [][]byte) string {
	path := filepath.Join(t.TempDir(), "altered")
	w, err := pack.Create(path, kind)
	check(t, err)
	for _, b := range blocks {
		check(t, w.Add(b))
	}
	_, err = w.Commit()
	check(t, err)
	return path
}

func authentic(blocks [][]byte) bool {
	a := &authority{content: newContent()}
	for _, b := range blocks {
		if a.add(b) != nil {
			return false
		}
	}
	_, err := a.finish()
	return err == nil
}

func TestEveryByteIsVouchedFor(t *testing.T) {
	_, blocks := sample(t)
	for n, b := range blocks {
		// Every seventh keeps it quick, and still reaches each hash, signature and number of eight bytes.
		for i := n % 7; i < len(b); i += 7 {
			if b[i] ^= 1; authentic(blocks) {
				t.Errorf("a change in byte %d of block %d, with the tag %d, went unnoticed", i, n, b[0])
			}
			b[i] ^= 1
		}
		if b[0] != tagVoucher && authentic(slices.Delete(slices.Clone(blocks), n, n+1)) {
			t.Errorf("the loss of block %d, with the tag %d, went unnoticed", n, b[0])
		}
	}
}

// vouchAgain is what anybody with a reader's key can do: have the live witnesses vouch for other content.
func vouchAgain(b *followtest.Bank, blocks [][]byte, edit func(*wire.Voucher)) (vouched [][]byte) {
	content := newContent()
	for _, encoded := range blocks {
		if content.add(encoded); encoded[0] == tagVoucher {
			var k block
			_ = codec.Decode(encoded, &k)
			k.voucher.Content = content.sum()
			edit(&k.voucher)
			k.voucher.Signature = b.Witness(int(k.voucher.Witness)).Key.Sign(k.voucher.Digest(b.File.ID))
			encoded = codec.Append(nil, &k)
		}
		vouched = append(vouched, encoded)
	}
	return vouched
}

func TestAReadersKeyCannotChangeAValue(t *testing.T) {
	b, blocks := sample(t)
	_, err := reopen(t, vouchAgain(b, blocks, func(*wire.Voucher) {}))
	check(t, err)
	for _, value := range []string{"before", "after"} {
		var changed [][]byte
		for _, encoded := range blocks {
			changed = append(changed, bytes.ReplaceAll(encoded, []byte(value), []byte(strings.ToUpper(value))))
		}
		if _, err := reopen(t, vouchAgain(b, changed, func(*wire.Voucher) {})); !errors.Is(err, ErrAltered) {
			t.Errorf("with %q changed: %v", value, err)
		}
	}
}

func TestAReadersKeyCannotHalveATransfer(t *testing.T) {
	b, blocks := sample(t)
	var end wire.Position
	blocks = slices.DeleteFunc(blocks, func(encoded []byte) bool {
		var k block
		check(t, codec.Decode(encoded, &k))
		if k.tag == tagBatch && k.shard() == 0 && end.Index == 0 {
			end = k.batch.Header.Position(b.File.ID)
			return false
		}
		return k.tag == tagBatch && k.shard() == 0
	})
	_, err := reopen(t, vouchAgain(b, blocks, func(v *wire.Voucher) {
		if v.Shard == 0 {
			v.End = end
		}
	}))
	if err == nil || !strings.Contains(err.Error(), "half a transfer") {
		t.Fatal(err)
	}
}

func TestStrippedVouchersShow(t *testing.T) {
	_, blocks := sample(t)
	// The last three are those of shard 1.
	if read, err := reopen(t, blocks[:len(blocks)-2]); err != nil || !read.Salvaged || read.Witnesses != 1 {
		t.Errorf("with one left: %+v, %v", read, err)
	}
	if _, err := reopen(t, blocks[:len(blocks)-3]); !errors.Is(err, ErrAltered) {
		t.Errorf("with none left: %v", err)
	}
	if _, err := reopen(t, append(blocks[:len(blocks)-2], blocks[len(blocks)-3])); !errors.Is(err, ErrAltered) {
		t.Errorf("with one twice: %v", err)
	}
}

// Anybody can rewrite a backup in format 1, which has no signatures.
func TestOnlyAnOldClusterHasUnsignedBackups(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	open := func() (*Backup, error) {
		x.File.Sign(x.Owner)
		text, err := x.File.Marshal()
		check(t, err)
		head, err := json.Marshal(unsignedHead{Cluster: text})
		check(t, err)
		path := write(t, [][]byte{head, codec.Append(nil, &ledger.Kept{Name: []byte("x"), Value: []byte("9999"), Version: 1})})
		file, err := os.ReadFile(path)
		check(t, err)
		file = bytes.Replace(file[:len(file)-sha256.Size], []byte("/2/"), []byte("/1/"), 1)
		sum := sha256.Sum256(file)
		check(t, os.WriteFile(path, append(file, sum[:]...), 0o600))
		return Open(path)
	}
	x.File.ID = sig.Hash{1}
	old, err := open()
	if err != nil || old.Witnesses != 0 || old.Records != 1 {
		t.Fatalf("of an old cluster: %+v, %v", old, err)
	}
	check(t, old.Succeed(x.File, 0))
	if _, err := open(); !errors.Is(err, ErrAltered) {
		t.Errorf("of a restored cluster: %v", err)
	}
	x.File.ID = cluster.New(nil, nil, 0).ID
	if _, err := open(); !errors.Is(err, ErrAltered) {
		t.Errorf("of a new cluster: %v", err)
	}
}

func FuzzBlock(f *testing.F) {
	f.Add(codec.Append(nil, &block{tag: tagVoucher}))
	f.Add(codec.Append(nil, &block{tag: tagChunk}))
	f.Fuzz(func(t *testing.T, b []byte) { codectest.Canonical(t, b, new(block)) })
}

func FuzzKept(f *testing.F) {
	f.Add(codec.Append(nil, &ledger.Kept{Name: []byte("x"), Value: []byte("v"), Version: 1}))
	file := cluster.Generate(1, 3, 1, 1).File
	f.Fuzz(func(t *testing.T, b []byte) {
		var k ledger.Kept
		if !codectest.Canonical(t, b, &k) || k.Name[0] == wire.OncePrefix[0] {
			return
		}
		l := ledger.Restored(file, 0)
		l.Restore(&k)
		if r, ok := l.Record(k.Name); !ok || string(r.Value) != string(k.Value) || r.After.Version != k.Version {
			t.Fatalf("%+v was restored as %+v", k, r)
		}
	})
}
