package quorum

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const watchSetDomain wire.Domain = "watch-set"

// ComputeWatchSetDigest sorts ids. They identify a host's watches, because it never gives two the same one.
func ComputeWatchSetDigest(ids []uint32) []byte {
	slices.Sort(ids)
	encoded := make([]byte, 0, 4*len(ids))
	for _, id := range ids {
		encoded = binary.BigEndian.AppendUint32(encoded, id)
	}
	digest := wire.ComputeDigest(watchSetDomain, encoded)
	return digest[:]
}

// CheckedWatch is a subscription, and the first block that its watch has not read completely.
type CheckedWatch struct {
	ID           uint32
	FromSequence uint64
}

type watchVerdict struct {
	fromSequence uint64
	// objecting have stated that the watch may have changed.
	objecting MemberSet
}

// WatchCheck decides which of a host's watches are unchanged (R6).
type WatchCheck struct {
	members      *membership.MemberList
	verdicts     map[uint32]watchVerdict
	sequences    [wire.MaxMemberCount]uint64
	epochDigests [wire.MaxMemberCount][]byte
	// counted is the largest set of members that have the host's subscriptions and agree in the epoch.
	replied, counted MemberSet
}

// StartWatchCheck also returns the request for every voter.
func StartWatchCheck(members *membership.MemberList, watches []CheckedWatch) (*WatchCheck, *wire.WatchCheck) {
	check := &WatchCheck{members: members, verdicts: make(map[uint32]watchVerdict, len(watches))}
	ids, fromSequence := make([]uint32, len(watches)), uint64(math.MaxUint64)
	for index, watch := range watches {
		ids[index], fromSequence, check.verdicts[watch.ID] = watch.ID, min(fromSequence, watch.FromSequence), watchVerdict{fromSequence: watch.FromSequence}
	}
	return check, &wire.WatchCheck{SetDigest: ComputeWatchSetDigest(ids), FromSequence: fromSequence}
}

// AddStatus takes a voter's only reply. status is nil unless it arrived on a channel that is bound as R3 requires.
func (c *WatchCheck) AddStatus(member int, status *wire.WatchStatus) {
	if c.replied.Add(member); !status.GetHasEqualSet() || len(status.Subscriptions) != len(status.LastChanges) || len(status.Subscriptions) > len(c.verdicts) {
		return
	}
	c.sequences[member], c.epochDigests[member] = status.Sequence, bytes.Clone(status.EpochDigest)
	for index, id := range status.Subscriptions {
		if verdict, isKnown := c.verdicts[id]; isKnown && status.LastChanges[index] >= verdict.fromSequence {
			verdict.objecting.Add(member)
			c.verdicts[id] = verdict
		}
	}
	var agreeing MemberSet
	for other := range c.replied.All() {
		if len(c.epochDigests[other]) > 0 && bytes.Equal(c.epochDigests[other], status.EpochDigest) {
			agreeing.Add(other)
		}
	}
	if agreeing.GetCount() > c.counted.GetCount() {
		c.counted = agreeing
	}
}

// IsSettled reports that no further reply can confirm another watch.
func (c *WatchCheck) IsSettled() bool {
	pendingCount := c.members.GetVoterCount() - c.replied.GetCount()
	for _, verdict := range c.verdicts {
		if missingCount := c.members.GetQuorumSize() - (c.counted &^ verdict.objecting).GetCount(); missingCount > 0 && missingCount <= pendingCount {
			return false
		}
	}
	return true
}

// GetUnchangedSequence reports whether q members state that the watch is unchanged, so that no saved write has changed
// it. A correct one among them states that through sequence.
func (c *WatchCheck) GetUnchangedSequence(id uint32) (sequence uint64, isUnchanged bool) {
	verdict, isKnown := c.verdicts[id]
	confirming := c.counted &^ verdict.objecting
	if !isKnown || confirming.GetCount() < c.members.GetQuorumSize() {
		return 0, false
	}
	var sequences [wire.MaxMemberCount]uint64
	for member := range confirming.All() {
		sequences[member] = c.sequences[member]
	}
	return findVouchedMaximum(c.members, sequences[:]), true
}
