package backup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

// OpenSource opens a backup or an export of the company's cluster. It adopts a later member list in the file if q
// companies have signed each step to it: a cluster can stop before it has released that list to any trust file.
func (c *Company) OpenSource(path string) (*File, error) {
	source, err := Open(path, c.trust)
	if err != nil {
		return nil, err
	}
	if source.history.Members.Includes(c.trust.Members) {
		members, err := state.FollowMemberListSteps(source.GetReader(), c.trust.ClusterID, c.trust.Members)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%w: %s: its member list: %w", ErrInvalidBackup, path, err), source.Close())
		}
		c.trust.Members = members
	}
	return c.requireKnownMembers(source)
}

// requireKnownMembers closes source unless the company knows its member list, and this build its rules.
func (c *Company) requireKnownMembers(source *File) (*File, error) {
	if err := source.history.Rules.CheckSupport(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", source.GetPath(), err), source.Close())
	}
	if path := source.GetPath(); !c.trust.Members.Includes(source.history.Members) {
		err := fmt.Errorf("%w: %s has member list version %d, which %s does not include: obtain a current trust file",
			membership.ErrInvalidRestore, path, source.history.Members.Version, c.getTrustPath())
		return nil, errors.Join(err, source.Close())
	}
	return source, nil
}

// WritePlan writes the plan to restore the latest of sourcePaths, which must not be empty. It returns that file closed.
func (c *Company) WritePlan(outputPath string, sourcePaths []string, options DiskOptions, now time.Time) (plan *membership.RestorePlan, source *File, err error) {
	isPlan := func(content []byte) bool {
		_, err := membership.DecodeRestorePlan(content)
		return err == nil
	}
	if err := checkReplaceable(outputPath, "a restore plan", isPlan); err != nil {
		return nil, nil, err
	}
	err = c.useOwnDisk(options.SkipsOwnDisk, func(disk *diskState) error {
		var files []*File
		for _, path := range sourcePaths {
			file, err := c.OpenSource(path)
			if err != nil {
				return err
			}
			defer file.Close()
			files = append(files, file)
		}
		if source, err = selectSource(files); err != nil {
			return err
		}
		if err := c.checkDiskHistory(disk, source, options.DiscardsLaterWrites); err != nil {
			return err
		}
		plan, err = membership.DecodeRestorePlan(wire.Encode(c.buildPlan(source, now)))
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return plan, source, config.WriteFile(outputPath, plan.Encoded, config.PublicFileMode)
}

// buildPlan uses the latest member list that the company knows.
func (c *Company) buildPlan(source *File, now time.Time) *wire.RestorePlan {
	originID := c.genesis.GetOriginID()
	sequence, digest := source.history.getLastBlock()
	plan := &wire.RestorePlan{
		FormatVersion: wire.FormatVersion, PreviousClusterId: c.genesis.ClusterID[:], OriginClusterId: originID[:],
		MemberList: c.trust.Members.Encoded, Parameters: c.genesis.Message.Parameters,
		Sequence: sequence, StateDigest: source.manifest.Digest[:], TimeNs: now.UnixNano(),
		RulesRevision: uint32(rules.Current),
	}
	if sequence > source.Sequence {
		plan.LockedBlockDigest = digest[:]
	}
	if previous := c.genesis.Restore; previous != nil {
		plan.NumberFloor = computeNumberFloor(previous.Plan, now)
		for _, id := range previous.Plan.ListEarlierClusterIDs()[1:] {
			plan.EarlierClusterIds = append(plan.EarlierClusterIds, id[:])
		}
	}
	return plan
}

// computeNumberFloor covers the numbers that a restored cluster may use until a plan of planTime expires.
// So a plan that is backdated to just after the previous one reuses none either.
func computeNumberFloor(previous *membership.RestorePlan, planTime time.Time) uint64 {
	lifetime := max(planTime.Add(maxPlanAge).Sub(time.Unix(0, previous.TimeNs)), 0)
	return previous.GetNumberFloor() + uint64(lifetime.Microseconds()/minMicrosecondsPerVersion)
}

// checkPlan requires that the company would have built the same plan, so a plan can neither bring
// back a member that this company knows to be removed, nor name a list of its own.
func (c *Company) checkPlan(plan *membership.RestorePlan, source *File) error {
	switch {
	case plan.PreviousID != c.genesis.ClusterID:
		return fmt.Errorf("%w: the plan is for cluster %s, expected %s", membership.ErrInvalidRestore, plan.PreviousID, c.genesis.ClusterID)
	case plan.Members.Digest != c.trust.Members.Digest:
		remedy := "write a new plan here"
		if plan.Members.Includes(c.trust.Members) {
			remedy = fmt.Sprintf("replace %s by a current trust file, from your servers or from a company that you trust", c.getTrustPath())
		}
		return fmt.Errorf("%w: the plan has member list version %d with digest %s, but this company knows version %d with digest %s: %s",
			membership.ErrInvalidRestore, plan.Members.Version, plan.Members.Digest, c.trust.Members.Version, c.trust.Members.Digest, remedy)
	case source == nil:
		return nil
	}
	expected := c.buildPlan(source, time.Unix(0, plan.TimeNs))
	expected.RulesRevision = plan.RulesRevision
	if !plan.KeepsWithdrawals() {
		expected.NumberFloor, expected.EarlierClusterIds = 0, nil
	}
	if !bytes.Equal(wire.Encode(expected), plan.Encoded) {
		return fmt.Errorf("%w: the plan, for sequence=%d state_digest=%x, does not match the source, with sequence=%d state_digest=%s, or the cluster's parameters",
			membership.ErrInvalidRestore, plan.Sequence, plan.StateDigest, expected.Sequence, source.StateDigest)
	}
	return nil
}

// checkLockedBlocks refuses a source with locked writes that the later history on the disk, which may be nil, does not include.
func (d *diskState) checkLockedBlocks(source *File) error {
	last := source.history.findLastLockedWrite()
	if d == nil || last == nil || !source.history.isOutrankedBy(&d.history) || d.hasBlock(last.Digest[:]) {
		return nil
	}
	return fmt.Errorf("%w: %s has locked block %d in view %d, but this company's disk has reached sequence %d in view %d and does not hold that block: "+
		"export this disk too, and give both files to `heptad restore plan`",
		membership.ErrInvalidRestore, source.GetPath(), last.Sequence, source.history.view, d.history.getLastSequence(), d.history.view)
}

// hasBlock reports whether digest is that of a locked block, or of a decided one that the WAL still names.
func (d *diskState) hasBlock(digest []byte) bool {
	parsed, err := wire.ParseDigest(digest)
	return err == nil && (d.DecidedDigests[parsed] || slices.ContainsFunc(d.history.lockedBlocks, func(block *operation.Block) bool { return block.Digest == parsed }))
}
