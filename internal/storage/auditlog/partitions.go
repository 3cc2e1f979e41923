package auditlog

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
)

// recordClass is a part of the read log with a budget of its own. Every frame of the change log is regular.
type recordClass int

const (
	regularRecords recordClass = iota
	deniedRecords
	// excessRecords are the successful reads of an identity that has used its allowance.
	excessRecords
	recordClassCount
)

const (
	// A company's denied and excess records are divided by reader into partitionCount streams each, and the regular
	// records of other companies' readers by company. The largest stream of a class loses its records first.
	partitionCount = 16
	// An identity may add 1/allowanceDivisor of the log's budget to the regular records per allowancePeriod.
	allowanceDivisor    = 4096
	minAllowanceBytes   = 16 << 10
	allowancePeriod     = time.Hour
	recordOverheadBytes = 8
	// maxAllowanceCount bounds the identities of one company that have an allowance.
	maxAllowanceCount = 1 << 17
)

var (
	// classInfixes follow the company in a stream's name. No company's name has a plus sign.
	classInfixes = [recordClassCount]string{regularRecords: "+company", deniedRecords: "+denied", excessRecords: "+excess"}
	// classDivisors give the share of a full log that a class keeps. Regular records keep the rest.
	classDivisors = [recordClassCount]int64{deniedRecords: 16, excessRecords: 4}
)

// partition selects one of a company's streams. The zero value selects its own identities' regular records.
type partition struct {
	class recordClass
	index uint64
}

func (p partition) buildStreamName(company string) string {
	return fmt.Sprintf("%s%s%d", company, classInfixes[p.class], p.index)
}

func parseStreamName(name string) (company string, class recordClass) {
	for class := range recordClassCount {
		if company, _, isFound := strings.Cut(name, classInfixes[class]); isFound {
			return company, class
		}
	}
	return name, regularRecords
}

// readerAllowances limits the bytes of each reader's regular records in the current allowancePeriod.
type readerAllowances struct {
	// seed is secret and differs between replicas, so no reader can choose whose partition it shares.
	seed       maphash.Seed
	limitBytes int64
	startTime  time.Time
}

func newReaderAllowances(logBytes int64) readerAllowances {
	limitBytes := max(minAllowanceBytes, logBytes/allowanceDivisor)
	return readerAllowances{seed: maphash.MakeSeed(), limitBytes: limitBytes}
}

// renewIfDue starts the next period if the current one has ended.
func (a *readerAllowances) renewIfDue(now time.Time, streams []*readStream) {
	if now.Sub(a.startTime) >= allowancePeriod {
		a.startTime = now
		for _, stream := range streams {
			stream.usedBytes = map[uint64]int64{}
		}
	}
}

// chargeRead returns the partition that stores a record of an identity of own.company.
func (a *readerAllowances) chargeRead(own *readStream, read *audit.Read) partition {
	hash := maphash.Bytes(a.seed, read.Reader)
	if read.IsRejected {
		return partition{deniedRecords, hash % partitionCount}
	}
	usedBytes, isKnown := own.usedBytes[hash]
	usedBytes += int64(len(read.Reader) + len(read.Target) + recordOverheadBytes)
	if hasEntry := isKnown || len(own.usedBytes) < maxAllowanceCount; !hasEntry || usedBytes > a.limitBytes {
		return partition{excessRecords, hash % partitionCount}
	}
	own.usedBytes[hash] = usedBytes
	return partition{}
}

// selectEvictedClass returns the class that loses a segment of a full log. A class may exceed its share while the
// log has space, and returns that first.
func (s *Segments) selectEvictedClass() recordClass {
	var byteCounts [recordClassCount]int64
	for name, stream := range s.streams {
		_, class := parseStreamName(name)
		byteCounts[class] += stream.byteCount
	}
	for class := deniedRecords; class < recordClassCount; class++ {
		if byteCounts[class] > s.maxBytes/classDivisors[class] {
			return class
		}
	}
	return recordClass(slices.IndexFunc(byteCounts[:], func(byteCount int64) bool { return byteCount > 0 }))
}

// streamSegment is a segment in one of a company's streams.
type streamSegment struct {
	Segment
	streamName string
	isFirst    bool
	// nextFirstKey is that of the stream's next segment, or 0 for its last.
	nextFirstKey uint64
}

// listCompanySegments returns the segments of all of a company's streams by serial number.
func (s *Segments) listCompanySegments(company string) (segments []streamSegment) {
	s.visitCompanyStreams(company, func(stream *segmentStream) {
		for index, segment := range stream.segments {
			if index > 0 {
				segments[len(segments)-1].nextFirstKey = segment.FirstKey
			}
			segments = append(segments, streamSegment{Segment: segment, streamName: stream.company, isFirst: index == 0})
		}
	})
	slices.SortFunc(segments, func(first, second streamSegment) int { return cmp.Compare(first.Serial, second.Serial) })
	return segments
}

func (s *Segments) visitCompanyStreams(company string, visit func(stream *segmentStream)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, stream := range s.streams {
		if owner, _ := parseStreamName(name); owner == company {
			visit(stream)
		}
	}
}

// markExported records that a company has fetched or skipped what its segments after afterSerial, through
// lastSerial, hold now.
func (s *Segments) markExported(company string, afterSerial, lastSerial uint64) {
	s.visitCompanyStreams(company, func(stream *segmentStream) {
		for index := range stream.segments {
			if segment := &stream.segments[index]; afterSerial < segment.Serial && segment.Serial <= lastSerial {
				segment.exportedBytes = segment.byteCount
			}
		}
	})
}
