package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// A restore to a cut takes back later writes with their ids, so those jobs may run again. A job that ended with
// no write has nothing to take back, and its caller has been told that it will never run. This file keeps such jobs stopped.

// stopped has those jobs, by the names of their ids.
type stopped map[string]stop

type stop struct {
	memo   wire.Memo
	issued int64
}

// findStopped replays the logs from a backup for as far as they can be read, since damage beyond a cut must not prevent a restore to it.
func findStopped(ctx context.Context, file *cluster.File, ledgers []*ledger.Ledger, logs follow.Logs) (stopped, error) {
	found := stopped{}
	for shard, l := range ledgers {
		source, err := logs(uint16(shard), l.Tip().Index)
		if err != nil {
			return nil, err
		}
		open := map[string]int64{} // the dates of the ids that have tickets
		for r := range l.Locked {
			if wire.IsOnce(r.Name) {
				open[string(r.Name)] = 0
			}
		}
		replay := follow.NewReplay(ctx, file, uint16(shard), l, source)
		for step, err := replay.Step(); err == nil; step, err = replay.Step() {
			found.noteRequests(step, open)
			found.noteEndings(step.Ledger, open)
		}
		replay.Close()
	}
	return found, context.Cause(ctx)
}

// noteRequests adds the ids that a batch asks for to open, and stops those that it calls too old.
func (s stopped) noteRequests(step *follow.Step, open map[string]int64) {
	var op wire.Op
	for _, f := range step.Result.Frames {
		_ = op.ReadEach(f.Ops, func() bool { // nonsense was never run
			for i, terms := range op.Terms {
				id := string(op.Claims[i].Name)
				if issued, asked := open[id]; !asked || issued != 0 && (terms.Issued == 0 || terms.Issued > issued) {
					open[id] = terms.Issued // of several, the one that is kept longest
				}
				if terms.Issued != 0 && terms.Issued <= step.Ledger.Horizon() && toldTooOld(step.Result, f.Session, op.Number) {
					s[id] = stop{wire.Unclear, terms.Issued}
				}
			}
			return true
		})
	}
}

func toldTooOld(r *ledger.Result, session wire.SessionID, op uint64) bool {
	i, answered := slices.BinarySearchFunc(r.Parts, session, func(p ledger.Part, id wire.SessionID) int { return p.Session.Compare(id) })
	if !answered || r.Parts[i].Dropped {
		return false
	}
	unacked := r.Parts[i].Unacked
	part, err := wire.ParsePart(unacked[len(unacked)-1].Bytes())
	if err != nil {
		return false
	}
	for _, it := range part.All {
		if it.Op == op && it.Answer == wire.TooOld {
			return true
		}
	}
	return false
}

// noteEndings takes out of open the ids that are spent, or have no ticket left.
func (s stopped) noteEndings(l *ledger.Ledger, open map[string]int64) {
	for id, issued := range open {
		memo, spent := l.Memo([]byte(id))
		_, held := l.Record([]byte(id))
		switch hadRecords := memo != wire.NewMemo(nil, nil).Done(); {
		case spent && memo.Ending() == wire.JobDone && hadRecords:
			delete(s, id)
		case spent && s[id].memo != memo: // a repeat may give another date
			s[id] = stop{memo, issued}
		case held && !spent:
			continue
		}
		delete(open, id)
	}
}

// addTo gives a backup the ids that its cut lacks. They go into its sum, so that every site must find the same.
func (s stopped) addTo(b *Backup, cut *follow.Cut) {
	var ids []ledger.Kept
	summed := codec.Writer(nil)
	for _, id := range slices.Sorted(maps.Keys(s)) {
		name, stop := []byte(id), s[id]
		if _, spent := cut.Ledgers[b.File.ShardOf(name)].Memo(name); !spent && (stop.issued == 0 || stop.issued > b.horizon) {
			ids = append(ids, ledger.KeptID(name, stop.memo, stop.issued))
			summed.Bytes(&name)
			summed.Fixed(stop.memo[:])
			codec.U64(&summed, &stop.issued)
		}
	}
	if len(ids) == 0 {
		return
	}
	b.Sum, b.OnceIDs = sig.Digest("lockledger/2/restore-stopped", b.Sum, summed.Rest()), b.OnceIDs+len(ids)
	ofCut := b.Each
	b.Each = func(f func(*ledger.Kept)) error {
		for i := range ids {
			f(&ids[i])
		}
		return ofCut(f)
	}
}
