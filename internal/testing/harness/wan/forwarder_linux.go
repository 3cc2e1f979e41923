package wan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tickDuration is the sleep between passes. Waking for each packet would cost more than forwarding it.
	tickDuration = 150 * time.Microsecond
	// idleTimeout bounds the time in which an idle forwarder notices Close.
	idleTimeout = 50 * time.Millisecond
	// maxBatchLength bounds the packets of one node in one pass, so that a bulk transfer does not delay other nodes.
	maxBatchLength = 64
	// forwarderNiceness lets forwarders preempt the endpoints, whose load does not slow a real network either.
	forwarderNiceness = -15
)

type packet struct {
	next        *packet
	arrivalTime time.Duration
	length      int
	content     [deviceMTU]byte
}

// packetQueue holds the packets in transit on one path, in the order in which they were sent.
type packetQueue struct{ head, tail *packet }

// forwarder serves one queue of every node's device on one thread.
type forwarder struct {
	network     *Network
	descriptors []unix.PollFd
	// inTransit is indexed by source*len(descriptors) + destination.
	inTransit   []packetQueue
	freePackets *packet
	random      *rand.Rand

	deliveredCount, lateCount, writeErrorCount atomic.Int64
	dropCounts                                 [impaired + 1]atomic.Int64
}

func newForwarder(network *Network, queue int, seed uint64) *forwarder {
	created := &forwarder{
		network: network, inTransit: make([]packetQueue, len(network.nodes)*len(network.nodes)),
		random: rand.New(rand.NewPCG(seed, uint64(queue))),
	}
	for _, next := range network.nodes {
		created.descriptors = append(created.descriptors, unix.PollFd{Fd: int32(next.queues[queue]), Events: unix.POLLIN})
	}
	return created
}

// forwardPackets runs until the network is closed. It needs a thread of its own.
func (f *forwarder) forwardPackets() error {
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), forwarderNiceness) // Statistics shows any lateness.
	for pollTimeout := time.Duration(0); !f.network.isClosed.Load(); {
		_, err := unix.Poll(f.descriptors, int(pollTimeout.Milliseconds()))
		if err != nil && !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("poll the TUN devices: %w", err)
		}
		hasBacklog := false
		for source, descriptor := range f.descriptors {
			if descriptor.Revents == 0 {
				continue
			}
			packetCount, err := f.readPackets(source)
			if err != nil {
				return err
			}
			hasBacklog = hasBacklog || packetCount == maxBatchLength
		}
		pollTimeout = 0
		switch isEmpty := f.deliverPackets(); {
		case hasBacklog:
		case isEmpty:
			pollTimeout = idleTimeout
		default:
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(tickDuration))), nil) // EINTR only shortens the tick.
		}
	}
	return nil
}

func (f *forwarder) readPackets(source int) (packetCount int, err error) {
	paths := (*f.network.paths.Load())[source]
	for ; packetCount < maxBatchLength; packetCount++ {
		if f.freePackets == nil {
			f.freePackets = &packet{}
		}
		received := f.freePackets
		received.length, err = unix.Read(int(f.descriptors[source].Fd), received.content[:])
		if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
			break
		}
		if err != nil {
			return 0, fmt.Errorf("read the TUN device of node %d: %w", source, err)
		}
		destination := findDestination(received.content[:received.length], len(paths))
		if destination < 0 {
			continue
		}
		now := time.Since(f.network.start)
		arrivalTime, outcome := paths[destination].schedulePacket(now, received.length, f.random.Float64)
		if outcome != forwarded {
			f.dropCounts[outcome].Add(1)
			continue
		}
		f.freePackets = received.next
		received.next, received.arrivalTime = nil, arrivalTime
		queue := &f.inTransit[source*len(paths)+destination]
		if queue.head == nil {
			queue.head = received
		} else {
			queue.tail.next = received
		}
		queue.tail = received
	}
	return packetCount, nil
}

// deliverPackets writes the packets that are due, and reports whether none remains in transit.
func (f *forwarder) deliverPackets() (isEmpty bool) {
	isEmpty = true
	now := time.Since(f.network.start)
	for index := range f.inTransit {
		queue := &f.inTransit[index]
		for queue.head != nil && queue.head.arrivalTime <= now {
			due := queue.head
			queue.head = due.next
			f.writePacket(index%len(f.descriptors), due)
			due.next, f.freePackets = f.freePackets, due
		}
		isEmpty = isEmpty && queue.head == nil
	}
	return isEmpty
}

func (f *forwarder) writePacket(destination int, due *packet) {
	if time.Since(f.network.start)-due.arrivalTime > lateThreshold {
		f.lateCount.Add(1)
	}
	if _, err := unix.Write(int(f.descriptors[destination].Fd), due.content[:due.length]); err != nil {
		f.writeErrorCount.Add(1)
		return
	}
	f.deliveredCount.Add(1)
}
