package backup

import (
	"context"
	"fmt"
	"io/fs"
	"time"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxPlanAge bounds how long the companies may take to approve a plan.
	maxPlanAge = provisioning.MaxCreationSpread
	// minMicrosecondsPerVersion bounds the average rate of one key's versions, and of blocks, over a cluster's life.
	minMicrosecondsPerVersion = 10
)

// ApprovalOptions says how a company approves.
type ApprovalOptions struct {
	RootPath, SourcePath, OutputPath string
	// AcceptedDigest must be the state digest of a source that has no certificate.
	AcceptedDigest string
	DiskOptions
	// LiftedCompanies are those whose suspension by other companies this one votes to lift.
	LiftedCompanies []string
}

// Approval describes a company's signed approval.
type Approval struct {
	Body   *wire.RestoreApprovalBody
	Source Info
	// HasReadDisk is false if the replica's data directory was empty or skipped.
	HasReadDisk bool
	// Suspensions are those in the source.
	Suspensions []*wire.TrustChange
}

// Approve verifies the source against plan, signs the plan with the company's root, and writes the approval.
func (c *Company) Approve(ctx context.Context, plan *membership.RestorePlan, options ApprovalOptions, now time.Time, progress Progress) (*Approval, error) {
	if err := checkPlanTime(time.Unix(0, plan.TimeNs), now, c.genesis); err != nil {
		return nil, err
	}
	if !plan.ResetsAccess() {
		return nil, fmt.Errorf("%w: an earlier release wrote the plan: write a new plan", membership.ErrInvalidRestore)
	}
	if c.hasMissedRestore(plan) {
		return nil, fmt.Errorf("%w: %s has missed the restore to cluster %s: first run `heptad restore apply "+
			"--genesis FILE` with that cluster's genesis file", membership.ErrInvalidRestore, c.replica.Company, plan.PreviousID)
	}
	if err := checkReplaceable(options.OutputPath, "an approval of "+c.replica.Company, c.isOwnApproval); err != nil {
		return nil, err
	}
	statement := &wire.TrustStatement{TimeS: now.Unix()}
	for _, name := range options.LiftedCompanies {
		if plan.Members.FindMember(name) < 0 {
			return nil, fmt.Errorf("%w: --lift: %q is no member", provisioning.ErrInvalidOptions, name)
		}
		statement.Changes = append(statement.Changes, &wire.TrustChange{
			Kind: wire.TrustKind_TRUST_KIND_SUSPENSION, Basis: wire.TrustBasis_TRUST_BASIS_CLEARED, Company: name,
		})
	}
	approval := &Approval{Body: &wire.RestoreApprovalBody{Statement: statement}}
	err := c.useOwnDisk(options.SkipsOwnDisk, func(disk *diskState) error {
		source, err := c.OpenSource(options.SourcePath)
		if err != nil {
			return err
		}
		defer source.Close()
		if err := c.checkPlan(plan, source); err != nil {
			return err
		}
		if len(source.Signers) == 0 && options.AcceptedDigest != source.StateDigest {
			return fmt.Errorf("%w: no quorum certifies the source; confirm it with the other survivors, then pass --accept-uncertified %s", membership.ErrInvalidRestore, source.StateDigest)
		}
		if err := source.VerifyChunks(ctx, progress); err != nil {
			return err
		}
		approval.Source, approval.HasReadDisk = source.Info, disk != nil
		approval.Body.History = source.history.encodeDigests()
		if disk != nil && source.history.isOutrankedBy(&disk.history) {
			approval.Body.History = disk.history.encodeDigests()
		}
		if err := c.checkDiskHistory(disk, source, options.DiscardsLaterWrites); err != nil {
			return err
		}
		return c.useLockedState(ctx, source, c.genesis, func(reader mvcc.Reader) (err error) {
			approval.Suspensions, err = state.ListSuspensions(reader)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	encoded, err := provisioning.SignRestoreApproval(c.directory, options.RootPath, plan, approval.Body)
	if err != nil {
		return nil, err
	}
	if err := config.WriteFile(options.OutputPath, encoded, config.PublicFileMode); err != nil {
		return nil, err
	}
	return approval, config.WriteFile(provisioning.BuildRestoreApprovalPath(c.directory, plan), encoded, config.PublicFileMode)
}

func (c *Company) isOwnApproval(content []byte) bool {
	approval, body := &wire.RestoreApproval{}, &wire.RestoreApprovalBody{}
	return wire.DecodeVersioned(content, approval) == nil && wire.DecodeBounded(approval.Body, body) == nil && body.Company == c.replica.Company
}

// checkReplaceable fails if path exists and is not an earlier output of the same kind, so that no command replaces a key or a backup.
func checkReplaceable(path, expectedKind string, isExpectedKind func(content []byte) bool) error {
	if checkAbsent(path) == nil {
		return nil
	}
	if content, err := config.ReadBoundedFile(path, membership.MaxApprovalBytes); err != nil || !isExpectedKind(content) {
		return fmt.Errorf("%w: %s, which is not %s", fs.ErrExist, path, expectedKind)
	}
	return nil
}

// checkPlanTime guards the floor of version numbers, which follows from the plan's time.
func checkPlanTime(planTime, now time.Time, previous *membership.Genesis) error {
	earliest, latest := now.Add(-maxPlanAge), now.Add(time.Duration(previous.Message.Parameters.MaxClockSkewNs))
	if planTime.Before(earliest) || planTime.After(latest) {
		return fmt.Errorf("%w: the plan's time is %s, expected %s to %s: write a new plan", membership.ErrInvalidRestore, planTime.UTC(), earliest.UTC(), latest.UTC())
	}
	return nil
}
