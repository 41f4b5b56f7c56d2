package lockledger

func (c *Client) TrialState() string {
	s, done := c.shard(0), make(chan string)
	s.loop.Do(func() { done <- s.session.TrialState() })
	return <-done
}
