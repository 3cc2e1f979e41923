package clientcore

import (
	"cmp"
	"fmt"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (h *Host) setMembers(members *membership.MemberList) {
	h.members = members
	for member := len(h.links); member < members.GetMemberCount(); member++ {
		h.links = append(h.links, &link{member: member, bindingLimiter: rate.NewLimiter(bindingsPerSecond, bindingBurstCount)})
	}
	for _, l := range h.links {
		l.chains = members.NewChainCache(cachedChainCount)
	}
}

// handleMemberListUpdate ends the connection on an invalid update, which only a Byzantine replica sends (R7).
func (h *Host) handleMemberListUpdate(l *link, update *wire.MemberListUpdate) error {
	binding, err := h.verifyBinding(l, update.GetBinding())
	if err != nil {
		return err
	}
	stated := cmp.Or(l.conn.statement.Members, h.members)
	for _, step := range update.Steps {
		next, err := stated.VerifyStep(h.config.ClusterID, step)
		if err != nil {
			return fmt.Errorf("step from member list version %d: %w", stated.Version, err)
		}
		stated = next
	}
	l.conn.statement = quorum.MemberListStatement{Members: stated, NotAfter: binding.NotAfter}
	statements := make([]quorum.MemberListStatement, len(h.links))
	for member := range h.connected.All() {
		statements[member] = h.links[member].conn.statement
	}
	if chosen := quorum.ChooseMemberList(h.members, statements, h.now); chosen != h.members {
		h.adoptMembers(chosen)
	}
	return nil
}

// adoptMembers closes every connection and starts every frame again, so that nothing that was verified
// under the earlier list counts afterwards (R3). A write's new attempt gives its recorded outcome (W4).
func (h *Host) adoptMembers(members *membership.MemberList) {
	for _, frame := range h.reads.frames {
		h.releaseReads(frame, (*Operation).returnToQueue)
		h.endReadFrame(frame)
	}
	for _, frame := range h.writeFrames {
		h.dissolveWriteFrame(frame)
	}
	h.CloseConnections(h.now, errMembersChanged)
	h.setMembers(members)
	h.effects.AdoptedMembers = members
}

// describeUnconfirmedList explains a failure of a client whose trust file is too old, or returns "".
func (h *Host) describeUnconfirmedList() string {
	for member := range h.connected.All() {
		stated := h.links[member].conn.statement.Members
		if description := quorum.DescribeUnconfirmedList(h.members, member, stated); description != "" {
			return description
		}
	}
	return ""
}
