package patient

// These take a *lockledger.Client. That package sets them, and does not export them.
var (
	// Session returns the client's id in a shard.
	Session func(client any, shard uint16) string
)
