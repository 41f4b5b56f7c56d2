package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// This file keeps a command from waiting for what a `run` around it holds.

// heldVariable lists what all enclosing runs hold, as words of a name in hex, a colon and a session.
const heldVariable = "LOCKLEDGER_HELD"

// withID returns the names with that of the record which stands for a --once id, if there is one.
func withID(id *verbatim, names ...string) []string {
	if id == nil {
		return names
	}
	return append(names, wire.OncePrefix+string(*id))
}

func heldWord(name, session string) string { return hex.EncodeToString([]byte(name)) + ":" + session }

// heldWith is heldVariable for the command of a run that holds these names. Each shard's session takes new ids by itself.
func heldWith(sessionOf func(name string) string, names []string) string {
	words := strings.Fields(os.Getenv(heldVariable))
	for _, name := range names {
		words = append(words, heldWord(name, sessionOf(name)))
	}
	return strings.Join(words, " ")
}

// heldAround returns the names in heldVariable.
func heldAround() (names []string) {
	for word := range strings.FieldsSeq(os.Getenv(heldVariable)) {
		encoded, _, _ := strings.Cut(word, ":")
		if name, err := hex.DecodeString(encoded); err == nil {
			names = append(names, string(name))
		}
	}
	return names
}

// enclosed names the first of these that an enclosing run holds.
func enclosed(ctx context.Context, member *cluster.Member, names []string) error {
	held, around := strings.Fields(os.Getenv(heldVariable)), heldAround()
	for _, name := range names {
		if !slices.Contains(around, name) || !stillHeld(ctx, member, name, held) {
			continue
		}
		if id, once := strings.CutPrefix(name, wire.OncePrefix); once {
			return fmt.Errorf("the id %q is held by a `lockledger run` that started this command, so it would wait for ever; give this command an id of its own", id)
		}
		return fmt.Errorf("%q is held by a `lockledger run` that started this command, so it would wait for ever; give run a name of its own", name)
	}
	return nil
}

// stillHeld asks the witnesses until one answers or ctx ends, since the variable may be from another cluster, or have
// outlived its locks. A worker behind gateways may have no route to them, and then goes by the variable.
func stillHeld(ctx context.Context, member *cluster.Member, name string, held []string) bool {
	for ; ; time.Sleep(100 * time.Millisecond) {
		switch locks, err := inspect.Lock(ctx, ask.CatchUp(ctx, member), name); {
		case err == nil:
			return len(locks.Records) > 0 && slices.ContainsFunc(locks.Records[0].Tickets, func(t listing.Ticket) bool {
				return slices.Contains(held, heldWord(name, t.Session))
			})
		case ctx.Err() != nil:
			return false
		case len(profiles.Gateways()) > 0:
			return true
		}
	}
}
