package store

import (
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
)

func TestACheckpointIsReadWhileItIsWrittenButEndsOnlyOnceCommitted(t *testing.T) {
	const chunks = 5
	s := open(t, t.TempDir(), Options{})
	appendBatches(t, s, 1, 8)
	write := func() core.CheckpointWriter {
		w, err := s.NewCheckpoint(1)
		check(t, err)
		for range chunks {
			check(t, w.Write(batch(1, stepBytes)))
		}
		return w
	}
	w := write()
	_, second, err := s.ReadChunk(1, 0)
	check(t, err)
	_, err = readCheckpoint(s, 1)
	wantErr(t, err, core.ErrGone)

	w.Abort()
	_, _, err = s.ReadChunk(1, 0)
	wantErr(t, err, core.ErrGone)

	check(t, write().Commit())
	_, _, err = s.ReadChunk(1, second) // of the other file
	wantErr(t, err, core.ErrGone)
	if all, err := readCheckpoint(s, 1); len(all) != chunks {
		t.Fatalf("%d chunks: %v", len(all), err)
	}
}

// This is for the race detector.
func TestACheckpointIsReadWhileItGrows(t *testing.T) {
	s := open(t, t.TempDir(), Options{})
	w, err := s.NewCheckpoint(1)
	check(t, err)
	defer w.Abort()
	for range 3 {
		check(t, w.Write(batch(1, stepBytes)))
	}
	read := make(chan error, 100)
	go func() {
		defer close(read)
		for range cap(read) {
			_, _, err := s.ReadChunk(1, 0)
			read <- err
		}
	}()
	for err := range read {
		check(t, errors.Join(err, w.Write([]byte{1})))
	}
}
