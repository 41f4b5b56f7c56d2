package members

import "github.com/lockledger/lockledger/internal/protocol/cluster"

// Working returns the newest file whose set is known to have certified a batch. It must be called in the core's turn.
func (c *Core) Working() *cluster.File {
	if c.Established() {
		return c.file
	}
	return c.file.At(c.stop().Epoch)
}

// Fence returns the file that should replace the one beside a node's key, or nil (rule 9).
// It is given what Working says in each of the node's shards. The node never again takes part in a set before that file's.
func Fence(own *cluster.File, working []*cluster.File) *cluster.File {
	least := working[0]
	for _, f := range working {
		if f.Set() < least.Set() {
			least = f
		}
	}
	if least.Set() == 0 || own.Includes(least) {
		return nil
	}
	return least
}
