package audit

import (
	"encoding/binary"
	"errors"
	"math"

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
	kindCount
)

var kindNames = [kindCount]string{"gap", "restart", "get", "multi_get", "metadata", "list", "changes", "data_key"}

func (k ReadKind) String() string { return kindNames[k] }

const (
	rejectedFlag = 0x80
	maxTimeMs    = math.MaxInt64 / 1_000_000
	// MaxNameBytes bounds a record's reader and its target.
	MaxNameBytes = wire.MaxKeyBytes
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
}

// ReadEncoder encodes the records of one frame, each as its difference from the previous one.
type ReadEncoder struct {
	Output   []byte
	previous Read
}

// Append encodes a record whose names have at most MaxNameBytes, and does not retain them.
func (e *ReadEncoder) Append(read *Read) {
	header := byte(read.Kind)
	if read.IsRejected {
		header |= rejectedFlag
	}
	e.Output = binary.AppendUvarint(binary.AppendVarint(append(e.Output, header), read.TimeMs-e.previous.TimeMs), read.Number)
	e.previous.TimeMs = read.TimeMs
	e.appendName(&e.previous.Reader, read.Reader)
	e.appendName(&e.previous.Target, read.Target)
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
	for read := (Read{}); len(content) > 0; {
		read.Kind, read.IsRejected = ReadKind(content[0]&^rejectedFlag), content[0]&rejectedFlag != 0
		elapsedMs, length := binary.Varint(content[1:])
		content = content[1+max(length, 0):]
		read.TimeMs, read.Number = read.TimeMs+elapsedMs, takeNumber()
		read.Reader = takeName(read.Reader)
		read.Target = takeName(read.Target)
		if !isValid || length <= 0 || read.Kind >= kindCount || read.TimeMs < 0 || read.TimeMs > maxTimeMs {
			return errMalformedRead
		}
		visit(&read)
	}
	return nil
}
