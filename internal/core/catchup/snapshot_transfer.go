package catchup

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A transfer that stores no part within stallPartTimeouts part timeouts starts over.
	stallPartTimeouts = 4
	// A transfer that has begun waits sourceAbsenceTimeout for its sources to reconnect.
	sourceAbsenceTimeout = 5 * time.Second
)

// Transfer fetches one checkpoint from the members that state it (C2).
type Transfer struct {
	Sequence uint64
	// IsCertified is false for a checkpoint that is installed only because the replica has computed its digest.
	IsCertified bool
	// Restore is set by the job that stores the manifest.
	Restore *mvcc.Restore
	// The caller sets these two on a complete transfer. IsInstalling keeps it from being aborted, and
	// IsReplacement reports that it replaces a damaged state (C7).
	IsInstalling, IsReplacement bool

	digest wire.Digest
	// missingParts have not arrived, and storingPartCount parts are being verified and stored.
	missingParts            []snapshotPart
	storingPartCount        int
	hasManifest             bool
	nextSource              int
	startTime, progressTime time.Time
	// servedTime is when a member last stated that it serves the checkpoint.
	servedTime time.Time
	// absenceAllowance extends the stall timeout once, so that a Byzantine member cannot leave and return forever.
	absenceAllowance time.Duration
	// activeTime is when the transfer was last found not to have stalled.
	activeTime time.Time
	// isOptional reports that the transfer ends with its manifest unless it is cheaper than the log.
	isOptional bool
}

func (t *Transfer) isServedBy(status *wire.Status) bool {
	statement := FindStatement(status, t.Sequence)
	return bytes.Equal(statement.GetStateDigest(), t.digest[:]) && !statement.IsReleased
}

// GetTransfer returns the snapshot that is being fetched or installed, or nil.
func (f *Fetcher) GetTransfer() *Transfer { return f.transfer }

// StartTransfer fetches the highest certified checkpoint, unless a transfer is in progress.
// After a failure it tries a lower one, because only Byzantine members may claim to serve the highest.
func (f *Fetcher) StartTransfer() {
	if f.transfer == nil {
		f.transfer = f.chooseCheckpoint(f.failedSequence)
	}
	if f.transfer == nil {
		f.transfer = f.chooseCheckpoint(math.MaxUint64)
	}
}

// chooseCheckpoint returns a transfer of the best checkpoint below sequenceLimit, or nil. A digest that this
// replica has computed needs no statements.
func (f *Fetcher) chooseCheckpoint(sequenceLimit uint64) (best *Transfer) {
	sequence, own := f.GetMinSnapshotSequence()-1, f.GetOwnStatements()
	computed := &wire.Status{Checkpoints: f.GetOwnCheckpoints()}
	for _, status := range f.Core.GetCountedStatuses() {
		for _, checkpoint := range status.GetCheckpoints() {
			if checkpoint.Sequence <= sequence || checkpoint.Sequence >= sequenceLimit || checkpoint.IsReleased {
				continue
			}
			candidate := &Transfer{Sequence: checkpoint.Sequence, digest: wire.Digest(checkpoint.StateDigest)}
			candidate.IsCertified = f.isCertified(checkpoint, own)
			if candidate.IsCertified || statesCheckpoint(checkpoint)(computed) {
				candidate.missingParts = []snapshotPart{{index: ManifestPart}}
				candidate.startTime, candidate.progressTime = f.Clock.Now, f.Clock.Now
				best, sequence = candidate, checkpoint.Sequence
			}
		}
	}
	return best
}

// AdvanceTransfer requests further parts or aborts the transfer, and reports whether it is ready to be installed.
func (f *Fetcher) AdvanceTransfer() (isComplete bool) {
	transfer, now := f.transfer, f.Clock.Now
	if transfer == nil || transfer.IsInstalling {
		return false
	}
	// The timeouts stand while at most f members are connected. No Byzantine member can cause that, and no other
	// checkpoint can be chosen.
	if f.GetConfirmedSequence() == 0 {
		transfer.servedTime, transfer.progressTime = now, now
	}
	isServed, isStalled := f.Core.CountMembers(transfer.isServedBy) > 0, f.isTransferStalled()
	if isServed {
		transfer.servedTime = now
	}
	if !isStalled {
		transfer.activeTime = now
	}
	switch {
	case transfer.Sequence < f.GetMinSnapshotSequence():
		f.abortTransfer()
	case len(transfer.missingParts) == 0 && transfer.storingPartCount == 0:
		return true
	case !isServed && transfer.hasManifest && !f.Clock.IsDue(transfer.servedTime.Add(sourceAbsenceTimeout)):
		transfer.absenceAllowance = sourceAbsenceTimeout
	case !isServed:
		f.failTransfer()
	case isStalled && f.countStatusesSince(transfer.activeTime.Add(consensus.IdleStatusInterval)) < f.getWeakQuorumSize():
		// This replica's link may be down.
	case isStalled:
		f.hasTransferStalled = true
		f.failTransfer()
	default:
		f.advanceRequests()
		f.requestParts()
	}
	return false
}

func (f *Fetcher) isTransferStalled() bool {
	transfer := f.transfer
	stallTime := transfer.progressTime.Add(stallPartTimeouts*f.getRequestTimeout(partRequest) + transfer.absenceAllowance)
	// No request that follows stallTime extends it, or Byzantine members could take turns forever.
	return f.Clock.IsDue(stallTime) && !slices.ContainsFunc(f.requests.open, func(open *request) bool {
		return open.kind == partRequest && open.waitStartTime.Before(stallTime) &&
			f.Core.IsAwaitingResponse(open.member, open.waitStartTime, 0)
	})
}

func (f *Fetcher) countStatusesSince(startTime time.Time) (count int) {
	for member, status := range f.Core.GetCountedStatuses() {
		if status != nil && f.sources[member].statusTime.After(startTime) {
			count++
		}
	}
	return count
}

// failTransfer ends a transfer because of its sources. Byzantine ones can cause that at will, so the next attempt
// must be for another checkpoint (C8).
func (f *Fetcher) failTransfer() {
	f.failedSequence = f.transfer.Sequence
	f.abortTransfer()
}

// abortTransfer keeps the stored chunks, which the next transfer reuses where they still match.
func (f *Fetcher) abortTransfer() {
	transfer := f.transfer
	// This job follows that of the manifest, whose Restore pins a checkpoint.
	f.StartJob(func() (func(), error) {
		if transfer.Restore != nil {
			transfer.Restore.Abort()
		}
		return func() {}, nil
	})
	// A source whose bytes keep arriving can hold a request open until the transfer stalls, and must not get the next.
	for _, open := range f.requests.open {
		if open.kind == partRequest && f.Clock.Now.Sub(open.waitStartTime) >= f.getRequestTimeout(partRequest) {
			f.failSource(open.member, open.waitStartTime)
		}
	}
	f.transfer = nil
	f.requests.cancel(partRequest)
}

// FinishTransfer ends a transfer that the caller has installed.
func (f *Fetcher) FinishTransfer() {
	f.choice = snapshotChoice{transferDuration: f.Clock.Now.Sub(f.transfer.startTime)}
	f.transfer, f.failedSequence, f.hasTransferStalled, f.log.failureCount = nil, 0, false, 0
	f.requests.cancel(partRequest)
}
