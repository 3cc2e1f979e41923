package responder

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxStepBytes bounds the steps of one wire.MemberListUpdate, unless its first is larger.
	maxStepBytes = exchange.MaxReplyMessageBytes / 8
	// A channel gets steps at stepTimePerByte, because a small request can ask for all of them.
	stepTimePerByte = time.Second / maxStepBytes
	maxStepBurst    = time.Second

	// An announcement takes announcementStep for each channel that has had a request within activePeriod, and at most
	// maxAnnouncementDuration or an eighth of the rotation interval.
	announcementStep        = 2 * time.Millisecond
	activePeriod            = 10 * time.Second
	maxAnnouncementDuration = 20 * time.Second
)

// servingKeys are the keys with which the member binds channels, or why it cannot.
type servingKeys struct {
	serving     *node.ServingState
	credentials *service.Credentials
	err         error
}

func (s *Server) loadKeys(now time.Time) servingKeys {
	keys := servingKeys{serving: s.node.GetServingState(), credentials: s.config.Driver.GetCredentials()}
	keys.err = keys.credentials.CheckServing(keys.serving, now)
	return keys
}

// hasChains identifies a binding, which may be nil, by the addresses of its chains.
func hasChains(binding *wire.Binding, channelChain, signingChain *wire.CertificateChain) bool {
	return binding != nil && binding.ChannelChain == channelChain && binding.SigningChain == signingChain
}

// bindingChains has the channel chain and the signing chain of a binding.
type bindingChains [2]*wire.CertificateChain

// findBindingLocked returns nil if no binding with keys is signed yet.
func (c *Channel) findBindingLocked(keys servingKeys) *wire.Binding {
	return c.findChainsLocked(bindingChains{keys.credentials.Channel.Chain, keys.serving.ActiveKey.Chain})
}

func (c *Channel) findChainsLocked(chains bindingChains) *wire.Binding {
	if chains == c.latestChains {
		return c.bindings[1]
	}
	for _, binding := range c.bindings {
		if hasChains(binding, chains[0], chains[1]) {
			return binding
		}
	}
	return nil
}

func (c *Channel) signBinding(credentials *service.Credentials, signing membership.Credential) *wire.Binding {
	return membership.SignBinding(c.server.config.Genesis.ClusterID, c.exporter, credentials.Channel, signing)
}

// addBindingLocked replaces the older of the channel's bindings, unless either has these keys. It releases c.mutex
// while it signs.
func (c *Channel) addBindingLocked(credentials *service.Credentials, key *node.SigningKey) {
	chains := bindingChains{credentials.Channel.Chain, key.Chain}
	if c.findChainsLocked(chains) != nil {
		return
	}
	previous, signing := c.bindings[1], membership.Credential{Signer: key.Signer, Chain: key.Chain}
	clusterID := c.server.config.Genesis.ClusterID
	c.mutex.Unlock()
	signed := membership.SignRebinding(previous, clusterID, c.exporter, credentials.Channel, signing)
	c.mutex.Lock()
	if c.findChainsLocked(chains) == nil {
		c.latestChains = chains
		c.bindings, c.bindingVersion = [...]*wire.Binding{c.bindings[1], signed}, c.bindingVersion%math.MaxUint16+1
	}
}

// bindKeys signs the binding with keys, unless the channel has it.
func (c *Channel) bindKeys(keys servingKeys) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addBindingLocked(keys.credentials, keys.serving.ActiveKey)
}

// getBindingsLocked returns the bindings that follow namedVersion, or nil if there are none. It first signs those with
// keys and, once that is due, with the announced ones, and releases c.mutex meanwhile.
func (c *Channel) getBindingsLocked(keys servingKeys, namedVersion uint16, uptime time.Duration) *wire.BindingSet {
	if next := c.server.announcement.Load(); next != nil && uptime >= next.getDueTime(c.id) {
		c.addBindingLocked(keys.credentials, keys.serving.ActiveKey)
		c.addBindingLocked(cmp.Or(next.credentials, keys.credentials), cmp.Or(next.key, keys.serving.ActiveKey))
	}
	c.addBindingLocked(keys.credentials, keys.serving.ActiveKey) // A second announcement may have displaced it.
	if namedVersion == c.bindingVersion {
		return nil
	}
	set, older, newer := &wire.BindingSet{Version: uint32(c.bindingVersion)}, c.bindings[0], c.bindings[1]
	switch {
	case older == nil:
	case namedVersion+1 == c.bindingVersion:
		set.RetainsLast = true
	case older == c.findBindingLocked(keys):
		set.Bindings = append(set.Bindings, older)
	default: // It may have expired. The host does not get it, so it is signed again if it is needed.
		older, c.bindings[0] = nil, nil
	}
	if older.GetChannelChain() == newer.ChannelChain {
		newer = &wire.Binding{SigningChain: newer.SigningChain, SigningSignature: newer.SigningSignature}
	}
	set.Bindings = append(set.Bindings, newer)
	return set
}

// announcement has the keys that a member is about to use. A nil one stays as it is.
type announcement struct {
	credentials         *service.Credentials
	key                 *node.SigningKey
	startTime, duration time.Duration
}

// getDueTime spreads the channels evenly, because their IDs are random.
func (a *announcement) getDueTime(channelID uint64) time.Duration {
	offset, _ := bits.Mul64(channelID, uint64(a.duration))
	return a.startTime + time.Duration(offset)
}

// StartAnnouncement adds a binding with keys that the member is about to use to its answers, on each channel from
// another time on (K4). So neither end signs or verifies for all channels at once, and an idle channel costs nothing.
// Nil stands for the credentials or the key in use. It returns how long the caller should wait before it uses the keys.
func (s *Server) StartAnnouncement(
	credentials *service.Credentials, key *node.SigningKey, now time.Time,
) time.Duration {
	next := &announcement{credentials: credentials, key: key, startTime: s.getUptime(now)}
	for _, c := range s.ListChannels() {
		if _, useTime := c.getState(); next.startTime-useTime <= activePeriod {
			next.duration += announcementStep
		}
	}
	rotationInterval := time.Duration(s.config.Genesis.Message.Parameters.RotationIntervalNs)
	next.duration = min(next.duration, maxAnnouncementDuration, rotationInterval/8)
	s.announcement.Store(next)
	return next.duration
}

// EndAnnouncement forgets the announced keys. A channel that lacks their binding gets it with its first answer under
// them.
func (s *Server) EndAnnouncement() { s.announcement.Store(nil) }

// completeMessage adds the bindings and the steps of the member list that the host of r lacks to its message. It
// returns
// wire.AnswerRow.Account.
func (c *Channel) completeMessage(r *request, keys servingKeys, uptime time.Duration) exchange.Account {
	c.mutex.Lock()
	namedVersion, account, isStranger := c.namedBindingVersion, c.accountDigest, c.account == nil
	if credential := r.getCredential(); credential != nil {
		namedVersion = credential.GetBindingVersion()
	}
	hasNumber := r.content.Number != 0 // A notice names its request, which a later round of a write does not have.
	if keys.err == nil && hasNumber && (!isStranger || r.control == nil || !r.control.mayBeForeign) {
		if bindings := c.getBindingsLocked(keys, namedVersion, uptime); bindings != nil {
			r.getMessage().Bindings = bindings
		}
	}
	c.mutex.Unlock()
	isBehind := r.content.MemberListVersion < uint64(len(keys.serving.MemberListSteps))
	if isBehind && r.isFirstAnswer() && (!isStranger || (r.control != nil && r.control.hasIssuerChain)) {
		if update := c.buildMemberListUpdate(keys, r.content.MemberListVersion, uptime); update != nil {
			r.getMessage().MemberListUpdate = update
		}
	}
	return account
}

// buildMemberListUpdate returns the steps that follow version, or nil if there are none or the channel has had too
// many.
// Its binding needs no active key, because a member that no longer serves must still state the list (R7).
func (c *Channel) buildMemberListUpdate(keys servingKeys, version uint64, uptime time.Duration) *wire.MemberListUpdate {
	steps := keys.serving.MemberListSteps
	c.mutex.Lock()
	update, isAllowed := &wire.MemberListUpdate{Binding: c.memberListBinding}, c.nextStepTime < uptime+maxStepBurst
	c.mutex.Unlock()
	if !isAllowed || version >= uint64(len(steps)) {
		return nil
	}
	if !hasChains(update.Binding, keys.credentials.Channel.Chain, keys.credentials.PeerSigning.Chain) {
		update.Binding = c.signBinding(keys.credentials, keys.credentials.PeerSigning)
	}
	byteCount := 0
	for ; version < uint64(len(steps)) && byteCount < maxStepBytes; version++ {
		update.Steps, byteCount = append(update.Steps, steps[version]), byteCount+steps[version].SizeVT()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memberListBinding = update.Binding
	c.nextStepTime = max(c.nextStepTime, uptime) + time.Duration(byteCount)*stepTimePerByte
	return update
}

// announceMemberList tells every host of a new list. One without a quorum of its own list may never ask (R7).
func (s *Server) announceMemberList() {
	stepCount := len(s.node.GetServingState().MemberListSteps)
	if stepCount == s.announcedStepCount {
		return
	}
	s.announcedStepCount = stepCount
	for _, c := range s.ListChannels() {
		c.SubmitJob(c.pushMemberList)
	}
}

func (c *Channel) pushMemberList(turn watching.Effects) (isUnfinished bool) {
	c.mutex.Lock()
	version := c.memberListVersion
	c.mutex.Unlock()
	now := turn.GetTime()
	if update := c.buildMemberListUpdate(c.server.loadKeys(now), version, c.server.getUptime(now)); update != nil {
		c.pushMessage(&wire.MemberMessage{MemberListUpdate: update}, 0)
	}
	return false
}
