package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

var errUnconfirmed = errors.New("fewer than f+1 members state that they executed the certified block")

// fetchedRange is a LogResponse that waits for the blocks before it, and for confirmations.
type fetchedRange struct {
	sequenceRange
	decision  consensus.Decision
	source    int
	byteCount int
	// confirmations are the members that directly state that they executed the last block.
	confirmations quorum.MemberSet
	queryTime     time.Time
	// verificationTime is zero until the head reaches the range: only then are the keys of its epoch known.
	verificationTime time.Time
}

func (l *logFetch) sumBufferedBytes() (byteCount int) {
	for _, fetched := range l.ranges {
		byteCount += fetched.byteCount
	}
	return byteCount
}

// HandleLogResponse buffers the blocks that a member sends for an open or expired request.
func (f *Fetcher) HandleLogResponse(member int, decision consensus.Decision) {
	log, head := &f.log, f.Core.GetHead().Sequence
	if len(decision.Blocks) == 0 {
		f.Outbox.Reject(member, "C1", errors.New("the response holds no block"))
		return
	}
	fetched := &fetchedRange{decision: decision, source: member}
	fetched.first = decision.Blocks[0].Sequence
	fetched.last = fetched.first + uint64(len(decision.Blocks)) - 1
	for _, block := range decision.Blocks {
		fetched.byteCount += len(block.Encoded)
	}
	if f.acceptResponse(requestKey{kind: rangeRequest, member: member, id: fetched.first}, fetched.byteCount) == nil {
		isDuplicate := slices.ContainsFunc(log.ranges, func(other *fetchedRange) bool { return other.first == fetched.first })
		if fetched.last > head && !isDuplicate {
			f.Outbox.Reject(member, "C1", fmt.Errorf("the response starts at block %d, which was not requested", fetched.first))
		}
		return
	}
	// A response ends at a certificate, so it can exceed its request.
	hasRoom := fetched.first <= head+1 || log.sumBufferedBytes()+fetched.byteCount <= 2*maxBufferedBytes
	if fetched.last <= head || !hasRoom {
		return
	}
	if fetched.first <= head+1 { // Only one range of each source is exempt from that limit.
		log.ranges = slices.DeleteFunc(log.ranges, func(other *fetchedRange) bool {
			return other.source == member && other.first <= head+1
		})
	}
	log.blockBytes = fetched.byteCount / len(decision.Blocks)
	log.ranges = append(log.ranges, fetched)
	slices.SortStableFunc(log.ranges, func(left, right *fetchedRange) int { return cmp.Compare(left.first, right.first) })
	f.queryConfirmations(fetched)
}

func (f *Fetcher) queryConfirmations(fetched *fetchedRange) {
	fetched.queryTime = f.Clock.Now
	f.Outbox.Broadcast(&wire.PeerMessage{Body: &wire.PeerMessage_ExecutedQuery{ExecutedQuery: fetched.last}})
}

// HandleExecutedAnswer takes a member's direct statement of a block that it has executed.
func (f *Fetcher) HandleExecutedAnswer(member int, answer *wire.BlockReference) {
	for _, fetched := range f.log.ranges {
		last := fetched.decision.Blocks[len(fetched.decision.Blocks)-1]
		if answer.GetSequence() == last.Sequence && bytes.Equal(answer.GetDigest(), last.Digest[:]) {
			fetched.confirmations.Add(member)
		}
	}
}

// countConfirmations applies the current member list and suspensions, which earlier ranges may have changed.
func (f *Fetcher) countConfirmations(fetched *fetchedRange) (count int) {
	for member := range f.Core.GetCountedStatuses() {
		if fetched.confirmations.Has(member) && f.Core.IsCounted(member) {
			count++
		}
	}
	return count
}

// commitRanges commits the ranges that continue the head, and drops those that are invalid or obsolete.
func (f *Fetcher) commitRanges() {
	f.log.ranges = slices.DeleteFunc(f.log.ranges, func(fetched *fetchedRange) bool {
		if head := f.Core.GetHead().Sequence; fetched.first > head+1 || fetched.last <= head {
			return fetched.last <= head
		}
		err := f.advanceRange(fetched)
		if err != nil {
			rule := "C1"
			if errors.Is(err, errUnconfirmed) {
				rule = "K6"
			}
			f.Outbox.Reject(fetched.source, rule, err)
			f.failSource(fetched.source, cmp.Or(fetched.verificationTime, f.Clock.Now))
			f.log.failureCount++
		}
		return err != nil || fetched.last <= f.Core.GetHead().Sequence
	})
}

// advanceRange commits a range that continues the head once f+1 members confirm it. The certificate alone
// could be made of retired keys (K6).
func (f *Fetcher) advanceRange(fetched *fetchedRange) error {
	if !f.Core.CanCommit() {
		fetched.verificationTime = time.Time{} // The epoch may change.
		return nil
	}
	if fetched.verificationTime.IsZero() {
		if err := f.Core.VerifyFetchedDecision(fetched.decision); err != nil {
			return err
		}
		fetched.verificationTime = f.Clock.Now
	}
	if f.countConfirmations(fetched) < f.getWeakQuorumSize() {
		if f.Clock.IsDue(fetched.verificationTime.Add(f.getRequestTimeout(rangeRequest))) {
			return errUnconfirmed
		}
		if interval := f.Core.GetResendInterval() / 4; f.Clock.IsDue(fetched.queryTime.Add(interval)) {
			f.queryConfirmations(fetched)
			f.Clock.Schedule(interval)
		}
		return nil
	}
	fetched.decision.Commit = consensus.CopyCertificate(fetched.decision.Commit)
	if err := f.Core.CommitFetchedDecision(fetched.decision); err != nil {
		return err
	}
	f.log.failureCount = 0
	f.choice.replayedBytes += fetched.byteCount
	return nil
}
