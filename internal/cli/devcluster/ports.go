package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// PortsPerCompany is the length of a company's range of ports.
const PortsPerCompany = 10

// Offsets within a company's range.
const (
	clientPortOffset = iota
	peerPortOffset
	issuerPortOffset
	metricsPortOffset
	issuerMetricsPortOffset // Further issuers follow, with two ports each.
	// A Cluster listens on this port while it is open, which keeps every other Cluster, in any
	// process, out of the range even while the company's processes are down.
	reservationPortOffset = PortsPerCompany - 1
)

const (
	firstSearchedPort  = 20000
	maxSearchAttempts  = 100
	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
	maxPort            = 65535
)

// ErrPortInUse reports that another process listens within a cluster's range of ports.
var ErrPortInUse = errors.New("port is in use")

type portReservation struct {
	basePort  int
	listeners []net.Listener
}

func formatAddress(host string, basePort, index, offset int) string {
	return net.JoinHostPort(host, strconv.Itoa(basePort+index*PortsPerCompany+offset))
}

// reservePorts reserves the range at basePort, or any free range if basePort is 0.
func reservePorts(basePort, companyCount int) (reservation *portReservation, err error) {
	if basePort != 0 {
		return reserveRange(basePort, companyCount)
	}
	firstPort, endPort := getSearchedPorts()
	rangeCount := (endPort-firstPort)/PortsPerCompany - companyCount
	for range maxSearchAttempts {
		if reservation, err = reserveRange(firstPort+rand.IntN(rangeCount)*PortsPerCompany, companyCount); err == nil {
			return reservation, nil
		}
	}
	return nil, fmt.Errorf("no free range of ports in %d attempts: %w", maxSearchAttempts, err)
}

// getSearchedPorts avoids the ephemeral ports, which the kernel assigns to outgoing connections.
func getSearchedPorts() (firstPort, endPort int) {
	const minPortCount = 10_000
	firstEphemeral, lastEphemeral := 32768, maxPort // The defaults of Linux and macOS lie within these.
	if content, err := os.ReadFile(ephemeralRangePath); err == nil {
		_, _ = fmt.Sscan(string(content), &firstEphemeral, &lastEphemeral)
	}
	if firstEphemeral < firstSearchedPort+minPortCount && lastEphemeral < maxPort-minPortCount {
		return (lastEphemeral/PortsPerCompany + 1) * PortsPerCompany, maxPort
	}
	return firstSearchedPort, max(firstEphemeral, firstSearchedPort+minPortCount)
}

func reserveRange(basePort, companyCount int) (*portReservation, error) {
	reservation := &portReservation{basePort: basePort}
	for index := range companyCount {
		// The reservation comes first, so that a probe never occupies a port of another Cluster.
		for offset := reservationPortOffset; offset >= 0; offset-- {
			listener, err := net.Listen("tcp", formatAddress(loopbackHost, basePort, index, offset))
			if err != nil {
				reservation.release()
				return nil, fmt.Errorf("%w: base_port=%d: %w", ErrPortInUse, basePort, err)
			}
			if offset == reservationPortOffset {
				reservation.listeners = append(reservation.listeners, listener)
			} else {
				_ = listener.Close()
			}
		}
	}
	return reservation, nil
}

func (r *portReservation) release() {
	for _, listener := range r.listeners {
		_ = listener.Close()
	}
	r.listeners = nil
}

// ReserveFreePorts keeps every Cluster out of a free range for nodeCount servers until release is called.
// Server i can use the four ports from basePort+i*PortsPerCompany.
func ReserveFreePorts(nodeCount int) (basePort int, release func(), err error) {
	reservation, err := reservePorts(0, nodeCount)
	if err != nil {
		return 0, nil, err
	}
	return reservation.basePort, reservation.release, nil
}

// FindFreeBasePort returns the base of a range that is free now, for a cluster that another process
// will open. A caller of Open leaves Options.BasePort at 0 instead, which has no race.
func FindFreeBasePort(replicaCount int) (int, error) {
	if err := checkReplicaCount(replicaCount); err != nil {
		return 0, err
	}
	reservation, err := reservePorts(0, replicaCount)
	if err != nil {
		return 0, err
	}
	reservation.release()
	return reservation.basePort, nil
}
