package endtoend

import (
	"errors"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// stableSequenceDuration spans several heartbeat blocks (O1), so a cluster with a quorum is never stable.
const stableSequenceDuration = time.Second

// GetStatus returns what every replica states about itself.
func (c *Cluster) GetStatus() client.ClusterStatus {
	c.t.Helper()
	status, err := c.observer.GetStatus(NewContext(c.t))
	require.NoError(c.t, err)
	return status
}

// WaitForMembers waits until the status of each of members satisfies isMet.
func (c *Cluster) WaitForMembers(condition string, members []int, isMet func(member int, status client.MemberStatus) bool) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		statuses := c.GetStatus().Members
		for _, member := range members {
			if !isMet(member, statuses[member]) {
				return fmt.Errorf("expected %s, got %+v", condition, statuses[member])
			}
		}
		return nil
	})
}

// WaitUntilServing waits until each of members answers reads and writes.
func (c *Cluster) WaitUntilServing(members ...int) {
	c.t.Helper()
	c.WaitForMembers("a serving replica", members, func(_ int, status client.MemberStatus) bool { return status.IsServing })
}

// WaitUntilExecuted waits until each of members has executed the block at sequence.
func (c *Cluster) WaitUntilExecuted(sequence uint64, members ...int) {
	c.t.Helper()
	c.WaitForMembers(fmt.Sprintf("executed sequence %d", sequence), members, func(_ int, status client.MemberStatus) bool {
		return status.ExecutedSequence >= sequence
	})
}

// WaitForCheckpoints waits until each of members has saved count more checkpoints.
func (c *Cluster) WaitForCheckpoints(count uint64, members ...int) {
	c.t.Helper()
	before := c.GetStatus().Members
	for index := range count { // An idle cluster makes one block per second, so each checkpoint needs a timeout of its own.
		c.WaitForMembers(fmt.Sprintf("checkpoint %d of %d", index+1, count), members, func(member int, status client.MemberStatus) bool {
			return CountNotices(status, node.NoticeCheckpointSaved) > CountNotices(before[member], node.NoticeCheckpointSaved)+index
		})
	}
}

// CountNotices returns how often a replica has reported an event since it started.
func CountNotices(status client.MemberStatus, kind node.NoticeKind) uint64 {
	return status.Counters["notice."+string(kind)]
}

// WaitForStableSequence waits until no reachable replica executes a new block, and returns the
// highest executed sequence number.
func (c *Cluster) WaitForStableSequence() (sequence uint64) {
	c.t.Helper()
	changeTime := time.Now()
	WaitUntil(c.t, func() error {
		pollTime := time.Now()
		for _, status := range c.GetStatus().Members {
			if status.ExecutedSequence > sequence {
				sequence, changeTime = status.ExecutedSequence, time.Now()
			}
		}
		if pollTime.Sub(changeTime) < stableSequenceDuration {
			return fmt.Errorf("replicas still execute blocks: sequence=%d", sequence)
		}
		return nil
	})
	return sequence
}

// WaitForPositionReport waits until a member's issuer has stored a new WAL position (C3). Any copy of
// the replica's directory from before its latest start is then detectably old.
func (c *Cluster) WaitForPositionReport(member int) {
	c.t.Helper()
	company := c.Companies[member]
	replicaConfig, err := config.LoadReplica(company.Replica.ConfigPath)
	require.NoError(c.t, err)
	credential, err := config.LoadCredential(replicaConfig.EnrollmentCredentialFile)
	require.NoError(c.t, err)
	caller := issuerapi.NewCaller(issuerapi.Config{
		Address: company.IssuerAddress, ClusterID: c.Genesis.ClusterID, Members: c.Genesis.Epoch.MemberList, Company: company.Name,
	})
	defer caller.Close()
	getPosition := func() *wire.WalPosition {
		position, err := caller.GetPosition(NewContext(c.t), credential)
		require.NoError(c.t, err)
		return position
	}
	// The first change may be a report that was already in flight.
	for range 2 {
		previous := getPosition()
		WaitUntil(c.t, func() error {
			if getPosition().EqualVT(previous) {
				return errors.New("the issuer has stored no new position")
			}
			return nil
		})
	}
}
