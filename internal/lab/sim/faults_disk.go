package sim

import (
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// diskState is what a run knows of a server's disk, to stay within what the
// protocol assumes: at most f damaged witnesses, and an operator who tells the truth.
type diskState struct {
	backup Backup
	// damaged lasts from an old, empty or corrupted disk until good standing after a start.
	damaged   bool
	corrupted bool // and the process has not read it since
	current   bool // it was in good standing when it stopped
	away      bool // another machine has a marker
	held      int  // faults that keep it down
}

func (r *run) good(n *Node) bool {
	if !n.isWitness() || !n.Up() {
		return false
	}
	for shard := range uint16(r.Shards) {
		if w := n.Witness(shard); w == nil || w.Status().Standing != wire.Good.String() {
			return false
		}
	}
	return true
}

// supervise restarts the nodes that have stopped by themselves, and takes backups.
func (r *run) supervise() {
	for _, n := range r.Servers() {
		d := r.faults.disks[n]
		if d.damaged && !d.corrupted && r.good(n) {
			d.damaged = false
		}
		if r.oneIn(40) && !r.faults.healed {
			d.backup = n.Backup()
		}
		if n.Failure != nil {
			r.start(n)
		}
	}
	r.After(r.between(10*time.Millisecond, 80*time.Millisecond), r.supervise)
}

func (r *run) start(n *Node) {
	d := r.faults.disks[n]
	if n.Up() || d.held > 0 {
		return
	}
	vouch := d.current && !d.damaged && !d.away && r.oneIn(4)
	d.current, d.corrupted = false, false
	if vouch {
		r.counts["operator's word"]++
		n.Vouch()
	} else {
		n.Start()
	}
}

func (r *run) down(n *Node, how func(*Node)) {
	d := r.faults.disks[n]
	if n.Up() {
		d.current = r.good(n)
	}
	how(n)
	d.held++
	r.lasts(func() {
		d.held--
		r.start(n)
	})
}

func (r *run) downAll(nodes []*Node, how func(*Node)) {
	for _, n := range nodes {
		r.down(n, how)
	}
}

// markDamaged marks the disk as damaged, unless f others are.
func (r *run) markDamaged(n *Node) bool {
	for _, set := range r.setsOf(n) {
		others := 0
		for _, w := range set {
			if d := r.faults.disks[w]; w != n && (d.damaged || d.away) {
				others++
			}
		}
		if n.isWitness() && others >= len(set)/2 {
			return false
		}
	}
	r.faults.disks[n].damaged = true
	return true
}

func (r *run) wipe(n *Node) {
	if r.markDamaged(n) {
		r.down(n, pick(r, (*Node).Kill, (*Node).Crash))
		n.Wipe()
	}
}

func (r *run) restore(n *Node) {
	if r.markDamaged(n) {
		r.down(n, pick(r, (*Node).Kill, (*Node).Crash))
		n.Restore(r.faults.disks[n].backup)
	}
}

// move runs a witness on another machine for a while. It comes back to its old
// disk and to a marker that matches it, so only its peers can tell.
func (r *run) move(n *Node) {
	d := r.faults.disks[n]
	if d.away || !r.markDamaged(n) {
		return
	}
	n.Kill()
	disk, markers := n.Backup(), slices.Clone(n.Markers)
	clear(n.Markers)
	d.away = true
	r.start(n)
	r.lasts(func() {
		n.Restore(disk)
		n.Markers, d.away, d.damaged = markers, false, true
		r.start(n)
	})
}

// damage flips a bit. The node may come across it, and is restarted later if not.
// Sometimes the power then fails while it sets the disk aside.
func (r *run) damage(n *Node) {
	disk := n.Disk(uint16(r.rng.IntN(r.Shards)))
	files, err := disk.Mount().List()
	if err != nil || len(files) == 0 {
		return
	}
	if file := pick(r, files...); file.Size > 0 && r.markDamaged(n) {
		disk.Flip(file.Name, r.rng.Int64N(8*file.Size))
		r.faults.disks[n].corrupted = true
		if r.oneIn(3) {
			n.AsideFailsAt = 1 + r.rng.IntN(2*len(files))
		}
		r.lasts(func() {
			n.Kill()
			r.start(n)
		})
	}
}

func (r *run) failDisk(n *Node) {
	disk := n.Disk(uint16(r.rng.IntN(r.Shards)))
	switch r.rng.IntN(3) {
	case 0:
		disk.FailSyncAfter(r.rng.IntN(10))
		r.lasts(func() { disk.FailSyncAfter(-1) })
	case 1:
		disk.SetCapacity(r.rng.Int64N(100 << 10))
		r.lasts(func() { disk.SetCapacity(math.MaxInt64) })
	default:
		// The power goes in the middle of a call to the store.
		disk.DownAfter(r.rng.IntN(20))
		n.powerFails = true
		r.lasts(func() {
			if n.powerFails {
				r.down(n, (*Node).Crash)
			}
		})
	}
}
