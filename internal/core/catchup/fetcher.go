// Package catchup brings a lagging or damaged replica up to date. One Fetcher requests log ranges, snapshot parts and
// values from the other members, and a Log retains the committed blocks that those request. Like consensus, it is
// deterministic and performs no I/O of its own. Rule numbers refer to docs/internals/protocol.md.
package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Config connects a Fetcher to its replica.
type Config struct {
	Core     *consensus.Core
	Clock    *consensus.Clock
	Outbox   *consensus.Outbox
	Database *mvcc.Database
	// StartJob runs work in the background after all earlier work, and then next on the Fetcher's goroutine.
	StartJob func(work func() (next func(), err error))
	// GetMinSnapshotSequence returns the lowest checkpoint that the replica can install.
	GetMinSnapshotSequence func() uint64
	// GetOwnCheckpoints returns the digests that the replica has computed itself.
	GetOwnCheckpoints func() []*wire.Checkpoint
	// GetOwnStatements returns the Checkpoints and IsDiskInDoubt of the replica's status.
	GetOwnStatements func() *wire.Status
}

// Fetcher decides what a replica fetches, from which member and when. It belongs to one goroutine.
type Fetcher struct {
	Config
	sources  [wire.MaxMemberCount]source
	requests requestTable
	link     linkPacer
	log      logFetch
	choice   snapshotChoice
	// transfer is nil unless a snapshot is being fetched or installed.
	transfer *Transfer
	// failedSequence is the last checkpoint whose sources withdrew it or stalled, since one was installed.
	failedSequence uint64
	// hasTransferStalled reports a stall since then.
	hasTransferStalled bool
}

// NewFetcher returns a Fetcher without open requests.
func NewFetcher(config Config) *Fetcher {
	return &Fetcher{Config: config}
}

// AdvanceLog commits the fetched blocks that are confirmed, and requests further ones or starts a snapshot transfer.
func (f *Fetcher) AdvanceLog() {
	f.advanceRequests()
	f.commitRanges()
	head, target := f.Core.GetHead().Sequence, f.GetConfirmedSequence()
	f.compareSnapshotWithLog(head, target)
	f.requestRanges(head, target)
}

// HandleStatus records the arrival of a member's status. roundTrip is a new sample, or zero.
func (f *Fetcher) HandleStatus(member int, roundTrip time.Duration) {
	sender := &f.sources[member]
	sender.statusTime = f.Clock.Now
	if roundTrip > 0 {
		copy(sender.roundTrips[1:], sender.roundTrips[:])
		sender.roundTrips[0] = roundTrip
		if highest := slices.Max(sender.roundTrips[:]); slices.Min(sender.roundTrips[:]) > 0 {
			sender.jitterBound = min(cmp.Or(sender.jitterBound, highest), highest)
		}
	}
}

// ForgetMember discards the confirmations of a member whose binding has ended (K6), and the measurements of its link.
func (f *Fetcher) ForgetMember(member int) {
	f.sources[member].jitterBound, f.sources[member].windowBytes = 0, 0
	clear(f.sources[member].roundTrips[:])
	for _, fetched := range f.log.ranges {
		fetched.confirmations.Remove(member)
	}
}

// GetConfirmedSequence returns a sequence number that some correct other member has executed, or 0.
func (f *Fetcher) GetConfirmedSequence() uint64 {
	return f.Core.FindKthHighest(f.getWeakQuorumSize(), 0, (*wire.Status).GetExecutedSequence)
}

// getWeakQuorumSize is at least f+1: any set of that many members has a correct one.
func (f *Fetcher) getWeakQuorumSize() int { return f.Core.GetConfirmationSize() }

func (f *Fetcher) getPrimary() int { return f.Core.GetEpoch().GetPrimary(f.Core.GetView()) }
