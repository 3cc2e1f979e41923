package auditlog

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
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

type bufferedRead struct {
	timeMs int64
	number uint64
	// The reader's ID, the target and the operation follow those of the previous record in readBuffer.names.
	readerLength, targetLength, operationLength uint16
	member                                      uint16
	kind                                        audit.ReadKind
	isRejected                                  bool
}

type readBuffer struct {
	records []bufferedRead
	names   []byte
}

type readShard struct {
	mutex sync.Mutex
	readBuffer
	_ [cacheLineBytes]byte
}

// hasSpace reports whether a shard's buffer can take a record with nameBytes without growing.
func (b *readBuffer) hasSpace(nameBytes int) bool {
	return len(b.records) < maxShardRecordCount && len(b.names)+nameBytes <= maxShardNameBytes
}

// appendRecord requires names of at most audit.MaxNameBytes.
func (b *readBuffer) appendRecord(record bufferedRead, reader, target, operation string) {
	record.readerLength, record.targetLength = uint16(len(reader)), uint16(len(target))
	record.operationLength = uint16(len(operation))
	b.names = append(append(append(b.names, reader...), target...), operation...)
	b.records = append(b.records, record)
}

func truncateName(name string) string { return name[:min(len(name), audit.MaxNameBytes)] }

// readBuffers never drops a record. The encoder does not wait for the disk, so only processor time limits it.
type readBuffers struct {
	shards [readShardCount]readShard
	spare  readBuffer
	// unbounded holds the records whose callers cannot wait for space: denied writes, of which consensus limits the
	// rate, and records of a member that GetCompanies does not list yet.
	unbounded readShard
}

func (b *readBuffers) allocate() {
	newBuffer := func() readBuffer {
		return readBuffer{make([]bufferedRead, 0, maxShardRecordCount), make([]byte, 0, maxShardNameBytes)}
	}
	b.spare = newBuffer()
	for index := range b.shards {
		b.shards[index].readBuffer = newBuffer()
	}
}

// RecordRead records an answered query about keys or data keys, and retains no argument. If the buffers are full, it
// encodes them first, which delays the answer. Otherwise it does not allocate.
func (r *Recorder) RecordRead(now time.Time, reader *membership.Identity, query *wire.Query, answer *wire.ReadAnswer) {
	rejections := answer.Rejections
	record := bufferedRead{member: uint16(reader.Member), timeMs: now.UnixMilli(), isRejected: len(rejections) > 0}
	var target string
	switch kind := query.GetKind().(type) {
	case *wire.Query_Get:
		record.kind, record.number, target = audit.KindGet, kind.Get.GetVersion(), kind.Get.GetKey()
	case *wire.Query_Metadata:
		record.kind, target = audit.KindMetadata, kind.Metadata.GetKey()
	case *wire.Query_List:
		record.kind, target = audit.KindList, kind.List.GetPrefix()
	case *wire.Query_Changes:
		record.kind, target = audit.KindChanges, kind.Changes.GetKeyOrPrefix()
	case *wire.Query_Wraps:
		record.kind, record.number, target = audit.KindDataKey, kind.Wraps.GetDataKeyVersion(), kind.Wraps.GetNamespace()
	case *wire.Query_DataKeyStatus: // A client sends no put after its key check was rejected.
		if key := kind.DataKeyStatus.GetKey(); record.isRejected && key != "" {
			record.kind = audit.KindWrite
			r.bufferRead(record, reader.ID, key, "put")
		}
		return
	case *wire.Query_MultiGet:
		gets := kind.MultiGet.GetGets()
		for index, get := range gets[:min(len(gets), wire.MaxMultiGetCount)] {
			record.kind, record.number = audit.KindMultiGet, get.GetVersion()
			record.isRejected = index/8 < len(rejections) && rejections[index/8]>>(index%8)&1 != 0
			r.bufferRead(record, reader.ID, get.GetKey(), "")
		}
		return
	default:
		return
	}
	r.bufferRead(record, reader.ID, target, "")
}

// RecordDeniedWrites takes node.Effects.DeniedWrites. It never waits for the encoder.
func (r *Recorder) RecordDeniedWrites(writes []audit.DeniedWrite) {
	for _, write := range writes {
		timeMs := time.Unix(0, write.TimeNs).UnixMilli()
		record := bufferedRead{member: uint16(write.Member), timeMs: timeMs, kind: audit.KindWrite, isRejected: true}
		r.bufferUnbounded(record, truncateName(write.Actor), truncateName(write.Target), write.Operation)
	}
}

func (r *Recorder) bufferUnbounded(record bufferedRead, reader, target, operation string) {
	r.reads.unbounded.mutex.Lock()
	defer r.reads.unbounded.mutex.Unlock()
	r.reads.unbounded.appendRecord(record, reader, target, operation)
}

func (r *Recorder) bufferRead(record bufferedRead, reader, target, operation string) {
	reader, target = truncateName(reader), truncateName(target)
	for isBuffered := r.tryBufferRead(record, reader, target, operation); !isBuffered; {
		r.encoderMutex.Lock()
		// The previous holder of the mutex has usually emptied the buffers.
		if isBuffered = r.tryBufferRead(record, reader, target, operation); !isBuffered {
			r.encodeBuffers()
		}
		r.encoderMutex.Unlock()
	}
}

// tryBufferRead takes the first shard that is free and has space, or returns false. It waits for a lock only after
// one round without success.
func (r *Recorder) tryBufferRead(record bufferedRead, reader, target, operation string) bool {
	firstIndex := rand.Uint32()
	for attempt := range uint32(2 * readShardCount) {
		shard := &r.reads.shards[(firstIndex+attempt)%readShardCount]
		if attempt >= readShardCount {
			shard.mutex.Lock()
		} else if !shard.mutex.TryLock() {
			continue
		}
		if !shard.hasSpace(len(reader) + len(target) + len(operation)) {
			shard.mutex.Unlock()
			continue
		}
		shard.appendRecord(record, reader, target, operation)
		isHalfFull := len(shard.records) >= maxShardRecordCount/2 || len(shard.names) >= maxShardNameBytes/2
		shard.mutex.Unlock()
		if isHalfFull {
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
		shard.readBuffer, *buffer = *buffer, shard.readBuffer
		shard.mutex.Unlock()
		r.encodeBuffer(buffer)
		buffer.records, buffer.names = buffer.records[:0], buffer.names[:0]
	}
	r.reads.unbounded.mutex.Lock()
	buffer := r.reads.unbounded.readBuffer
	r.reads.unbounded.readBuffer = readBuffer{}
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

func (r *Recorder) encodeBuffer(buffer *readBuffer) {
	var read audit.Read
	names := buffer.names
	for index := range buffer.records {
		record := &buffer.records[index]
		read.Kind, read.IsRejected, read.TimeMs, read.Number = record.kind, record.isRejected, record.timeMs, record.number
		read.Reader, names = names[:record.readerLength], names[record.readerLength:]
		read.Target, names = names[:record.targetLength], names[record.targetLength:]
		read.Operation, names = names[:record.operationLength], names[record.operationLength:]
		if index%yieldIntervalRecordCount == yieldIntervalRecordCount-1 {
			runtime.Gosched()
		}
		if int(record.member) >= len(r.readStreams) {
			r.addReadStreams()
		}
		if int(record.member) >= len(r.readStreams) { // A write can be in the block that adds its member.
			r.bufferUnbounded(*record, string(read.Reader), string(read.Target), string(read.Operation))
			continue
		}
		if own := r.readStreams[record.member]; !r.countRepeat(own, &read) {
			r.storeRead(own, &read)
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
