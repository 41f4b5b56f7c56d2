package lockledger

import "time"

// Event is a step of a grant's life that has ended.
type Event struct {
	// Step is "acquire", for the wait of any call that takes locks, Get too; "hold", from the
	// grant until Commit or Release is called; "commit"; "release"; or "apply".
	Step string
	Took time.Duration
	Err  error // as the caller gets it
}

// WithObserver has the client call observe with each event, for metrics or traces.
// The calls come from the goroutines that use the client, so they must be quick.
func WithObserver(observe func(Event)) Option { return func(c *Client) { c.observe = observe } }

var processBegan = time.Now()

// stopwatch times the steps. A session's clock would take two system calls for each reading, which was a fifth of an agent's work.
func stopwatch() time.Duration { return time.Since(processBegan) }

// begin is the time at which a step begins, if anybody observes it.
func (c *Client) begin() time.Duration {
	if c.observe == nil {
		return 0
	}
	return stopwatch()
}

// observed reports a step that began then, and returns its error.
func (c *Client) observed(step string, began time.Duration, err error) error {
	if c.observe != nil {
		c.observe(Event{step, stopwatch() - began, err})
	}
	return err
}

// observedGrant is observed for a new grant. If the observer panics, the caller never gets the grant, so the locks go back.
func (g *Grant) observedGrant(took time.Duration) {
	returned := false
	defer func() {
		if !returned {
			g.drop()
		}
	}()
	g.client.observe(Event{Step: "acquire", Took: took})
	returned = true
}

// observedEnd reports a hold and the step that has ended it. Both come after that step, so that a panic leaves no lock held.
func (g *Grant) observedEnd(step string, began time.Duration, err error) error {
	if c := g.client; c.observe != nil {
		took := stopwatch() - began
		c.observe(Event{Step: "hold", Took: began - g.hold.observed})
		c.observe(Event{step, took, err})
	}
	return err
}
