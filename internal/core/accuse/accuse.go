// Package accuse finds evidence against coordinators in what a witness sees: forks among
// headers and proposals, and batches that fail a check. It hands each piece to custody, and cannot touch the vote.
package accuse

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// View is what an Accuser can see of its witness.
type View interface {
	Promise() wire.Epoch
	// Leader is that of the promised epoch. Until it has Opened, it is only the one that the view change names.
	Leader() sig.PublicKey
	Opened() bool
	// Base is the index that the epoch's next batches build on.
	Base() uint64
	// SavedIndex is how far the log on the disk is known to be good.
	SavedIndex() uint64
}

// Log is the part of a [core.Store] that reads batches.
type Log interface {
	Read(from uint64, maxBytes int) ([][]byte, error)
}

// Custody keeps what is found. See [custody.Keeper].
type Custody interface {
	Keep(*evidence.Verdict)
	Testified(accusation evidence.Accusation, witness int) bool
	Beside(from core.Peer, work, done func())
	Headers() (headers []wire.Header, led int)
	SaveHeaders(headers []wire.Header, led int, done func())
}

// Config says whose Accuser it is.
type Config struct {
	*cluster.Member
	Shard   uint16
	Witness int
	Log     Log
	Custody Custody
	// MaxAhead is how many batches beyond its base the witness takes.
	MaxAhead uint64
}

// Accuser runs in its witness's turn.
type Accuser struct {
	Config
	view View
	env  core.Env

	chain headers // the log near its tip, and the batches that are to follow
	loose *loose  // those that workers have shown, and those of epochs that have ended
	// proposals is a ring of those that are to follow the log in the promised epoch, or lately were.
	proposals []*seenProposal
	// forked is the last term in which a fork was proved. Further rivals would only cost time.
	forked term
	looks  []looks // by coordinator
	saving saving
}

// New returns an Accuser that has seen only the headers that custody has saved.
func New(cfg Config, view View) *Accuser {
	ring := 4 * cfg.MaxAhead
	a := &Accuser{
		Config: cfg, view: view, looks: make([]looks, len(cfg.File.Coordinators)), proposals: make([]*seenProposal, ring),
		chain: headers{slots: make([]*seenHeader, ring)}, loose: &loose{share: min(termsEach, maxTerms/2/len(cfg.File.Coordinators))},
	}
	saved, led := cfg.Custody.Headers()
	a.loose.restore(cfg.File.ID, saved, led, view.Promise())
	a.saving.promise = view.Promise()
	return a
}

// Attach gives the Accuser its place in a running witness.
func (a *Accuser) Attach(env core.Env) { a.env = env }

// testify signs a finding, once for each accusation. It signs none about an epoch that has not
// begun, since a coordinator can make up any number of those.
func (a *Accuser) testify(charge evidence.Charge, h *wire.Header) {
	accusation := evidence.Against(h, charge)
	if accusation.Epoch > a.view.Promise() || a.Custody.Testified(accusation, a.Witness) {
		return
	}
	var particulars evidence.Particulars
	particulars.Cite(a.File, accusation, *h)
	if v, err := evidence.Make(a.File, evidence.Testify(a.Member, accusation, particulars)); err == nil {
		a.Custody.Keep(v)
	}
}
