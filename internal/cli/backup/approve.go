package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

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

// ApprovalOptions says how a company approves, and where it knows withdrawals of trust from.
type ApprovalOptions struct {
	RootPath, SourcePath, OutputPath string
	// AcceptedDigest must be the state digest of a source that has no certificate.
	AcceptedDigest string
	// SkipsOwnDisk leaves out the replica's data directory.
	SkipsOwnDisk bool
	// KnownPaths are further backups or exports.
	KnownPaths []string
	// Revocations are those that the company remembers without any file.
	Revocations []*wire.KnownRevocation
}

// Approval describes a company's signed approval.
type Approval struct {
	Body   *wire.RestoreApprovalBody
	Source Info
	// HasReadDisk is false if the replica's data directory was empty or skipped.
	HasReadDisk bool
	// LatestSequence is the highest that the company's disk and files hold.
	LatestSequence uint64
}

// Approve verifies the source against plan, signs the plan with the company's root, and writes the approval.
func (c *Company) Approve(ctx context.Context, plan *membership.RestorePlan, options ApprovalOptions, now time.Time, progress Progress) (*Approval, error) {
	if err := checkPlanTime(time.Unix(0, plan.TimeNs), now, c.genesis); err != nil {
		return nil, err
	}
	if !plan.KeepsWithdrawals() {
		return nil, fmt.Errorf("%w: an earlier release wrote the plan, which would lose withdrawals of trust: write a new plan", membership.ErrInvalidRestore)
	}
	if err := checkReplaceable(options.OutputPath, "an approval of "+c.replica.Company, c.isOwnApproval); err != nil {
		return nil, err
	}
	approval := &Approval{Body: &wire.RestoreApprovalBody{}}
	err := c.useOwnDisk(options.SkipsOwnDisk, func(disk *diskState) error {
		source, err := c.OpenSource(options.SourcePath)
		if err != nil {
			return err
		}
		defer source.Close()
		if err := errors.Join(c.checkPlan(plan, source), disk.checkLockedBlocks(source)); err != nil {
			return err
		}
		if len(source.Signers) == 0 && options.AcceptedDigest != source.StateDigest {
			return fmt.Errorf("%w: no quorum certifies the source; confirm it with the other survivors, then pass --accept-uncertified %s", membership.ErrInvalidRestore, source.StateDigest)
		}
		if err := source.VerifyChunks(ctx, progress); err != nil {
			return err
		}
		approval.Source, approval.HasReadDisk = source.Info, disk != nil
		return c.useLockedState(ctx, source, func(reader mvcc.Reader) error {
			return c.collectWithdrawals(ctx, approval, reader, &source.history, disk, options)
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

// collectWithdrawals adds to approval what source lacks. disk may be nil.
func (c *Company) collectWithdrawals(ctx context.Context, approval *Approval, source mvcc.Reader, sourceHistory *history, disk *diskState, options ApprovalOptions) error {
	body, latest := approval.Body, sourceHistory
	if disk != nil && latest.isOutrankedBy(&disk.history) {
		latest = &disk.history
	}
	var knownFiles []*File
	for _, path := range options.KnownPaths {
		known, err := c.OpenSource(path)
		if err != nil {
			return err
		}
		defer known.Close()
		knownFiles = append(knownFiles, known)
		if len(known.Signers) > 0 && latest.isOutrankedBy(&known.history) { // An export may be a liar's.
			latest = &known.history
		}
	}
	addState := func(known mvcc.Reader) error {
		withdrawals, err := state.ListWithdrawals(source, known, c.trust.Members)
		if err == nil {
			proto.Merge(body, withdrawals)
		}
		return err
	}
	// An earlier history's locked blocks are abandoned or in latest. Its decided state adds nothing, unless latest is a forged source.
	addHistory := func(known *history, useState func() error) error {
		if known.isOutrankedBy(latest) {
			if latest != sourceHistory {
				return nil
			}
			known.lockedBlocks = nil
		}
		approval.LatestSequence = max(approval.LatestSequence, known.getLastSequence())
		return useState()
	}
	if disk != nil {
		if err := addHistory(&disk.history, func() error { return c.useLockedDisk(disk, addState) }); err != nil {
			return err
		}
	}
	for _, known := range knownFiles {
		if err := addHistory(&known.history, func() error { return c.useLockedState(ctx, known, addState) }); err != nil {
			return err
		}
	}
	body.History = latest.encodeDigests()
	body.Revocations = removeDuplicates(append(body.Revocations, options.Revocations...))
	body.AccessWithdrawals, body.Suspensions, body.WrappingKeys = removeDuplicates(body.AccessWithdrawals), removeDuplicates(body.Suspensions), removeDuplicates(body.WrappingKeys)
	return nil
}

func removeDuplicates[T interface{ MarshalVT() ([]byte, error) }](messages []T) []T {
	isListed := map[string]bool{}
	return slices.DeleteFunc(messages, func(message T) bool {
		encoded := string(wire.Encode(message))
		isDuplicate := isListed[encoded]
		isListed[encoded] = true
		return isDuplicate
	})
}

// FormatWithdrawals describes each withdrawal of trust in an approval, except its revocations.
func FormatWithdrawals(body *wire.RestoreApprovalBody) (descriptions []string) {
	for _, withdrawal := range body.GetAccessWithdrawals() {
		action := "grant removed"
		if withdrawal.IsBlock {
			action = "blocked"
		} else if withdrawal.CanRead || withdrawal.CanWrite || withdrawal.CanPut {
			action = fmt.Sprintf("grant limited to read=%t write=%t put=%t", withdrawal.CanRead, withdrawal.CanWrite, withdrawal.CanPut)
		}
		descriptions = append(descriptions, fmt.Sprintf("%s: %q in %q", action, withdrawal.Principal, withdrawal.Namespace))
	}
	for _, suspension := range body.GetSuspensions() {
		descriptions = append(descriptions, fmt.Sprintf("suspended unless it approves: %q by_owner=%t", suspension.Company, suspension.IsByOwner))
	}
	for _, key := range body.GetWrappingKeys() {
		descriptions = append(descriptions, fmt.Sprintf("wrapping key replaced: %q is_recovery=%t", key.Company, key.IsRecovery))
	}
	return descriptions
}

// FormatRevocation returns a SPIFFE ID, or COMPANY:FINGERPRINT.
func FormatRevocation(revocation *wire.KnownRevocation) string {
	if revocation.Id != "" {
		return revocation.Id
	}
	return fmt.Sprintf("%s:%x", revocation.Company, revocation.Fingerprint)
}

// ParseRevocation is the inverse of FormatRevocation.
func ParseRevocation(text string, members *membership.MemberList) (*wire.KnownRevocation, error) {
	for _, member := range members.Members {
		if path, isID := strings.CutPrefix(text, "spiffe://"+member.TrustDomain+"/"); isID && path != "" {
			return &wire.KnownRevocation{Company: member.Name, Id: text}, nil
		}
		if digits, isFingerprint := strings.CutPrefix(text, member.Name+":"); isFingerprint {
			if fingerprint, err := hex.DecodeString(digits); err == nil && len(fingerprint) == len(wire.Digest{}) {
				return &wire.KnownRevocation{Company: member.Name, Fingerprint: fingerprint}, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: revocation is %q, expected a member's SPIFFE ID or COMPANY:FINGERPRINT", membership.ErrInvalidRestore, text)
}
