package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
)

const (
	// transferInterval is the step in which limited links move bytes.
	transferInterval = 2 * time.Millisecond
	bytesPerMegabit  = 1_000_000 / 8
)

// queuedMessage is a peer message that has not crossed a limited link yet.
type queuedMessage struct {
	encoded        []byte
	remainingBytes int
	isBulk         bool
}

// queueMessage puts a message behind the connection's others, but before its bulk data, as the transport does.
func (s *Simulation) queueMessage(open *connection, encoded []byte, isBulk bool) {
	if len(s.busyConnections) == 0 {
		s.scheduleAfter(transferInterval, s.moveBytes)
	}
	if len(open.queue) == 0 {
		s.busyConnections = append(s.busyConnections, open)
	}
	index := slices.IndexFunc(open.queue, func(other *queuedMessage) bool { return other.isBulk })
	if isBulk || index < 0 {
		index = len(open.queue)
	}
	open.queue = slices.Insert(open.queue, index, &queuedMessage{encoded: encoded, remainingBytes: len(encoded), isBulk: isBulk})
}

// moveBytes shares each machine's uplink and downlink equally among the connections that have bytes to move.
func (s *Simulation) moveBytes() {
	sendingCounts, receivingCounts := map[*machine]int{}, map[*machine]int{}
	for _, open := range s.busyConnections {
		sendingCounts[open.sender.machine]++
		receivingCounts[open.receiver.machine]++
	}
	computeStepBytes := func(bytesPerSecond int) int {
		return int(time.Duration(bytesPerSecond) * transferInterval / time.Second)
	}
	for _, open := range s.busyConnections {
		if !open.sender.isRunning() || !open.receiver.isRunning() || open.receiver.inbound[open.sender.member] != open {
			open.queue = nil
		}
		uplinkBytes := computeStepBytes(s.getUplinkBytesPerSecond(open.sender))
		downlinkBytes := computeStepBytes(cmp.Or(open.receiver.downlinkBytesPerSecond, s.options.LinkBytesPerSecond))
		s.moveConnectionBytes(open, min(uplinkBytes/sendingCounts[open.sender.machine], downlinkBytes/receivingCounts[open.receiver.machine]))
	}
	if s.busyConnections = slices.DeleteFunc(s.busyConnections, func(open *connection) bool { return len(open.queue) == 0 }); len(s.busyConnections) > 0 {
		s.scheduleAfter(transferInterval, s.moveBytes)
	}
}

func (s *Simulation) moveConnectionBytes(open *connection, byteCount int) {
	for len(open.queue) > 0 && byteCount > 0 {
		message := open.queue[0]
		movedBytes := min(byteCount, message.remainingBytes)
		open.receiver.receivedBytes += movedBytes
		if byteCount, message.remainingBytes = byteCount-movedBytes, message.remainingBytes-movedBytes; message.remainingBytes == 0 {
			open.queue = open.queue[1:]
			s.transmit(open, func() { s.deliverMessage(open, message.encoded) })
		} else if open.arrivingBytes += movedBytes; len(message.encoded) > movedBytes && s.now-open.progressTime >= 10*time.Millisecond {
			event := node.BytesArriving{Member: open.sender.member, ByteCount: open.arrivingBytes}
			open.arrivingBytes, open.progressTime = 0, s.now
			s.transmit(open, func() { open.receiver.handleEvent(event) })
		}
	}
}
