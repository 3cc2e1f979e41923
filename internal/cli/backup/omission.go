package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

// checkOmissions fails if the company's disk holds a withdrawal of trust that restore would lose, as it may if the company
// has not approved or its replica has run since. If source is nil, it also fails for a withdrawal that it cannot compare.
// sourceState is the state of source after its locked blocks.
func (c *Company) checkOmissions(restore *membership.Restore, source *File, sourceState mvcc.Reader) (err error) {
	body, needsSource := &wire.RestoreApprovalBody{}, false
	var coverage diskCoverage
	var lockErr error
	listWithdrawals := func(known mvcc.Reader) (err error) {
		if source != nil {
			body, err = state.ListWithdrawals(sourceState, known, c.trust.Members)
		} else if body.Revocations, err = state.ListLaterRevocations(known, restore.Plan.Sequence, c.trust.Members); err == nil {
			needsSource, err = state.MayHaveLaterWithdrawals(known, coverage.sequence, func(key *wire.WrappingKey) bool { return hasWrappingKey(restore, key) })
			needsSource = needsSource || coverage.sequence < restore.Plan.Sequence // The disk may have replaced the plan's locked blocks.
		}
		if err == nil { // The plan's member list ends those roots.
			body.Revocations, err = state.RemoveReplacedRoots(known, body.Revocations)
		}
		return err
	}
	diskErr := c.useOwnDisk(false, func(disk *diskState) error {
		if disk == nil {
			return nil
		}
		coverage = disk.compareApprovals(restore, c.replica.Company)
		if coverage.isOutranked() {
			disk.history.lockedBlocks = nil // A correct approver holds each of them that may have been committed.
		} else if source != nil {
			lockErr = disk.checkLockedBlocks(source)
		}
		err = c.useLockedDisk(disk, listWithdrawals)
		return nil
	})
	// An approver has read its disk or chosen to skip it. An interrupted call leaves the new cluster's directory.
	hasApproved := slices.ContainsFunc(restore.Approvals, func(approval *wire.RestoreApprovalBody) bool { return approval.GetCompany() == c.replica.Company })
	if diskfile.IsDiskFull(diskErr) || diskErr != nil && !hasApproved && !errors.Is(diskErr, datadir.ErrWrongOwner) {
		return diskErr
	}
	if err := cmp.Or(err, c.checkPlan(restore.Plan, nil)); err != nil {
		return err
	}
	removeRestoredWithdrawals(body, restore)
	coverage.removeSupersededWithdrawals(body)
	descriptions := FormatWithdrawals(body)
	for _, revocation := range body.Revocations {
		descriptions = append(descriptions, "revoked: "+strconv.Quote(FormatRevocation(revocation)))
	}
	if len(descriptions) == 0 && lockErr != nil { // The sequence numbers of two branches do not order a grant and its removal.
		return fmt.Errorf("%w; or apply with --skip-own-disk, and have the withdrawals of trust since that block repeated", lockErr)
	}
	if len(descriptions) == 0 && needsSource {
		return fmt.Errorf("%w: the disk of %s may hold a removed grant, a block, a suspension or a wrapping key that is later than the source. "+
			"Pass --source to compare it with the approvals, or --skip-own-disk", membership.ErrInvalidRestore, c.replica.Company)
	}
	if len(descriptions) == 0 {
		return nil
	}
	if len(coverage.laterApprovers) > 0 && len(descriptions) > len(body.Revocations) {
		descriptions = append(descriptions, "Too few approvers to be trusted state a later history: "+strings.Join(coverage.laterApprovers, ", ")+
			". If the owners confirm that it has undone these, apply with --skip-own-disk.")
	}
	return fmt.Errorf("%w: the disk of %s holds withdrawals of trust that the approvals lack. Before anyone applies, approve with that disk, or give its export to an approver for --known. "+
		"Otherwise apply with --skip-own-disk, and have these repeated before clients get the new trust file:\n%s",
		membership.ErrInvalidRestore, c.replica.Company, strings.Join(descriptions, "\n"))
}

func hasWrappingKey(restore *membership.Restore, key *wire.WrappingKey) bool {
	return slices.ContainsFunc(restore.Approvals, func(approval *wire.RestoreApprovalBody) bool {
		return key.EqualVT(approval.GetKeys().GetIssuerWrappingKey()) || key.EqualVT(approval.GetKeys().GetRecoveryWrappingKey()) ||
			slices.ContainsFunc(approval.GetWrappingKeys(), func(known *wire.KnownWrappingKey) bool { return key.EqualVT(known.Key) })
	})
}

// removeRestoredWithdrawals leaves in body what no approval covers.
func removeRestoredWithdrawals(body *wire.RestoreApprovalBody, restore *membership.Restore) {
	isListed := map[string]bool{}
	accessWithdrawals := map[[2]string][]*wire.KnownAccessWithdrawal{}
	for _, approval := range restore.Approvals {
		if approval == nil {
			continue
		}
		for _, revocation := range approval.Revocations {
			isListed[string(wire.Encode(revocation))] = true
		}
		for _, withdrawal := range approval.AccessWithdrawals {
			target := [2]string{withdrawal.Namespace, withdrawal.Principal}
			accessWithdrawals[target] = append(accessWithdrawals[target], withdrawal)
		}
		body.Suspensions = slices.DeleteFunc(body.Suspensions, func(suspension *wire.KnownSuspension) bool {
			return suspension.Company == approval.Company || slices.ContainsFunc(approval.Suspensions, suspension.EqualVT)
		})
	}
	body.WrappingKeys = slices.DeleteFunc(body.WrappingKeys, func(key *wire.KnownWrappingKey) bool { return hasWrappingKey(restore, key.Key) })
	body.Revocations = slices.DeleteFunc(body.Revocations, func(revocation *wire.KnownRevocation) bool { return isListed[string(wire.Encode(revocation))] })
	body.AccessWithdrawals = slices.DeleteFunc(body.AccessWithdrawals, func(own *wire.KnownAccessWithdrawal) bool {
		return slices.ContainsFunc(accessWithdrawals[[2]string{own.Namespace, own.Principal}], func(listed *wire.KnownAccessWithdrawal) bool {
			leavesMore := listed.CanRead && !own.CanRead || listed.CanWrite && !own.CanWrite || listed.CanPut && !own.CanPut && !own.CanWrite
			return listed.IsBlock == own.IsBlock && !leavesMore
		})
	})
}
