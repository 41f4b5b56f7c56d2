package patient

// These take a *lockledger.Client. That package sets them, and does not export them.
var (
	// Answered reports whether a shard has certified anything that the client sent.
	Answered func(client any, shard uint16) bool
	// Session returns the client's id in a shard.
	Session func(client any, shard uint16) string
)
