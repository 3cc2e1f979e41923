package catchup

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// maxSpillSegmentBytes is the size after which a segment ends. One is written per status interval.
const maxSpillSegmentBytes = 8 << 20

// SpillStore holds the segments of a Log that do not fit in memory. They need not outlast the process. Only jobs
// call it, one at a time.
type SpillStore interface {
	WriteSegment(id uint64, data []byte) error
	// ReadSegment fills data from offset.
	ReadSegment(id uint64, offset int, data []byte) error
	// RemoveSegment also accepts a segment whose write has failed.
	RemoveSegment(id uint64) error
}

// spillSegment is identified by its last block. It holds one encoded wire.LogResponse per block.
type spillSegment uint64

type spillLocation struct {
	segment                  spillSegment
	offset, length, checksum uint32
}

// HasSpilledBlocks reports whether the log takes space in Store.
func (l *Log) HasSpilledBlocks() bool { return len(l.segments) > 0 }

// getSpilledSequence returns the last block that is not in memory.
func (l *Log) getSpilledSequence() uint64 {
	if len(l.segments) == 0 {
		return l.base.Sequence
	}
	return uint64(l.segments[len(l.segments)-1])
}

// Compact reduces the memory of the blocks up to lastSequence until the log takes at most memoryLimit bytes of it.
// It drops those up to unneededSequence, and spills the later ones.
func (l *Log) Compact(unneededSequence, lastSequence uint64, memoryLimit int) {
	if l.Store == nil {
		unneededSequence = lastSequence
	}
	l.dropThrough(min(unneededSequence, l.getSpilledSequence()))
	l.Truncate(unneededSequence, memoryLimit)
	sequence := l.getSpilledSequence()
	lastSequence = min(lastSequence, l.GetLast().Sequence)
	if l.isSpilling || sequence >= lastSequence || l.estimateMemory() <= memoryLimit {
		return
	}
	var entries []logEntry
	for byteCount := 0; sequence < lastSequence && byteCount < maxSpillSegmentBytes; {
		sequence++
		entries = append(entries, *l.getEntry(sequence))
		byteCount += len(l.GetBlock(sequence)) + logEntryOverhead
	}
	l.spillEntries(spillSegment(sequence), entries)
}

// spillEntries takes copies of the entries that end at segment.
func (l *Log) spillEntries(segment spillSegment, entries []logEntry) {
	l.isSpilling = true
	l.StartJob(func() (func(), error) {
		err := l.Store.WriteSegment(uint64(segment), encodeSegment(segment, entries))
		return func() {
			l.isSpilling, l.segments = false, append(l.segments, segment)
			for index, spilled := range entries {
				if entry := l.getEntry(uint64(segment) - uint64(len(entries)-1-index)); entry != nil {
					entry.encoded, entry.commit, entry.location = nil, nil, spilled.location
				}
			}
			l.removeUnusedSegments()
			if err != nil {
				l.dropSegment(segment, fmt.Errorf("write log segment %d: %w", segment, err))
			}
		}, nil
	})
}

// encodeSegment also sets the location of each entry.
func encodeSegment(segment spillSegment, entries []logEntry) []byte {
	blockBytes := int(entries[len(entries)-1].endBytes-entries[0].endBytes) + len(entries[0].encoded)
	data := make([]byte, 0, blockBytes+len(entries)*logEntryOverhead)
	for index, entry := range entries {
		record, offset := &wire.LogResponse{Blocks: [][]byte{entry.encoded}, Commit: entry.commit}, len(data)
		data = wire.AppendEncoded(data, record, record.SizeVT())
		entries[index].location = spillLocation{
			segment: segment, offset: uint32(offset), length: uint32(len(data) - offset),
			checksum: crc32.ChecksumIEEE(data[offset:]),
		}
	}
	return data
}

// loadEntries fills copies of consecutive entries of one segment with a single read.
func loadEntries(store SpillStore, entries []logEntry) error {
	first, last := entries[0].location, entries[len(entries)-1].location
	data := make([]byte, last.offset+last.length-first.offset)
	if err := store.ReadSegment(uint64(first.segment), int(first.offset), data); err != nil {
		return err
	}
	for index, entry := range entries {
		encoded, record := data[entry.location.offset-first.offset:][:entry.location.length], &wire.LogResponse{}
		if crc32.ChecksumIEEE(encoded) != entry.location.checksum {
			return fmt.Errorf("the record at offset %d does not match its checksum", entry.location.offset)
		}
		if err := record.UnmarshalVTUnsafe(encoded); err != nil || len(record.Blocks) != 1 {
			return fmt.Errorf("the record at offset %d is malformed", entry.location.offset)
		}
		entries[index].encoded, entries[index].commit = record.Blocks[0], record.Commit
	}
	return nil
}

// loadSpilledEntries fills those of entries that are not in memory. It returns the segment of a failure.
func loadSpilledEntries(store SpillStore, entries []logEntry) (spillSegment, error) {
	for len(entries) > 0 && entries[0].encoded == nil {
		segment := entries[0].location.segment
		count := slices.IndexFunc(entries, func(entry logEntry) bool { return entry.location.segment != segment })
		if count < 0 {
			count = len(entries)
		}
		if err := loadEntries(store, entries[:count]); err != nil {
			return segment, fmt.Errorf("read log segment %d: %w", segment, err)
		}
		entries = entries[count:]
	}
	return 0, nil
}

// dropSegment also drops all earlier segments. A member that needed them uses another source, or a snapshot.
func (l *Log) dropSegment(segment spillSegment, cause error) {
	l.dropThrough(uint64(segment))
	l.HandleStoreError(cause)
}

// removeUnusedSegments starts jobs that follow every earlier read of those segments.
func (l *Log) removeUnusedSegments() {
	for len(l.segments) > 0 && uint64(l.segments[0]) <= l.base.Sequence {
		segment := l.segments[0]
		l.segments = l.segments[1:]
		l.StartJob(func() (func(), error) {
			if err := l.Store.RemoveSegment(uint64(segment)); err != nil {
				return func() { l.HandleStoreError(fmt.Errorf("remove log segment %d: %w", segment, err)) }, nil
			}
			return func() {}, nil
		})
	}
}
