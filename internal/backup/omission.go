package backup

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/heptad/internal/diskfile"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// checkOmissions fails if the company's disk holds a withdrawal of trust that restore would lose, as it may if the company
// has not approved or its replica has run since. If source is nil, only revocations and the member list can be compared.
func (c *Company) checkOmissions(restore *membership.Restore, source mvcc.Reader) (err error) {
	body := &wire.RestoreApprovalBody{}
	listWithdrawals := func(known mvcc.Reader) (err error) {
		if source != nil {
			body, err = state.ListWithdrawals(source, known, c.trust.Members)
		} else {
			body.Revocations, err = state.ListLaterRevocations(known, restore.Plan.Sequence, c.trust.Members)
		}
		if err == nil { // The plan's member list ends those roots.
			body.Revocations, err = state.RemoveReplacedRoots(known, body.Revocations)
		}
		return err
	}
	diskErr := c.useOwnDisk(false, func(disk *diskState) error {
		if disk != nil {
			err = c.useLockedDisk(disk, listWithdrawals)
		}
		return nil
	})
	// A disk that is damaged, or that an interrupted call has replaced, must not prevent the restore.
	if diskfile.IsDiskFull(diskErr) {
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
	if len(descriptions) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the disk of %s holds withdrawals of trust that the approvals lack. Before anyone applies, approve with that disk, or give its export to an approver for --known. "+
		"Otherwise apply with --skip-own-disk, and have these repeated before clients get the new trust file:\n%s",
		membership.ErrInvalidRestore, c.replica.Company, strings.Join(descriptions, "\n"))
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
		body.WrappingKeys = slices.DeleteFunc(body.WrappingKeys, func(key *wire.KnownWrappingKey) bool {
			return slices.ContainsFunc(approval.WrappingKeys, key.EqualVT) ||
				key.Key.EqualVT(approval.Keys.GetIssuerWrappingKey()) || key.Key.EqualVT(approval.Keys.GetRecoveryWrappingKey())
		})
	}
	body.Revocations = slices.DeleteFunc(body.Revocations, func(revocation *wire.KnownRevocation) bool { return isListed[string(wire.Encode(revocation))] })
	body.AccessWithdrawals = slices.DeleteFunc(body.AccessWithdrawals, func(own *wire.KnownAccessWithdrawal) bool {
		return slices.ContainsFunc(accessWithdrawals[[2]string{own.Namespace, own.Principal}], func(listed *wire.KnownAccessWithdrawal) bool {
			leavesMore := listed.CanRead && !own.CanRead || listed.CanWrite && !own.CanWrite || listed.CanPut && !own.CanPut && !own.CanWrite
			return listed.IsBlock == own.IsBlock && !leavesMore
		})
	})
}
