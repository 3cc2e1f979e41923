package simulator

import (
	"flag"
	"testing"
	"testing/synctest"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	firstReplaySeed = flag.Uint64("first-replay-seed", 1, "the first seed of TestLogsReplayOnOtherMachines")
	replaySeedCount = flag.Uint64("replay-seed-count", 12, "the number of seeds of TestLogsReplayOnOtherMachines")
)

// runOnMachine changes the whole process's time zone and GODEBUG, so no other test may run in parallel.
func runOnMachine(t *testing.T, wallClock time.Time, zone, debugSettings string, run func(t *testing.T)) {
	location, err := time.LoadLocation(zone)
	require.NoError(t, err)
	t.Setenv("GODEBUG", debugSettings)
	original := time.Local
	defer func() { time.Local = original }()
	time.Local = location
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(wallClock))
		run(t)
	})
}

func TestLogsReplayOnOtherMachines(t *testing.T) {
	codeCounts := map[wire.Code]int{}
	for seed := *firstReplaySeed; seed < *firstReplaySeed+*replaySeedCount; seed++ {
		var log *recordedLog
		runOnMachine(t, pkitest.DefaultTime, "UTC", "", func(t *testing.T) {
			options := DrawOptions(seed)
			s := New(options)
			s.StartWorkload()
			s.startFaults()
			err := s.RunFor(options.FaultDuration / 2)
			require.NoError(t, err, "seed=%d", seed)
			log, err = s.recordLog()
			require.NoError(t, err, "seed=%d", seed)
		})
		replayLog := func(t *testing.T) { require.NoError(t, log.replay(), "seed=%d", seed) }
		runOnMachine(t, pkitest.DefaultTime.AddDate(-20, 0, 0), "Europe/Berlin", "", replayLog)
		runOnMachine(t, pkitest.DefaultTime.AddDate(200, 0, 0), "Pacific/Kiritimati", "x509negativeserial=1,rsa1024min=0,urlstrictcolons=0", replayLog)
		for code, count := range log.codeCounts {
			codeCounts[code] += count
		}
	}
	t.Logf("results of the malicious requests: %v", codeCounts)
	for _, code := range []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_INVALID, wire.Code_CODE_NOT_ADMITTED, wire.Code_CODE_APPROVAL_PENDING} {
		require.Positive(t, codeCounts[code], "code=%s", code)
	}
}
