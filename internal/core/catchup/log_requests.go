package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A replica that is up to smallLagBlockCount blocks behind first waits for the votes in transit.
	smallLagBlockCount = 64
	smallLagDelay      = 20 * time.Millisecond
	// largeLagBlockCount is how far beyond its head a replica holds proposals.
	largeLagBlockCount = 256
	// After snapshotFailureCount failures in a row to fetch the next block, the replica also tries a snapshot.
	snapshotFailureCount = 3
	// maxRangeBytes bounds what one LogRequest asks for, and maxBufferedBytes all ranges that are requested or uncommitted.
	maxRangeBytes    = 1 << 20
	maxBufferedBytes = 32 << 20
	// maxBufferedRangeCount bounds the work of one step if the ranges are small.
	maxBufferedRangeCount = 256
)

// logFetch fetches ranges of committed blocks from several members at once (C1).
type logFetch struct {
	// Since lagStartTime, a correct member has been known to be at lagSequence.
	lagSequence  uint64
	lagStartTime time.Time
	// hasRequested reports a request since then, so the messages in transit have not closed the lag.
	hasRequested bool
	// isFirstLag reports that the replica has just connected, so no proposal up to lagSequence is in transit.
	isFirstLag bool
	hasBacklog bool
	// ranges have arrived and are not committed. They are ordered by first block, and may overlap.
	ranges []*fetchedRange
	// failureCount counts the timeouts and rejections of the next block since a range was committed.
	failureCount int
	lastSource   int
	// blockBytes is the mean size of the blocks in the latest response, or 0.
	blockBytes int
}

// sequenceRange includes both of its ends.
type sequenceRange struct{ first, last uint64 }

// IsFetchingLog reports whether a range above the head is requested or waits to be committed.
func (f *Fetcher) IsFetchingLog() bool {
	head := f.Core.GetHead().Sequence
	return len(f.log.ranges) > 0 ||
		slices.ContainsFunc(f.requests.open, func(open *request) bool { return open.lastSequence > head })
}

// GetLogFetchSequence returns the last block that consensus should leave to the Fetcher, or 0. After a second failure
// both fetch, because Byzantine members may withhold the confirmations that only the Fetcher needs. On a slow link,
// the first request can time out behind resent votes.
func (f *Fetcher) GetLogFetchSequence() uint64 {
	if f.Core.CountMembers(func(*wire.Status) bool { return true }) < f.getWeakQuorumSize() {
		return f.log.lagSequence // The catch-up resumes once enough members are connected.
	}
	isLogArriving := (f.log.hasRequested || f.IsFetchingLog()) && f.log.failureCount <= 1
	isSnapshotArriving := f.transfer != nil && f.transfer.hasManifest && !f.hasTransferStalled
	if isLogArriving || isSnapshotArriving {
		return f.GetConfirmedSequence()
	}
	return 0
}

// HasLogBacklog reports that much of the log is not even requested. Proposals would then only compete with it for
// the link, and be discarded once they are too far ahead (O9).
func (f *Fetcher) HasLogBacklog() bool { return f.log.hasBacklog && f.GetLogFetchSequence() != 0 }

// updateBacklog has two thresholds, because the first proposals queue behind the last ranges and count as missing.
func (l *logFetch) updateBacklog(gaps []sequenceRange) {
	var blockCount uint64
	for _, missing := range gaps {
		blockCount += missing.last - missing.first + 1
	}
	l.hasBacklog = blockCount > largeLagBlockCount || (l.hasBacklog && blockCount > smallLagBlockCount/4)
}

// CanServeBlock returns a test of whether a member states that its log has the block at sequence.
func CanServeBlock(sequence uint64) func(*wire.Status) bool {
	return func(status *wire.Status) bool {
		return status.LogStartSequence <= sequence && sequence <= status.ExecutedSequence
	}
}

func (f *Fetcher) requestRanges(head, target uint64) {
	log := &f.log
	if log.lagSequence <= head {
		log.isFirstLag = log.lagSequence == 0
		log.lagSequence, log.lagStartTime, log.hasRequested = target, f.Clock.Now, false
	}
	if target <= head {
		log.failureCount, log.blockBytes, log.hasBacklog = 0, 0, false
		return
	}
	if !f.Core.CanCommit() && !f.IsFetchingLog() {
		return
	}
	if target-head <= smallLagBlockCount && !log.hasBacklog {
		mayVotesArrive := !log.hasRequested && !log.isFirstLag
		fetchTime := log.lagStartTime.Add(smallLagDelay + f.Core.GetLateVoteDelay())
		if mayVotesArrive && (!f.Clock.IsDue(fetchTime) || f.Core.IsReceivingProposal()) {
			return
		}
		target = min(target, log.lagSequence)
	}
	isLogGone := f.Core.CountMembers(CanServeBlock(head+1)) < f.getWeakQuorumSize()
	if isLogGone || log.failureCount >= snapshotFailureCount {
		f.StartTransfer()
	}
	gaps := findGaps(sequenceRange{head + 1, target}, f.listCoveredRanges())
	log.updateBacklog(gaps)
	if f.isSnapshotReplacingLog() {
		return
	}
	for _, missing := range gaps {
		for missing.first <= missing.last {
			sent := f.requestRange(missing, head)
			if sent == nil {
				return
			}
			missing.first = sent.lastSequence + 1
		}
	}
}

// listCoveredRanges returns the blocks that need no request, in any order. It includes those that consensus has
// received with their votes, so that each block crosses the link once.
func (f *Fetcher) listCoveredRanges() (covered []sequenceRange) {
	for _, open := range f.requests.open {
		if open.kind == rangeRequest {
			covered = append(covered, sequenceRange{open.id, open.lastSequence})
		}
	}
	for _, fetched := range f.log.ranges {
		covered = append(covered, fetched.sequenceRange)
	}
	for _, sequence := range f.Core.ListDecidedSequences() {
		covered = append(covered, sequenceRange{sequence, sequence})
	}
	return covered
}

// findGaps returns the parts of whole that are outside covered, in ascending order. It sorts covered.
func findGaps(whole sequenceRange, covered []sequenceRange) (gaps []sequenceRange) {
	slices.SortFunc(covered, func(left, right sequenceRange) int { return cmp.Compare(left.first, right.first) })
	for _, next := range covered {
		if next.first > whole.last {
			break
		}
		if next.first > whole.first {
			gaps = append(gaps, sequenceRange{whole.first, next.first - 1})
		}
		if next.last >= whole.last {
			return gaps
		}
		whole.first = max(whole.first, next.last+1)
	}
	return append(gaps, whole)
}

// requestRange requests a prefix of missing, or returns nil if no window has room.
func (f *Fetcher) requestRange(missing sequenceRange, head uint64) *request {
	log := &f.log
	isBufferFull := len(log.ranges) >= maxBufferedRangeCount ||
		log.sumBufferedBytes()+f.requests.sumExpectedBytes() >= maxBufferedBytes
	// After a failure the attempts must rotate through the sources, and a transfer needs most of their windows.
	isSerial := log.failureCount > 0 || (f.transfer != nil && f.transfer.hasManifest)
	if missing.first > head+1 && (isBufferFull || isSerial) {
		return nil
	}
	member, isFound := f.chooseSource(log.lastSource+1, CanServeBlock(missing.first))
	if !isFound {
		return nil
	}
	// With two requests in a window, the source sends one response while the next request is in transit.
	maxBytes := min(f.sources[member].getWindowBytes()/2, maxRangeBytes)
	blockBytes := f.estimateBlockBytes(member, head)
	blockCount := min(uint64(min(max(1, maxBytes/blockBytes), MaxResponseBlockCount)), missing.last-missing.first+1)
	sent := &request{
		requestKey:    requestKey{kind: rangeRequest, member: member, id: missing.first},
		lastSequence:  missing.first + blockCount - 1,
		expectedBytes: int(blockCount) * blockBytes,
	}
	if log.blockBytes == 0 {
		sent.expectedBytes = max(sent.expectedBytes, maxBytes)
	}
	body := &wire.LogRequest{FirstSequence: missing.first, LastSequence: sent.lastSequence, MaxBytes: uint32(maxBytes)}
	f.sendRequest(sent, &wire.PeerMessage{Body: &wire.PeerMessage_LogRequest{LogRequest: body}})
	log.hasRequested, log.lastSource = true, member
	return sent
}

// estimateBlockBytes returns a positive size. A false status only shortens the requests to its own member.
func (f *Fetcher) estimateBlockBytes(member int, head uint64) int {
	status := f.Core.GetCountedStatuses()[member]
	statedBytes := min(status.MissingLogBytes/(status.ExecutedSequence-head), wire.MaxBlockBytes)
	return max(f.log.blockBytes, int(statedBytes), 1)
}
