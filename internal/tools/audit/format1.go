package audit

import (
	"cmp"
	"context"
	"errors"

	"github.com/lockledger/lockledger/internal/core/anyformat"
	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// format1 audits the part of an archive that is from before an upgrade.
func (s *auditor) format1(ctx context.Context, archive follow.Archive) error {
	from, ok := archive.(follow.Upgraded)
	if !ok {
		return nil
	}
	err := from.Format1(ctx, s.shard, func(l *format1.Ledger) { s.beginAfter(l.Tip().Index, 0, 0) }, func(b *format1.Replayed) error {
		if fault := follow.Format1Fault(s.file, b.Forged); fault != nil && (s.fault == nil || s.fault.Epoch != fault.Epoch) {
			proof, err := anyformat.CheckEvidence(s.file, b.Proof)
			if err == nil && s.Proven != nil {
				err = s.Proven(ctx, proof)
			}
			s.fault, s.unproven = fault, errors.Join(s.unproven, err)
		}
		s.tally.addFormat1(b)
		s.tally.mu.Lock()
		defer s.tally.mu.Unlock()
		s.run.Last, s.run.To, s.run.Frames = b.Index, instant(b.Time), s.run.Frames+uint64(b.Frames)
		s.run.From, s.checked = cmp.Or(s.run.From, s.run.To), b.Index
		return nil
	})
	if fault := follow.Format1Fault(s.file, err); fault != nil {
		return fault
	}
	return err
}

// addFormat1 books delays that the witnesses' times give, since workers then reported none.
func (t *tally) addFormat1(b *format1.Replayed) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, d := range b.Delays {
		for class, n := range [classes]int64{reads: d.Reads, writes: d.Writes, commits: d.Commits, releases: d.Releases} {
			if l := &t.lines[class]; n > 0 && t.covers(d.Sent) {
				t.count(l, n, d.Sent, d.Provider, d.Dated)
				if t.List != nil && (!d.Dated || d.Provider > t.ReplyTime) {
					t.unlisted += n
				}
				if d.Dated {
					l.witnesses.add(d.Witnesses, n)
				}
			}
		}
	}
	for _, w := range b.Waits {
		l := &t.lines[reads]
		if w.Writes {
			l = &t.lines[writes]
		}
		if t.covers(w.Since) {
			l.queued++
			l.lock.add(w.Took, 1)
		}
	}
}
