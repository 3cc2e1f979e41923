package router

import "time"

// A search reaches a correct gateway within searchDuration. If more than f channels keep failing, the cause is an
// outage or an overload, to which probes and handshakes only add. Their intervals then grow with its duration.
const (
	searchDuration     = 3 * time.Second
	maxOverloadBackoff = 8 * time.Second
	// maxOverloadSilence replaces the Host's ping timeout meanwhile.
	maxOverloadSilence = 30 * time.Second
)

// overload is a period in which more than f channels have failed together, without a gap of slowSearchInterval.
type overload struct{ startTime, lastTime time.Time }

func (o *overload) isActive(now time.Time) bool { return now.Sub(o.lastTime) < slowSearchInterval }

// trackOverload precedes the Host's timers. It keeps late channels open, since a fleet that replaced all of them would
// multiply the load that has made them late.
func (r *Router) trackOverload() {
	members, failingCount := r.host.GetMembers(), 0
	for _, c := range r.channels {
		if c.isFailing && members.IsVoter(c.member) {
			failingCount++
		}
	}
	if r.hasDemand && failingCount > members.GetFaultCount() {
		if !r.overload.isActive(r.now) {
			r.overload.startTime = r.now
		}
		r.overload.lastTime = r.now
	}
	if !r.overload.isActive(r.now) {
		return
	}
	for _, c := range r.channels {
		if c.state == open && c.awaited.number != 0 && r.now.Sub(c.awaited.sendTime) < maxOverloadSilence {
			r.host.RestartPingTimeout(r.now, c.member)
		}
	}
}

// getOverloadBackoff returns what is added to the interval after a probe or a handshake that started at startTime.
func (r *Router) getOverloadBackoff(startTime time.Time) time.Duration {
	if !r.overload.isActive(r.now) || startTime.Before(r.overload.startTime) {
		return 0
	}
	return min(max(startTime.Sub(r.overload.startTime)-searchDuration, 0), maxOverloadBackoff)
}
