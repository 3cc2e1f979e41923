package credrotation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairsAreBounded(t *testing.T) {
	for _, test := range []struct {
		name                string
		isEverAccepted      bool
		refusalInterval     time.Duration
		expectedRepairCount int
	}{
		{"no repair helps", false, 10 * time.Second, 1},
		{"logins alternate between two servers", true, 10 * time.Second, 7},
		{"independent restores", true, 6 * time.Hour, 4},
	} {
		var limit RepairLimit
		repairCount, startTime := 0, time.Unix(1<<30, 0)
		for elapsed := time.Duration(0); elapsed < 24*time.Hour; elapsed += test.refusalInterval {
			if now := startTime.Add(elapsed); limit.AllowRepair(now) {
				limit.RecordRepair(now)
				repairCount++
			}
			if test.isEverAccepted {
				limit.RecordAcceptedLogin()
			}
		}
		require.Equal(t, test.expectedRepairCount, repairCount, test.name)
	}
}
