package dashboard

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/tools/gather"
)

const (
	piecesShown  = 2
	piecesFolded = 20
)

// piece is a verdict as the page shows it. One from a file has a path, and the cluster file that it was checked with.
type piece struct {
	*evidence.Verdict
	Path    string
	Cluster *cluster.File
}

// pieces lists evidence, newest first.
type pieces struct {
	Shown, Folded []piece
	Kinds         map[evidence.Kind]int
	Unlisted      int
}

func newestFirst(a, b *evidence.Verdict) int {
	return cmp.Or(b.Seen.Compare(a.Seen), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Batch, a.Batch), cmp.Compare(a.ID, b.ID))
}

func (d *dashboard) fetchEvidence(ctx context.Context) ([]*evidence.Verdict, error) {
	held, err := gather.All(ctx, d.member.Newest())
	if err != nil {
		return nil, err
	}
	slices.SortFunc(held.Verdicts, newestFirst)
	return held.Verdicts, nil
}

// listPieces shows the newest pieces and, however many reports have come since, the newest that convict.
func listPieces(verdicts []*evidence.Verdict) pieces {
	p, convictions := pieces{Kinds: map[evidence.Kind]int{}}, 0
	for i, v := range verdicts {
		p.Kinds[v.Kind]++
		if v.Deposes {
			convictions++
		}
		switch {
		case i < piecesShown || v.Deposes && convictions <= piecesShown:
			p.Shown = append(p.Shown, piece{Verdict: v})
		case len(p.Folded) < piecesFolded:
			p.Folded = append(p.Folded, piece{Verdict: v})
		default:
			p.Unlisted++
		}
	}
	return p
}

func download(w http.ResponseWriter, r *http.Request, held []*evidence.Verdict) {
	i := slices.IndexFunc(held, func(v *evidence.Verdict) bool { return v.ID == r.PathValue("id") })
	if i < 0 {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Disposition", "attachment; filename="+held[i].FileName())
	_, _ = w.Write(held[i].Piece)
}
