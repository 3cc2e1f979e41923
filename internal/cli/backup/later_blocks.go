package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ExportWithLaterBlocks is Export of the disk's whole history, as the state at sequence and all later blocks. A lagging
// survivor can reproduce that state, and a quorum's certificate covers those blocks.
func (c *Company) ExportWithLaterBlocks(
	ctx context.Context, path string, sequence uint64, progress Progress,
) (info Info, err error) {
	if err := checkAbsent(path); err != nil {
		return Info{}, err
	}
	movedName, err := c.selectMovedData()
	if err != nil {
		return Info{}, err
	}
	var tail *wire.LogTail
	var lastSequence uint64
	err = c.useDiskState(movedName, mvcc.Latest, func(disk *diskState) error {
		tail, lastSequence = disk.extendTail(sequence), disk.history.getLastSequence()
		return nil
	})
	if err != nil {
		return Info{}, err
	}
	err = c.useDiskState(movedName, sequence, func(disk *diskState) error {
		if whole, err := verifyHistory(disk.history.Summary, tail); err != nil || whole.getLastSequence() != lastSequence {
			return fmt.Errorf("%w: no certificate of the epoch of sequence %d covers the blocks up to %d",
				membership.ErrInvalidRestore, sequence, lastSequence)
		}
		info, err = c.writeExport(ctx, disk.store, disk.history.Members, tail, path, progress)
		return err
	})
	return info, err
}

// extendTail returns the disk's tail, preceded by those of its decided blocks after sequence that the WAL holds.
func (d *diskState) extendTail(sequence uint64) *wire.LogTail {
	if d.Tail == nil {
		return nil
	}
	var blocks [][]byte
	// The WAL can hold a block before or after its parent, and more than once.
	blocksByDigest := map[wire.Digest]*operation.Block{}
	for _, record := range d.records {
		if block, err := operation.DecodeCommittedBlock(record.GetBlock(), d.history.ClusterID); err == nil {
			blocksByDigest[block.Digest] = block
		}
	}
	block := blocksByDigest[d.history.BlockDigest]
	for ; block != nil && block.Sequence > sequence; block = blocksByDigest[block.Parent] {
		blocks = append(blocks, block.Encoded)
	}
	slices.Reverse(blocks)
	return &wire.LogTail{Certificate: d.Tail.Certificate, Blocks: append(blocks, d.Tail.Blocks...)}
}
