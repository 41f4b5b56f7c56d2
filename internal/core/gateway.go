package core

// Via is the role of a gateway as its workers see it. N is its position among the addresses that the worker
// was given, and a message from it comes with its Key. To a node, a gateway is a client.
const Via = Abroad + 1

// Gateway returns the peer for a worker's nth gateway.
func Gateway(n int) Peer { return Peer{Role: Via, N: n} }
