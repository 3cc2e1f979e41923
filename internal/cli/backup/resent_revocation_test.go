package backup

import (
	"testing"

	"github.com/rivenmoor/heptad/internal/state"
)

// These disks also result if the client resent the revocation, and a quorum confirmed it in the next block: org1 then
// has an earlier copy of its disk, org2 lies, and the others have lost theirs. So f+1 later histories refute no lock.
func TestLaterApproversDropNoLockedRevocation(t *testing.T) {
	c := newTestCluster(t)
	sequence := c.writeAbandonedRevocation(lastMember, 0, 1)
	c.planRestore(0, c.exportDisk(0, sequence)).approveByMembers(0, 1, 2, lastMember).inspectRestoredState(func(machine *state.Machine) {
		c.requireOnlyHold(machine, savedPrincipal)
	})
}
