package kvstore

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore/keyindex"
)

// loadFiles rebuilds the index, opens its value files and removes the unneeded files. It reads no value.
func (s *Store) loadFiles(keepsEarlierVersions bool) error {
	// A killed process may have renamed an index file without a sync.
	if err := s.files.syncDirectory(); err != nil {
		return err
	}
	temporaryNumbers, temporaryError := s.files.listNumbers(diskfile.TemporarySuffix)
	indexNumbers, indexError := s.files.listNumbers(indexFileSuffix)
	valueNumbers, valueError := s.files.listNumbers(valueFileSuffix)
	if err := errors.Join(temporaryError, indexError, valueError); err != nil {
		return err
	}
	if err := s.removeFilesExcept(temporaryNumbers, diskfile.TemporarySuffix, func(uint64) bool { return false }); err != nil {
		return err
	}
	if len(indexNumbers) == 0 {
		if len(valueNumbers) > 0 {
			cause := fmt.Errorf("%w: there are %d value files and no index file", diskfile.ErrCorrupt, len(valueNumbers))
			return s.openWithoutIndex(cause, indexNumbers, valueNumbers)
		}
		return s.commitIndex(keyindex.Tree{}, indexFile{indexHeader: indexHeader{number: 1, cycle: 1}})
	}
	ranges, headers, err := s.files.rebuildRanges(indexNumbers[len(indexNumbers)-1])
	if errors.Is(err, diskfile.ErrCorrupt) {
		return s.openWithoutIndex(err, indexNumbers, valueNumbers)
	} else if err != nil {
		return err
	}
	s.indexHeaders = headers
	index, usages := joinRanges(ranges)
	for number, usage := range usages {
		if err := s.values.openFile(number, usage.liveBytes, usage.endOffset); err != nil {
			return fmt.Errorf("value file %d: %w", number, err)
		}
		s.values.lastNumber = max(s.values.lastNumber, number)
	}
	s.publishIndex(index)
	s.obsoleteIndexNumbers = slices.DeleteFunc(indexNumbers, s.current.hasIndexFile)
	if keepsEarlierVersions {
		s.keepEarlierFiles(valueNumbers)
	}
	isNeeded := func(number uint64) bool { return s.values.files[number] != nil || s.earlier.hasValueFile(number) }
	return errors.Join(s.removeUnusedFiles(), s.removeFilesExcept(valueNumbers, valueFileSuffix, isNeeded))
}

func (s *Store) removeFilesExcept(numbers []uint64, suffix string, isNeeded func(number uint64) bool) error {
	for _, number := range slices.DeleteFunc(numbers, isNeeded) {
		if err := s.files.removeFile(number, suffix); err != nil {
			return err
		}
	}
	return nil
}

// valueFileUsage is what an index needs of a value file.
type valueFileUsage struct {
	liveBytes, endOffset int64
}

type valueFileUsages map[uint64]*valueFileUsage

func (u valueFileUsages) addUsage(number uint64, usage valueFileUsage) {
	total := u[number]
	if total == nil {
		total = &valueFileUsage{}
		u[number] = total
	}
	total.liveBytes, total.endOffset = total.liveBytes+usage.liveBytes, max(total.endOffset, usage.endOffset)
}

// rebuiltRange is the newest content of the index in [start, end).
type rebuiltRange struct {
	start, end []byte
	leaves     []keyindex.Leaf
	usages     valueFileUsages
}

// rebuildRanges reads the index files from lastNumber downward until their ranges cover the key space,
// and returns their headers, oldest first. Each range is merged with the changes of all later files, in parallel.
func (f *storeFiles) rebuildRanges(lastNumber uint64) (ranges []*rebuiltRange, headers []indexHeader, _ error) {
	var laterChanges [][]keyindex.Leaf
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for number, isCovered := lastNumber, false; !isCovered; number-- {
		file, err := f.readIndexFile(number)
		if err != nil {
			return nil, nil, errors.Join(err, group.Wait())
		}
		headers = slices.Insert(headers, 0, file.indexHeader)
		newest, rebuilt := headers[len(headers)-1], &rebuiltRange{start: file.start, end: file.end, usages: valueFileUsages{}}
		if isCovered = newest.supersedes(file.getPredecessor()); isCovered && file.cycle < newest.cycle {
			rebuilt.start = newest.end // The newest cycle has replaced the rest.
		}
		runs := append([][]keyindex.Leaf{file.rangeContent}, laterChanges...)
		group.Go(func() error {
			rebuilt.mergeRuns(runs)
			return nil
		})
		ranges, laterChanges = append(ranges, rebuilt), slices.Insert(laterChanges, 0, file.changes)
	}
	return ranges, headers, group.Wait()
}

func (r *rebuiltRange) mergeRuns(runs [][]keyindex.Leaf) {
	var builder keyindex.Builder
	keyindex.MergeRuns(runs, r.start, r.end, func(key, reference []byte) {
		builder.Add(key, reference)
		if location, isInFile := decodeLocation(reference); isInFile {
			r.usages.addUsage(location.fileNumber, valueFileUsage{liveBytes: int64(location.length), endOffset: int64(location.offset + location.length)})
		}
	})
	r.leaves = builder.Finish()
}

func joinRanges(ranges []*rebuiltRange) (keyindex.Tree, valueFileUsages) {
	slices.SortFunc(ranges, func(first, second *rebuiltRange) int { return bytes.Compare(first.start, second.start) })
	var leaves []keyindex.Leaf
	usages := valueFileUsages{}
	for _, rebuilt := range ranges {
		leaves = append(leaves, rebuilt.leaves...)
		for number, usage := range rebuilt.usages {
			usages.addUsage(number, *usage)
		}
	}
	return keyindex.NewTree(leaves), usages
}
