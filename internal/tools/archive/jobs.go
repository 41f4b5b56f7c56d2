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

	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// Beside each file of log is a hash table of the Once ids that it names, so a look-up reads a few
// bytes of each. It only says where to look.
// Releases up to 0.6.0 wrote no table for a file without ids, and no endKeys.

// jobKey differs from file to file, so that nobody can prepare ids which collide.
func jobKey(file uint64, id []byte) uint64 {
	var room [8 + wire.MaxName]byte
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(room[:0], file), id...))
	return binary.BigEndian.Uint64(sum[:]) | keyBit
}

// endKeys are in a table beside its ids. The first says that the table has the second, which is that of the file's last batch.
func endKeys(file, last uint64) []uint64 {
	return []uint64{jobKey(file, []byte("end")), jobKey(file, binary.BigEndian.AppendUint64([]byte("end"), last))}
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

// mayHaveJob reports whether a table has the key, or is not for all of the batches, since a later file of log is lost.
func mayHaveJob(path string, key uint64, of Batches) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return false, err
	}
	var has [3]bool
	for i, key := range append(endKeys(of.First, of.Last), key) {
		if has[i], err = lookUp(file, size, of.First, key); err != nil {
			return false, fmt.Errorf("%s: %w", path, err)
		}
	}
	givesEnd, endsThere, hasID := has[0], has[1], has[2]
	return hasID || givesEnd && !endsThere, nil
}

// Batches are those from First to Last.
type Batches struct{ First, Last uint64 }

// Job returns where the archive may have requests that name the record of a Once id, oldest first. That includes log that it has lost.
func (a *Archive) Job(id []byte) (places []Batches, _ error) {
	shard := a.file.ShardOf(id)
	runs, err := a.index(shard) // first, so that the list has every file that it names
	if err != nil {
		return nil, err
	}
	logs, err := a.list(shard, filesLog)
	if err != nil {
		return nil, err
	}
	logs = append(logs, math.MaxUint64)
	for _, r := range runs {
		if r.Format == 0 || r.Base == r.Last {
			continue
		}
		i, _ := slices.BinarySearch(logs, r.Base+2) // the run's first file may begin before its state
		if i == 0 && a.dropped(shard, r.Base) == nil {
			places = append(places, Batches{r.Base + 1, min(logs[0]-1, r.Last)})
		}
		for i = max(i-1, 0); logs[i] <= r.Last; i++ {
			file := Batches{logs[i], min(logs[i+1]-1, r.Last)}
			has, err := mayHaveJob(a.path(shard, fileName(filesJobs, file.First)), jobKey(file.First, id), file)
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errBadTable) {
				has, err = a.logMayHaveJob(shard, file, id) && a.dropped(shard, file.Last-1) == nil, nil
			}
			if err != nil {
				return nil, err
			} else if has {
				places = append(places, file)
			}
		}
	}
	if more, found := a.unlisted[shard]; found { // a crash may have left an earlier file's table there
		places = append(places, Batches{more.Base + 1, more.Last})
	}
	return places, nil
}

// logMayHaveJob reads batches that have no sound table. It is true if they cannot be read.
func (a *Archive) logMayHaveJob(shard uint16, file Batches, id []byte) bool {
	source := &reader{Archive: a, shard: shard, at: file.First - 1, last: file.Last}
	defer source.close()
	for key := jobKey(file.First, id); source.at < file.Last; {
		if s, err := source.read(); err != nil || s != nil && slices.Contains(jobKeys(nil, file.First, s), key) {
			return true
		}
	}
	return false
}
