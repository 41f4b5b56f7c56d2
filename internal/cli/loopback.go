package cli

import (
	"fmt"
	"net"
)

// listenOnLoopback is for servers without TLS, whose traffic must stay on the machine.
func listenOnLoopback(address string) (net.Listener, error) {
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if !at.IP.IsLoopback() {
		return nil, fmt.Errorf("--listen: %s is not on loopback, and the traffic has no TLS. Use 127.0.0.1:%d, and a tunnel from other machines", address, at.Port)
	}
	return net.ListenTCP("tcp", at)
}
