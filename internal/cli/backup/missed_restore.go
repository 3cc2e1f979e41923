package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hasMissedRestore reports whether another restore lies between the company's cluster and the one that plan restores.
func (c *Company) hasMissedRestore(plan *membership.RestorePlan) bool {
	return c.genesis.ClusterID != plan.PreviousID && slices.Contains(plan.ListEarlierClusterIDs(), c.genesis.ClusterID)
}

// isInEverySource reports whether the state of the company's cluster at sequence is certain to have survived the
// restores up to the one of plan. The source of a missed restore is unknown, but not earlier than the genesis.
func (c *Company) isInEverySource(plan *membership.RestorePlan, sequence uint64) bool {
	if c.genesis.ClusterID == plan.PreviousID {
		return sequence <= plan.Sequence
	}
	return sequence <= c.genesis.Restore.GetNumberFloor()
}

// checkMissedRestore replaces checkPlan if hasMissedRestore holds. Versions of the member list start again at each
// restore, so the approvers must be the members that the company knows, unless it already trusts the new cluster ID.
func (c *Company) checkMissedRestore(genesis *membership.Genesis) error {
	members := genesis.Restore.Plan.Members
	if members.FindMember(c.replica.Company) < 0 {
		return fmt.Errorf("%w: %s is not in the plan's member list", membership.ErrInvalidRestore, c.replica.Company)
	}
	hasKnownMembers := slices.EqualFunc(members.Members, c.trust.Members.Members, (*wire.Member).EqualVT)
	if hasKnownMembers || c.trust.ClusterID == genesis.ClusterID {
		return nil
	}
	return fmt.Errorf("%w: %s has missed an earlier restore, and the members have changed since: "+
		"replace %s by the restored cluster's trust file, from a company that you trust",
		membership.ErrInvalidRestore, c.replica.Company, c.getTrustPath())
}

// listMissedWithdrawals returns the revocations and blocks on the disk of a company that has no source to compare it
// with, and the results of readDiskGrants and readReturnEvidence.
func (c *Company) listMissedWithdrawals(
	plan *membership.RestorePlan,
) (changes []*wire.TrustChange, grants diskGrantsUpdate, evidence returnEvidence, err error) {
	sequence := plan.Sequence
	if c.hasMissedRestore(plan) {
		sequence = 0 // That of the first missed restore's source is unknown.
	}
	movedName, movedErr := c.selectMovedData()
	if movedErr != nil {
		return nil, grants, evidence, movedErr
	}
	err = c.useDiskState(movedName, mvcc.Latest, func(disk *diskState) (err error) {
		changes, err = c.listDiskChanges(disk, func(known mvcc.Reader) ([]*wire.TrustChange, error) {
			revocations, _, revocationErr := state.ListLaterWithdrawals(known, sequence, plan.Members)
			blocks, blockErr := state.ListLaterBlocks(known, c.replica.Company, sequence)
			var grantErr, evidenceErr error
			grants, grantErr = c.readDiskGrants(known, sequence)
			evidence, evidenceErr = c.readReturnEvidence(known, plan)
			return append(revocations, blocks...), errors.Join(revocationErr, blockErr, grantErr, evidenceErr)
		})
		return err
	})
	if errors.Is(err, datadir.ErrWrongOwner) {
		err = c.checkNoEarlierHistory(plan)
	}
	if err != nil && !errors.Is(err, datadir.ErrEmptyDirectory) {
		return nil, grants, evidence, fmt.Errorf(
			"read the withdrawals of trust in %s (to continue without them, move it elsewhere): %w",
			c.replica.DataDirectory, err)
	}
	return changes, grants, evidence, nil
}
