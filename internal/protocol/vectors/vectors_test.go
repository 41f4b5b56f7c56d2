package vectors

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

var update = flag.Bool("update", false, "write docs/vectors again")

// hexed is bytes that JSON holds as hex.
type hexed []byte

func (h hexed) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// publish compares cases with their committed file.
func publish(t *testing.T, name string, cases any) {
	t.Helper()
	text, path := encodeJSON(cases), filepath.Join("..", "..", "..", "docs", "vectors", name)
	if *update {
		if err := os.WriteFile(path, text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if committed, err := os.ReadFile(path); err != nil || !bytes.Equal(committed, text) {
		t.Errorf("%s is not what the generator gives (%v). A changed format needs a new version; new cases need -update", path, err)
	}
}

func encodeJSON(v any) []byte { return append(must(json.MarshalIndent(v, "", " ")), '\n') }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var failures = map[string]error{
	"turn":      errTurn,
	"malformed": codec.ErrMalformed, "cluster": verify.ErrCluster, "chain": verify.ErrChain, "root": verify.ErrRoot,
	"header": verify.ErrHeader, "certificate": verify.ErrCertificate, "value": verify.ErrValue,
	"ticket": lock.ErrTicket, "passed-over": lock.ErrPassedOver, "conflict": lock.ErrConflict, "jumped": lock.ErrJumped,
	"call": verify.ErrNotThisCall, "old-set": verify.ErrOldSet, "shard": verify.ErrForeign,
	"file": verify.ErrUnknownSet, "later": cluster.ErrLaterRelease, "unsigned": evidence.ErrUnsigned, "no-cheat": evidence.ErrNoCheat,
}

// failure gives an error the name that docs/formats.md has for it.
func failure(err error) string {
	for name, target := range failures {
		if errors.Is(err, target) {
			return name
		}
	}
	switch {
	case err == nil:
		return ""
	case errors.Is(err, service.ErrUnsigned), errors.Is(err, claim.ErrUnsigned):
		return "unsigned"
	case strings.Contains(err.Error(), "shows nothing"):
		return "empty"
	case strings.Contains(err.Error(), "the cluster does not have"):
		return "stranger"
	}
	return err.Error()
}

func expect(t *testing.T, name string, err error, failed string, got, want any) {
	t.Helper()
	if failure(err) != failed {
		t.Errorf("%s: got the failure %q, want %q", name, failure(err), failed)
	} else if !bytes.Equal(encodeJSON(got), encodeJSON(want)) {
		t.Errorf("%s: got %s, want %s", name, encodeJSON(got), encodeJSON(want))
	}
}
