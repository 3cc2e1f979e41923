package frontend

import "testing"

// The messages of these frames take a small part of the quota, so only pendingOverheadBytes can fill it.
func TestSmallHeldFramesAreBoundedPerIdentity(t *testing.T) {
	f := newFixture(t)
	flooder := f.connectClient(f.enrollReader("flooder"))
	for sentCount := 0; sentCount < maxPendingBytesPerIdentity/pendingOverheadBytes && len(flooder.messages) == 0; sentCount++ {
		flooder.sendMessage(wrapFrame(flooder.buildHeldFrame(buildGet())))
	}
	flooder.requireRefusal(reasonOverloaded)
}
