package simulator

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// disk is a replica's data directory.
type disk struct {
	store *mvcc.MemoryStore
	// records is the WAL, of which the first syncedCount entries survive any crash.
	records     []*wire.Record
	syncedCount int
	keys        []node.SigningKey
	// isCorrupt marks a disk whose WAL and state were moved aside, until it has a synced record.
	isCorrupt bool
	// isMisplaced marks a directory that stands in for an intact disk that is not mounted.
	isMisplaced bool
	// exposedSequence is the highest executed sequence number that a process on this disk has stated.
	exposedSequence uint64
	// statedCheckpoints holds the sequence numbers in the latest status of such a process. Copies of the disk share it.
	statedCheckpoints []uint64
}

// copySynced returns the disk as a power loss would leave it now.
func (d *disk) copySynced() *disk { return d.copyWithRecords(d.syncedCount) }

// copyWithRecords returns the disk after a crash that the first recordCount records survive.
func (d *disk) copyWithRecords(recordCount int) *disk {
	return &disk{
		store:       d.store.Clone(),
		records:     slices.Clone(d.records[:recordCount]),
		syncedCount: recordCount,
		keys:        slices.Clone(d.keys),
		isCorrupt:   d.isCorrupt && recordCount == 0,
		isMisplaced: d.isMisplaced,

		exposedSequence:   d.exposedSequence,
		statedCheckpoints: d.statedCheckpoints,
	}
}

// truncateLog deletes the segments whose records are all below index. The last segment stays.
func (d *disk) truncateLog(index uint64) (deleted []*wire.Record) {
	deletedCount := 0
	for position, record := range d.records {
		if record.Index > index {
			break
		}
		if record.StartsSegment {
			deletedCount = position
		}
	}
	deleted, d.records = d.records[:deletedCount], d.records[deletedCount:]
	d.syncedCount = max(0, d.syncedCount-deletedCount)
	return deleted
}

func (d *disk) eraseKey(publicKey []byte) {
	d.keys = slices.DeleteFunc(d.keys, func(key node.SigningKey) bool { return bytes.Equal(key.Signer.GetPublicKey(), publicKey) })
}

// getPosition returns the position that a replica would compare with its issuer's (C3).
func (d *disk) getPosition() node.Position {
	var position node.Position
	for _, record := range d.records[:d.syncedCount] {
		position.RecordIndex = record.Index
		if state := record.GetReplicaState(); state != nil {
			position.KeyGeneration = state.KeyGeneration
		}
	}
	return position
}
