package client

import (
	"context"
	"time"
)

const memberCheckTimeout = 3 * time.Second

// CheckMembers compares every reachable replica's answers to a few reads with a quorum's, and adds the
// outcome to Client.GetMemberCounters. It needs no grant, and changes nothing. It waits for one new block,
// which takes up to a second on an idle cluster, and returns within three. An error means that the answers
// could not be compared; a lie is no error.
func (s *Session) CheckMembers(ctx context.Context) error {
	if err := s.renewer.logInIfExpired(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, memberCheckTimeout)
	defer cancel()
	if err := s.replicas.CheckMembers(ctx); err != nil {
		return convertReadError(err, "member check")
	}
	return nil
}

// IsLying reports that the member has given an answer that no correct replica gives.
func (c MemberCounters) IsLying() bool { return c.OutvotedCount+c.ForgedCount > 0 }
