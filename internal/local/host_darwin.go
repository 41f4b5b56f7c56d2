package local

// macOS has a single loopback address, unless an administrator adds more.
func newHost() string { return "127.0.0.1" }
