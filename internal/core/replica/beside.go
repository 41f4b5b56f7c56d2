package replica

import "github.com/lockledger/lockledger/internal/core"

// Under load the ledger is applying a batch most of the time. It does so beside
// the core, which meanwhile moves the batches before and after through their
// other stages. All that needs more of the ledger than its chain waits.

// Beside runs work, which applies a batch, beside the core. If done ends that batch's Run, it is
// followed by all that has waited. An owner that ends the Run later must then call Resume.
func (r *Replica) Beside(work, done func()) {
	r.env.Compute(work, func() {
		done()
		r.Resume()
	})
}

// Resume runs what has waited for the ledger, for as long as that is idle.
func (r *Replica) Resume() {
	for len(r.waiting) > 0 && !r.Ledger.Busy() {
		f := r.waiting[0]
		r.waiting[0], r.waiting = nil, r.waiting[1:]
		f()
	}
}

// WhenIdle calls f as soon as the ledger is not busy, which may be now.
func (r *Replica) WhenIdle(f func()) {
	if r.Ledger.Busy() {
		r.waiting = append(r.waiting, f)
	} else {
		f()
	}
}

// patient is an Env whose work is done only when the ledger is idle.
type patient struct {
	core.Env
	r *Replica
}

func (p patient) Go(work, done func()) { p.Env.Go(work, func() { p.r.WhenIdle(done) }) }

// prompt is the Env whose work is done at once.
func (r *Replica) prompt() core.Env {
	p, _ := r.env.(patient) // as Attach has made it
	return p.Env
}
