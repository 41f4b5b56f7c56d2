package coordinator

import "github.com/lockledger/lockledger/internal/protocol/wire"

// outOfReach reports whether a witness is so far behind that it would drop the next batch. Sending
// that would only take its link from the log or the checkpoint that it is fetching.
func (c *Coordinator) outOfReach(n int) bool {
	w, tip := &c.witnesses[n], c.Ledger.Tip()
	opensEpoch := tip.Epoch < c.promised // a witness keeps that batch, however far ahead
	return w.heard != 0 && !opensEpoch && w.Tip.Index+wire.MaxUnsettled < tip.Index
}

// stuck reports whether a witness has saved nothing between its last statuses, though it lacked a certified batch at the first of them.
func (c *Coordinator) stuck(n int) bool { return c.witnesses[n].stood >= 2 }

// receiveStatus keeps a witness's news, and counts how many statuses in a row have shown its log standing behind the certificates.
func (c *Coordinator) receiveStatus(n int, m *wire.Status) {
	w := &c.witnesses[n]
	if w.stood++; m.Tip != w.Tip || m.Tip.Index >= c.Ledger.Settled().Index {
		w.stood = 0
	}
	w.Status, w.heard = *m, c.env.Now()
	c.learnPromise(m.Promise)
}
