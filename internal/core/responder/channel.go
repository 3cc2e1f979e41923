package responder

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

type channelState uint8

const (
	// channelStranger has had no session.
	channelStranger channelState = iota
	channelAuthenticated
	channelClosed
)

// route is a way to a host.
type route struct {
	link   *Link
	number uint32
}

// Channel is what a member knows of one host. Any link can carry its requests.
type Channel struct {
	server *Server
	id     uint64
	key    exchange.Key

	// mutex guards the fields up to controlMutex. It is held only briefly, because loops take it.
	mutex sync.Mutex
	state channelState
	// isReserved is the result of accounting.Index.AcquireChannel.
	isReserved bool
	// bindingVersion is that of the last of bindings, and namedBindingVersion the last that the host has named.
	bindingVersion, namedBindingVersion uint16
	// useTime is that of the last request. For a stranger, it is that of the handshake.
	useTime  time.Duration
	sessions sessionTable
	bindings [wire.RetainedBindingCount]*wire.Binding
	// latestChains are those of the last of bindings, which spares a row its cache miss.
	latestChains bindingChains
	// account pays for the channel from its first session on, whose identity is holder.
	account       *accounting.Account
	accountDigest exchange.Account
	holder        *membership.Identity
	// openProofs has the ascending serial numbers of the requests whose proofs are in progress. proofWaiters wait for
	// them.
	lastProofSerial uint32
	openProofs      []uint32
	proofWaiters    []*request
	// memberListVersion is the last that the host has named. It gets no steps before nextStepTime.
	memberListVersion uint64
	nextStepTime      time.Duration
	// route takes the notices without a request. routeNumbers has, for each replay window, the last request that has
	// named it. Before the first, and after the end of its link, the next request sets it.
	route         route
	routeNumbers  [2]uint64
	replayWindows exchange.ReplayWindows
	hintCount     uint64
	// checks wait for their watch status.
	checks []*request
	// hostKey is nil until the host has proved it (R1). hostKeyStart spares a read its cache miss.
	hostKey           []byte
	hostKeyStart      audit.RequestID
	memberListBinding *wire.Binding
	// strangerQuota counts the channel while it is a stranger.
	strangerQuota *accounting.Quota

	// controlMutex precedes mutex. It guards subscriber, and with mutex every change of the set of sessions. No loop
	// takes it.
	controlMutex sync.Mutex
	subscriber   *watching.Subscriber
	exporter     channel.Exporter
}

// openChannel takes over one unit of link.strangerChannels, unless it returns false because the ID is in use.
func (s *Server) openChannel(exporter channel.Exporter, link *Link, uptime time.Duration) bool {
	c := &Channel{server: s, exporter: exporter, useTime: uptime, strangerQuota: &link.strangerChannels}
	c.id, c.key = exchange.DeriveChannel(exporter)
	return s.channels.addChannel(c)
}

// mayHaveProofs is known without decoding the control, because no other class allows proofs.
func (r *request) mayHaveProofs() bool {
	class := r.content.Class
	return len(r.content.Control) > 0 &&
		class != wire.RequestClass_REQUEST_CLASS_READ && class != wire.RequestClass_REQUEST_CLASS_WRITE
}

// acceptRequest takes a first row whose tag is valid. Unless it rejects r, it attaches r to the channel, and reports
// whether a binding must be signed for the answer.
func (c *Channel) acceptRequest(
	r *request, keys servingKeys, uptime time.Duration,
) (_ wire.Rejection, needsBinding bool) {
	content := &r.content
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.state == channelClosed:
		return wire.Rejection_REJECTION_UNKNOWN_CHANNEL, false
	case c.state == channelStranger && len(c.openProofs) == 0 && len(r.row.Content) > exchange.MaxAnonymousContentBytes:
		return wire.Rejection_REJECTION_MALFORMED, false
	case !c.replayWindows.Accept(content.Number):
		return wire.Rejection_REJECTION_REPLAY, false
	case c.state == channelAuthenticated:
		c.useTime = uptime
	}
	r.channel, r.account = c, c.getAccountLocked(r.link)
	c.namedBindingVersion, c.memberListVersion = r.getCredential().GetBindingVersion(), content.MemberListVersion
	if lastNumber := &c.routeNumbers[content.Number%2]; content.NamesHintRoute && content.Number > *lastNumber {
		*lastNumber, c.route = content.Number, route{link: r.link, number: r.row.Route}
	} else if c.routeNumbers == [2]uint64{} || c.route.link.isClosed.Load() {
		c.route = route{link: r.link, number: r.row.Route}
	}
	if len(c.openProofs) > 0 {
		r.awaitedProof = c.lastProofSerial
	}
	if r.mayHaveProofs() {
		c.lastProofSerial++
		r.proofSerial, c.openProofs = c.lastProofSerial, append(c.openProofs, c.lastProofSerial)
	}
	return wire.Rejection_REJECTION_NONE, keys.err == nil && c.findBindingLocked(keys) == nil
}

// getAccountLocked returns the account that pays for a first row on link.
func (c *Channel) getAccountLocked(link *Link) *accounting.Account {
	if c.account == nil {
		return c.server.companies[link.company].strangers
	}
	return c.account
}

// updateAccountLocked moves the later jobs of a first row to the account that the channel has gained meanwhile.
func (c *Channel) updateAccountLocked(r *request) {
	if !r.row.IsLaterRound {
		r.account = c.getAccountLocked(r.link)
	}
}

// getLastProofSerial returns zero if no proof is in progress.
func (c *Channel) getLastProofSerial() uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.openProofs) == 0 {
		return 0
	}
	return c.lastProofSerial
}

// needsEarlierProofs reports whether r is a write on a channel without an account, or reads for an unknown session.
func (c *Channel) needsEarlierProofs(r *request, decoder *wire.ReadDecoder) bool {
	c.mutex.Lock()
	c.updateAccountLocked(r)
	c.mutex.Unlock()
	isUnknown := func(session uint32) bool { return c.useSession(session, r.arrivalTime) == nil }
	for rest := r.content.Reads; len(rest) > 0; {
		encoded, size := protowire.ConsumeBytes(rest)
		read, _ := decoder.Decode(encoded) // The evaluation refuses a malformed read.
		if read.GetQuery() != nil && isUnknown(read.Session) {
			return true
		}
		if slices.ContainsFunc(read.GetWatchReads(), func(watch *wire.WatchRead) bool { return isUnknown(watch.Session) }) {
			return true
		}
		rest = rest[size:]
	}
	return r.isFromStranger()
}

// waitForProofs takes r over if a proof that preceded it is still in progress (Q1). r then returns to its loop in the
// same stage.
func (c *Channel) waitForProofs(r *request) (isWaiting bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.mustWaitLocked(r) {
		c.proofWaiters = append(c.proofWaiters, r)
		return true
	}
	return false
}

// mustWaitLocked ends the wait of r if it returns false.
func (c *Channel) mustWaitLocked(r *request) bool {
	if len(c.openProofs) > 0 && c.openProofs[0] <= r.awaitedProof {
		return true
	}
	r.awaitedProof = 0
	c.updateAccountLocked(r)
	return false
}

// endProofs resumes the requests that have waited for the proofs of r.
func (c *Channel) endProofs(r *request) {
	var resumed []*request
	c.mutex.Lock()
	c.updateAccountLocked(r)
	c.openProofs = slices.DeleteFunc(c.openProofs, func(serial uint32) bool { return serial == r.proofSerial })
	c.proofWaiters = slices.DeleteFunc(c.proofWaiters, func(waiter *request) bool {
		mustWait := c.mustWaitLocked(waiter)
		if !mustWait {
			resumed = append(resumed, waiter)
		}
		return !mustWait
	})
	if len(c.openProofs) == 0 {
		c.openProofs, c.proofWaiters = nil, nil
	}
	c.mutex.Unlock()
	for _, waiter := range resumed {
		waiter.returnToLoop(waiter.stage)
	}
}

func (c *Channel) closeInJob(watching.Effects) (isUnfinished bool) {
	c.close()
	return false
}

// close ends the channel's sessions and subscriptions. Its requests in progress are still answered.
func (c *Channel) close() {
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	c.mutex.Lock()
	previousState, sessionCount := c.state, len(c.sessions)
	c.state, c.sessions = channelClosed, nil
	c.mutex.Unlock()
	s := c.server
	switch previousState {
	case channelClosed:
		return
	case channelStranger:
		c.strangerQuota.Release(1)
	case channelAuthenticated:
		if c.subscriber != nil {
			c.subscriber.UnsubscribeAll()
		}
		c.releaseSessions(sessionCount)
		s.accounts.ReleaseChannel(c.account, c.isReserved)
	}
	s.channels.removeChannel(c)
}
