package archive

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const (
	lockName = "lock"
	// A reader looks this often for the log that it awaits.
	awaitEvery = 50 * time.Millisecond
)

// Await waits until every shard's saved log is past a time that has come. It returns at once if the archive has no keeper, and gives up on one that saves nothing.
func (a *Archive) Await(ctx context.Context, t time.Time) {
	ctx, cancel := context.WithTimeout(ctx, fileAge+5*lookEvery)
	defer cancel()
	for t.Before(time.Now()) && !a.isPast(t) && a.kept() && ctx.Err() == nil {
		time.Sleep(awaitEvery)
	}
}

// isPast also holds for an archive that cannot be read, which no wait would mend.
func (a *Archive) isPast(t time.Time) bool {
	for shard := range uint16(len(a.file.Shards)) {
		if runs, err := a.index(shard); err == nil && (len(runs) == 0 || runs[len(runs)-1].Time.Before(t)) {
			return false
		}
	}
	return true
}

// kept holds the keeper's lock for an instant, which a keeper that is starting waits out.
func (a *Archive) kept() bool {
	lock := flock.New(filepath.Join(a.dir, lockName), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}

func (k *Keeper) takeLock() (ok bool, err error) {
	for range 3 {
		if ok, err = k.lock.TryLock(); ok || err != nil {
			break
		}
		time.Sleep(awaitEvery / 2)
	}
	return ok, err
}
