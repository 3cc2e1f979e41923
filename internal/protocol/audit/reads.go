package audit

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ReadKind is the kind of a query, or of a marker in the read log.
type ReadKind uint8

// Kinds of read record. The values are stored.
const (
	// KindGap marks records that were dropped. Its Number is at least their count.
	KindGap ReadKind = iota
	// KindRestart has the start time of a process. Its predecessor may have lost its last ones.
	KindRestart
	KindGet
	KindMultiGet
	KindMetadata
	KindList
	KindChanges
	KindDataKey
	// KindWrite is a denied write.
	KindWrite
	kindCount
)

var kindNames = [kindCount]string{
	"gap", "restart", "get", "multi_get", "metadata", "list", "changes", "data_key", "write",
}

func (k ReadKind) String() string { return kindNames[k] }

// IsMarker reports whether a record describes the log itself.
func (k ReadKind) IsMarker() bool { return k == KindGap || k == KindRestart }

const (
	rejectedFlag = 0x80
	repeatFlag   = 0x40
	idFlag       = 0x20
	maxTimeMs    = math.MaxInt64 / 1_000_000
	// MaxNameBytes bounds a record's reader and its target.
	MaxNameBytes = wire.MaxKeyBytes
	// RepeatInterval divides a replica's clock into the intervals whose repeated reads share a record.
	RepeatInterval = 10 * time.Second
	// MaxStreamCount bounds the streams of one company's read log at one replica.
	MaxStreamCount = 64
)

var errMalformedRead = errors.New("malformed read record")

// Read is one record of the read log.
type Read struct {
	Kind       ReadKind
	IsRejected bool
	TimeMs     int64
	// Number is the requested version, or 0 for the current one.
	Number         uint64
	Reader, Target []byte
	// Operation is only in a KindWrite, and is an action of the change log.
	Operation []byte
	// RepeatCount, if not 0, is the number of reads that the record stands for. TimeMs is that of the last.
	RepeatCount uint64
	// ID, if not 0, is equal in all replicas' records of one read. Such a record has no RepeatCount.
	ID uint64
}

// DeniedWrite is an ordered write whose signer lacked a permission.
type DeniedWrite struct {
	TimeNs int64
	// Member is the index of the company of Actor.
	Member                   int
	Actor, Operation, Target string
}

func (r *Read) encodeKind() byte {
	if r.IsRejected {
		return byte(r.Kind) | rejectedFlag
	}
	return byte(r.Kind)
}

// AppendKey appends bytes that are equal for the records that differ only in TimeMs and RepeatCount.
func (r *Read) AppendKey(key []byte) []byte {
	key = binary.AppendUvarint(binary.AppendUvarint(append(key, r.encodeKind()), r.Number), r.ID)
	for _, name := range [...][]byte{r.Reader, r.Target, r.Operation} {
		key = append(binary.AppendUvarint(key, uint64(len(name))), name...)
	}
	return key
}

// ReadEncoder encodes the records of one frame, each as its difference from the previous one.
type ReadEncoder struct {
	Output   []byte
	previous Read
}

// Append encodes a record whose names have at most MaxNameBytes, and does not retain them.
func (e *ReadEncoder) Append(read *Read) {
	header := read.encodeKind()
	if read.RepeatCount != 0 {
		header |= repeatFlag
	}
	if read.ID != 0 {
		header |= idFlag
	}
	e.Output = binary.AppendUvarint(binary.AppendVarint(append(e.Output, header), read.TimeMs-e.previous.TimeMs), read.Number)
	e.previous.TimeMs = read.TimeMs
	e.appendName(&e.previous.Reader, read.Reader)
	e.appendName(&e.previous.Target, read.Target)
	if read.Kind == KindWrite {
		e.appendName(new([]byte), read.Operation)
	}
	if read.RepeatCount != 0 {
		e.Output = binary.AppendUvarint(e.Output, read.RepeatCount)
	}
	if read.ID != 0 {
		e.Output = binary.LittleEndian.AppendUint64(e.Output, read.ID)
	}
}

func (e *ReadEncoder) appendName(previous *[]byte, name []byte) {
	sharedLength := crbytes.CommonPrefix(*previous, name)
	suffix := name[sharedLength:]
	e.Output = append(binary.AppendUvarint(binary.AppendUvarint(e.Output, uint64(sharedLength)), uint64(len(suffix))), suffix...)
	*previous = append((*previous)[:sharedLength], suffix...)
}

// Reset starts another frame in the same memory.
func (e *ReadEncoder) Reset() {
	e.Output, e.previous = e.Output[:0], Read{Reader: e.previous.Reader[:0], Target: e.previous.Target[:0]}
}

// DecodeReads calls visit for each record of a decompressed frame. The names are valid during the call.
func DecodeReads(content []byte, visit func(read *Read)) error {
	isValid := true
	takeNumber := func() uint64 {
		value, length := binary.Uvarint(content)
		isValid, content = isValid && length > 0, content[max(length, 0):]
		return value
	}
	takeName := func(previous []byte) []byte {
		sharedLength, suffixLength := takeNumber(), takeNumber()
		if sharedLength > uint64(len(previous)) || suffixLength > min(uint64(len(content)), MaxNameBytes-sharedLength) {
			isValid = false
			return nil
		}
		name := append(previous[:sharedLength], content[:suffixLength]...)
		content = content[suffixLength:]
		return name
	}
	takeID := func() (id uint64) {
		byteCount, err := binary.Decode(content, binary.LittleEndian, &id)
		isValid, content = isValid && err == nil, content[byteCount:]
		return id
	}
	for read := (Read{}); len(content) > 0; {
		header := content[0]
		read.Kind, read.IsRejected = ReadKind(header&^(rejectedFlag|repeatFlag|idFlag)), header&rejectedFlag != 0
		elapsedMs, length := binary.Varint(content[1:])
		content = content[1+max(length, 0):]
		read.TimeMs, read.Number = read.TimeMs+elapsedMs, takeNumber()
		read.Reader = takeName(read.Reader)
		read.Target = takeName(read.Target)
		read.Operation, read.RepeatCount, read.ID = read.Operation[:0], 0, 0
		if read.Kind == KindWrite {
			read.Operation = takeName(read.Operation)
		}
		if header&repeatFlag != 0 {
			read.RepeatCount = takeNumber()
		}
		if header&idFlag != 0 {
			read.ID = takeID()
		}
		if !isValid || length <= 0 || read.Kind >= kindCount || read.TimeMs < 0 || read.TimeMs > maxTimeMs {
			return errMalformedRead
		}
		visit(&read)
	}
	return nil
}
