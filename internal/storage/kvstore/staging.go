package kvstore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/kvstore/keyindex"
	"github.com/rivenmoor/heptad/internal/wire"
)

// stagedRange indexes values that are already in the value log, so a restore writes them once. No
// index file refers to them before InstallRanges, so a restart discards them.
type stagedRange struct {
	start, end []byte
	leaves     []keyindex.Leaf
}

func visitReferences(index keyindex.Tree, start, end []byte, visit func(reference []byte)) {
	index.Scan(start, end, func(_, reference []byte) bool {
		visit(reference)
		return true
	})
}

// copyRange returns new leaves with the entries in [start, end).
func copyRange(index keyindex.Tree, start, end []byte) []keyindex.Leaf {
	var builder keyindex.Builder
	index.Scan(start, end, func(key, reference []byte) bool {
		builder.Add(key, reference)
		return true
	})
	return builder.Finish()
}

// StageRange implements mvcc.Store. It returns before the range is written, so that the caller verifies the
// next ones meanwhile.
func (s *Store) StageRange(id wire.Digest, content mvcc.Range) error {
	return s.startWrite(func() {
		var file *valueFile
		takeFile := func() (err error) {
			file, err = s.values.takeStagingFile()
			return err
		}
		if s.lockAndWrite(takeFile) != nil {
			return
		}
		initialLength := file.appender.getLength()
		leaves, err := file.appendRecords(content.Records, content.Summarize)
		byteCount := file.appender.getLength() - initialLength
		if err == nil && s.values.isFull(file) {
			err = file.completeFile()
		}
		_ = s.lockAndWrite(func() error {
			s.unstageRange(id, 0)
			s.staged[id] = stagedRange{start: content.Start, end: content.End, leaves: leaves}
			if file.stagedBytes += byteCount; file.appender != nil {
				s.values.idleStagingFiles = append(s.values.idleStagingFiles, file)
			}
			return err
		})
	})
}

// appendRecords returns the index of records.
func (f *valueFile) appendRecords(records []mvcc.Write, summarize mvcc.Summarizer) (_ []keyindex.Leaf, err error) {
	var builder keyindex.Builder
	var reference []byte
	for _, record := range records {
		if reference, err = f.appendValue(reference[:0], record.Value); err != nil {
			return nil, err
		}
		reference = appendSummary(reference, summarize, record)
		builder.Add(record.Key, reference)
	}
	return builder.Finish(), nil
}

// unstageRange forgets a range, if it is staged. Its values become live if liveSign is 1.
func (s *Store) unstageRange(id wire.Digest, liveSign int64) {
	visitReferences(keyindex.NewTree(s.staged[id].leaves), nil, nil, func(reference []byte) {
		if location, isInFile := decodeLocation(reference); isInFile {
			file := s.values.files[location.fileNumber]
			file.stagedBytes, file.liveBytes = file.stagedBytes-int64(location.length), file.liveBytes+liveSign*int64(location.length)
		}
	})
	delete(s.staged, id)
}

// DiscardRange implements mvcc.Store.
func (s *Store) DiscardRange(id wire.Digest) error {
	return s.runWrite(func() error {
		if s.unstageRange(id, 0); len(s.staged) == 0 {
			if err := s.values.completeStagingFiles(); err != nil {
				return err
			}
		}
		return s.removeUnusedFiles()
	})
}

// InstallRanges implements mvcc.Store. Its index file holds the whole index.
func (s *Store) InstallRanges(ids []wire.Digest) error {
	return s.runWrite(func() error {
		if err := s.values.completeStagingFiles(); err != nil {
			return err
		}
		ranges := make([]stagedRange, len(ids))
		for index, id := range ids {
			content, isStaged := s.staged[id]
			if !isStaged {
				return fmt.Errorf("range is not staged: id=%s", id)
			}
			ranges[index] = content
			s.unstageRange(id, 1)
		}
		slices.SortFunc(ranges, func(first, second stagedRange) int { return bytes.Compare(first.start, second.start) })
		var leaves []keyindex.Leaf
		var keptStart []byte
		for _, content := range ranges {
			visitReferences(s.current.index, content.start, content.end, func(reference []byte) { s.values.addLiveBytes(reference, -1) })
			leaves = append(append(leaves, copyRange(s.current.index, keptStart, content.start)...), content.leaves...)
			keptStart = content.end
		}
		leaves = append(leaves, copyRange(s.current.index, keptStart, nil)...)
		return s.commitWholeIndex(leaves)
	})
}

// commitWholeIndex writes one index file that replaces all others.
func (s *Store) commitWholeIndex(leaves []keyindex.Leaf) error {
	last := s.getLastHeader()
	header := indexHeader{number: last.number + 1, cycle: last.cycle + 1}
	return s.commitIndex(keyindex.NewTree(leaves), indexFile{indexHeader: header, rangeContent: leaves})
}
