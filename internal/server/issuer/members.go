package issuer

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

const memberPollInterval = 5 * time.Minute

var errReplacedRoot = errors.New(
	"the root of this company was replaced; install the credentials under the new root and restart the issuer")

// pollMembers pings the replicas, which answer with any later member list (R7). Without it an idle
// issuer could miss so many changes that it knows too few members to follow them.
func pollMembers(ctx context.Context, session *connpool.Session) {
	for {
		select {
		case <-time.After(memberPollInterval):
			session.OpenEverywhere(ctx, clusterTimeout)
		case <-ctx.Done():
			return
		}
	}
}

func (s *service) saveMembers(members *membership.MemberList) error {
	if members.GetRootFingerprint(s.member) != s.members.GetRootFingerprint(s.member) {
		s.isRootReplaced.Store(true)
		s.logger.Warn(errReplacedRoot.Error())
	}
	if s.settings.TrustFile == "" {
		return nil
	}
	return config.UpdateTrust(s.settings.TrustFile, &config.Trust{ClusterID: s.clusterID, Members: members})
}
