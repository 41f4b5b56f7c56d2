package compat

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const rulesTwo = "testdata/rules2"

// Transfers between the accounts leave their sum at zero.
var accounts = []string{"account/0", "account/1", "account/2", "account/3", "account/4", "account/5", "account/6", "account/7"}

// historied are the records whose history the released program has printed.
var historied = []string{"alice", held, "expired", "evicted", "revoked", "slow"}

func balance(records map[string]record) (sum int) {
	for _, name := range accounts {
		amount, _ := strconv.Atoi(records[name].value) // an account that was never written has none
		sum += amount
	}
	return sum
}

// String has a line for each shard's tip, each record and each ticket.
func (s stored) String() string {
	var lines []string
	for shard, tip := range s.tips {
		lines = append(lines, fmt.Sprintf("shard %d: batch %d %x, %d pieces of evidence", shard, tip.Index, tip.Hash[:], len(s.evidence[shard])))
	}
	for name, r := range s.records {
		lines = append(lines, fmt.Sprintf("record %q: version %d, %.8x", name, r.version, sha256.Sum256([]byte(r.value))))
	}
	for name, tickets := range s.tickets {
		for _, t := range tickets {
			lines = append(lines, fmt.Sprintf("ticket %q: %d, mode %d, held %v, %x", name, t.Number, uint8(t.Mode), t.Held, t.Session[:]))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}
