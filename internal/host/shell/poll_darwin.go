package shell

// poller gives each link a goroutine, since macOS runs only trial clusters.
type poller struct{}

func newPoller(*Loop) (*poller, error) { return new(poller), nil }

func (*poller) add(k *link)  { k.loop.shell.goroutines.Go(func() { k.read(false) }) }
func (*poller) remove(*link) {}

// Nor are a witness's links swept.
type (
	sweeper  struct{}
	sweeping struct{}
)

func (k *link) bringOwn(lot []letter, _ bool) { k.loop.bring(lot) }
