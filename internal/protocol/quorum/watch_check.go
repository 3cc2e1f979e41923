package quorum

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const watchSetDomain wire.Domain = "watch-set"

// MaxPendingRangeCount bounds the ranges of wire.WatchCheck.PendingRanges.
const MaxPendingRangeCount = 1024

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

// IsCoveredByCheck reports that check is not nil, and that id is in none of its pending ranges.
func IsCoveredByCheck(check *wire.WatchCheck, id uint32) bool {
	index, isBound := slices.BinarySearch(check.GetPendingRanges(), id)
	return check != nil && !isBound && index%2 == 0
}

// objection is what the members state against one watch.
type objection struct {
	// members state that it may have changed. Those in unauthorized give that reason.
	members, unauthorized MemberSet
}

// WatchCheck decides which of a host's watches are unchanged (R6). Its work follows the watches that members list.
type WatchCheck struct {
	members          *membership.MemberList
	watchCount       int
	findFromSequence func(id uint32) (sequence uint64, isKnown bool)
	objections       map[uint32]objection
	statuses         []memberStatus
	// counted is the largest set of members that have the host's subscriptions and agree in the epoch.
	replied, counted MemberSet
}

type memberStatus struct {
	sequence    uint64
	epochDigest []byte
}

// StartWatchCheck takes the number of subscriptions. findFromSequence returns the first block that a watch has not
// read completely, which never decreases. The verdict is void for a watch that is behind the request's FromSequence.
func StartWatchCheck(
	members *membership.MemberList, watchCount int, findFromSequence func(id uint32) (sequence uint64, isKnown bool),
) *WatchCheck {
	return &WatchCheck{
		members: members, watchCount: watchCount, findFromSequence: findFromSequence, objections: map[uint32]objection{},
		statuses: make([]memberStatus, members.GetMemberCount()),
	}
}

// AddStatus takes a voter's only reply. status is nil unless it arrived on a channel that is bound as R3 requires.
func (c *WatchCheck) AddStatus(member int, status *wire.WatchStatus) {
	c.replied.Add(member)
	listedCount := len(status.GetSubscriptions())
	if !status.GetHasEqualSet() || listedCount != len(status.LastChanges) || listedCount > c.watchCount {
		return
	}
	c.statuses[member] = memberStatus{sequence: status.Sequence, epochDigest: bytes.Clone(status.EpochDigest)}
	for index, id := range status.Subscriptions {
		if fromSequence, isKnown := c.findFromSequence(id); isKnown && status.LastChanges[index] >= fromSequence {
			objected := c.objections[id]
			if objected.members.Add(member); status.LastChanges[index] == math.MaxUint64 {
				objected.unauthorized.Add(member)
			}
			c.objections[id] = objected
		}
	}
	var agreeing MemberSet
	for other := range c.replied.All() {
		if digest := c.statuses[other].epochDigest; len(digest) > 0 && bytes.Equal(digest, status.EpochDigest) {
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
	isUndecided := func(objecting MemberSet) bool {
		missingCount := c.members.GetQuorumSize() - (c.counted &^ objecting).GetCount()
		return missingCount > 0 && missingCount <= pendingCount
	}
	for _, objected := range c.objections {
		if isUndecided(objected.members) {
			return false
		}
	}
	return !isUndecided(0)
}

// ListObjectedWatches returns, in ascending order, those for which GetCommonSequence does not hold.
func (c *WatchCheck) ListObjectedWatches() []uint32 { return slices.Sorted(maps.Keys(c.objections)) }

// GetCommonSequence returns the verdict on every watch to which no member objects.
func (c *WatchCheck) GetCommonSequence() (sequence uint64, isUnchanged bool) {
	return c.findConfirmedSequence(c.counted)
}

// WatchVerdict is the result of a check for one watch.
type WatchVerdict struct {
	// IsUnchanged reports that q members state so, and so no saved write has changed the watch. A correct one among
	// them states that through Sequence.
	IsUnchanged bool
	Sequence    uint64
	// ObjectionCount members state that it may have changed, or with IsUnauthorized that it may not be read.
	ObjectionCount int
	IsUnauthorized bool
}

// GetVerdict takes the id of a watch that the request has covered.
func (c *WatchCheck) GetVerdict(id uint32) WatchVerdict {
	objected := c.objections[id]
	verdict := WatchVerdict{ObjectionCount: objected.members.GetCount(), IsUnauthorized: objected.unauthorized != 0}
	verdict.Sequence, verdict.IsUnchanged = c.findConfirmedSequence(c.counted &^ objected.members)
	return verdict
}

func (c *WatchCheck) findConfirmedSequence(confirming MemberSet) (sequence uint64, isConfirmed bool) {
	if confirming.GetCount() < c.members.GetQuorumSize() {
		return 0, false
	}
	var sequences [wire.MaxMemberCount]uint64
	for member := range confirming.All() {
		sequences[member] = c.statuses[member].sequence
	}
	return findVouchedMaximum(c.members, sequences[:]), true
}
