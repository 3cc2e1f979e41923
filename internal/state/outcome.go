package state

import (
	"encoding/binary"
	"fmt"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const outcomeDomain wire.Domain = "outcome"

// outcomeID is a digest of a request's identity, session and request number (W2).
type outcomeID [20]byte

// recordedOutcome is the content of an entry in a packed record: the digest of the request's
// operations, then its encoded wire.Result.
type recordedOutcome []byte

func (o recordedOutcome) getOperationsDigest() wire.Digest { return wire.Digest(o) }
func (o recordedOutcome) getResult() []byte                { return o[len(wire.Digest{}):] }

// computeOutcomeID scopes a replica's requests to their key, because all its keys share one ID.
func (s admittedSigner) computeOutcomeID(body *wire.RequestBody) outcomeID {
	var buffer [192]byte
	name := append(binary.BigEndian.AppendUint64(append(buffer[:0], body.SessionId...), body.RequestNumber), s.ID...)
	if s.Role == pki.RoleReplicaSigning {
		name = append(name, s.PublicKey...)
	}
	digest := wire.ComputeDigest(outcomeDomain, name)
	return outcomeID(digest[:])
}

func buildOutcomeKey(number uint64) []byte { return buildNumberedKey(tableOutcome, "", number) }

func getOutcomeNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-numberSize:]) }

// loadOutcomeIndex indexes the stored outcomes, whose records have numbers below recordCount.
func (r *recordReader) loadOutcomeIndex(recordCount uint64) *outcomeIndex {
	var index *outcomeIndex
	var nextNumber uint64
	skipRecords := func(end uint64) {
		if index == nil {
			index, nextNumber = &outcomeIndex{firstNumber: end}, end
		}
		for ; nextNumber < end; nextNumber++ {
			index.removeRecord(nextNumber)
		}
	}
	r.scanRange([]byte{tableOutcome}, []byte{tableOutcome + 1}, func(key, record []byte) bool {
		skipRecords(getOutcomeNumber(key))
		r.visitPackedEntries(record, func(name, content []byte) bool {
			if len(name) != len(outcomeID{}) || len(content) < len(wire.Digest{}) {
				r.setError(fmt.Errorf("%w: key=%q has a malformed outcome", ErrCorruptState, key))
				return false
			}
			index.addOutcome(outcomeID(name), nextNumber)
			return true
		})
		nextNumber++
		return r.err == nil
	})
	skipRecords(recordCount)
	return index
}

// findOutcome returns nil unless a stored record, or else unsavedRecord, holds the outcome.
func (r *recordReader) findOutcome(index *outcomeIndex, id outcomeID, unsavedRecord []byte) recordedOutcome {
	for _, number := range index.findCandidates(id) {
		record := r.getBytes(buildOutcomeKey(number))
		if record == nil {
			record = unsavedRecord
		}
		if outcome := r.findPackedEntry(record, string(id[:])); outcome != nil {
			return outcome
		}
	}
	return nil
}

func (e *executor) addOutcome(id outcomeID, operationsDigest wire.Digest, result []byte, deadlineNs int64) {
	contentBytes := len(operationsDigest) + len(result)
	if isPackedRecordFull(e.outcomeRecord, len(id)+contentBytes) {
		e.saveOutcomeRecord()
	}
	e.outcomeRecord = append(append(appendPackedName(e.outcomeRecord, id[:], contentBytes), operationsDigest[:]...), result...)
	e.outcomes.addOutcome(id, e.head.OutcomeRecordCount)
	e.latestDeadline = max(e.latestDeadline, deadlineNs)
}

func (e *executor) saveOutcomeRecord() {
	key := buildOutcomeKey(e.head.OutcomeRecordCount)
	e.writes.setValue(key, e.outcomeRecord)
	e.outcomeKeys, e.outcomeRecord = append(e.outcomeKeys, key), e.outcomeRecord[:0]
	e.head.OutcomeRecordCount++
}

// saveOutcomes follows a block's requests. One timer removes all their outcomes.
func (e *executor) saveOutcomes() {
	if len(e.outcomeRecord) > 0 {
		e.saveOutcomeRecord()
	}
	e.scheduleBlockTimer(e.latestDeadline+int64(outcomeRetention), timerOutcomes, e.outcomeKeys)
}
