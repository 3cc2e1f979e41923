package backup

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/datadir"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/provisioning"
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

// OpenSource opens a backup or an export of the company's cluster.
func (c *Company) OpenSource(path string) (*File, error) {
	source, err := Open(path, c.trust)
	if err == nil && !c.trust.Members.Includes(source.summary.Members) {
		err = fmt.Errorf("%w: %s has member list version %d, which %s does not include: obtain a current trust file",
			membership.ErrInvalidRestore, path, source.summary.Members.Version, c.getTrustPath())
		return nil, errors.Join(err, source.Close())
	}
	return source, err
}

// BuildPlan returns the plan to restore source under the latest member list that the company knows.
func (c *Company) BuildPlan(source *File, now time.Time) (*membership.RestorePlan, error) {
	originID := c.genesis.GetOriginID()
	return membership.DecodeRestorePlan(wire.Encode(&wire.RestorePlan{
		FormatVersion: wire.FormatVersion, PreviousClusterId: c.genesis.ClusterID[:], OriginClusterId: originID[:],
		MemberList: c.trust.Members.Encoded, Parameters: c.genesis.Message.Parameters,
		Sequence: source.Sequence, StateDigest: source.manifest.Digest[:], TimeNs: now.UnixNano(),
	}))
}

// checkPlan requires that the company would have built the same plan, so a plan can neither bring
// back a member that this company knows to be removed, nor name a list of its own.
func (c *Company) checkPlan(plan *membership.RestorePlan, source *File) error {
	switch {
	case plan.PreviousID != c.genesis.ClusterID:
		return fmt.Errorf("%w: the plan is for cluster %s, expected %s", membership.ErrInvalidRestore, plan.PreviousID, c.genesis.ClusterID)
	case plan.Members.Digest != c.trust.Members.Digest:
		return fmt.Errorf("%w: the plan has member list version %d with digest %s, but %s has version %d with digest %s",
			membership.ErrInvalidRestore, plan.Members.Version, plan.Members.Digest, c.getTrustPath(), c.trust.Members.Version, c.trust.Members.Digest)
	case source == nil:
		return nil
	}
	expected, err := c.BuildPlan(source, time.Unix(0, plan.TimeNs))
	if err == nil && !bytes.Equal(expected.Encoded, plan.Encoded) {
		return fmt.Errorf("%w: the plan, for sequence=%d state_digest=%x, does not match the source, with sequence=%d state_digest=%s, or the cluster's parameters",
			membership.ErrInvalidRestore, plan.Sequence, plan.StateDigest, source.Sequence, source.StateDigest)
	}
	return err
}

// ApprovalOptions says how a company approves, and where it knows revocations from.
type ApprovalOptions struct {
	RootPath string
	// AcceptedDigest must be the state digest of a source that has no certificate.
	AcceptedDigest string
	// SkipsOwnDisk leaves out the revocations in the replica's data directory.
	SkipsOwnDisk bool
	// KnownPaths are further backups or exports.
	KnownPaths []string
	// Revocations are those that the company remembers without any file.
	Revocations []*wire.KnownRevocation
}

// Approval is a company's signed approval.
type Approval struct {
	Company string
	Encoded []byte
	// Revocations are those that the source lacks.
	Revocations []*wire.KnownRevocation
	// LatestSequence is the highest that the company's disk and files hold.
	LatestSequence uint64
}

// Approve verifies source against plan and signs the plan with the company's root.
func (c *Company) Approve(ctx context.Context, plan *membership.RestorePlan, source *File, options ApprovalOptions, now time.Time, progress Progress) (*Approval, error) {
	if err := c.checkPlan(plan, source); err != nil {
		return nil, err
	}
	if err := checkPlanTime(time.Unix(0, plan.TimeNs), now, c.genesis); err != nil {
		return nil, err
	}
	if len(source.Signers) == 0 && options.AcceptedDigest != source.StateDigest {
		return nil, fmt.Errorf("%w: no quorum certifies the source; confirm it with the other survivors, then pass --accept-uncertified %s", membership.ErrInvalidRestore, source.StateDigest)
	}
	approval, err := c.collectRevocations(source, options)
	if err != nil {
		return nil, err
	}
	if err := source.VerifyChunks(ctx, progress); err != nil {
		return nil, err
	}
	if approval.Encoded, err = provisioning.SignRestoreApproval(c.directory, options.RootPath, plan, approval.Revocations); err != nil {
		return nil, err
	}
	_, _, err = plan.VerifyApproval(approval.Encoded)
	return approval, err
}

// checkPlanTime guards the floor of version numbers, which the plan's time sets. A restored cluster
// counts from its own plan's time, so a plan that is backdated to just after that would reuse numbers.
func checkPlanTime(planTime, now time.Time, previous *membership.Genesis) error {
	earliest, latest := now.Add(-maxPlanAge), now.Add(time.Duration(previous.Message.Parameters.MaxClockSkewNs))
	if previous.Restore != nil {
		start := time.Unix(0, previous.Message.TimeNs)
		if safeTime := start.Add(now.Sub(start) / minMicrosecondsPerVersion); safeTime.After(earliest) {
			earliest = safeTime
		}
	}
	if planTime.Before(earliest) || planTime.After(latest) {
		return fmt.Errorf("%w: the plan's time is %s, expected %s to %s: write a new plan", membership.ErrInvalidRestore, planTime.UTC(), earliest.UTC(), latest.UTC())
	}
	return nil
}

func (c *Company) collectRevocations(source *File, options ApprovalOptions) (*Approval, error) {
	approval, isListed := &Approval{Company: c.replica.Company}, map[string]bool{}
	addRevocations := func(revocations []*wire.KnownRevocation) {
		for _, revocation := range revocations {
			if name := FormatRevocation(revocation); !isListed[name] {
				isListed[name], approval.Revocations = true, append(approval.Revocations, revocation)
			}
		}
	}
	addState := func(reader mvcc.Reader, sequence uint64) error {
		revocations, err := state.ListRevocations(reader)
		addRevocations(revocations)
		approval.LatestSequence = max(approval.LatestSequence, sequence)
		return err
	}
	if err := addState(source.getReader(), source.Sequence); err != nil {
		return nil, err
	}
	approval.Revocations = nil
	if !options.SkipsOwnDisk {
		err := c.useDiskState(mvcc.Latest, func(snapshot *mvcc.Snapshot) error { return addState(snapshot, snapshot.Sequence) })
		if err != nil && !errors.Is(err, datadir.ErrEmptyDirectory) {
			return nil, fmt.Errorf("read the revocations in data_directory (stop the replica; --skip-own-disk skips a damaged one): %w", err)
		}
	}
	for _, path := range options.KnownPaths {
		known, err := c.OpenSource(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(addState(known.getReader(), known.Sequence), known.Close()); err != nil {
			return nil, err
		}
	}
	addRevocations(options.Revocations)
	return approval, nil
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
