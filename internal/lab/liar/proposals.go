package liar

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The cheats in this file lie between a batch's proposal and its header.

// sendHalves gives a minority of the witnesses some messages, and the majority others. The honest core's batches stop there.
func (d *draft) sendHalves(minority, majority []wire.Message) bool {
	d.cutOff = everyone
	for n := range d.witnesses() {
		messages := majority
		if n < d.witnesses()/2 {
			messages = minority
		}
		for _, m := range messages {
			d.Env.Send(core.Witness(n), m)
		}
	}
	return true
}

// halves signs the draft as it stands.
func (d *draft) halves() (*wire.Proposed, *wire.Completion) {
	return Halves(d.honest.Member, d.sign().batch)
}

func proposeReordered(d *draft) bool {
	if !d.swapFrames() {
		return false
	}
	proposed, _ := d.halves()
	return d.sendHalves([]wire.Message{proposed}, []wire.Message{proposed})
}

func forkProposals(d *draft) bool {
	honest, _ := d.halves()
	if !d.rival() {
		return false
	}
	rival, _ := d.halves()
	return d.sendHalves([]wire.Message{rival}, []wire.Message{honest})
}

func misfitHeader(d *draft) bool {
	proposed, _ := d.halves()
	d.header.FileVersion++
	_, other := d.halves()
	return d.sendHalves([]wire.Message{proposed, other}, []wire.Message{proposed, other})
}

// twoRoots gives the false root to too few witnesses for a finding that deposes.
func twoRoots(d *draft) bool {
	proposed, honest := d.halves()
	header := honest.Header
	header.Root[0]++
	_, other := Halves(d.honest.Member, d.signBatch(header, &d.body))
	return d.sendHalves([]wire.Message{proposed, other}, []wire.Message{proposed, honest})
}
