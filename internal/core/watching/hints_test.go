package watching

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

const roundsPerSecond = int(time.Second / RoundInterval)

func startWatchingHosts(t *testing.T, hostCount int) (*fixture, []*testHost) {
	return startWatchingHostsForRounds(t, hostCount, 2*roundsPerSecond)
}

func startWatchingHostsForRounds(t *testing.T, hostCount, roundCount int) (*fixture, []*testHost) {
	f, hosts := newFixture(t), make([]*testHost, hostCount)
	for index := range hosts {
		hosts[index] = f.addHost(testKey)
	}
	for range roundCount {
		f.runRound()
	}
	return f, hosts
}

func TestR6RareChangeIsHintedToAllHostsOverHalfASecond(t *testing.T) {
	f, hosts := startWatchingHosts(t, 10000)
	f.executeBlock(node.Changes{}, testKey)
	f.runRound()
	hintCount := 0
	for _, host := range hosts {
		hintCount += host.hintCount
	}
	require.Equal(t, len(hosts)+streamRoundSubscriberCount, hintCount) // Each subscription starts with a hint.
	for range roundsPerSecond / 2 {
		f.runRound()
	}
	for _, host := range hosts {
		require.Equal(t, []uint64{f.sequence}, host.lastHints.Sequences)
		require.LessOrEqual(t, int64(host.lastHints.IntervalMs), quorum.MinHintInterval.Milliseconds())
	}
}

// TestR6RareChangeIsHintedToAllHostsOverHalfASecond bounds the delay.
func TestRareChangeIsHintedToAllHostsInOneRound(t *testing.T) {
	f, hosts := startWatchingHostsForRounds(t, 10000, roundsPerSecond)
	f.executeBlock(node.Changes{}, testKey)
	f.runRound()
	hintedCount := 0
	for _, host := range hosts {
		if slices.Equal(host.lastHints.Sequences, []uint64{f.sequence}) {
			hintedCount++
		}
	}
	knownbugtest.ExpectFailure(t, `expected: 10000 actual : 400$`, func(t require.TestingT) {
		require.Equal(t, len(hosts), hintedCount)
	})
}

func TestR6RareChangeIsHintedToAllHostsInFourRoundsOfTheExchangePath(t *testing.T) {
	f, hosts := startWatchingHosts(t, 10000)
	f.tracker.roundSubscriberCount = exchangeRoundSubscriberCount
	f.executeBlock(node.Changes{}, testKey)
	for range 4 {
		f.runRound()
	}
	for _, host := range hosts {
		require.Equal(t, []uint64{f.sequence}, host.lastHints.Sequences)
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
