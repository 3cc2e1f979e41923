package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

const (
	sharedLinkValueBytes = 1000 << 10
	slowBackup           = 4
)

// putThroughSlowBackup saves a large value that a backup, which the quorum needs, must fetch at bytesPerSecond.
// It returns the bytes that this backup has received.
func putThroughSlowBackup(
	t *testing.T, bytesPerSecond int, requestDelay time.Duration, droppedKinds ...string,
) (*Simulation, int) {
	s, write := startPutThroughSlowBackup(t, bytesPerSecond, requestDelay, droppedKinds...)
	require.NoError(t, s.RunUntil(2*time.Minute, func() bool { return write.IsDone }))
	return s, s.companies[slowBackup].machine.process.receivedBytes
}

func startPutThroughSlowBackup(
	t *testing.T, bytesPerSecond int, requestDelay time.Duration, droppedKinds ...string,
) (*Simulation, *Write) {
	const slow = slowBackup
	s := startClusterOnSlowLinks(t, 7, 5, 6)
	dropMessages(s, func(packet Packet) bool { return packet.From > slow && isMessageKind(packet, "prepare", "commit") })
	s.options.LinkBytesPerSecond, s.options.ValuePaddingBytes = 1000*bytesPerMegabit, sharedLinkValueBytes
	s.companies[slow].machine.downlinkBytesPerSecond = bytesPerSecond
	s.BlockClients(slow)
	dropMessages(s, func(packet Packet) bool {
		isDelayed := requestDelay > 0 && isMessageKind(packet, "block_request")
		if isDelayed {
			s.scheduleAfter(requestDelay, func() { s.Inject(packet) })
		}
		return isDelayed || packet.To == slow && isMessageKind(packet, droppedKinds...)
	})
	return s, s.Put(0)
}

// Beside a gateway's copy and the statuses, the block gets less than MinTransferRate, and takes longer than MaxTimeout.
func TestO9FetchOnSharedLinkReplacesNoPrimary(t *testing.T) {
	t.Parallel()
	s, receivedBytes := putThroughSlowBackup(t, 110<<10, 0)
	require.Zero(t, s.GetStatus(1).View)
	require.Less(t, receivedBytes, sharedLinkValueBytes*3/2)
}

// Without the proposal, the backup asks the member whose PREPARE names the block.
func TestO9FetchFromAnotherBackupReplacesNoPrimary(t *testing.T) {
	t.Parallel()
	s, _ := putThroughSlowBackup(t, 400<<10, 0, "proposal")
	require.Zero(t, s.GetStatus(1).View)
}

// A large message that took long to verify counts as a transfer for up to a second after its arrival.
func TestO10EarlierTransferDelaysNoFetchOfCompactBlock(t *testing.T) {
	t.Parallel()
	const skipped = 4
	options := buildLocalOptions(5, 6)
	options.MaxClockSkew, options.ValuePaddingBytes = 30*time.Second, 4<<10
	s := startClusterWithOptions(t, options)
	dropMessages(s, func(packet Packet) bool {
		return packet.From > skipped && isMessageKind(packet, "prepare", "commit")
	})
	s.BlockClients(skipped)
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(10*time.Second))
	s.companies[skipped].machine.process.handleEvent(node.BytesArriving{Member: 0, ByteCount: 256 << 10})
	write := s.Put(0)
	require.NoError(t, s.RunUntil(100*time.Millisecond, func() bool { return write.IsDone }))
}
