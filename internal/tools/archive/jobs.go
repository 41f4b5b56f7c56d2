package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// Beside each file of log that names Once ids is a hash table of them, so a look-up reads a few
// bytes of each. It has 8-byte slots, of which half are zero, and is probed linearly. It only says where to look.

const slotBytes = 8

// jobKey differs from file to file, so that nobody can prepare ids which collide.
func jobKey(file uint64, id []byte) uint64 {
	var room [8 + wire.MaxName]byte
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(room[:0], file), id...))
	return binary.BigEndian.Uint64(sum[:]) | 1<<63
}

// jobKeys appends those of the Once ids that a stretch asks for. Tables for log of the first rules were written without its looks.
func jobKeys(keys []uint64, file uint64, s *follow.Stretch) []uint64 {
	var op wire.Op
	for _, b := range s.Batches {
		for _, f := range wire.WithBundled(b.Parsed.Frames) {
			_ = op.ReadEach(f.Ops, func() bool { // nonsense was never run
				for _, c := range op.Claims {
					if wire.IsOnce(c.Name) && (op.Verb != wire.Look || wire.LooksNameAttempts.In(b.Header.Rules)) {
						keys = append(keys, jobKey(file, c.Name))
					}
				}
				return true
			})
		}
	}
	return keys
}

func saveJobs(path string, keys []uint64) (size int64, _ error) {
	if len(keys) == 0 {
		return 0, nil
	}
	slots := uint64(2 * len(keys))
	table := make([]byte, slots*slotBytes)
	for _, key := range keys {
		for i := key % slots; ; i = (i + 1) % slots {
			if held := binary.BigEndian.Uint64(table[i*slotBytes:]); held == 0 || held == key {
				binary.BigEndian.PutUint64(table[i*slotBytes:], key)
				break
			}
		}
	}
	return int64(len(table)), durable.WriteFile(path, table, 0o600)
}

func hasJob(path string, key uint64) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return false, err
	}
	has, err := probe(file, size, key)
	if err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	return has, nil
}

func probe(table io.ReaderAt, size int64, key uint64) (bool, error) {
	slots := uint64(size / slotBytes)
	var slot [slotBytes]byte
	for n := range slots {
		if _, err := table.ReadAt(slot[:], int64((key%slots+n)%slots*slotBytes)); err != nil {
			return false, err
		}
		if held := binary.BigEndian.Uint64(slot[:]); held == 0 || held == key {
			return held == key, nil
		}
	}
	return false, errors.New("it is damaged")
}

// Batches are those from First to Last.
type Batches struct{ First, Last uint64 }

// Job returns where the archive has requests that name the record of a Once id, oldest first.
func (a *Archive) Job(id []byte) (places []Batches, _ error) {
	shard := a.file.ShardOf(id)
	tables, err := a.list(shard, filesJobs)
	if err != nil {
		return nil, err
	}
	logs, err := a.list(shard, filesLog)
	if err != nil {
		return nil, err
	}
	runs, err := a.index(shard)
	if err != nil || len(runs) == 0 {
		return nil, err
	}
	logs = append(logs, math.MaxUint64)
	for _, first := range tables {
		has, err := hasJob(a.path(shard, fileName(filesJobs, first)), jobKey(first, id))
		if errors.Is(err, fs.ErrNotExist) && a.dropped(shard, first-1) != nil {
			continue
		} else if err != nil {
			return nil, err
		}
		if next, _ := slices.BinarySearch(logs, first+1); has {
			places = append(places, Batches{first, min(logs[next]-1, runs[len(runs)-1].Last)})
		}
	}
	if more, found := a.unlisted[shard]; found { // a copy that was cut off may lack their tables too
		places = append(places, Batches{more.Base + 1, more.Last})
	}
	return places, nil
}
