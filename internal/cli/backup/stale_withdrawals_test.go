package backup

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// savePending replaces the member's pending withdrawals by the revocation of id.
func (c *testCluster) savePending(member int, id string) {
	company, change := c.loadCompany(member), newRevocation(id)
	change.Company = company.replica.Company
	encoded := wire.Encode(&wire.TrustStatement{Changes: []*wire.TrustChange{change}})
	require.NoError(c, os.WriteFile(company.getPendingPath(), encoded, 0o600))
}

func (c *testCluster) listApprovedPrincipals(member int, plan *membership.RestorePlan) (principals []string) {
	_, body, err := plan.VerifyApproval(readFile(c, c.getPath(member, "approval")))
	require.NoError(c, err)
	for _, change := range body.Statement.Changes {
		principals = append(principals, change.Principal)
	}
	return principals
}

func TestFurtherRestoreKeepsPendingWithdrawalsOnlyOfUnconfirmedCompany(t *testing.T) {
	for name, isConfirmed := range map[string]bool{"confirmed": true, "unconfirmed": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			first := c.planEarlierSource(nil, nil).approveByMembers(1, 2, 3, 4)
			if isConfirmed {
				first.approveByMembers(0)
			}
			for member := range lastMember + 1 {
				require.NoError(t, first.applyRestore(member, ApplyOptions{SourcePath: first.source.GetPath()}))
			}
			c.savePending(0, stalePrincipal)
			c.now = c.now.Add(time.Second)
			second := c.planRestore(1, c.exportDisk(1, mvcc.Latest)).approveByMembers(0)
			if isConfirmed {
				require.NotContains(t, c.listApprovedPrincipals(0, second.plan), stalePrincipal)
			} else {
				require.Contains(t, c.listApprovedPrincipals(0, second.plan), stalePrincipal)
			}

			// org1's approval stays unused.
			require.NoError(t, os.Remove(provisioning.BuildRestoreApprovalPath(c.getPath(0), second.plan)))
			second.approvals = nil
			second.approveByMembers(1, 2, 3, 4)
			require.NoError(t, second.applyRestore(0, ApplyOptions{SourcePath: second.source.GetPath()}))
			require.Equal(t, isConfirmed, len(c.listPending(0)) == 0)
		})
	}
}

func TestApplyWithoutSourceDeletesPendingWithdrawalsOnlyIfDiskShowsConfirmation(t *testing.T) {
	for name, skipsDisk := range map[string]bool{"with disk": false, "without disk": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			planned := c.planEarlierSource(nil, nil).approveByMembers(1, 2, 3, 4)
			c.savePending(0, stalePrincipal)
			require.NoError(t, planned.applyRestore(0, ApplyOptions{DiskOptions: DiskOptions{SkipsOwnDisk: skipsDisk}}))
			require.Equal(t, skipsDisk, len(c.listPending(0)) == 1)
		})
	}
}

func TestConfirmationOnDiskCountsOnlyIfEverySourceHoldsIt(t *testing.T) {
	c := newTestCluster(t)
	second := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...).restoreAgain()
	company := c.loadCompany(0)
	var grants diskGrantsUpdate
	require.NoError(t, company.useOwnDisk(false, func(disk *diskState) error {
		return disk.useDecidedState(func(known mvcc.Reader) (err error) {
			grants, err = company.checkDiskGrants(known)
			return err
		})
	}))
	require.Equal(t, second.plan.Sequence, grants.trustSequence)

	afterMissed := *second.plan
	afterMissed.PreviousID, afterMissed.RestorePlan = wire.Digest{1}, &wire.RestorePlan{Sequence: mvcc.Latest}
	for _, plan := range []*membership.RestorePlan{second.plan, &afterMissed} {
		require.True(t, company.isInEverySource(plan, grants.trustSequence))
		require.False(t, company.isInEverySource(plan, grants.trustSequence+1))
	}
}

func TestInterruptedApplyKeepsWithdrawalsOfArchivedDisk(t *testing.T) {
	c := newTestCluster(t)
	planned := c.planEarlierSource(nil, []*operation.Request{c.signRevocation(savedPrincipal)})
	planned.approveByMembers(1, 2, 3, 4)
	c.savePending(0, stalePrincipal)
	previous := c.loadCompany(0)
	for range 2 {
		require.NoError(t, planned.applyRestore(0, ApplyOptions{SourcePath: planned.source.GetPath()}))
		expected := map[string]wire.TrustBasis{
			"TRUST_KIND_REVOKED_ID " + savedPrincipal: wire.TrustBasis_TRUST_BASIS_ATTESTED,
		}
		require.Equal(t, expected, c.listPending(0))
		// This is the directory of a call that has stopped before the last step of switchCluster.
		require.NoError(t, os.WriteFile(previous.replica.GenesisFile, previous.genesis.Encoded, 0o600))
		require.NoError(t, config.SaveTrust(previous.getTrustPath(), previous.trust))
		c.now = c.now.Add(time.Second)
	}
}

// confirmedCluster is a recordingCluster in which the company needs no confirmation.
type confirmedCluster struct{ recordingCluster }

func (*confirmedCluster) ReadHoldPage(context.Context, []byte) ([]byte, error) {
	return wire.Encode(&wire.HoldList{IsConfirmed: true}), nil
}

func TestReturnedCompanyThatNeedsNoConfirmationSendsNoPendingWithdrawal(t *testing.T) {
	c := newTestCluster(t)
	genesis, trustPath := c.restoreAndReadmitLastMember()
	require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
	const revoked = "spiffe://org5.example/revoked"
	c.savePending(lastMember, revoked)
	confirmer, err := c.loadCompany(lastMember).NewConfirmer(c.getPath(lastMember, provisioning.RootFile), c.now)
	require.NoError(t, err)
	confirmed := &confirmedCluster{}
	for range 2 {
		_, err = confirmer.ConfirmTrust(t.Context(), confirmed, ConfirmOptions{})
		require.NoError(t, err)
		require.Empty(t, confirmed.principals)
	}

	unconfirmed := &recordingCluster{}
	_, err = confirmer.ConfirmTrust(t.Context(), unconfirmed, ConfirmOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{revoked}, unconfirmed.principals)
}
