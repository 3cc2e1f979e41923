package auditlog

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
)

// The shards hold about half a second of reads at full load.
const (
	readShardCount      = 8
	maxShardRecordCount = 16 << 10
	maxShardNameBytes   = 1280 << 10
	cacheLineBytes      = 128
	// yieldIntervalRecordCount records take about 200 microseconds to encode.
	yieldIntervalRecordCount = 256
)

type readShard struct {
	mutex sync.Mutex
	audit.ReadBuffer
	_ [cacheLineBytes]byte
}

// readBuffers never drops a record. The encoder does not wait for the disk, so only processor time limits it.
type readBuffers struct {
	shards [readShardCount]readShard
	spare  audit.ReadBuffer
	// unbounded holds the records whose callers cannot wait for space: denied writes, of which consensus limits the
	// rate, and records of a member that GetCompanies does not list yet.
	unbounded readShard
}

func (b *readBuffers) allocate() {
	b.spare = audit.NewReadBuffer(maxShardRecordCount, maxShardNameBytes)
	for index := range b.shards {
		b.shards[index].ReadBuffer = audit.NewReadBuffer(maxShardRecordCount, maxShardNameBytes)
	}
}

// RecordReads copies the records of a batch of reads. If the buffers are full, it encodes them first, which delays the
// answers. Otherwise it does not allocate.
func (r *Recorder) RecordReads(reads *audit.ReadBuffer) {
	for isBuffered := r.tryBufferReads(reads); !isBuffered; {
		r.encoderMutex.Lock()
		// The previous holder of the mutex has usually emptied the buffers.
		if isBuffered = r.tryBufferReads(reads); !isBuffered {
			r.encodeBuffers()
		}
		r.encoderMutex.Unlock()
	}
}

// RecordDeniedWrites takes node.Effects.DeniedWrites. It never waits for the encoder.
func (r *Recorder) RecordDeniedWrites(writes []audit.DeniedWrite) {
	for _, write := range writes {
		r.bufferUnbounded(write.Member, &audit.Read{
			Kind: audit.KindWrite, IsRejected: true, TimeMs: time.Unix(0, write.TimeNs).UnixMilli(),
			Reader: []byte(write.Actor), Target: []byte(write.Target), Operation: []byte(write.Operation),
		})
	}
}

func (r *Recorder) bufferUnbounded(member int, read *audit.Read) {
	r.reads.unbounded.mutex.Lock()
	defer r.reads.unbounded.mutex.Unlock()
	r.reads.unbounded.AppendRead(member, read)
}

// tryBufferReads takes the first shard that is free and has space, or returns false. It waits for a lock only after
// one round without success. An empty shard takes a batch of any size.
func (r *Recorder) tryBufferReads(reads *audit.ReadBuffer) bool {
	addedRecordCount, addedNameBytes := reads.GetSize()
	firstIndex := rand.Uint32()
	for attempt := range uint32(2 * readShardCount) {
		shard := &r.reads.shards[(firstIndex+attempt)%readShardCount]
		if attempt >= readShardCount {
			shard.mutex.Lock()
		} else if !shard.mutex.TryLock() {
			continue
		}
		recordCount, nameBytes := shard.GetSize()
		isEmpty := recordCount == 0
		recordCount, nameBytes = recordCount+addedRecordCount, nameBytes+addedNameBytes
		recordCapacity, nameCapacity := shard.GetCapacity()
		if !isEmpty && (recordCount > recordCapacity || nameBytes > nameCapacity) {
			shard.mutex.Unlock()
			continue
		}
		shard.AppendBuffer(reads)
		shard.mutex.Unlock()
		if recordCount >= maxShardRecordCount/2 || nameBytes >= maxShardNameBytes/2 {
			select {
			case r.hasHalfFullReadShard <- struct{}{}:
			default:
			}
		}
		return true
	}
	return false
}

// readStream builds the next frame of one company.
type readStream struct {
	company string
	encoder audit.ReadEncoder
	task    writeTask
	// restartMarker is nil once a frame that holds it was queued.
	restartMarker *audit.Read
	// partitions holds the company's other streams.
	partitions map[partition]*readStream
	// ownerPartition stores the regular records of the company's identities in the log of each other owner.
	ownerPartition partition
	// repeats holds the unstored repeated reads by the company's identities, by interval and Read.AppendKey.
	repeats map[string]*audit.Read
	// usedBytes counts the regular records of the company's identities in this allowancePeriod, by hash of the ID.
	usedBytes map[uint64]int64
}

func (s *readStream) getPartition(selected partition) *readStream {
	if selected == (partition{}) {
		return s
	}
	if s.partitions == nil {
		s.partitions = map[partition]*readStream{}
	}
	if s.partitions[selected] == nil {
		s.partitions[selected] = &readStream{company: selected.buildStreamName(s.company)}
	}
	return s.partitions[selected]
}

func (r *Recorder) encodeReads() {
	r.encoderMutex.Lock()
	defer r.encoderMutex.Unlock()
	r.encodeBuffers()
}

// encodeBuffers requires encoderMutex.
func (r *Recorder) encodeBuffers() {
	r.addReadStreams()
	r.allowances.renewIfDue(time.Now(), r.readStreams)
	for _, stream := range r.readStreams {
		if gapCount := r.readLog.takeGap(stream.company); gapCount > 0 {
			stream.appendRead(&audit.Read{Kind: audit.KindGap, TimeMs: time.Now().UnixMilli(), Number: gapCount})
			stream.task.gapCount, stream.task.markedCount = gapCount, gapCount
			r.queueReadFrame(stream)
		}
	}
	for index := range r.reads.shards {
		shard, buffer := &r.reads.shards[index], &r.reads.spare
		shard.mutex.Lock()
		shard.ReadBuffer, *buffer = *buffer, shard.ReadBuffer
		shard.mutex.Unlock()
		r.encodeBuffer(buffer)
		buffer.Reset()
	}
	r.reads.unbounded.mutex.Lock()
	buffer := r.reads.unbounded.ReadBuffer
	r.reads.unbounded.ReadBuffer = audit.ReadBuffer{}
	r.reads.unbounded.mutex.Unlock()
	r.encodeBuffer(&buffer)
	r.endRepeatInterval(time.Now().UnixMilli())
	r.queueReadFrames()
}

func (r *Recorder) queueReadFrames() {
	for _, stream := range r.readStreams {
		r.queueReadFrame(stream)
		for _, partitionStream := range stream.partitions {
			r.queueReadFrame(partitionStream)
		}
	}
}

// encodeReadsAndMarker also queues the restart marker of a company that has had no read since the start.
func (r *Recorder) encodeReadsAndMarker(company string) {
	r.encodeReads()
	r.encoderMutex.Lock()
	defer r.encoderMutex.Unlock()
	for _, stream := range r.readStreams {
		if marker := stream.restartMarker; marker != nil && stream.company == company {
			stream.restartMarker = nil
			stream.appendRead(marker)
			stream.task.gapCount = 1 // If the frame is lost, a gap marker follows.
			r.queueReadFrame(stream)
		}
	}
}

func (r *Recorder) addReadStreams() {
	for member, company := range r.getCompanies() {
		if member == len(r.readStreams) {
			r.readStreams = append(r.readStreams, &readStream{
				company: company, ownerPartition: partition{regularRecords, 1 + uint64(member)%partitionCount},
				restartMarker: &audit.Read{Kind: audit.KindRestart, TimeMs: r.startTime.UnixMilli()},
				usedBytes:     map[uint64]int64{},
			})
		}
	}
}

func (r *Recorder) encodeBuffer(buffer *audit.ReadBuffer) {
	recordCount := 0
	for member, read := range buffer.IterateReads {
		recordCount++
		if recordCount%yieldIntervalRecordCount == 0 {
			runtime.Gosched()
		}
		if member >= len(r.readStreams) {
			r.addReadStreams()
		}
		if member >= len(r.readStreams) { // A write can be in the block that adds its member.
			r.bufferUnbounded(member, read)
			continue
		}
		// A count would lose the IDs, without which the replicas' counts cannot be merged.
		if own := r.readStreams[member]; read.ID != 0 || !r.countRepeat(own, read) {
			r.storeRead(own, read)
		}
	}
}

// storeRead gives a record to the reader's company and, unless the read was rejected, to the
// owner. Otherwise any identity could displace an owner's history.
func (r *Recorder) storeRead(own *readStream, read *audit.Read) {
	selected := r.allowances.chargeRead(own, read)
	r.appendToStream(own.getPartition(selected), read)
	if read.IsRejected || own.ownsTarget(read.Target) {
		return
	}
	owner := slices.IndexFunc(r.readStreams, func(stream *readStream) bool { return stream.ownsTarget(read.Target) })
	if owner < 0 {
		return
	}
	if selected.class == regularRecords {
		selected = own.ownerPartition
	}
	r.appendToStream(r.readStreams[owner].getPartition(selected), read)
}

func (s *readStream) ownsTarget(target []byte) bool {
	length := len(s.company)
	return len(target) > length && target[length] == '/' && string(target[:length]) == s.company
}

func (r *Recorder) appendToStream(stream *readStream, read *audit.Read) {
	stream.appendRead(read)
	stream.task.recordCount++
	if len(stream.encoder.Output) >= audit.FullFrameBytes {
		r.queueReadFrame(stream)
	}
}

func (s *readStream) appendRead(read *audit.Read) {
	frame, timeNs := &s.task.frame, uint64(read.TimeMs)*uint64(time.Millisecond)
	if len(s.encoder.Output) == 0 {
		frame.FirstKey = timeNs
		if s.restartMarker != nil {
			s.encoder.Append(s.restartMarker)
		}
	}
	frame.FirstKey, frame.LastKey = min(frame.FirstKey, timeNs), max(frame.LastKey, timeNs)
	if read.RepeatCount != 0 { // A follower aligns the replicas' frames by LastKey.
		frame.LastKey = max(frame.LastKey, uint64(time.Now().UnixNano()))
	}
	s.encoder.Append(read)
}

func (r *Recorder) queueReadFrame(stream *readStream) {
	if len(stream.encoder.Output) == 0 {
		return
	}
	stream.task.company, stream.task.frame.Content = stream.company, audit.CompressFrame(stream.encoder.Output)
	if r.readLog.queueFrame(stream.task) {
		stream.restartMarker = nil
	}
	stream.task = writeTask{}
	stream.encoder.Reset()
}
