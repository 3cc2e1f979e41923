package audit

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/rivenmoor/heptad/internal/wire"
)

// RequestID names a client's request, and is equal at all replicas. Zero means that the request has no name. Equal
// reads with an equal ID and index count as one, so no two requests that a host has sent may have the same ID.
type RequestID [16]byte

// ReadOrigin describes who has sent a query, when, and in which request.
type ReadOrigin struct {
	TimeMs int64
	// Reader is a SPIFFE ID, and Member the index of its company.
	Reader string
	Member int
	// Index is that of the query in the request.
	Request RequestID
	Index   uint16
}

// computeReadID returns Read.ID. It has half the bytes of the request's ID, which no compression can shorten, because
// it only has to tell apart the equal reads of one reader.
func (o *ReadOrigin) computeReadID() uint64 {
	if o.Request == (RequestID{}) {
		return 0
	}
	var name [len(o.Request) + 2]byte
	binary.LittleEndian.PutUint16(name[copy(name[:], o.Request[:]):], o.Index)
	return max(1, xxhash.Sum64(name[:]))
}

// bufferedRead has no pointer. Its names follow those of the previous record in ReadBuffer.names.
type bufferedRead struct {
	timeMs                                      int64
	number, id                                  uint64
	readerLength, targetLength, operationLength uint16
	member                                      uint16
	kind                                        ReadKind
	isRejected                                  bool
}

// ReadBuffer holds records that are not encoded yet. It copies all names. Its zero value is empty.
type ReadBuffer struct {
	records []bufferedRead
	names   []byte
}

// NewReadBuffer returns a buffer that takes recordCount records with nameBytes of names without allocating.
func NewReadBuffer(recordCount, nameBytes int) ReadBuffer {
	return ReadBuffer{make([]bufferedRead, 0, recordCount), make([]byte, 0, nameBytes)}
}

// GetSize returns the number of records, and the length of their names.
func (b *ReadBuffer) GetSize() (recordCount, nameBytes int) { return len(b.records), len(b.names) }

// GetCapacity returns the size that the buffer can reach without allocating.
func (b *ReadBuffer) GetCapacity() (recordCount, nameBytes int) { return cap(b.records), cap(b.names) }

// Reset empties the buffer and keeps its memory.
func (b *ReadBuffer) Reset() { b.records, b.names = b.records[:0], b.names[:0] }

// AppendBuffer copies all records of other.
func (b *ReadBuffer) AppendBuffer(other *ReadBuffer) {
	b.records, b.names = append(b.records, other.records...), append(b.names, other.names...)
}

// AppendQuery records an answered query if it concerns keys or data keys. rejections is that of wire.ReadAnswer.
func (b *ReadBuffer) AppendQuery(origin *ReadOrigin, query *wire.Query, rejections []byte) {
	record := bufferedRead{
		member: uint16(origin.Member), timeMs: origin.TimeMs, id: origin.computeReadID(), isRejected: len(rejections) > 0,
	}
	var target string
	switch kind := query.GetKind().(type) {
	case *wire.Query_Get:
		record.kind, record.number, target = KindGet, kind.Get.GetVersion(), kind.Get.GetKey()
	case *wire.Query_Metadata:
		record.kind, target = KindMetadata, kind.Metadata.GetKey()
	case *wire.Query_List:
		record.kind, target = KindList, kind.List.GetPrefix()
	case *wire.Query_Changes:
		record.kind, target = KindChanges, kind.Changes.GetKeyOrPrefix()
	case *wire.Query_Wraps:
		record.kind, record.number, target = KindDataKey, kind.Wraps.GetDataKeyVersion(), kind.Wraps.GetNamespace()
	case *wire.Query_DataKeyStatus: // A client sends no put after its key check was rejected.
		if key := kind.DataKeyStatus.GetKey(); record.isRejected && key != "" {
			record.kind = KindWrite
			b.appendRecord(record, origin.Reader, key, "put")
		}
		return
	case *wire.Query_MultiGet:
		gets := kind.MultiGet.GetGets()
		for index, get := range gets[:min(len(gets), wire.MaxMultiGetCount)] {
			record.kind, record.number = KindMultiGet, get.GetVersion()
			record.isRejected = index/8 < len(rejections) && rejections[index/8]>>(index%8)&1 != 0
			b.appendRecord(record, origin.Reader, get.GetKey(), "")
		}
		return
	default:
		return
	}
	b.appendRecord(record, origin.Reader, target, "")
}

// AppendRead copies a record without RepeatCount, whose reader belongs to the company with the index member.
func (b *ReadBuffer) AppendRead(member int, read *Read) {
	record := bufferedRead{
		member: uint16(member), timeMs: read.TimeMs, number: read.Number, kind: read.Kind, isRejected: read.IsRejected,
		id: read.ID,
	}
	b.appendRecord(record, string(read.Reader), string(read.Target), string(read.Operation))
}

func (b *ReadBuffer) appendRecord(record bufferedRead, reader, target, operation string) {
	reader, target = reader[:min(len(reader), MaxNameBytes)], target[:min(len(target), MaxNameBytes)]
	record.readerLength, record.targetLength = uint16(len(reader)), uint16(len(target))
	record.operationLength = uint16(len(operation))
	b.names = append(append(append(b.names, reader...), target...), operation...)
	b.records = append(b.records, record)
}

// IterateReads yields each record with the index of its reader's company. A record is valid until the next one.
func (b *ReadBuffer) IterateReads(yield func(member int, read *Read) bool) {
	var read Read
	names := b.names
	for index := range b.records {
		record := &b.records[index]
		read.Kind, read.IsRejected, read.TimeMs, read.Number = record.kind, record.isRejected, record.timeMs, record.number
		read.ID = record.id
		read.Reader, names = names[:record.readerLength], names[record.readerLength:]
		read.Target, names = names[:record.targetLength], names[record.targetLength:]
		read.Operation, names = names[:record.operationLength], names[record.operationLength:]
		if !yield(int(record.member), &read) {
			return
		}
	}
}
