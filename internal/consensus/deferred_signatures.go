package consensus

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/signature"
)

// Deferred signatures are verified on the core's goroutine. These limits keep that to a few milliseconds
// at a time and a few percent of its time, whatever the clients send.
const (
	maxDeferredSignatureCount = 128
	// Each signature that the core verifies stops further deferrals for pausePerSignature.
	pausePerSignature = 2 * time.Millisecond
)

// deferralState tracks the queued requests that only their channel has authenticated (W6). Another
// replica cannot repeat that check, so none of them may be proposed or forwarded before its signature is verified.
type deferralState struct {
	requests   []deferredRequest
	resumeTime time.Time
}

type deferredRequest struct {
	entry     *queueEntry
	signature *signature.Entry
}

// GetDeferralAllowance returns how many more requests should be enqueued with a deferred signature.
func (c *Core) GetDeferralAllowance() int {
	if c.isPrimary() || c.Clock.Now.Before(c.deferral.resumeTime) {
		return 0
	}
	return maxDeferredSignatureCount - len(c.deferral.requests)
}

func (c *Core) forgetDequeuedSignatures() {
	c.deferral.requests = slices.DeleteFunc(c.deferral.requests, func(deferred deferredRequest) bool {
		return c.queue.entries[deferred.entry.request.Digest] != deferred.entry
	})
}

// verifyBeforeForwarding keeps a request that a correct primary would refuse from raising a suspicion (V5).
func (c *Core) verifyBeforeForwarding() {
	if slices.ContainsFunc(c.deferral.requests, func(deferred deferredRequest) bool {
		return deferred.entry.isWaiting() && c.monitor.elapsed-deferred.entry.waitStart >= forwardDelay
	}) {
		c.verifyDeferredSignatures()
	}
}

// verifyDeferredSignatures removes the requests with an invalid signature from the queue.
func (c *Core) verifyDeferredSignatures() {
	if c.forgetDequeuedSignatures(); len(c.deferral.requests) == 0 {
		return
	}
	signatures := make([]signature.Entry, len(c.deferral.requests))
	for index, deferred := range c.deferral.requests {
		signatures[index] = *deferred.signature
	}
	for _, index := range c.Verifier.FindInvalid(signatures) {
		c.queue.remove(c.deferral.requests[index].entry)
	}
	pause := max(0, c.deferral.resumeTime.Sub(c.Clock.Now)) + time.Duration(len(signatures))*pausePerSignature
	c.deferral = deferralState{resumeTime: c.Clock.Now.Add(pause)}
}
