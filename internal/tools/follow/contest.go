package follow

// This file handles a batch whose signers' times lie far apart. Either the later signer was held up, or the earlier one's
// clock has lost as much in a stall. Only a batch that was sent after the certificate shows which.

// contest is such a batch, with those since the certificate before it. Their dates may yet be widened.
type contest struct {
	first, last uint64
	dates       []span
	others      []int64
	rival       int64  // the later time
	early       clocks // the signers that dated it
}

// contest opens one if the batch that has just been judged calls for it.
func (d *dater) contest(c contest, times clocks) {
	middle, _ := times.middle(d.quorum)
	if c.rival, c.early = min(d.highest(d.signed), middle.latest), (clocks{}); c.rival <= d.last.latest+halfStep {
		return
	}
	for n, t := range d.signed {
		if d.slow[n] == 0 && t <= d.last.latest+near {
			c.early[n] = t
		}
	}
	d.open = append(d.open, c)
}

// decide ends the contests whose certificates the log had before these times were taken, and returns those that the early clocks have lost.
func (d *dater) decide(times clocks) (lost []contest) {
	for ; len(d.open) > 0 && d.open[0].last <= d.settled; d.open = d.open[1:] {
		if c := d.open[0]; d.loses(c.early, times) && d.last.latest >= c.rival-near {
			lost = append(lost, c)
		}
	}
	return lost
}

// loses reports whether one of the early clocks is behind, or none shows that it is not. A witness that is unheard, is held up or has had
// its clock set shows nothing. Times without settings cannot be held to that.
func (d *dater) loses(early, times clocks) bool {
	asked, cleared := false, false
	for n, t := range early {
		now, heard := times[n]
		if was, _ := d.stepped(d.punctual[n], t); heard && now < d.highest(d.logged)-near || !heard && was {
			return true
		}
		_, known := d.stepped(t, t)
		stepped, _ := d.stepped(t, now)
		asked, cleared = asked || known, cleared || heard && !stepped && now <= d.last.latest+halfStep
	}
	return asked && !cleared
}

func (c *contest) widen() {
	for i := range c.dates {
		c.dates[i].latest, c.others[i] = max(c.dates[i].latest, c.rival), max(c.others[i], c.rival)
	}
}

// next dates the stretches that read gives, and holds each back until its contests are over or read fails.
func (d *dater) next(read func() *checked) *checked {
	for n := len(d.held); n == 0 || d.held[n-1].err == nil && len(d.open) > 0 && d.open[0].first <= d.held[0].Settlement.Position.Index; n++ {
		c := read()
		if c.err == nil {
			c.spans, c.others = d.date(c.Stretch)
		}
		d.held = append(d.held, c)
	}
	c := d.held[0]
	d.held[0], d.held = nil, d.held[1:]
	return c
}
