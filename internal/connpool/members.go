package connpool

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

var errMembersChanged = errors.New("the member list has changed")

// memberFollower holds a pool's member list and what the replicas state about later ones (R7).
type memberFollower struct {
	current atomic.Pointer[membership.MemberList]

	// mutex precedes a link's.
	mutex      sync.Mutex
	statements []quorum.MemberListStatement // By member.
}

// GetMembers returns the latest member list that the pool has adopted.
func (p *Pool) GetMembers() *membership.MemberList { return p.members.current.Load() }

func (p *Pool) getAddress(members *membership.MemberList, member int) string {
	entry := members.Members[member]
	return cmp.Or(p.config.Addresses[entry.Name], entry.ClientAddress)
}

func (f *memberFollower) forgetStatement(member int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if member < len(f.statements) {
		f.statements[member] = quorum.MemberListStatement{}
	}
}

// handleMemberListUpdate ends the connection on an invalid update, which only a Byzantine replica sends.
func (r *receiver) handleMemberListUpdate(update *wire.MemberListUpdate, now time.Time) error {
	binding, err := r.verifyBinding(update.GetBinding(), now)
	if err != nil {
		return err
	}
	stated := cmp.Or(r.statedMembers, r.link.members)
	for _, step := range update.Steps {
		next, err := stated.VerifyStep(r.link.pool.config.ClusterID, step)
		if err != nil {
			return fmt.Errorf("step from member list version %d: %w", stated.Version, err)
		}
		stated = next
	}
	r.statedMembers = stated
	r.link.pool.recordStatement(r.link, quorum.MemberListStatement{Members: stated, NotAfter: binding.NotAfter}, now)
	return nil
}

// recordStatement runs on the link's reading goroutine. Adopting a list closes every connection, so
// that nothing that was verified under the earlier list counts afterwards, and every call wakes up.
func (p *Pool) recordStatement(source *link, statement quorum.MemberListStatement, now time.Time) {
	follower := &p.members
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	known := p.GetMembers()
	if source.members != known {
		return
	}
	if follower.statements == nil {
		follower.statements = make([]quorum.MemberListStatement, known.GetMemberCount())
	}
	follower.statements[source.member] = statement
	chosen := quorum.ChooseMemberList(known, follower.statements, now)
	if chosen == known {
		return
	}
	follower.statements = nil
	p.selectorMutex.Lock()
	p.selector.SetMemberList(chosen)
	follower.current.Store(chosen)
	p.selectorMutex.Unlock()
	p.CloseConnections()
	p.config.Logger.Info("member list changed", "version", chosen.Version, "voter_count", chosen.GetVoterCount())
	if save := p.config.OnMembersChange; save != nil {
		if err := save(chosen); err != nil {
			p.config.Logger.Warn("cannot save the member list", "version", chosen.Version, "error", err)
		}
	}
}

// describeUnconfirmedList explains a failure of a client whose trust file is too old, or returns "".
func (p *Pool) describeUnconfirmedList() string {
	p.members.mutex.Lock()
	defer p.members.mutex.Unlock()
	known := p.GetMembers()
	for member, statement := range p.members.statements {
		if statement.Members != nil && statement.Members.Version > known.Version {
			return fmt.Sprintf("%s states member list version %d, but fewer than %d members of the trusted version %d confirm it: obtain a current trust file",
				known.Members[member].Name, statement.Members.Version, known.GetFaultCount()+1, known.Version)
		}
	}
	return ""
}
