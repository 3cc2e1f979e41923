package watching

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

const roundsPerSecond = int(time.Second / RoundInterval)

func startWatchingHosts(t *testing.T, hostCount int) (*fixture, []*testHost) {
	f, hosts := newFixture(t), make([]*testHost, hostCount)
	for index := range hosts {
		hosts[index] = f.addHost(testKey)
	}
	for range 2 * roundsPerSecond {
		f.runRound()
	}
	return f, hosts
}

func TestR6RareChangeIsHintedToAllHostsInFourRounds(t *testing.T) {
	f, hosts := startWatchingHosts(t, 10000)
	f.executeBlock(node.Changes{}, testKey)
	f.runRound()
	hintCount := 0
	for _, host := range hosts {
		hintCount += host.hintCount
	}
	require.Equal(t, len(hosts)+roundSubscriberCount, hintCount) // Each subscription starts with a hint.
	for range 3 {
		f.runRound()
	}
	for _, host := range hosts {
		require.Equal(t, []uint64{f.sequence}, host.lastHints.Sequences)
		require.LessOrEqual(t, int64(host.lastHints.IntervalMs), quorum.MinHintInterval.Milliseconds())
	}
}

func TestH1BusyWatchesDelayNoHintOfARareChangeThatAllWatch(t *testing.T) {
	const busyKey = testKey + "-busy"
	f, hosts := newFixture(t), make([]*testHost, 1000)
	for index := range hosts {
		hosts[index] = f.addHost(testKey, fmt.Sprint(busyKey, index%10))
	}
	runBusyRound := func(keys ...string) {
		for index := range 10 {
			keys = append(keys, fmt.Sprint(busyKey, index))
		}
		f.executeBlock(node.Changes{}, keys...)
		f.runRound()
	}
	for range 2 * roundsPerSecond {
		runBusyRound()
	}
	hintedHosts := map[*testHost]bool{}
	for _, keys := range [][]string{{testKey}, nil, nil} {
		runBusyRound(keys...)
		for _, host := range hosts {
			if len(host.lastHints.Subscriptions) == 2 {
				hintedHosts[host] = true
			}
		}
	}
	require.Equal(t, len(hosts), len(hintedHosts))
}

func TestR6HintIntervalFollowsNumberOfBusyHosts(t *testing.T) {
	for hostCount, expectedHintsPerSecond := range map[int]float64{10: 28, 300: 9.5, 5000: 3.6} {
		f, hosts := startWatchingHosts(t, hostCount)
		hintCount := 0
		for round := range 5 * roundsPerSecond {
			f.executeBlock(node.Changes{}, testKey)
			f.runRound()
			for _, host := range hosts {
				if round >= roundsPerSecond {
					hintCount += host.hintCount
				}
				host.hintCount = 0
			}
		}
		require.InEpsilon(t, expectedHintsPerSecond, float64(hintCount)/float64(4*hostCount), 0.15, "host_count=%d", hostCount)
	}
}
