package frontend

import (
	"testing"

	"github.com/rivenmoor/heptad/internal/core/accounting"
)

// The messages of these frames take a small part of the quota, so only accounting.PendingOverheadBytes can fill it.
func TestSmallHeldFramesAreBoundedPerIdentity(t *testing.T) {
	f := newFixture(t)
	flooder := f.connectClient(f.enrollReader("flooder"))
	for sentCount := 0; sentCount < accounting.MaxPendingBytesPerIdentity/accounting.PendingOverheadBytes &&
		len(flooder.messages) == 0; sentCount++ {
		flooder.sendMessage(wrapFrame(flooder.buildHeldFrame(buildGet())))
	}
	flooder.requireRefusal(reasonOverloaded)
}
