package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

// diskComparison is what a company's disk holds beyond the source of an approved restore.
type diskComparison struct {
	*Company
	approved *membership.Restore
	// source is nil without --source. sourceState is its state after its locked blocks.
	source      *File
	sourceState mvcc.Reader

	changes            []*wire.TrustChange
	coverage           diskCoverage
	diskGrants         diskGrantsUpdate // Only without a source.
	needsSource        bool
	lockErr, writesErr error
}

// findOwnApproval returns nil if the company has not approved, or has joined since.
func (c *Company) findOwnApproval(approved *membership.Restore) *wire.RestoreApprovalBody {
	member := approved.Plan.Members.FindMember(c.replica.Company)
	if member < 0 {
		return nil
	}
	return approved.Approvals[member]
}

// awaitsConfirmation reports whether the company's later confirmation can carry change.
func (c *Company) awaitsConfirmation(approved *membership.Restore, change *wire.TrustChange) bool {
	return approved.Plan.HasStatements() && !c.findOwnApproval(approved).GetStatement().GetIsConfirmation() &&
		change.Company == c.replica.Company && (restore.IsRevocation(change) || restore.IsAccessWithdrawal(change))
}

// checkOmissions fails if the disk holds a write or a withdrawal of trust that the restore would lose, as it may if the
// company has not approved or its replica has run since. It returns the withdrawals that await its confirmation.
func (d *diskComparison) checkOmissions(discardsLaterWrites bool) (pending []*wire.TrustChange, err error) {
	diskErr := d.useOwnDisk(false, func(disk *diskState) error {
		if disk != nil {
			err = d.compareDisk(disk)
		}
		return nil
	})
	// An approver has read its disk or chosen to skip it. An interrupted call leaves the new cluster's directory.
	isDiskOptional := d.findOwnApproval(d.approved) != nil || errors.Is(diskErr, datadir.ErrWrongOwner)
	if diskfile.IsDiskFull(diskErr) || (diskErr != nil && !isDiskOptional) {
		return nil, diskErr
	}
	if err := cmp.Or(err, d.checkPlan(d.approved.Plan, nil)); err != nil {
		return nil, err
	}
	var descriptions []string
	for _, change := range d.removeRestoredChanges(restore.CompactChanges(d.changes), d.approved) {
		if d.awaitsConfirmation(d.approved, change) && !d.coverage.isSuperseded(change) {
			pending = append(pending, change)
		} else if !d.coverage.isSuperseded(change) {
			descriptions = append(descriptions, restore.FormatChange(change))
		}
	}
	switch {
	case len(descriptions) > 0:
		return nil, d.newOmissionError(descriptions)
	case d.lockErr != nil: // The sequence numbers of two branches do not order a grant and its removal.
		return nil, fmt.Errorf("%w; or apply with --skip-own-disk, and have the withdrawals of trust since that block repeated",
			d.lockErr)
	case d.needsSource:
		return nil, fmt.Errorf("%w: the disk of %s may hold a removed grant, a block or a suspension that is later than the "+
			"source. Pass --source to compare it with the approvals, or --skip-own-disk",
			membership.ErrInvalidRestore, d.replica.Company)
	case discardsLaterWrites:
		return pending, nil
	default:
		return pending, d.writesErr
	}
}

func (d *diskComparison) compareDisk(disk *diskState) error {
	plan := d.approved.Plan
	d.coverage = disk.compareApprovals(d.approved, d.replica.Company)
	sourceSequence := plan.Sequence
	if d.source != nil {
		sourceSequence = disk.history.findCoveredSequence(&d.source.history)
	}
	// The company has accepted the loss of what its disk held when it approved.
	if known := decodeDigests(d.findOwnApproval(d.approved).GetHistory()); known != nil {
		sourceSequence = max(sourceSequence, disk.history.findCoveredSequence(known))
	}
	if d.coverage.isOutranked() {
		disk.history.lockedBlocks = nil // A correct approver holds each of them that may have been committed.
	} else if d.source != nil {
		d.lockErr = disk.checkLockedBlocks(d.source)
	}
	var err error
	// The call for the state after the locked blocks is the last, so it determines writesErr and needsSource.
	d.changes, err = d.listDiskChanges(disk, func(known mvcc.Reader) ([]*wire.TrustChange, error) {
		d.writesErr = checkLaterWrites(d.replica.DataDirectory, known, sourceSequence)
		if d.source != nil {
			return state.ListWithdrawals(d.sourceState, known, d.trust.Members)
		}
		var grantErr error
		if d.diskGrants, grantErr = d.checkDiskGrants(known); grantErr != nil {
			return nil, grantErr
		}
		changes, lastWithdrawal, err := state.ListLaterWithdrawals(known, plan.Sequence, d.trust.Members)
		// Below the plan's sequence, the disk may have replaced the plan's locked blocks.
		d.needsSource = max(lastWithdrawal, plan.Sequence) > d.coverage.sequence
		// Only the source shows whether a wrapping key was replaced.
		return slices.DeleteFunc(d.removeRestoredChanges(changes, d.approved), func(change *wire.TrustChange) bool {
			d.needsSource = d.needsSource || (change.Key != nil && disk.history.getLastSequence() > d.coverage.sequence)
			return change.Key != nil
		}), err
	})
	return err
}

// listDiskChanges returns what listChanges finds in the disk's state after its locked blocks. A change is attested if
// the decided state has it too, and otherwise unverified. It can be called once per disk.
func (c *Company) listDiskChanges(
	disk *diskState, listChanges func(known mvcc.Reader) ([]*wire.TrustChange, error),
) (changes []*wire.TrustChange, err error) {
	readChanges := func(known mvcc.Reader) (err error) {
		changes, err = listChanges(known)
		return err
	}
	if err := disk.useDecidedState(readChanges); err != nil {
		return nil, err
	}
	isDecided := buildIDSet(changes)
	if len(disk.history.lockedBlocks) > 0 {
		if err := c.useLockedDisk(disk, readChanges); err != nil {
			return nil, err
		}
	}
	for _, change := range changes {
		change.Basis = wire.TrustBasis_TRUST_BASIS_UNVERIFIED
		if isDecided[restore.ComputeHoldID(change)] {
			change.Basis = wire.TrustBasis_TRUST_BASIS_ATTESTED
		}
	}
	return changes, nil
}

// buildIDSet returns the set of the hold IDs of changes.
func buildIDSet(changes []*wire.TrustChange) map[string]bool {
	ids := map[string]bool{}
	for _, change := range changes {
		ids[restore.ComputeHoldID(change)] = true
	}
	return ids
}

func (d *diskComparison) newOmissionError(descriptions []string) error {
	if len(d.coverage.laterApprovers) > 0 {
		descriptions = append(descriptions, "Too few approvers to be trusted state a later history: "+
			strings.Join(d.coverage.laterApprovers, ", ")+
			". If the owners confirm that it has undone these, apply with --skip-own-disk.")
	}
	return fmt.Errorf("%w: the disk of %s holds withdrawals of trust that the restore lacks. Before anyone applies, "+
		"approve with that disk, or give its export to an approver for --known. To keep a suspension, leave out the "+
		"approval of the suspended company. Otherwise apply with --skip-own-disk, and have these repeated before clients "+
		"get the new trust file:\n%s", membership.ErrInvalidRestore, d.replica.Company, strings.Join(descriptions, "\n"))
}

// removeRestoredChanges drops each change that the restore applies, holds or clears, or for which it has a stricter one.
// The company's confirmation still has to claim what only other companies hold, or `--clear-from` would end that hold.
func (c *Company) removeRestoredChanges(changes []*wire.TrustChange, approved *membership.Restore) []*wire.TrustChange {
	outcome := restore.MergeStatements(approved.Plan.Members, nil, restore.ListStatements(approved))
	decided := slices.Concat(outcome.Applied, outcome.Cleared)
	for _, hold := range outcome.Holds {
		if slices.Contains(hold.Claimants, c.replica.Company) || !c.awaitsConfirmation(approved, hold.Change) {
			decided = append(decided, hold.Change)
		}
	}
	buildTarget := func(change *wire.TrustChange) string {
		prefix := restore.BuildKeyPrefix(change.Company, change.Namespace, change.Kind)
		return prefix + change.Principal + string(change.Fingerprint)
	}
	decidedByTarget := map[string][]*wire.TrustChange{}
	for _, change := range decided {
		decidedByTarget[buildTarget(change)] = append(decidedByTarget[buildTarget(change)], change)
	}
	return slices.DeleteFunc(changes, func(change *wire.TrustChange) bool {
		keys := approved.Approvals[approved.Plan.Members.FindMember(change.Company)].GetKeys()
		isInOwnersApproval := keys != nil && (change.Kind == wire.TrustKind_TRUST_KIND_OWN_SUSPENSION ||
			(change.Key != nil && (change.Key.EqualVT(keys.IssuerWrappingKey) || change.Key.EqualVT(keys.RecoveryWrappingKey))))
		return isInOwnersApproval || slices.ContainsFunc(decidedByTarget[buildTarget(change)], func(other *wire.TrustChange) bool {
			return other.Permissions&^change.Permissions == 0 && other.BeforeS >= change.BeforeS && other.Key.EqualVT(change.Key)
		})
	})
}
