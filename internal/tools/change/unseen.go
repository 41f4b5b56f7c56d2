package change

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds the clients that may still run an earlier release, though they have no link. Only the owner knows all keys, so it lists them for the operator.

// RollName is that list's file, beside an order that raises the rules. Each line has a key, and then any words.
const RollName = "clients.txt"

// Enrolled is one line of it.
type Enrolled struct {
	Key sig.PublicKey `json:"key"`
	Who string        `json:"who"`
	// UnnamedAgent is set by FindUnseen for a key that has been seen, but last as that of an agent without an agent's name.
	UnnamedAgent bool `json:"unnamed_agent,omitempty"`
}

// SaveRoll writes such a list.
func SaveRoll(path string, roll []Enrolled) error {
	var text []byte
	for _, e := range roll {
		text = fmt.Appendf(text, "%v %s\n", e.Key, e.Who)
	}
	return durable.WriteFile(path, text, 0o644)
}

// LoadRoll reads one.
func LoadRoll(path string) (roll []Enrolled, _ error) {
	text, err := os.ReadFile(path)
	for n, line := range strings.Split(string(text), "\n") {
		if words := strings.Fields(line); len(words) > 0 {
			e := Enrolled{Who: strings.Join(words[1:], " ")}
			if err := e.Key.UnmarshalText([]byte(words[0])); err != nil {
				return nil, fmt.Errorf("%s, line %d: %w", path, n+1, err)
			}
			roll = append(roll, e)
		}
	}
	return roll, err
}

// FindUnseen sets Unseen to the keys of a roll that no witness has seen, or heard of, with a program that knows some rules.
// It adds those of unnamed agents, which may be stopped just now.
func (m *Members) FindUnseen(ctx context.Context, member *cluster.Member, rules uint16, roll []Enrolled) {
	for some := range slices.Chunk(roll, core.MaxLot) {
		lot, left := core.Lot{Rules: rules}, slices.Clone(some)
		var unnamed []sig.PublicKey
		for _, e := range some {
			lot.Keys = append(lot.Keys, e.Key)
		}
		question, _ := json.Marshal(lot) // it has only plain fields
		for _, a := range askAll(ctx, member.Newest(), len(m.file.Shards), wire.Query{Topic: core.UnsightedTopic, Argument: question}, cluster.Witness) {
			if a.err == nil {
				left = slices.DeleteFunc(left, func(e Enrolled) bool { return !slices.Contains(a.unseen.Keys, e.Key) })
				unnamed = append(unnamed, a.unseen.UnnamedAgents...)
			}
		}
		m.Unseen = append(m.Unseen, left...)
		for _, e := range some {
			if e.UnnamedAgent = wire.NamedAgents.In(rules) && slices.Contains(unnamed, e.Key); e.UnnamedAgent {
				m.Unseen = append(m.Unseen, e)
			}
		}
	}
}
