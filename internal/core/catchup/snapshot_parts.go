package catchup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// ManifestPart is the index of a snapshot's manifest. Part i is chunk i-1.
	ManifestPart = 0
	// maxUnstoredPartCount bounds the parts that are requested or wait in memory to be stored.
	maxUnstoredPartCount = 32
)

type snapshotPart struct {
	index uint32
	// byteCount is 0 for the manifest, whose size is not known.
	byteCount int
}

// requestParts requires that some member serves the checkpoint.
func (f *Fetcher) requestParts() {
	transfer := f.transfer
	var requestedParts []uint32
	for _, open := range f.requests.open {
		if open.kind == partRequest {
			requestedParts = append(requestedParts, open.part)
		}
	}
	unstoredCount := transfer.storingPartCount + len(requestedParts)
	for _, part := range transfer.missingParts {
		if slices.Contains(requestedParts, part.index) {
			continue
		}
		member, isFound := f.chooseSource(transfer.nextSource, transfer.isServedBy)
		if !isFound && part.index == ManifestPart { // Log ranges may fill every window until it has arrived.
			member, isFound = f.listSources(transfer.nextSource, transfer.isServedBy)[0], true
		}
		if !isFound || unstoredCount >= maxUnstoredPartCount {
			return
		}
		key := requestKey{kind: partRequest, member: member, id: transfer.Sequence, part: part.index}
		body := &wire.SnapshotRequest{Sequence: transfer.Sequence, Part: part.index}
		message := &wire.PeerMessage{Body: &wire.PeerMessage_SnapshotRequest{SnapshotRequest: body}}
		f.sendRequest(&request{requestKey: key, expectedBytes: part.byteCount}, message)
		transfer.nextSource = member + 1
		unstoredCount++
	}
}

// HandleSnapshotResponse verifies and stores a part that a member sends for an open or expired request.
func (f *Fetcher) HandleSnapshotResponse(member int, response *wire.SnapshotResponse) {
	key := requestKey{kind: partRequest, member: member, id: response.GetSequence(), part: response.GetPart()}
	answered := f.acceptResponse(key, len(response.GetData()))
	if answered == nil {
		return
	}
	transfer, database := f.transfer, f.Database // The end of a transfer cancels its requests.
	index := slices.IndexFunc(transfer.missingParts, func(part snapshotPart) bool { return part.index == key.part })
	if index < 0 {
		return
	}
	part := transfer.missingParts[index]
	transfer.missingParts = slices.Delete(transfer.missingParts, index, index+1)
	transfer.storingPartCount++
	f.StartJob(func() (func(), error) {
		chunks, err := transfer.storePart(database, part.index, response.Data)
		if err != nil && !errors.Is(err, mvcc.ErrInvalidSnapshot) {
			return nil, fmt.Errorf("store part %d of checkpoint %d: %w", part.index, transfer.Sequence, err)
		}
		return func() {
			transfer.storingPartCount--
			if err != nil {
				f.Outbox.Reject(member, "C2", err)
				f.failSource(member, answered.waitStartTime)
				transfer.missingParts = append(transfer.missingParts, part)
				return
			}
			transfer.progressTime, transfer.absenceAllowance = f.Clock.Now, 0
			if part.index == ManifestPart && transfer == f.transfer {
				f.handleManifest(chunks)
			}
		}, nil
	})
}

// storePart runs in a job. For the manifest, it returns the chunks that database lacks.
func (t *Transfer) storePart(database *mvcc.Database, index uint32, data []byte) (chunks []snapshotPart, err error) {
	if index != ManifestPart {
		return nil, t.Restore.AddChunk(int(index)-1, data)
	}
	t.Restore, err = database.BeginRestore(t.digest, data)
	if err != nil {
		return nil, err
	}
	for _, chunk := range t.Restore.GetMissingChunks() {
		chunks = append(chunks, snapshotPart{index: uint32(chunk) + 1, byteCount: t.Restore.GetChunkBytes(chunk)})
	}
	return chunks, nil
}

func (f *Fetcher) handleManifest(missingChunks []snapshotPart) {
	transfer := f.transfer
	transfer.hasManifest, transfer.missingParts = true, missingChunks
	var missingBytes uint64
	for _, chunk := range missingChunks {
		missingBytes += uint64(chunk.byteCount)
	}
	if transfer.isOptional && f.isLogCheaper(transfer.Sequence, missingBytes) {
		f.choice.declinedSequence = transfer.Sequence
		f.abortTransfer()
	}
}
