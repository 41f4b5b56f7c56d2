package scenarios

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/host/store/memfs"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// makeVersion2 leaves a log that is accepted without the file end.
func makeVersion2(dir vfs.Dir, files []vfs.Entry) error {
	for _, file := range files {
		if !strings.HasPrefix(file.Name, "log-") {
			continue
		}
		f, err := dir.Open(file.Name)
		if err != nil {
			return err
		}
		header := make([]byte, 28)
		_, readErr := f.ReadAt(header, 0)
		header[8] = 2
		_, err = f.WriteAt(binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, crc32.MakeTable(crc32.Castagnoli))), 0)
		if err := errors.Join(readErr, err, f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return errors.Join(dir.Remove("end"), dir.Sync())
}

// Each file is damaged in turn, and the power is cut at each step of setting the disk
// aside. An older log that opened as sound would hide that the witness has lost data.
func TestDamagedDiskComesBackEmptyOrWhole(t *testing.T) {
	lengthy.Test(t)
	w := newWorld(t, sim.Config{CheckpointAfter: 16 << 10, Store: store.Options{SegmentBytes: 8 << 10, RetainBytes: 32 << 10}})
	client, n := w.AddClient(cluster.Worker, 0), w.Witnesses[0]
	const writes = 30
	for i := range writes {
		commit(t, hold(t, client, "x"), strconv.Itoa(i))
	}
	disk, pieces := n.Witness(0).Store, [][]byte{[]byte("first"), []byte("second")}
	for _, piece := range pieces {
		if err := disk.SaveEvidence(piece); err != nil {
			t.Fatal(err)
		}
	}
	_, last := disk.Bounds()
	if saved, _ := disk.Checkpoint(); saved == 0 {
		t.Fatal("cannot stage: there is no checkpoint")
	}
	n.Crash()
	sound := n.Backup()
	files, _ := sound[0].Mount().List()
	files = slices.DeleteFunc(files, func(f vfs.Entry) bool { return f.Size == 0 }) // a checkpoint that had only begun

	cuts := 0
	// A cut keeps a random share of what was not synced, so each is tried several times.
	for i, file := range slices.Repeat(files, 20) {
		for step, cut := 1, true; cut; step++ {
			n.Restore(sound)
			// On a disk of an early release, only the order of the moves keeps an older log from passing.
			if i >= 10*len(files) && file.Name != "end" {
				if err := makeVersion2(n.Disk(0).Mount(), files); err != nil {
					t.Fatal("cannot stage:", err)
				}
			}
			n.Disk(0).Flip(file.Name, 8*20) // in the header
			n.AsideFailsAt = step
			if n.Start(); errors.Is(n.Failure, memfs.ErrDown) {
				cuts++
				n.Start()
			} else {
				cut = false
			}
			if !n.Up() {
				t.Fatalf("%s, step %d: it does not start: %v", file.Name, step, n.Failure)
			}
			if s := n.Witness(0).Status(); s.Batch != last && (s.Batch != 0 || !s.Emptied) {
				t.Errorf("%s, step %d: its log ends at batch %d of %d; emptied: %v", file.Name, step, s.Batch, last, s.Emptied)
			}
			want := len(pieces)
			if strings.HasPrefix(file.Name, "evidence") {
				want--
			}
			kept, err := n.Witness(0).Store.Evidence()
			if len(kept) != want || !slices.ContainsFunc(pieces, func(p []byte) bool { return bytes.Equal(p, kept[0]) }) {
				t.Errorf("%s, step %d: its evidence is %q (%v)", file.Name, step, kept, err)
			}
		}
	}
	if cuts < 500 {
		t.Errorf("cannot stage: the power was cut only %d times", cuts)
	}

	n.Restore(sound)
	for _, file := range files {
		// One of them may be an old one that waits for reuse, and is never read.
		if strings.HasPrefix(file.Name, "checkpoint") {
			n.Disk(0).Flip(file.Name, 8*20)
		}
	}
	if n.Start(); !n.Witness(0).Status().Emptied || !w.Settle(soon) {
		t.Fatal("it does not refill")
	}
	w.Witnesses[1].Kill()
	expectValue(t, client, "x", strconv.Itoa(writes-1))
}
