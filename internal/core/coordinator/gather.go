package coordinator

import "slices"

// gathersOffers reports whether a new leader must still wait for the offers that earlier epochs have left open. Those can be seconds
// apart, and witnesses echo no batch that has a much later one without an earlier. Each offers all of its own before it stores the new-view batch.
func (c *Coordinator) gathersOffers() bool {
	t := c.term
	if t.gathered {
		return false
	}
	stored, heard := 0, 0
	for n := range c.witnesses {
		if c.witnesses[n].Tip.Epoch == t.epoch {
			stored++
		}
		if c.witnesses[n].heard != 0 { // and so its horizon
			heard++
		}
	}
	t.gathered = t.latest != nil && heard >= c.shard.Quorum() || stored >= c.shard.Quorum() && (!c.lacksNamed() || c.now-t.pacer.Last() > offersGather)
	return !t.gathered
}

// lacksNamed reports whether a batch could not yet take some frame that was offered by name.
func (c *Coordinator) lacksNamed() bool {
	for digest := range c.term.names.asked {
		if a := c.intake.byDigest[digest]; a == nil || !a.offered {
			return true
		}
	}
	for _, q := range c.intake.inspections {
		if slices.ContainsFunc(q.frames, func(a *arrival) bool { return a.named }) {
			return true
		}
	}
	return false
}
