package ownerdir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Enrolment is the owner's note of one certificate that a client has been given.
type Enrolment struct {
	Role    string         `json:"role"`
	Name    string         `json:"name"`
	Read    []string       `json:"read"`
	Write   []string       `json:"write"`
	Issued  time.Time      `json:"issued,omitzero"`
	Expires time.Time      `json:"expires,omitzero"`
	Issuer  sig.PublicKey  `json:"issuer,omitzero"`
	Serial  cluster.Serial `json:"serial,omitzero"`
}

// Rights returns the limits that the certificate sets.
func (e *Enrolment) Rights() (cluster.Rights, error) {
	var expires int64
	if !e.Expires.IsZero() {
		expires = e.Expires.UnixNano()
	}
	rights, err := cluster.NewRights(e.Read, e.Write, expires)
	return rights.WithSerial(e.Serial), err
}

// Follow places e after the last note of its key, even if the clock has gone back since. Prefixes that it only copies keep their age.
func (e *Enrolment) Follow(last Enrolment, chosen bool) {
	if last.Serial == (cluster.Serial{}) && !last.Issued.IsZero() { // as 0.4.0 wrote it
		last.Serial.Chosen = uint64(last.Issued.UnixNano())
	}
	e.Serial = cluster.Serial{Issued: max(uint64(e.Issued.UnixNano()), last.Serial.Issued+1, last.Serial.Chosen+1), Chosen: max(last.Serial.Chosen, 1)}
	if chosen {
		e.Serial.Chosen = e.Serial.Issued
	}
}

// Each incarnation has its own notes, since a restore voids all certificates.
func enrolledDir(dir string, f *cluster.File) string {
	return filepath.Join(dir, fmt.Sprint("enrolled-", f.Incarnation))
}

// Enrolments returns the notes about a client's key, oldest first.
func Enrolments(dir string, f *cluster.File, key sig.PublicKey) (all []Enrolment, _ error) {
	path := filepath.Join(enrolledDir(dir, f), key.String())
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if role, err := cluster.ParseRole(strings.TrimSpace(string(text))); err == nil { // as 0.3.0 wrote it
		return []Enrolment{{Role: role.String()}}, nil
	}
	if err := json.Unmarshal(text, &all); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return all, nil
}

// LastEnrolment returns the latest note about a client's key, which may be from before a restore. It is zero if there is none, or with ErrNotesLost.
func LastEnrolment(dir string, f *cluster.File, key sig.PublicKey) (Enrolment, error) {
	for earlier := (cluster.File{Incarnation: f.Incarnation}); ; earlier.Incarnation-- {
		if all, err := Enrolments(dir, &earlier, key); len(all) > 0 {
			return all[len(all)-1], nil
		} else if err != nil || earlier.Incarnation == 0 {
			return Enrolment{}, err
		}
		lost := filepath.Join(enrolledDir(dir, &earlier), lostName)
		if _, err := os.Lstat(lost); err == nil {
			return Enrolment{}, fmt.Errorf("%w. Once every key that needs limits has been enrolled, delete %s", ErrNotesLost, lost)
		}
	}
}

// NoteEnrolment records that a client's key has one more certificate.
func NoteEnrolment(dir string, f *cluster.File, key sig.PublicKey, e Enrolment) error {
	all, err := Enrolments(dir, f, key)
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(append(all, e), "", "  ")
	if err != nil {
		return err
	}
	if err := durable.MakeDir(enrolledDir(dir, f)); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(enrolledDir(dir, f), key.String()), append(text, '\n'), 0o600)
}

// Enrolled lists the clients' keys that have notes.
func Enrolled(dir string, f *cluster.File) (keys []sig.PublicKey, _ error) {
	entries, err := os.ReadDir(enrolledDir(dir, f))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		var key sig.PublicKey
		if key.UnmarshalText([]byte(entry.Name())) == nil {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
