package gatewaylink

import (
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A member's statement of its list counts while its link lasts.
const statementLifetime = 365 * 24 * time.Hour

// Follower adopts the member list that f+1 voters state (R7), on one link each. It is safe for concurrent use.
type Follower struct {
	Config *Config

	mutex      sync.Mutex
	statements [wire.MaxMemberCount]quorum.MemberListStatement
}

// ApplyStep verifies and retains an encoded wire.MemberListStep from link. It may write a file. An error ends the link.
func (f *Follower) ApplyStep(link *Dialed, encoded []byte) error {
	step := &wire.MemberListStep{}
	err := wire.DecodeBounded(encoded, step)
	if err == nil {
		link.StatedMembers, err = link.StatedMembers.VerifyStep(f.Config.ClusterID, step)
	}
	if err != nil {
		return fmt.Errorf("step of the member list: %w", err)
	}
	f.recordStatement(link.Member, link.StatedMembers)
	return nil
}

// RemoveLink withdraws the statement of a link that has ended.
func (f *Follower) RemoveLink(link *Dialed) { f.recordStatement(link.Member, nil) }

func (f *Follower) recordStatement(member int, stated *membership.MemberList) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now, current := time.Now(), f.Config.GetMembers()
	f.statements[member] = quorum.MemberListStatement{Members: stated, NotAfter: now.Add(statementLifetime)}
	chosen := quorum.ChooseMemberList(current, f.statements[:current.GetMemberCount()], now)
	if chosen == current || f.Config.OnMembersChange == nil {
		return
	}
	if err := f.Config.OnMembersChange(chosen); err != nil {
		f.Config.Logger.Warn("cannot save the member list", "version", chosen.Version, "error", err)
	}
}
