package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/heptad/internal/datadir"
	"github.com/rivenmoor/heptad/internal/diskfile"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// checkOmissions fails if the company's disk holds a withdrawal of trust that restore would lose, as it may if the company
// has not approved or its replica has run since. If source is nil, it also fails for a withdrawal that it cannot compare.
func (c *Company) checkOmissions(restore *membership.Restore, source mvcc.Reader) (err error) {
	body, needsSource := &wire.RestoreApprovalBody{}, false
	listWithdrawals := func(known mvcc.Reader) (err error) {
		if source != nil {
			body, err = state.ListWithdrawals(source, known, c.trust.Members)
		} else if body.Revocations, err = state.ListLaterRevocations(known, restore.Plan.Sequence, c.trust.Members); err == nil {
			needsSource, err = state.MayHaveLaterWithdrawals(known, findKnownSequence(restore), func(key *wire.WrappingKey) bool { return hasWrappingKey(restore, key) })
		}
		if err == nil { // The plan's member list ends those roots.
			body.Revocations, err = state.RemoveReplacedRoots(known, body.Revocations)
		}
		return err
	}
	diskErr := c.useOwnDisk(false, func(disk *diskState) error {
		if disk != nil {
			err = c.useLockedDisk(disk, listWithdrawals)
			if disk.history.getLastSequence() < findKnownSequence(restore) {
				body.AccessWithdrawals, body.Suspensions, body.WrappingKeys = nil, nil, nil // An approver knows what has followed them.
			}
		}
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
	descriptions := FormatWithdrawals(body)
	for _, revocation := range body.Revocations {
		descriptions = append(descriptions, "revoked: "+strconv.Quote(FormatRevocation(revocation)))
	}
	if len(descriptions) == 0 && needsSource {
		return fmt.Errorf("%w: the disk of %s may hold a removed grant, a block, a suspension or a wrapping key that is later than the source. "+
			"Pass --source to compare it with the approvals, or --skip-own-disk", membership.ErrInvalidRestore, c.replica.Company)
	}
	if len(descriptions) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the disk of %s holds withdrawals of trust that the approvals lack. Before anyone applies, approve with that disk, or give its export to an approver for --known. "+
		"Otherwise apply with --skip-own-disk, and have these repeated before clients get the new trust file:\n%s",
		membership.ErrInvalidRestore, c.replica.Company, strings.Join(descriptions, "\n"))
}

// findKnownSequence returns the last block whose withdrawals the source or an approval holds.
func findKnownSequence(restore *membership.Restore) uint64 {
	sequence := restore.Plan.Sequence
	for _, approval := range restore.Approvals {
		sequence = max(sequence, approval.GetKnownSequence())
	}
	return sequence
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
