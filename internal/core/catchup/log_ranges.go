package catchup

import (
	"cmp"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// MaxResponseBytes and MaxResponseBlockCount are the sizes after which a response ends at the next certificate.
	MaxResponseBytes      = 2 << 20
	MaxResponseBlockCount = wire.MaxLogResponseBlockCount / 4
	// maxResponseBlockBytes leaves room in a peer message for the blocks' framing and the largest certificate.
	maxResponseBlockBytes = wire.MaxPeerMessageBytes - 2*wire.MaxMemberCount*wire.MaxMemberSignatureBytes
)

// ReadRange passes the response to request, or nil, to handleResponse: at once if the blocks are in memory, and
// otherwise after a job. It omits the blocks after maxSequence.
func (l *Log) ReadRange(request *wire.LogRequest, maxSequence uint64, handleResponse func(*wire.LogResponse)) {
	entries := l.selectEntries(request, maxSequence)
	if len(entries) == 0 || entries[0].encoded != nil {
		handleResponse(buildResponse(entries))
		return
	}
	l.StartJob(func() (func(), error) {
		segment, err := loadSpilledEntries(l.Store, entries)
		return func() {
			if err != nil {
				l.dropSegment(segment, err)
				entries = nil
			}
			handleResponse(buildResponse(entries))
		}, nil
	})
}

// selectEntries copies entries of one epoch that end at a certificate: the last one within the request, or else the
// first one after it. It returns none if the receiver would refuse that many bytes.
func (l *Log) selectEntries(request *wire.LogRequest, maxSequence uint64) []logEntry {
	firstSequence := request.GetFirstSequence()
	first := l.getEntry(firstSequence)
	if first == nil {
		return nil
	}
	maxBytes := uint64(min(cmp.Or(request.MaxBytes, MaxResponseBytes), MaxResponseBytes))
	var entries []logEntry
	startBytes, certifiedCount := l.getEndBytes(firstSequence-1), 0
	for sequence := firstSequence; sequence <= min(maxSequence, l.GetLast().Sequence); sequence++ {
		entry := l.getEntry(sequence)
		isFull := l.getEndBytes(sequence-1)-startBytes >= maxBytes || len(entries) >= MaxResponseBlockCount
		if entry.epoch != first.epoch || (certifiedCount > 0 && (isFull || sequence > request.LastSequence)) {
			break
		}
		if entry.endBytes-startBytes > maxResponseBlockBytes {
			break
		}
		entries = append(entries, *entry)
		if entry.hasCommit {
			certifiedCount = len(entries)
		}
	}
	return entries[:certifiedCount]
}

func buildResponse(entries []logEntry) *wire.LogResponse {
	if len(entries) == 0 {
		return nil
	}
	response := &wire.LogResponse{Commit: entries[len(entries)-1].commit}
	for _, entry := range entries {
		response.Blocks = append(response.Blocks, entry.encoded)
	}
	return response
}
