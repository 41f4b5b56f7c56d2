package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestALookUpMissesNoIDForAnAlteredTable(t *testing.T) {
	w, _ := spanned(t)
	path := w.a.path(0, fileName(filesJobs, 7))
	sound, err := os.ReadFile(path)
	check(t, err)
	altered := [][]byte{nil, make([]byte, len(sound)), bytes.Repeat([]byte{0xff}, len(sound))}
	for at := 0; at < len(sound); at += slotBytes {
		zeroed, flipped := slices.Clone(sound), slices.Clone(sound)
		clear(zeroed[at : at+slotBytes])
		flipped[at+3] ^= 1
		altered = append(altered, zeroed, flipped)
	}
	for _, table := range altered {
		check(t, os.WriteFile(path, table, 0o600))
		for id, want := range map[string][]Batches{"job-7": {{7, 10}}, "job": nil} {
			if got, err := w.a.Job([]byte("\x00" + id)); err != nil || !slices.Equal(got, want) {
				t.Fatalf("with the table %x, %s is in %v, %v", table, id, got, err)
			}
		}
	}
}

// unsealed is a table as 0.6.0 wrote it.
func unsealed(keys []uint64) []byte {
	slots := uint64(2 * len(keys))
	table := make([]byte, slots*slotBytes)
	for _, key := range keys {
		i := key % slots
		for binary.BigEndian.Uint64(table[i*slotBytes:]) != 0 {
			i = (i + 1) % slots
		}
		binary.BigEndian.PutUint64(table[i*slotBytes:], key)
	}
	return table
}

func TestASoundTableIsBelievedAndADamagedOneIsNot(t *testing.T) {
	for _, count := range []int{1, 2, 29, 30, 31, 32, 33, 64, 1000} {
		var keys []uint64
		for i := range 2 * count {
			keys = append(keys, jobKey(1, fmt.Append(nil, i)))
		}
		path := filepath.Join(t.TempDir(), "table")
		_, err := saveJobs(path, 1, keys[:count])
		check(t, err)
		sealed, err := os.ReadFile(path)
		check(t, err)
		for _, table := range [][]byte{sealed, unsealed(keys[:count])} {
			for i, key := range keys {
				if has, err := lookUp(bytes.NewReader(table), int64(len(table)), 1, key); err != nil || has != (i < count) {
					t.Fatalf("a table of %d bytes and %d keys gives %v, %v for key %d", len(table), count, has, err, i)
				}
			}
		}
		if count < 1000 {
			continue
		}
		sectorLost := slices.Clone(sealed)
		clear(sectorLost[1024:1536])
		for _, table := range [][]byte{sectorLost, sealed[:4096], sealed[:4104], make([]byte, 4096)} {
			for i, key := range keys[:count] {
				if has, err := lookUp(bytes.NewReader(table), int64(len(table)), 1, key); !has && !errors.Is(err, errBadTable) {
					t.Fatalf("a damaged table of %d bytes gives %v for key %d", len(table), err, i)
				}
			}
		}
	}
}
