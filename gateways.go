package lockledger

import (
	"fmt"
	"slices"
)

// WithGateways has the client reach the cluster through gateways, each given as HOST:PORT. Without this option, the client
// takes them from LOCKLEDGER_GATEWAYS, with commas between. With no address, it connects directly whatever that variable or LOCKLEDGER_AGENTS says.
//
// The client picks one gateway and a spare, and moves when one dies or stalls. It still signs its own requests and checks
// its own grants. While no gateway answers, it goes to the cluster directly. docs/gateways.md says when to use them.
func WithGateways(addresses ...string) Option {
	return func(c *Client) { c.gateways, c.wayGiven = slices.Clone(addresses), true }
}

// blameGateways adds what is wrong with the gateways to the reason why the cluster is out of reach.
func (c *Client) blameGateways(why error) error {
	if err := c.shell.GatewayError(); err != nil {
		return fmt.Errorf("no gateway answers (%s), and nor does the cluster itself: %w", err.Error(), why)
	}
	return why
}
