package patient

// Answered reports whether a shard has certified anything that a *lockledger.Client sent. That package sets it, and does not export it.
var Answered func(client any, shard uint16) bool
