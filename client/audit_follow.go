package client

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// followInterval separates the steps of a follower that has caught up, and bounds one call to PollReads.
	followInterval = time.Second
	// followStep is how much of a backlog one step merges.
	followStep = 2 * time.Second
	// Each of the last f replicas can delay a step by waitBudgetPerStep on average, and by maxWaitBudget at once.
	waitBudgetPerStep = 400 * time.Millisecond
	maxWaitBudget     = 3 * time.Second
)

// MergedAuditRead is a read, a denied write or a marker, according to the replicas that recorded it.
type MergedAuditRead struct {
	// Replica is set only in a marker. Without an ID, Count can be too low, because each read needs only q replicas.
	AuditRead
	// ReplicaCount is the number of replicas that recorded it.
	ReplicaCount int `json:"replica_count"`
	// Replicas names them if there are at most f, so that all may be faulty.
	Replicas []string `json:"replicas,omitempty"`
}

// AuditReadCursor is the position of an AuditReadFollower. Save it as JSON. The zero value selects all records.
type AuditReadCursor struct {
	// Since omits earlier records.
	Since time.Time `json:"since,omitzero"`
	// Positions is by the replica's company.
	Positions map[string][]AuditReadPosition `json:"positions,omitempty"`
}

// AuditReadPosition is an offset in one of a replica's files.
type AuditReadPosition struct {
	Stream        string `json:"stream"`
	Segment       uint64 `json:"segment"`
	SegmentTimeNs uint64 `json:"segment_time_ns,string"`
	Offset        uint64 `json:"offset"`
}

// AuditReadFollower streams the read logs of all replicas. It is not safe for concurrent use.
type AuditReadFollower struct {
	ctx        context.Context
	fetchPage  auditPageFetcher
	getMembers func() *membership.MemberList
	visit      func(*MergedAuditRead) error
	logs       []*followedLog
	replies    chan *auditReply
	merger     audit.ReadMerger
	// visitedCursor follows only visited records. heldCursor also follows those that merger holds.
	visitedCursor, heldCursor AuditReadCursor
	// caughtUpTime is the start of the last step that merged all frames.
	caughtUpTime time.Time
	// visitErr ends the follower, whose merger has dropped the unvisited records.
	visitErr error
}

// FollowAuditReads returns a follower of the records of ListAuditReads that come after cursor. Its methods call visit
// once for all replicas' records of a read. Its requests end with ctx.
func (s *Session) FollowAuditReads(
	ctx context.Context, cursor AuditReadCursor, visit func(*MergedAuditRead) error,
) *AuditReadFollower {
	return newAuditReadFollower(ctx, s.fetchAuditPage, s.client.trust.getMembers, cursor, visit)
}

func newAuditReadFollower(
	ctx context.Context, fetchPage auditPageFetcher, getMembers func() *membership.MemberList,
	cursor AuditReadCursor, visit func(*MergedAuditRead) error,
) *AuditReadFollower {
	return &AuditReadFollower{
		ctx: ctx, fetchPage: fetchPage, getMembers: getMembers, visit: visit,
		replies: make(chan *auditReply, wire.MaxMemberCount), visitedCursor: cursor, heldCursor: cursor,
	}
}

// PollReads visits new records for about a second at most, and reports whether a backlog remains. It holds the latest
// ones until a later call, for the other replicas' records. It returns only errors of visit and of the context.
func (f *AuditReadFollower) PollReads() (hasBacklog bool, err error) {
	startTime := time.Now()
	for hasBacklog = startTime.Sub(f.caughtUpTime) >= followInterval; hasBacklog; {
		stepTime, members := time.Now(), f.getMembers()
		if stepTime.Sub(startTime) >= followInterval || f.visitErr != nil {
			break
		}
		if err := f.fetchPages(members, stepTime); err != nil {
			return true, err
		}
		horizonNs := f.computeHorizon(members.GetFaultCount())
		for _, log := range f.logs {
			log.mergeFrames(&f.merger, horizonNs, f.heldCursor.Since.UnixMilli())
		}
		f.endGeneration()
		if horizonNs == math.MaxUint64 {
			hasBacklog, f.caughtUpTime = false, stepTime
		}
	}
	return hasBacklog, f.visitErr
}

// FlushReads visits the records that PollReads holds. Call it before the last GetCursor.
func (f *AuditReadFollower) FlushReads() error {
	f.endGeneration()
	return f.visitErr
}

// GetCursor returns a position from which another follower misses no record that this one has not visited.
func (f *AuditReadFollower) GetCursor() AuditReadCursor { return f.visitedCursor }

// GetFailures returns, by company, why replicas failed their last request. The follower keeps asking them.
func (f *AuditReadFollower) GetFailures() map[string]error {
	failures := map[string]error{}
	for _, log := range f.logs {
		if log.err != nil && !f.getMembers().IsRemoved(log.member) {
			failures[log.name] = log.err
		}
	}
	return failures
}

// fetchPages returns once each replica has supplied its frames for a step, has failed, or has used its waitBudget.
func (f *AuditReadFollower) fetchPages(members *membership.MemberList, stepTime time.Time) error {
	for member := len(f.logs); member < members.GetMemberCount(); member++ {
		name := members.Members[member].Name
		f.logs = append(f.logs, newFollowedLog(member, name, f.heldCursor.Positions[name]))
	}
	for _, log := range f.logs {
		log.waitBudget = min(maxWaitBudget, max(log.waitBudget, 0)+waitBudgetPerStep)
	}
	for f.ctx.Err() == nil {
		var pendingLogs []*followedLog
		var timeout time.Duration
		for _, member := range members.GetVoters() {
			log := f.logs[member]
			if log.needsPage(stepTime) {
				f.startRequest(log)
			}
			if log.isPending {
				pendingLogs, timeout = append(pendingLogs, log), max(timeout, log.waitBudget)
			}
		}
		if len(pendingLogs) > members.GetFaultCount() { // A correct one is among them, so the wait is not charged.
			pendingLogs, timeout = nil, maxWaitBudget
		}
		if timeout <= 0 {
			return nil
		}
		f.waitForReply(timeout, pendingLogs)
	}
	return f.ctx.Err()
}

func (f *AuditReadFollower) startRequest(log *followedLog) {
	log.isPending, log.fetchTime = true, time.Now()
	request := &wire.AuditFetch{
		IsReadLog: true, IsFollowing: true, SinceNs: convertSinceTime(f.heldCursor.Since),
		Positions: slices.Collect(maps.Values(log.fetched)),
	}
	go func() {
		page, err := f.fetchPage(f.ctx, log.member, request)
		f.replies <- &auditReply{member: log.member, page: page, err: err}
	}()
}

func (f *AuditReadFollower) waitForReply(timeout time.Duration, chargedLogs []*followedLog) {
	startTime := time.Now()
	select {
	case reply := <-f.replies:
		f.logs[reply.member].acceptReply(reply)
	case <-time.After(timeout):
	case <-f.ctx.Done():
	}
	for _, log := range chargedLogs {
		log.waitBudget -= time.Since(startTime)
	}
}

// computeHorizon returns the time up to which a step merges frames, which no f replicas can choose. It is
// math.MaxUint64 if no backlog remains.
func (f *AuditReadFollower) computeHorizon(faultCount int) uint64 {
	var firstTimes, lastTimes []uint64
	for _, log := range f.logs {
		if len(log.frames) == 0 {
			continue
		}
		lastTimeNs := log.frames[len(log.frames)-1].TimeNs
		if log.hasMore {
			lastTimeNs = math.MaxUint64
		}
		firstTimes, lastTimes = append(firstTimes, log.frames[0].TimeNs), append(lastTimes, lastTimeNs)
	}
	startNs := orderstat.SelectKthLowest(firstTimes, faultCount+1)
	if orderstat.SelectKthHighest(lastTimes, faultCount+1) < startNs+uint64(followLookahead) {
		return math.MaxUint64
	}
	return startNs + uint64(followStep)
}

func (f *AuditReadFollower) endGeneration() {
	faultCount := f.getMembers().GetFaultCount()
	for _, merged := range f.merger.EndGeneration() {
		if f.visitErr == nil {
			f.visitErr = f.visit(f.convertMergedRead(merged, faultCount))
		}
	}
	if f.visitErr != nil {
		return
	}
	f.visitedCursor, f.heldCursor.Positions = f.heldCursor, map[string][]AuditReadPosition{}
	maps.Copy(f.heldCursor.Positions, f.visitedCursor.Positions)
	for _, log := range f.logs {
		f.heldCursor.Positions[log.name] = log.listMergedPositions()
	}
}

func (f *AuditReadFollower) convertMergedRead(merged *audit.MergedRead, faultCount int) *MergedAuditRead {
	read := &MergedAuditRead{ReplicaCount: len(merged.Members), AuditRead: AuditRead{
		Time: time.UnixMilli(merged.TimeMs).UTC(), Action: merged.Kind.String(), IsRejected: merged.IsRejected,
	}}
	if merged.Kind.IsMarker() {
		read.Replica, read.LostCount = f.logs[merged.Members[0]].name, merged.Number
		return read
	}
	read.Reader, read.Target, read.Operation = merged.Reader, merged.Target, merged.Operation
	read.Version, read.Count, read.ID = merged.Number, merged.GetCount(faultCount), formatReadID(merged.ID)
	if len(merged.Members) <= faultCount {
		for _, member := range merged.Members {
			read.Replicas = append(read.Replicas, f.logs[member].name)
		}
	}
	return read
}
