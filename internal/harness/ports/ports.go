// Package ports reserves TCP ports on the loopback address for child processes.
//
// A port is unbound before its node has started and while the node is down, so a
// concurrent run could choose it too. A reservation is therefore a UDP socket with the
// same number, which does not obstruct TCP and ends with this process.
// sdk/client/test/support/ports.ts follows the same convention.
package ports

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
)

const (
	// Below the ephemeral range, no outgoing connection can occupy a port.
	minPort, maxPort = 10_000, 32_000
	maxAttemptCount  = 1000
)

// reservations keeps the sockets from being closed by the garbage collector.
var reservations sync.Map

// Reserve returns the first of portCount consecutive ports that nothing listens on.
// They stay reserved until this process exits.
func Reserve(portCount int) (firstPort int, err error) {
	for range maxAttemptCount {
		firstPort = minPort + rand.IntN(max(maxPort-minPort-portCount, 1))
		if err = reserveRange(firstPort, portCount); err == nil {
			return firstPort, nil
		}
	}
	return 0, fmt.Errorf("reserve %d ports from %d to %d: %w", portCount, minPort, maxPort, err)
}

// ReserveAddresses is Reserve with results of the form HOST:PORT.
func ReserveAddresses(addressCount int) ([]string, error) {
	firstPort, err := Reserve(addressCount)
	if err != nil {
		return nil, err
	}
	addresses := make([]string, addressCount)
	for index := range addresses {
		addresses[index] = formatAddress(firstPort + index)
	}
	return addresses, nil
}

func reserveRange(firstPort, portCount int) (err error) {
	var sockets []io.Closer
	defer func() {
		for _, socket := range sockets {
			if err == nil {
				reservations.Store(socket, nil)
			} else {
				socket.Close()
			}
		}
	}()
	for port := firstPort; port < firstPort+portCount; port++ {
		socket, err := net.ListenPacket("udp", formatAddress(port))
		if err != nil {
			return err
		}
		sockets = append(sockets, socket)
		if err := checkUnused(port); err != nil {
			return err
		}
	}
	return nil
}

func checkUnused(port int) error {
	listener, err := net.Listen("tcp", formatAddress(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

func formatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }
