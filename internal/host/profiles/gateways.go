package profiles

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
)

// GatewaysVariable names the environment variable that gives clients their gateways.
const GatewaysVariable = "LOCKLEDGER_GATEWAYS"

// Gateways returns the addresses in the environment, unchecked.
func Gateways() []string { return SplitGateways(os.Getenv(GatewaysVariable)) }

// SplitGateways returns the addresses in a list that has commas between them.
func SplitGateways(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }

// CheckGateways refuses an address that is malformed. It also refuses one that is repeated, which would be its own spare.
func CheckGateways(addresses []string) error { return checkAddresses(addresses, "gateway", "gw1:7410") }

// AgentsVariable names the environment variable that gives Go programs their agents.
const AgentsVariable = "LOCKLEDGER_AGENTS"

// Agents returns the addresses in the environment, unchecked.
func Agents() []string { return SplitGateways(os.Getenv(AgentsVariable)) }

// Distinct returns each address once, in the order given.
func Distinct(addresses []string) (distinct []string) {
	for _, address := range addresses {
		if !slices.Contains(distinct, address) {
			distinct = append(distinct, address)
		}
	}
	return distinct
}

// CheckAgents is CheckGateways for agents.
func CheckAgents(addresses []string) error { return checkAddresses(addresses, "agent", "a1:7430") }

func checkAddresses(addresses []string, of, example string) error {
	for i, address := range addresses {
		host, port, _ := net.SplitHostPort(address) // both are empty after an error
		if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 || host == "" {
			return fmt.Errorf("the %s %q is not HOST:PORT, as in %s", of, address, example)
		}
		if slices.Contains(addresses[:i], address) {
			return fmt.Errorf("the %s %s is given twice", of, address)
		}
	}
	return nil
}

// BooksVariable names the environment's address of an archive that serves its book.
const BooksVariable = "LOCKLEDGER_BOOKS"

// CheckBooks takes an empty address for none.
func CheckBooks(address string) error {
	if address == "" {
		return nil
	}
	return checkAddresses([]string{address}, "book", "archive:7420")
}
