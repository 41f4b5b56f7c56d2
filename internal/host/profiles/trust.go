package profiles

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A client's cluster.json is the newest file that it has learned in any shard.
// Until it has seen every shard hand over to that one, behindName says where each stands.
const behindName = "shards.json"

// learnedName is a copy of that file. A renewal brings the owner's cluster.json, which may be older.
const learnedName = "learned.json"

// orLearned returns a profile's cluster file, or the later one of its line that the profile has learned.
func orLearned(dir string, given *cluster.File) *cluster.File {
	if learned, err := Load(filepath.Join(dir, learnedName)); err == nil && learned.Set() > given.Set() && learned.Includes(given) {
		return learned
	}
	return given
}

type behind struct {
	File sig.Hash `json:"file"` // the digest of the cluster.json that it goes with
	Sets []uint32 `json:"sets"`
}

// loadTrust returns the file of each shard. A cluster.json that somebody has copied in counts for all.
func loadTrust(dir string, newest *cluster.File) ([]*cluster.File, error) {
	files, path := slices.Repeat([]*cluster.File{newest}, len(newest.Shards)), filepath.Join(dir, behindName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return files, nil
	} else if err != nil {
		return nil, err
	}
	var notes []behind
	if err := json.Unmarshal(text, &notes); err != nil {
		return nil, fmt.Errorf("%s: %w; delete it, and get the current %s from any member", path, err, cluster.FileName)
	}
	for _, note := range notes {
		if note.File != newest.Digest() {
			continue
		}
		for shard, set := range note.Sets[:min(len(note.Sets), len(files))] {
			if f := newest.OfSet(set); f != nil {
				files[shard] = f
			}
		}
	}
	return files, nil
}

func noteOf(newest *cluster.File, files []*cluster.File) behind {
	note := behind{File: newest.Digest()}
	for _, f := range files {
		note.Sets = append(note.Sets, f.Set())
	}
	return note
}

// A save takes a few syncs. A process that gives up on another's goes on with the file in memory, and the next learns it again.
const otherSaveWithin = time.Second

// saving lets a process's own saves wait for each other without limit, since none of them can be paused alone.
var saving sync.Mutex

// saveTrust moves a profile forward to these files. Many processes may share it, so none takes it back.
func saveTrust(dir string, files []*cluster.File) error {
	wait, cancel := context.WithTimeout(context.Background(), otherSaveWithin)
	defer cancel()
	saving.Lock()
	defer saving.Unlock()
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	locked, err := lock.TryLock()
	if err == nil && !locked {
		locked, err = lock.TryLockContext(wait, otherSaveWithin/100)
	}
	if !locked && wait.Err() != nil {
		return errors.New("another process has the profile locked, and may be paused")
	} else if err != nil {
		return err
	}
	path, notePath := filepath.Join(dir, cluster.FileName), filepath.Join(dir, behindName)
	given, err := Load(path)
	if err != nil {
		return err
	}
	saved := orLearned(dir, given)
	model, err := os.Stat(path)
	if err != nil {
		return err
	}
	savedFiles, err := loadTrust(dir, saved)
	if err != nil {
		return err
	}
	newest := files[0].Newest()
	if saved.Includes(newest) {
		newest = saved
	} else if !newest.Includes(saved) {
		return fmt.Errorf("%s has been replaced by a file that version %d does not follow", path, newest.Version)
	}
	before, after := noteOf(saved, savedFiles), noteOf(newest, files)
	for shard, set := range before.Sets {
		after.Sets[shard] = max(after.Sets[shard], set)
	}
	settled := slices.Min(after.Sets) == newest.Set()
	if !settled {
		// The note comes first and covers both files, so a crash between the two writes loses nothing.
		text, _ := json.Marshal([]behind{before, after})
		err = durable.WriteLike(notePath, append(text, '\n'), model)
	}
	if err == nil && newest != given {
		var text []byte
		if text, err = newest.Marshal(); err == nil {
			err = errors.Join(durable.WriteLike(filepath.Join(dir, learnedName), text, model), durable.WriteLike(path, text, model))
		}
	}
	if err == nil && settled {
		err = os.RemoveAll(notePath)
	}
	return err
}
