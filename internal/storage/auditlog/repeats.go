package auditlog

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"runtime"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
)

const (
	// repeatFilterLength is about three times the reads of one audit.RepeatInterval at full load.
	repeatFilterLength = 1 << 20
	// maxRepeatCount bounds readStream.repeats. Beyond it, each read has a record of its own.
	maxRepeatCount = 8 << 10
)

// repeatFilter remembers hashes of recent reads, so that a read without a repetition allocates nothing. A false match
// only delays a record, and a displaced hash only adds one.
type repeatFilter struct {
	seed   maphash.Seed
	hashes []uint32
	key    []byte
	// interval is the number of the audit.RepeatInterval of the last call to endRepeatInterval.
	interval int64
}

func newRepeatFilter() repeatFilter {
	return repeatFilter{seed: maphash.MakeSeed(), hashes: make([]uint32, repeatFilterLength)}
}

func computeInterval(timeMs int64) int64 { return timeMs / audit.RepeatInterval.Milliseconds() }

// countRepeat reports whether it has counted read in own.repeats. The caller stores the first read of an interval at
// once, so a crash loses no more than the counts of its repetitions.
func (r *Recorder) countRepeat(own *readStream, read *audit.Read) bool {
	filter := &r.repeatFilter
	filter.key = read.AppendKey(binary.AppendVarint(filter.key[:0], computeInterval(read.TimeMs)))
	hash := maphash.Bytes(filter.seed, filter.key)
	if slot := &filter.hashes[hash%repeatFilterLength]; *slot != uint32(hash>>32) {
		*slot = uint32(hash >> 32)
		return false
	}
	if repeat := own.repeats[string(filter.key)]; repeat != nil {
		repeat.RepeatCount, repeat.TimeMs = repeat.RepeatCount+1, max(repeat.TimeMs, read.TimeMs)
		return true
	}
	if len(own.repeats) == maxRepeatCount {
		return false
	}
	if own.repeats == nil {
		own.repeats = map[string]*audit.Read{}
	}
	repeat := *read
	repeat.Reader, repeat.Target = bytes.Clone(read.Reader), bytes.Clone(read.Target)
	repeat.Operation, repeat.RepeatCount = bytes.Clone(read.Operation), 1
	own.repeats[string(filter.key)] = &repeat
	return true
}

// endRepeatInterval stores the repeated reads of all intervals but that of nowMs.
func (r *Recorder) endRepeatInterval(nowMs int64) {
	if interval := computeInterval(nowMs); interval != r.repeatFilter.interval {
		r.repeatFilter.interval = interval
		r.storeRepeats(func(_ *readStream, read *audit.Read) bool { return computeInterval(read.TimeMs) != interval })
	}
}

// encodeRepeats queues the repeated reads that a company sees, or all if company is empty.
func (r *Recorder) encodeRepeats(company string) {
	r.encoderMutex.Lock()
	defer r.encoderMutex.Unlock()
	owner := readStream{company: company}
	r.storeRepeats(func(own *readStream, read *audit.Read) bool {
		return company == "" || own.company == company || owner.ownsTarget(read.Target)
	})
	r.queueReadFrames()
}

func (r *Recorder) storeRepeats(isSelected func(own *readStream, read *audit.Read) bool) {
	for _, own := range r.readStreams {
		for key, read := range own.repeats {
			if !isSelected(own, read) {
				continue
			}
			r.storeRead(own, read)
			delete(own.repeats, key)
			if len(own.repeats)%yieldIntervalRecordCount == 0 {
				runtime.Gosched()
			}
		}
	}
}
