package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/storage/keyindex"
)

// loadFiles rebuilds the index, opens its value files and removes all other files. It reads no value.
func (s *Store) loadFiles() error {
	// A killed process may have renamed an index file without a sync.
	if err := s.files.syncDirectory(); err != nil {
		return err
	}
	temporaryNumbers, temporaryError := s.files.listNumbers(temporarySuffix)
	indexNumbers, indexError := s.files.listNumbers(indexFileSuffix)
	valueNumbers, valueError := s.files.listNumbers(valueFileSuffix)
	if err := errors.Join(temporaryError, indexError, valueError); err != nil {
		return err
	}
	if err := s.removeFilesExcept(temporaryNumbers, temporarySuffix, func(uint64) bool { return false }); err != nil {
		return err
	}
	if len(indexNumbers) == 0 {
		if len(valueNumbers) > 0 {
			return fmt.Errorf("%w: there are %d value files and no index file", ErrCorrupt, len(valueNumbers))
		}
		return s.commitIndex(keyindex.Tree{}, indexFile{indexHeader: indexHeader{number: 1, cycle: 1}})
	}
	files, err := s.readNeededIndexFiles(indexNumbers[len(indexNumbers)-1])
	if err != nil {
		return err
	}
	for _, file := range files {
		s.indexHeaders = append(s.indexHeaders, file.indexHeader)
	}
	index, usages := rebuildIndex(files)
	for number, usage := range usages {
		if err := s.values.openFile(number, usage.liveBytes, usage.endOffset); err != nil {
			return fmt.Errorf("value file %d: %w", number, err)
		}
		s.values.lastNumber = max(s.values.lastNumber, number)
	}
	s.publishIndex(index)
	return errors.Join(
		s.removeFilesExcept(indexNumbers, indexFileSuffix, func(number uint64) bool { return number >= s.indexHeaders[0].number }),
		s.removeFilesExcept(valueNumbers, valueFileSuffix, func(number uint64) bool { return s.values.files[number] != nil }))
}

func (s *Store) removeFilesExcept(numbers []uint64, suffix string, isNeeded func(number uint64) bool) error {
	for _, number := range slices.DeleteFunc(numbers, isNeeded) {
		if err := s.files.removeFile(number, suffix); err != nil {
			return err
		}
	}
	return nil
}

// readNeededIndexFiles returns, oldest first, the last files whose ranges cover the key space.
func (s *Store) readNeededIndexFiles(lastNumber uint64) ([]indexFile, error) {
	var files []indexFile
	for number := lastNumber; ; number-- {
		file, err := s.files.readIndexFile(number)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
		predecessor := indexHeader{cycle: file.cycle, end: file.start}
		if len(file.start) == 0 {
			predecessor = indexHeader{cycle: file.cycle - 1}
		}
		if files[0].supersedes(predecessor) {
			slices.Reverse(files)
			return files, nil
		}
	}
}

// valueFileUsage is what an index needs of a value file.
type valueFileUsage struct {
	liveBytes, endOffset int64
}

type valueFileUsages map[uint64]valueFileUsage

func (u valueFileUsages) addUsage(number uint64, usage valueFileUsage) {
	total := u[number]
	u[number] = valueFileUsage{liveBytes: total.liveBytes + usage.liveBytes, endOffset: max(total.endOffset, usage.endOffset)}
}

// rebuildIndex applies to each file's range the changes of all later files. Ranges are independent,
// so they are rebuilt in parallel.
func rebuildIndex(files []indexFile) (keyindex.Tree, valueFileUsages) {
	changes := make([]keyindex.Tree, len(files))
	for index, file := range files {
		changes[index] = keyindex.NewTree(file.changes)
	}
	type rebuiltRange struct {
		start  []byte
		leaves []keyindex.Leaf
		usages valueFileUsages
	}
	ranges, newest := make([]rebuiltRange, len(files)), files[len(files)-1]
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, file := range files {
		if index == 0 && file.cycle < newest.cycle {
			file.start = newest.end // The newest cycle has replaced the rest.
		}
		group.Go(func() error {
			tree := keyindex.NewTree(file.rangeContent).Apply(mergeChanges(changes[index+1:], file.start, file.end), func([]byte) {})
			usages := valueFileUsages{}
			visitReferences(tree, file.start, file.end, func(reference []byte) {
				if location, isInFile := decodeLocation(reference); isInFile {
					usages.addUsage(location.fileNumber, valueFileUsage{liveBytes: int64(location.length), endOffset: int64(location.offset + location.length)})
				}
			})
			// The copy retains no file's buffer.
			ranges[index] = rebuiltRange{start: file.start, leaves: copyRange(tree, file.start, file.end), usages: usages}
			return nil
		})
	}
	_ = group.Wait() // No task fails.
	slices.SortFunc(ranges, func(first, second rebuiltRange) int { return bytes.Compare(first.start, second.start) })
	var leaves []keyindex.Leaf
	usages := valueFileUsages{}
	for _, rebuilt := range ranges {
		leaves = append(leaves, rebuilt.leaves...)
		for number, usage := range rebuilt.usages {
			usages.addUsage(number, usage)
		}
	}
	return keyindex.NewTree(leaves), usages
}

// mergeChanges returns the last change of each key in [start, end), in key order. commits is ordered
// from oldest to newest.
func mergeChanges(commits []keyindex.Tree, start, end []byte) []keyindex.Change {
	type orderedChange struct {
		keyindex.Change
		commitIndex int
	}
	var ordered []orderedChange
	var keys []byte
	for index, commit := range commits {
		commit.Scan(start, end, func(key, reference []byte) bool {
			keys = append(keys, key...)
			ordered = append(ordered, orderedChange{keyindex.Change{Key: keys[len(keys)-len(key):], Value: reference}, index})
			return true
		})
	}
	slices.SortFunc(ordered, func(first, second orderedChange) int {
		return cmp.Or(bytes.Compare(first.Key, second.Key), second.commitIndex-first.commitIndex)
	})
	changes := make([]keyindex.Change, 0, len(ordered))
	for _, change := range ordered {
		if len(changes) == 0 || !bytes.Equal(changes[len(changes)-1].Key, change.Key) {
			changes = append(changes, change.Change)
		}
	}
	return changes
}
