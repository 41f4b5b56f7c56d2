package wire

import (
	"bytes"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// IsProbe reports whether a request only reads a shard's probe. A client or an agent sends that whatever its caller's
// prefixes are, since only the shard's own answer, which may be a refusal, shows that it serves.
func IsProbe(claims []Claim) bool {
	if len(claims) != 1 || claims[0].Mode != lock.Shared {
		return false
	}
	number, found := bytes.CutPrefix(claims[0].Name, []byte(cluster.ProbePrefix))
	return found && len(bytes.Trim(number, "0123456789")) == 0
}
