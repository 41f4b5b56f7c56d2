package store

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
)

func testCluster(t testing.TB) string {
	id := "test-" + rand.Text() + "/"
	t.Cleanup(func() { check(t, RemoveMarkers(id)) })
	return id
}

func wantMarker(t *testing.T, s *Store, want []byte) {
	t.Helper()
	if got := s.Marker(); !bytes.Equal(got, want) || (got == nil) != (want == nil) {
		t.Fatalf("marker is %q, want %q", got, want)
	}
}

func TestMarker(t *testing.T) {
	a, b := testCluster(t), testCluster(t)
	start := func(identity string) *Store { return open(t, t.TempDir(), Options{Identity: identity}) }
	s, other, short := start(a+"key/0"), start(b+"key/0"), []byte("short")
	wantMarker(t, s, nil)
	check(t, other.SetMarker(short))
	check(t, s.SetMarker(make([]byte, core.MaxMarker)))
	check(t, s.SetMarker(short))
	if s.SetMarker(make([]byte, core.MaxMarker+1)) == nil {
		t.Fatal("an oversized marker was accepted")
	}
	check(t, s.Close())

	s = start(a + "key/0") // in another directory
	wantMarker(t, s, short)
	wantMarker(t, start(a+"key/1"), nil)
	check(t, s.SetMarker(nil))
	wantMarker(t, s, nil)
	check(t, s.SetMarker(short))
	wantMarker(t, s, short)

	check(t, RemoveMarkers(a))
	wantMarker(t, s, nil)
	wantMarker(t, other, short)
}

func TestUnusableMarkerIsNone(t *testing.T) {
	s := open(t, t.TempDir(), Options{Identity: testCluster(t)})
	m, _ := s.marker.(*shmMarker)
	good := m.encode(nil, []byte("run"))
	for i := range good {
		bad := bytes.Clone(good)
		bad[i] ^= 0x10
		for _, b := range [][]byte{bad, good[:i]} {
			check(t, os.WriteFile(m.path, b, 0o600))
			wantMarker(t, s, nil)
		}
	}
	check(t, os.WriteFile(m.path, good, 0o600))
	wantMarker(t, s, []byte("run"))
	m.prefix[len(m.prefix)-2] ^= 1 // another boot
	wantMarker(t, s, nil)
}

func TestDeletedMarkerComesBack(t *testing.T) {
	id := testCluster(t)
	s := open(t, t.TempDir(), Options{Identity: id})
	check(t, s.SetMarker([]byte("first")))
	check(t, RemoveMarkers(id))
	check(t, s.SetMarker([]byte("second")))
	wantMarker(t, open(t, t.TempDir(), Options{Identity: id}), []byte("second"))
}

func TestStoreRunsWithNoPlaceForItsMarker(t *testing.T) {
	s, dir := open(t, t.TempDir(), Options{Identity: testCluster(t), Machine: "oslo"}), t.TempDir()
	m, _ := s.marker.(*shmMarker)
	m.path = filepath.Join(dir, "marker")
	check(t, os.WriteFile(m.path, m.encode(nil, []byte("earlier")), 0o600))
	check(t, os.Chmod(dir, 0o770))

	wantMarker(t, s, nil) // it could not be kept up to date
	if s.opts.Vouched = true; s.checkMachine() == nil {
		t.Error("a start was vouched for beside a marker that stays")
	}
	check(t, s.SetMarker(nil))
	if check(t, s.SetMarker([]byte("run"))); s.MarkerError() == nil {
		t.Error("the loss of the marker is not reported")
	}

	check(t, os.Chmod(dir, 0o700))
	check(t, s.SetMarker([]byte("run")))
	check(t, s.MarkerError())
	wantMarker(t, s, []byte("run"))
}

func TestMarkerDirectoryMustBePrivate(t *testing.T) {
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	check(t, os.Symlink(dir, link))
	check(t, os.Chmod(dir, 0o700))
	check(t, checkPrivate(dir))
	if checkPrivate(link) == nil {
		t.Error("a symbolic link passed")
	}
	check(t, os.Chmod(dir, 0o770))
	if checkPrivate(dir) == nil {
		t.Error("a shared directory passed")
	}
}

func BenchmarkSetMarker(b *testing.B) {
	s, marker := open(b, b.TempDir(), Options{Identity: testCluster(b)}), make([]byte, 100)
	for b.Loop() {
		check(b, s.SetMarker(marker))
	}
}
