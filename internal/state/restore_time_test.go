package state

import (
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestAgeOfRestoredSourceIsNoRunningTime(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(f.buildExpiringPut(testKey, time.Hour), f.buildExpiringPut(testKey+"2", time.Hour))
	f.restoreAfter(2 * expiredKeyRetention)
	f.resumeCompanies(0) // It takes a second.
	f.applyOperations(buildUndelete(testKey + "2"))
	f.readAsOwner(buildGet(testKey+"2", 0))
	f.advanceTime(time.Hour + expiredKeyRetention - time.Second - 1)
	f.readAsOwner(buildMetadataQuery(testKey))
	f.advanceTime(1)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildMetadataQuery(testKey))
}
