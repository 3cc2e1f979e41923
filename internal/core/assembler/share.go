package assembler

import "github.com/rivenmoor/heptad/internal/protocol/exchange"

// maxLightCost is the open cost in one class up to which a share is light.
const maxLightCost = 64

// share is what one party holds of a gateway. A party is an identity of the gateway's company, another company, or all
// hosts without an account, because connections and another company's identities are free to create.
type share struct {
	key exchange.Account
	// hostCount and slotCount refer to it.
	hostCount, slotCount int
	retainedBytes        int
	// openCosts is by class, and covers the slots whose requests were sent.
	openCosts [classCount]int
}

// setAccount moves the host's later requests to the share of account, which may be zero.
func (h *Host) setAccount(account exchange.Account) {
	g, key := h.gateway, account
	if account.GetCompany() != g.config.Company {
		key = exchange.Account(account.GetCompany() + 1)
	}
	h.leaveShare()
	if g.admission.shares[key] == nil {
		g.admission.shares[key] = &share{key: key}
	}
	h.account, h.share = account, g.admission.shares[key]
	h.share.hostCount++
}

func (h *Host) leaveShare() {
	if h.share != nil {
		h.share.hostCount--
		h.gateway.admission.removeIfUnused(h.share)
		h.share = nil
	}
}

func (a *admission) removeIfUnused(s *share) {
	if s.hostCount == 0 && s.slotCount == 0 {
		delete(a.shares, s.key)
	}
}

// setOpenCost sets the part that the request has in the open cost of its share.
func (r *request) setOpenCost(cost int) {
	heavyCost, openCost := &r.gateway.admission.heavyCosts[r.class], &r.share.openCosts[r.class]
	if *openCost > maxLightCost {
		*heavyCost -= *openCost
	}
	*openCost += cost - r.openCost
	if *openCost > maxLightCost {
		*heavyCost += *openCost
	}
	r.openCost = cost
}

// getExemptCost returns the cost in the windows that does not count against a request which was not sent yet. For a
// light share, that is the cost of the heavy ones. Turns in the queue would not protect it from those, because a party
// can make members hold its rows.
func (r *request) getExemptCost() int {
	if r.share.openCosts[r.class]+r.cost > maxLightCost {
		return 0
	}
	return r.gateway.admission.heavyCosts[r.class]
}

// canOvertake reports that a new request of a light share may start whatever the queue and the heavy shares hold. That
// ends once the light shares have half of the windows, because they would starve the heavy ones in an overload.
func (r *request) canOvertake() bool {
	exemptCost := r.getExemptCost()
	fitsWindow := func(w *window) bool { return float64(w.openCost-exemptCost) < w.size/2 }
	return exemptCost > 0 && r.host.queuedCounts[r.queue] == 0 && r.hasRoom(fitsWindow)
}

// leaveShare takes a request that frees its slot.
func (r *request) leaveShare() {
	r.setOpenCost(0)
	r.share.slotCount--
	r.gateway.admission.removeIfUnused(r.share)
	r.share = nil
}
