package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// The proof is larger than any message, in either direction.
//
// No other test runs meanwhile. The race detector's check of a copy this large cannot be interrupted, and
// a collection that waits for it stops every goroutine that allocates, for longer than a short lease.
func TestTheLargestProofReachesAWitnessAndIsExported(t *testing.T) {
	lengthy.Test(t)
	ctx := deadline(t)
	cl, err := local.Start(ctx, t.TempDir(), local.Options{Witnesses: 3, Binary: binary})
	must(t, err)
	defer cl.Close()
	cheat, err := profiles.LoadMember(cl.Coordinators[0].Dir())
	must(t, err)
	worker, err := profiles.LoadMember(cl.Profile())
	must(t, err)
	d := &wire.Delivery{Header: wire.Header{Leader: cheat.Credential.Key}, Parts: [][]byte{nil}}
	d.Parts[0] = make([]byte, wire.MaxMessage-len(wire.Append(nil, d)))
	wire.SignDeliveries(cheat.File.ID, cheat.Key, []*wire.Delivery{d})
	proof, err := evidence.Make(cheat.File, &evidence.BadDelivery{Delivery: *d})
	must(t, err)

	conn, err := shell.Dial(ctx, worker, 0, core.Witness(0))
	must(t, err)
	defer conn.Close()
	must(t, conn.Send(wire.Hand(proof.Piece, (&wire.Evidence{Piece: proof.Piece}).Hash())))
	for settled := false; !settled; {
		m, err := conn.Receive(ctx)
		must(t, err)
		if fetch, ok := m.(*wire.FetchPortion); ok {
			must(t, conn.Send(fetch.From(proof.Piece)))
		}
		_, settled = m.(*wire.Custody)
	}

	var exported []struct{ Path string }
	eventually(ctx, t, "the export", func() bool {
		stdout, _, _ := command(ctx, t, "evidence", "export", "--json", "--profile", cl.Profile(), "--out", t.TempDir(), proof.ID)
		return json.Unmarshal([]byte(stdout), &exported) == nil && len(exported) == 1
	})
	piece, err := os.ReadFile(exported[0].Path)
	if must(t, err); !bytes.Equal(piece, proof.Piece) {
		t.Errorf("%d bytes are exported, of %d", len(piece), len(proof.Piece))
	}
}
