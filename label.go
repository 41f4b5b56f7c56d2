package lockledger

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// MaxLabel is the most bytes in a label.
const MaxLabel = cluster.MaxLabel

// WithLabel sets the text that `lockledger locks` and the dashboard show beside the client's locks. By default
// that is its host, program and process id. A label proves nothing, and the provider can read it. An empty one shows nothing.
func WithLabel(label string) Option { return func(c *Client) { c.member.Badge.Label = label } }

// defaultLabel looks like web-3/settle[4121].
func defaultLabel() string {
	host, _ := os.Hostname()
	program, _ := os.Executable()
	where, pid := host+"/"+filepath.Base(program), fmt.Sprintf("[%d]", os.Getpid())
	return strings.ToValidUTF8(where[:min(len(where), MaxLabel-len(pid))], "") + pid
}
