package replica

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// memberTracker holds the member list that the process uses for its sockets. Only the node loop replaces it.
type memberTracker struct {
	atomic.Pointer[membership.MemberList]
	// confirmed is the list for the trust file. It is nil until there is a later one than at the start.
	confirmed atomic.Pointer[membership.MemberList]
	// confirmedVersion belongs to the node loop.
	confirmedVersion uint64
	isUnsaved        wakeup
}

func newMemberTracker(members *membership.MemberList) *memberTracker {
	tracker := &memberTracker{confirmedVersion: members.Version, isUnsaved: newWakeup()}
	tracker.Store(members)
	return tracker
}

// getName accepts any index, because the node can be one step ahead of the tracker.
func (t *memberTracker) getName(member int) string {
	if members := t.Load().Members; member >= 0 && member < len(members) {
		return members[member].Name
	}
	return fmt.Sprintf("member %d", member)
}

// followMembers adopts the node's member list.
func (r *replica) followMembers() {
	serving := r.node.GetServingState()
	members := serving.Members
	if serving.IsMemberListConfirmed && members.Version > r.members.confirmedVersion {
		r.members.confirmedVersion = members.Version
		r.members.confirmed.Store(members)
		r.members.isUnsaved.signal()
	}
	if members.Version <= r.members.Load().Version {
		return
	}
	r.members.Store(members)
	r.links.hasNewMembers.signal()
	r.monitor.logLimited(slog.LevelInfo, "member list changed", "version", members.Version, "voter_count", members.GetVoterCount())
	if members.IsRemoved(r.self) {
		r.monitor.logWarning("this company was removed; stop the replica once the remaining members and the clients have the new member list")
	}
}

// persistMembers keeps the member list outside the data directory, so that a replica that loses its
// disk still knows whom to ask (R7).
func (r *replica) persistMembers(ctx context.Context, trustPath string) {
	for trustPath != "" {
		select {
		case <-r.members.isUnsaved:
		case <-ctx.Done():
			return
		}
		if err := config.UpdateTrust(trustPath, config.NewTrust(r.genesis, r.members.confirmed.Load())); err != nil {
			r.monitor.logWarning("cannot save the member list in trust_file", "error", err)
		}
	}
}
