package shell

// poller gives each link a goroutine, since macOS runs only trial clusters.
type poller struct{}

func newPoller(*Loop) (*poller, error) { return new(poller), nil }

func (*poller) add(k *link)  { k.loop.shell.goroutines.Go(func() { k.read(false) }) }
func (*poller) remove(*link) {}
