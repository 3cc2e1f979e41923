package simulator

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// copyDiskKeys returns a function that reports whether a key was on the member's disk at this call.
func copyDiskKeys(s *Simulation, member int) (isLeaked func(publicKey []byte) bool) {
	keys := slices.Clone(s.machines[member].disk.keys)
	return func(publicKey []byte) bool {
		return slices.ContainsFunc(keys, func(key node.SigningKey) bool {
			return slices.Equal(key.Signer.GetPublicKey(), publicKey)
		})
	}
}

func TestPairThatPrecedesRevocationOfInterimKeysIsNotInstalled(t *testing.T) {
	t.Parallel()
	require.False(t, isLeakedPairInstalled(t, true), "a command from after the revocation has installed it")
	isInstalled := isLeakedPairInstalled(t, false)
	// In this schedule, the earlier command is still in the replica's queue and overtakes the new one.
	knownbugtest.ExpectFailure(t, `^Should be false$`, func(t require.TestingT) { require.False(t, isInstalled) })
}

// isLeakedPairInstalled reports whether a member's first active key after a revocation of its interim keys was on its
// disk before. If dropsEarlierCommands is set, no copy of a command from before that revocation arrives.
func isLeakedPairInstalled(t *testing.T, dropsEarlierCommands bool) bool {
	const member = 3
	s := startCluster(t, 4)
	var earlierCommands [][]byte
	stopRecording := s.AddFilter(func(packet Packet) bool {
		if command := packet.Message.GetOwnRequest(); len(command) > 0 {
			earlierCommands = append(earlierCommands, command)
		}
		return true
	})
	allowInstallation := blockInstallation(s, member)
	revokeBothKeys(t, s, member)
	require.NoError(t, s.RunFor(500*time.Millisecond))
	stopRecording()
	dropMessages(s, func(packet Packet) bool {
		return dropsEarlierCommands && slices.ContainsFunc(earlierCommands, func(command []byte) bool {
			return bytes.Contains(wire.Encode(packet.Message), command)
		})
	})
	isLeaked := copyDiskKeys(s, member)
	waitForCode(t, s, s.RevokeInterimKeys(0, member), wire.Code_CODE_OK)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	allowInstallation()
	requireSavedPut(t, s, 0)
	waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().GetActiveKey(member) != nil })
	isInstalled := isLeaked(s.ledger.getLatestEpoch().GetActiveKey(member))
	if isInstalled {
		require.NoError(t, s.RunFor(3*time.Second))
		require.False(t, isLeaked(s.ledger.getLatestEpoch().GetActiveKey(member)), "the pair was not replaced")
	}
	require.NoError(t, s.Converge())
	return isInstalled
}

// installLeakedPair lets member install a pair that was on its disk before a revocation. Its issuer is then down.
func installLeakedPair(t *testing.T, s *Simulation, member int) (isLeaked func(publicKey []byte) bool) {
	t.Helper()
	var delayed Packet
	_, allowInstallation := dropMessages(s, func(packet Packet) bool {
		isInstallation := packet.From == member && isMessageKind(packet, "own_request", "forward")
		if isInstallation && delayed.Message == nil && packet.To == 0 {
			delayed = packet
		}
		return isInstallation
	})
	waitForCode(t, s, s.RequestRotation(member), wire.Code_CODE_OK)
	waitUntil(t, s, func() bool { return delayed.Message != nil })
	isLeaked, keys := copyDiskKeys(s, member), s.ledger.getLatestEpoch().Keys[member]
	s.SetIssuerDown(member, true) // No later pair overtakes the delayed command.
	waitForCode(t, s, s.RevokeKey(0, member, keys.ActiveKey), wire.Code_CODE_OK)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	allowInstallation()
	s.Inject(delayed)
	waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().Keys[member].Generation > keys.Generation })
	require.True(t, isLeaked(s.ledger.getLatestEpoch().GetActiveKey(member)))
	require.NoError(t, s.RunFor(100*time.Millisecond))
	return isLeaked
}

func TestPairThatIsInstalledAfterRevocationIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	keys := s.ledger.getLatestEpoch().Keys[member]
	isLeaked := installLeakedPair(t, s, member)
	s.SetIssuerDown(member, false)
	require.NoError(t, s.RunFor(3*time.Second))
	require.False(t, isLeaked(s.ledger.getLatestEpoch().GetActiveKey(member)))
	require.Equal(t, keys.Generation+2, s.ledger.getLatestEpoch().Keys[member].Generation)
	require.NoError(t, s.Converge())
}

func TestPairThatIsInstalledAfterRevocationIsReplacedAfterRestart(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	isLeaked := installLeakedPair(t, s, member)
	s.Kill(member)
	s.SetIssuerDown(member, false)
	s.Start(member)
	require.NoError(t, s.RunFor(10*time.Second))
	require.NoError(t, s.Converge())
	require.False(t, isLeaked(s.ledger.getLatestEpoch().GetActiveKey(member)))
}
