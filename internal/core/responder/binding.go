package responder

import (
	"math"
	"slices"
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

// findBindingLocked returns nil if no binding with keys is signed yet.
func (c *Channel) findBindingLocked(keys servingKeys) *wire.Binding {
	for _, binding := range c.bindings {
		if hasChains(binding, keys.credentials.Channel.Chain, keys.serving.ActiveKey.Chain) {
			return binding
		}
	}
	return nil
}

func (c *Channel) signBinding(credentials *service.Credentials, signing membership.Credential) *wire.Binding {
	return membership.SignBinding(c.server.config.Genesis.ClusterID, c.exporter, credentials.Channel, signing)
}

func (c *Channel) setBindingsLocked(current, next *wire.Binding) {
	c.bindings, c.bindingVersion = [...]*wire.Binding{current, next}, c.bindingVersion%math.MaxUint16+1
}

// getBindings returns the set that includes keys, or nil if that has namedVersion. It signs each binding once.
func (c *Channel) getBindings(keys servingKeys, namedVersion uint16) *wire.BindingSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getBindingsLocked(keys, namedVersion)
}

// getBindingsLocked releases c.mutex while it signs.
func (c *Channel) getBindingsLocked(keys servingKeys, namedVersion uint16) *wire.BindingSet {
	if c.findBindingLocked(keys) == nil {
		c.mutex.Unlock()
		key := keys.serving.ActiveKey
		signed := c.signBinding(keys.credentials, membership.Credential{Signer: key.Signer, Chain: key.Chain})
		c.mutex.Lock()
		if c.findBindingLocked(keys) == nil {
			c.setBindingsLocked(signed, nil)
		}
	}
	if namedVersion == c.bindingVersion {
		return nil
	}
	bindings := slices.DeleteFunc(slices.Clone(c.bindings[:]), func(binding *wire.Binding) bool { return binding == nil })
	return &wire.BindingSet{Version: uint32(c.bindingVersion), Bindings: bindings}
}

// AnnounceBinding adds a binding with keys that the member is about to use to the channel's next notices (K4). The
// driver calls it for each channel at a pace, so that neither end signs or verifies for all at the moment of the
// change.
func (c *Channel) AnnounceBinding(credentials *service.Credentials, key *node.SigningKey, now time.Time) {
	keys := c.server.loadKeys(now)
	if keys.err != nil {
		return
	}
	next := c.signBinding(credentials, membership.Credential{Signer: key.Signer, Chain: key.Chain})
	isNext := func(binding *wire.Binding) bool { return hasChains(binding, next.ChannelChain, next.SigningChain) }
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.getBindingsLocked(keys, c.bindingVersion)
	if !slices.ContainsFunc(c.bindings[:], isNext) {
		c.setBindingsLocked(c.findBindingLocked(keys), next)
	}
}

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
		if bindings := c.getBindingsLocked(keys, namedVersion); bindings != nil {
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
