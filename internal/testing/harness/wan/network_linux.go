package wan

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// coresPerForwarder sizes the emulator: one forwarder carries the packets that this many cores of endpoints cause.
const coresPerForwarder = 4

// Network connects its nodes. It is safe for concurrent use.
type Network struct {
	nodes      []*node
	paths      atomic.Pointer[[][]Path]
	start      time.Time
	isClosed   atomic.Bool
	forwarders []*forwarder
	group      errgroup.Group
}

// Start creates a network with the conditions paths[source][destination]. Node 0 is this process's own
// namespace, which must be empty, so that no packet can leave the emulated network.
func Start(paths [][]Path, seed uint64) (*Network, error) {
	if addresses, err := net.InterfaceAddrs(); err != nil || len(addresses) > 0 {
		return nil, errors.Join(errors.New("the emulator must start in a network namespace without addresses"), err)
	}
	network := &Network{start: time.Now()}
	network.SetPaths(paths)
	forwarderCount := (runtime.GOMAXPROCS(0) + coresPerForwarder - 1) / coresPerForwarder
	for index := range paths {
		created := &node{}
		network.nodes = append(network.nodes, created)
		err := runOnOwnThread(func() error {
			if index > 0 {
				if err := EnterNewNamespace(); err != nil {
					return err
				}
			}
			return created.createDevice(index, forwarderCount)
		})
		if err != nil {
			return nil, errors.Join(err, network.Close())
		}
	}
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + forwarderCount)
	for queue := range forwarderCount {
		started := newForwarder(network, queue, seed)
		network.forwarders = append(network.forwarders, started)
		network.group.Go(func() error { return runOnOwnThread(started.forwardPackets) })
	}
	return network, nil
}

// SetPaths replaces the conditions for packets that are sent from now on. The caller must not modify paths later.
func (n *Network) SetPaths(paths [][]Path) { n.paths.Store(&paths) }

// EnterNode moves the calling thread, which must stay locked, into a node. Processes that it starts run there.
func (n *Network) EnterNode(node int) error {
	if err := unix.Setns(int(n.nodes[node].namespace.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter the network namespace of node %d: %w", node, err)
	}
	return nil
}

// DialFromNode opens a TCP connection from a node to address, whose host must be an IP address.
func (n *Network) DialFromNode(ctx context.Context, node int, address string) (connection net.Conn, err error) {
	err = n.runInNode(node, func() (err error) {
		connection, err = (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return err
	})
	return connection, err
}

func (n *Network) runInNode(node int, run func() error) error {
	return runOnOwnThread(func() error {
		if err := n.EnterNode(node); err != nil {
			return err
		}
		return run()
	})
}

// CountDeliveredPackets returns the total since Start.
func (n *Network) CountDeliveredPackets() (packetCount int64) {
	for _, next := range n.forwarders {
		packetCount += next.deliveredCount.Load()
	}
	return packetCount
}

// ReadStatistics returns the totals since Start.
func (n *Network) ReadStatistics() (total Statistics, err error) {
	total.DeliveredCount = n.CountDeliveredPackets()
	for _, next := range n.forwarders {
		total.LostCount += next.dropCounts[lost].Load()
		total.QueueDropCount += next.dropCounts[queueFull].Load()
		total.LateCount += next.lateCount.Load()
		total.OverflowCount += next.writeErrorCount.Load()
	}
	for node := range n.nodes {
		err = errors.Join(err, n.runInNode(node, func() error {
			thread, err := procfs.NewProc(unix.Gettid())
			if err != nil {
				return err
			}
			devices, err := thread.NetDev()
			total.OverflowCount += int64(devices[deviceName].TxDropped)
			return err
		}))
	}
	return total, err
}

// Close stops forwarding and releases the namespaces.
func (n *Network) Close() error {
	n.isClosed.Store(true)
	err := n.group.Wait()
	var closes sync.WaitGroup // Removing a device waits for the kernel's grace periods.
	for _, next := range n.nodes {
		closes.Go(next.closeDescriptors)
	}
	closes.Wait()
	return err
}
