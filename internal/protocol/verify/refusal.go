package verify

import (
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says which refusals a proof shows. An answer counts only if all that decides it is in the echo's tag.
// An agent can bring any other about at will, by its choice of verb, memo, home or deadline.

var (
	// endings say how an id's job has ended, which the log tells by comparing memos.
	endings = []wire.Answer{wire.Spent, wire.Refused, wire.Reused, wire.CalledOff, wire.Failed}
	// answersOnDates follow from an id and its date, which every tag has.
	answersOnDates = []wire.Answer{wire.TooOld, wire.Ahead}
	refusals       = []wire.Answer{wire.Denied, wire.TooLarge, wire.Full, wire.Frozen, wire.Forbidden, wire.Expired, wire.NoRoomForID, wire.NeedsDate}
)

func (e *echo) isAboutID(hasMemo bool) bool {
	return slices.Contains(answersOnDates, e.answer) || hasMemo && slices.Contains(endings, e.answer)
}

// refusal returns the answer of a look or a request that has been refused. One about an id comes first, as it does for a direct client.
func (c *Call) refusal(f *cluster.File) wire.Answer {
	allUnused := true
	for i, id := range c.Claims[:wire.IDs(c.Claims)] {
		look := c.some(wire.Look, i)
		e := c.echoOf(f.ShardOf(id.Name), &look)
		if e != nil && e.isAboutID(true) {
			c.About = look.Claims
			return e.answer
		}
		allUnused = allUnused && e != nil && e.answer == wire.Done
	}
	// A try that is busy says that its ids are unused, and the agent could leave out a look that says otherwise.
	mayBeBusy := c.Verb == wire.Try && (allUnused || !wire.BusyShowsLooks.In(f.MaxRules()))
	answer := Unproved
	for _, l := range c.legs {
		switch e := l.echo; {
		case e == nil:
		case e.isAboutID(l.hasMemo):
			claims := c.some(c.Verb, l.claims...).Claims
			c.About = claims[:wire.IDs(claims)]
			return e.answer
		case answer != Unproved:
		case slices.Contains(refusals, e.answer), mayBeBusy && (e.answer == wire.Busy || e.answer == wire.Overloaded), c.InTurn() && e.answer == wire.Busy:
			answer = e.answer
		}
	}
	return answer
}
