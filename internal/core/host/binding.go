package host

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// All of a host's requests wait while it verifies a binding. A correct member sends a few per change of its keys.
	bindingCheckInterval = time.Second / 32
	bindingBurstCount    = 64
)

// boundKey is the signing key of a verified binding (K3). A member binds with a key before it uses it, so a channel has
// two.
type boundKey struct {
	key, channelKey *membership.Identity
	notAfterNs      int64
}

func (k *boundKey) isValid(now time.Time) bool { return k.key != nil && now.UnixNano() <= k.notAfterNs }

// isBound reports whether any binding is unexpired.
func (c *memberChannel) isBound(now time.Time) bool {
	return c.boundKeys[0].isValid(now) || c.boundKeys[1].isValid(now)
}

// isBoundToVoter reports whether an unexpired binding has the member's voting key in epoch (R3).
func (c *memberChannel) isBoundToVoter(now time.Time, epoch *membership.Epoch, member int) bool {
	for index := range c.boundKeys {
		if bound := &c.boundKeys[index]; bound.isValid(now) && epoch.IsVotingKey(member, bound.key) {
			return true
		}
	}
	return false
}

// takeBindingCheck reports whether the member may cause one more check now.
func (h *Host) takeBindingCheck(member int) bool {
	checks := &h.channels.members[member].bindingChecks
	if checks.GetDebt(h.now) >= bindingBurstCount*bindingCheckInterval {
		return false
	}
	checks.ChargeCost(h.now, bindingCheckInterval)
	return true
}

// handleBindings replaces the channel's bindings. The member repeats a set until a request names its version.
func (h *Host) handleBindings(member int, set *wire.BindingSet) {
	state := &h.channels.members[member]
	c := state.channel
	distance := int16(uint16(set.Version) - c.bindingVersion)
	isReplay := c.bindingVersion != 0 && distance <= 0
	if isReplay || (set.RetainsLast && distance != 1) { // A gateway may also alter the version that a request names.
		return
	}
	var keys [wire.RetainedBindingCount]boundKey
	if set.RetainsLast {
		keys[1] = c.boundKeys[1]
	}
	var failure error
	for _, encoded := range set.Bindings[:min(len(set.Bindings), len(keys))] {
		if !h.takeBindingCheck(member) {
			return
		}
		var previous *membership.Binding
		if keys[1].key != nil {
			previous = &membership.Binding{Channel: keys[1].channelKey}
		}
		keys[0], keys[1] = keys[1], boundKey{}
		if binding, err := h.verifyBinding(member, previous, encoded); err != nil {
			failure = err
		} else {
			keys[1] = boundKey{key: binding.Signing, channelKey: binding.Channel, notAfterNs: binding.NotAfter.UnixNano()}
		}
	}
	c.boundKeys, c.bindingVersion = keys, uint16(set.Version)
	if failure != nil {
		h.statistics.InvalidBindingCount++
		state.lastErr, c.hasInvalidBinding = failure, true
		h.replaceInvalidBinding(member)
	}
}

// replaceInvalidBinding schedules a new channel if a binding has failed its check. The member sends none twice on one
// channel, and it may be valid by then.
func (h *Host) replaceInvalidBinding(member int) {
	if h.channels.members[member].channel.hasInvalidBinding {
		h.channels.suspect.Add(member)
		h.scheduleRepair(member)
	}
}

// verifyBinding takes the channel's previous binding, which may be nil.
func (h *Host) verifyBinding(
	member int, previous *membership.Binding, encoded *wire.Binding,
) (*membership.Binding, error) {
	state := &h.channels.members[member]
	binding, err := membership.VerifyRebinding(
		state.chains, previous, h.config.ClusterID, state.channel.exporter, encoded, h.now)
	if err == nil && binding.Member != member {
		return nil, fmt.Errorf("%w: member=%d, expected %d", membership.ErrInvalidBinding, binding.Member, member)
	}
	return binding, err
}

func (h *Host) setMembers(members *membership.MemberList) {
	h.members, h.epoch, h.voters = members, nil, 0
	for _, member := range members.GetVoters() {
		h.voters.Add(member)
	}
	states := &h.channels.members
	*states = append(*states, make([]memberState, members.GetMemberCount()-len(*states))...)
	for member := range *states {
		(*states)[member].chains = members.NewChainCache(cachedChainCount)
	}
	for len(h.gateways.candidates) < h.config.GatewayCount+members.GetMemberCount() {
		h.gateways.candidates = append(h.gateways.candidates, &gateway{index: len(h.gateways.candidates)})
	}
}

// handleMemberListUpdate applies R7. The steps start at the host's list.
func (h *Host) handleMemberListUpdate(member int, update *wire.MemberListUpdate) {
	state := &h.channels.members[member]
	if !h.takeBindingCheck(member) {
		return
	}
	binding, err := h.verifyBinding(member, nil, update.GetBinding())
	stated := h.members
	for index := 0; index < len(update.Steps) && err == nil; index++ {
		stated, err = stated.VerifyStep(h.config.ClusterID, update.Steps[index])
	}
	if err != nil {
		state.lastErr = fmt.Errorf("update of member list version %d: %w", h.members.Version, err)
		return
	}
	state.channel.statement = quorum.MemberListStatement{Members: stated, NotAfter: binding.NotAfter}
	statements := make([]quorum.MemberListStatement, len(h.channels.members))
	for other := range h.channels.open.All() {
		statements[other] = h.channels.members[other].channel.statement
	}
	if chosen := quorum.ChooseMemberList(h.members, statements, h.now); chosen != h.members {
		h.adoptMembers(chosen)
	}
}

// adoptMembers starts every batch again on new channels and connections, so that nothing that was verified under the
// earlier list counts afterwards (R3). A write's new attempt gives its recorded outcome (W4).
func (h *Host) adoptMembers(members *membership.MemberList) {
	h.CloseConnections(h.now)
	for _, b := range h.batches {
		switch {
		case b.state == batchOver, b.control != nil:
		case b.probe != nil:
			h.releaseOperations(b, func(o *Operation) { h.completeOperation(o, hostapi.ErrProbeUnsettled) })
		default:
			h.requeueBatch(b)
		}
	}
	h.setMembers(members)
	h.effects.AdoptedMembers = members
}

// GetMemberCounters returns one entry per member.
func (h *Host) GetMemberCounters() []hostapi.MemberCounters {
	counters := make([]hostapi.MemberCounters, len(h.channels.members))
	for member := range counters {
		counters[member] = h.channels.members[member].counters
		counters[member].Name = h.members.Members[member].Name
	}
	return counters
}

// DescribeMembers lists what keeps the host from a quorum, for an error message.
func (h *Host) DescribeMembers() string {
	descriptions := []string{fmt.Sprintf("%d of %d must match", h.members.GetQuorumSize(), h.members.GetVoterCount())}
	if notice := h.describeUnconfirmedList(); notice != "" {
		descriptions = append(descriptions, notice)
	}
	current := h.gateways.current
	for _, member := range h.members.GetVoters() {
		err := h.channels.members[member].lastErr
		if !current.isConnected() || !current.linked.Has(member) {
			embeddedErr := h.gateways.candidates[h.config.GatewayCount+member].lastErr
			err = cmp.Or(embeddedErr, err)
			if current.isConnected() {
				err = cmp.Or(err, errUnreachable)
			}
		}
		if name := h.members.Members[member].Name; err != nil {
			descriptions = append(descriptions, fmt.Sprintf("%s: %v", name, err))
		} else if !h.channels.open.Has(member) {
			descriptions = append(descriptions, name+": no reply")
		}
	}
	if notice := h.describeGateway(); notice != "" {
		descriptions = append(descriptions, notice)
	}
	return strings.Join(descriptions, "; ")
}

// describeUnconfirmedList explains a failure of a client whose trust file is too old, or returns "".
func (h *Host) describeUnconfirmedList() string {
	for member := range h.channels.open.All() {
		stated := h.channels.members[member].channel.statement.Members
		if description := quorum.DescribeUnconfirmedList(h.members, member, stated); description != "" {
			return description
		}
	}
	return ""
}
