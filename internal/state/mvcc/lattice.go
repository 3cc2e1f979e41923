package mvcc

import (
	"encoding/binary"

	"lukechampine.com/blake3/guts"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	domainRecord     wire.Domain = "state-record"
	domainLatticeSum wire.Domain = "state-lattice-sum"

	latticeBytes = 2048
	// laneHighBits selects the top bit of the four 16-bit lanes of a word. Handling that bit apart
	// keeps carries inside their lanes.
	laneHighBits = 0x8000_8000_8000_8000
	// unrolledBytes is the step of the loops over a sum, which the compiler does not unroll.
	unrolledBytes = 32
)

// latticeSum is LtHash16 (Lewi, Kim, Maykov and Weis): 1,024 little-endian 16-bit lanes, each a sum
// modulo 2^16 over the elements of a set. The zero value is the hash of the empty set.
type latticeSum [latticeBytes]byte

// expandRecord sets element to the first 2,048 bytes of BLAKE3's output for the record's digest.
// The guts package computes 16 output blocks per call with SIMD and without allocation.
func expandRecord(element *latticeSum, key, value []byte) {
	var keyLength [4]byte
	binary.BigEndian.PutUint32(keyLength[:], uint32(len(key)))
	digest := wire.ComputeDigest(domainRecord, keyLength[:], key, value)
	node := guts.Node{
		CV: guts.IV, Block: guts.PadBlock(digest[:]), BlockLen: uint32(len(digest)),
		Flags: guts.FlagChunkStart | guts.FlagChunkEnd | guts.FlagRoot,
	}
	const stride = guts.MaxSIMD * guts.BlockSize
	for offset := 0; offset < latticeBytes; offset += stride {
		node.Counter = uint64(offset / guts.BlockSize)
		guts.CompressBlocks((*[stride]byte)(element[offset:]), node)
	}
}

func (s *latticeSum) addRecord(key, value []byte) {
	var element latticeSum
	expandRecord(&element, key, value)
	s.addSum(&element)
}

func (s *latticeSum) removeRecord(key, value []byte) {
	var element latticeSum
	expandRecord(&element, key, value)
	s.subtractSum(&element)
}

func (s *latticeSum) addSum(other *latticeSum) {
	for offset := 0; offset <= latticeBytes-unrolledBytes; offset += unrolledBytes {
		left, right := (*[unrolledBytes]byte)(s[offset:offset+unrolledBytes]), (*[unrolledBytes]byte)(other[offset:offset+unrolledBytes])
		addWord(left[:], right[:])
		addWord(left[8:], right[8:])
		addWord(left[16:], right[16:])
		addWord(left[24:], right[24:])
	}
}

func (s *latticeSum) subtractSum(other *latticeSum) {
	for offset := 0; offset <= latticeBytes-unrolledBytes; offset += unrolledBytes {
		left, right := (*[unrolledBytes]byte)(s[offset:offset+unrolledBytes]), (*[unrolledBytes]byte)(other[offset:offset+unrolledBytes])
		subtractWord(left[:], right[:])
		subtractWord(left[8:], right[8:])
		subtractWord(left[16:], right[16:])
		subtractWord(left[24:], right[24:])
	}
}

func addWord(sum, other []byte) {
	left, right := binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(other)
	binary.LittleEndian.PutUint64(sum, ((left&^laneHighBits)+(right&^laneHighBits))^((left^right)&laneHighBits))
}

func subtractWord(sum, other []byte) {
	left, right := binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(other)
	binary.LittleEndian.PutUint64(sum, ((left|laneHighBits)-(right&^laneHighBits))^((left^^right)&laneHighBits))
}

func (s *latticeSum) computeDigest() wire.Digest { return wire.ComputeDigest(domainLatticeSum, s[:]) }
