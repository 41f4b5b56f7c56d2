package local

const (
	// GatewaysName is the file in a cluster's directory that lists its gateways' addresses, with commas between.
	GatewaysName = "gateways"
	// MaxGateways is the most that a local cluster runs.
	MaxGateways = 64
)

// GatewayAddresses lists where the gateways listen.
func (c *Cluster) GatewayAddresses() []string { return addressesOf(c.Gateways) }
