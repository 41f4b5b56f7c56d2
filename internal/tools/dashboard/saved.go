package dashboard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/core/anyformat"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Limits on the files that are opened at once.
const (
	maxSavedFiles = 2000
	maxSavedBytes = 256 << 20
)

// Saved is evidence from files, such as a drill leaves. It needs no running cluster.
type Saved struct {
	Dir      string
	Pieces   []piece // newest first
	Problems []error // the files that show nothing
}

// LoadSaved checks each .evidence file under dir. It does so with the given cluster
// file or, if that is nil, with the nearest one under dir that is beside or above the piece.
func LoadSaved(dir string, file *cluster.File) (*Saved, error) {
	s, files, bytes := &Saved{Dir: dir}, 0, int64(0)
	if _, err := os.ReadDir(dir); err != nil {
		return nil, err
	}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".evidence" {
			return err
		}
		info, err := os.Stat(filepath.Join(dir, name))
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		files, bytes = files+1, bytes+info.Size()
		if files > maxSavedFiles || bytes > maxSavedBytes {
			return fmt.Errorf("%s has more than %d pieces or %d MiB of evidence; give a part of it", dir, maxSavedFiles, maxSavedBytes>>20)
		}
		if p, err := s.check(name, file); err != nil {
			s.Problems = append(s.Problems, fmt.Errorf("%s does not verify: %w", name, err))
		} else {
			p.Seen, s.Pieces = info.ModTime(), append(s.Pieces, p)
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case files == 0:
		return nil, fmt.Errorf("%s holds no .evidence file", dir)
	case len(s.Pieces) == 0:
		return nil, s.Problems[0]
	}
	slices.SortFunc(s.Pieces, func(a, b piece) int { return newestFirst(a.Verdict, b.Verdict) })
	return s, nil
}

func (s *Saved) check(name string, file *cluster.File) (p piece, err error) {
	for at := name; file == nil; at = path.Dir(at) {
		if at == "." {
			return p, fmt.Errorf("there is no %s beside it; give --cluster", cluster.FileName)
		}
		if file, err = profiles.Load(filepath.Join(s.Dir, path.Dir(at), cluster.FileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return p, err
		}
	}
	content, err := os.ReadFile(filepath.Join(s.Dir, name))
	if err != nil {
		return p, err
	}
	v, err := anyformat.CheckEvidence(file, content)
	return piece{v, name, file}, err
}

// Serve answers browsers on l until ctx ends.
func (s *Saved) Serve(ctx context.Context, l *Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { render(w, "saved.html", s) })
	return l.serve(ctx, mux)
}
