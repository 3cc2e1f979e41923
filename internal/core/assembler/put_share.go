package assembler

const (
	// While small reads are refused, a gateway admits one key check per readsPerKeyCheck of them. A put costs a member
	// about four reads, so puts keep a third of its time.
	readsPerKeyCheck = 8
	// maxKeyCheckCredit covers a burst of 64 key checks.
	maxKeyCheckCredit = 64 * readsPerKeyCheck
)

// exceedsPutShare reports a key check that would take the members' time from small reads that are being refused (F3).
// The windows cannot divide that time, because reads have the shorter target delay and so would yield all of it.
func (r *request) exceedsPutShare() bool {
	g := r.gateway
	return r.isKeyCheck() && g.admission.keyCheckCredit < 0 && g.isRefusingReads() &&
		!g.hasQuorumOfCreditors(func(l *link) bool { return l.windows[smallWrites].openCost == 0 })
}

// updatePutShare takes an admitted request.
func (r *request) updatePutShare() {
	switch a := &r.gateway.admission; {
	case !r.gateway.isRefusingReads():
		a.keyCheckCredit = maxKeyCheckCredit
	case r.class == smallReads:
		a.keyCheckCredit = min(a.keyCheckCredit+r.cost, maxKeyCheckCredit)
	case r.isKeyCheck():
		a.keyCheckCredit = max(a.keyCheckCredit, 0) - r.cost*readsPerKeyCheck
	}
}

// isRefusingReads reports a refusal of a small read during the last calmPeriod.
func (g *Gateway) isRefusingReads() bool { return g.now < g.admission.queues[smallReads].calmTime }
