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
func CheckGateways(addresses []string) error {
	for i, address := range addresses {
		host, port, _ := net.SplitHostPort(address) // both are empty after an error
		if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 || host == "" {
			return fmt.Errorf("the gateway %q is not HOST:PORT, as in gw1:7410", address)
		}
		if slices.Contains(addresses[:i], address) {
			return fmt.Errorf("the gateway %s is given twice", address)
		}
	}
	return nil
}
