package monitor

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestPacketsOfATunnelAreCountedOnce(t *testing.T) {
	byteCount, packetCount := measureBusiestDevice(
		procfs.NetDev{"eth0": {TxBytes: 90_000, TxPackets: 900}, "tun0": {TxBytes: 100, TxPackets: 1}},
		procfs.NetDev{"eth0": {TxBytes: 91_100, TxPackets: 904}, "tun0": {TxBytes: 1100, TxPackets: 11}},
	)
	require.Equal(t, [2]uint64{1000, 10}, [2]uint64{byteCount, packetCount})
}
