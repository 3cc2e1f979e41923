package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// The parts of a frame that repeat per read are packed into bytes fields, so that they are hashed as they
// are and decoded without allocation.

// StatementSize covers a RefusalReason, the last change and the digest of the result.
const StatementSize = 1 + 8 + len(Digest{})

const readsDomain Domain = "frame-reads"

// ErrMalformedFrame reports a ReadFrame or FrameAnswer whose packed fields do not fit each other.
var ErrMalformedFrame = errors.New("malformed frame")

// Statement is what one member says about one read. Answers match if their epochs and statements are equal (R3).
type Statement [StatementSize]byte

// NewStatement returns the statement of an answered read.
func NewStatement(lastChange uint64, resultDigest []byte) (statement Statement) {
	binary.BigEndian.PutUint64(statement[1:], lastChange)
	copy(statement[9:], resultDigest)
	return statement
}

// NewRefusedStatement takes a reason that is not zero.
func NewRefusedStatement(reason RefusalReason) Statement { return Statement{byte(reason)} }

// GetRefusal returns zero for an answered read.
func (s *Statement) GetRefusal() RefusalReason { return RefusalReason(s[0]) }

// GetLastChange returns the last change of R4.
func (s *Statement) GetLastChange() uint64 { return binary.BigEndian.Uint64(s[1:]) }

// GetResultDigest returns the digest of the encoded QueryResult.
func (s *Statement) GetResultDigest() Digest { return Digest(s[9:]) }

// GetStatementCount returns the number of reads that the answer covers.
func (a *FrameAnswer) GetStatementCount() int { return len(a.Statements) / StatementSize }

// GetStatement requires a position below GetStatementCount.
func (a *FrameAnswer) GetStatement(position int) *Statement {
	return (*Statement)(a.Statements[position*StatementSize:])
}

// ComputeReadsDigest returns what must be equal in all uses of the frame's number.
func (f *ReadFrame) ComputeReadsDigest() Digest { return ComputeDigest(readsDomain, f.Reads) }

// IsBulk reports whether the frame may hold expensive reads.
func (f *ReadFrame) IsBulk() bool { return f.Number%2 == 1 }

// IsPrerequisite reports a query of bounded cost on which a get, put or login waits. It needs no bulk frame.
func (q *Query) IsPrerequisite() bool {
	switch kind := q.GetKind().(type) {
	case *Query_DataKeyStatus, *Query_Wraps, *Query_Admission:
		return true
	case *Query_Commitments:
		return len(kind.Commitments.GetNamespaces()) <= 1
	}
	return false
}

// AppendPacked appends a message to a packed field.
func AppendPacked(output []byte, message Encodable) []byte {
	size := message.SizeVT()
	return AppendEncoded(protowire.AppendVarint(output, uint64(size)), message, size)
}

// SplitPacked appends the at most MaxFrameLength entries of a packed field to entries.
func SplitPacked(entries [][]byte, packed []byte) ([][]byte, error) {
	for len(packed) > 0 {
		entry, length := protowire.ConsumeBytes(packed)
		if length < 0 || len(entries) == MaxFrameLength {
			return nil, fmt.Errorf("%w: entry %d is truncated or beyond the limit of %d", ErrMalformedFrame, len(entries), MaxFrameLength)
		}
		entries, packed = append(entries, entry[:len(entry):len(entry)]), packed[length:]
	}
	return entries, nil
}

// CountSelected returns how many of readCount reads a selection names.
func CountSelected(selection []byte, readCount int) (int, error) {
	for position, index := range selection {
		if int(index) >= readCount || position > 0 && index <= selection[position-1] {
			return 0, fmt.Errorf("%w: selection[%d]=%d, expected ascending indexes below %d", ErrMalformedFrame, position, index, readCount)
		}
	}
	if len(selection) == 0 {
		return readCount, nil
	}
	return len(selection), nil
}

// GetSelectedIndex returns the index in the frame of the read at a position of a selection.
func GetSelectedIndex(selection []byte, position int) int {
	if len(selection) == 0 {
		return position
	}
	return int(selection[position])
}

var _ = uint8(MaxFrameLength - 1) // Fails to compile if an index outgrows a selection's byte.
