package mvcc

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/wire"
)

// addReferenceRecord is LtHash16 lane by lane, on BLAKE3's ordinary interface.
func addReferenceRecord(sum *latticeSum, key, value []byte, factor uint16) {
	digest := wire.ComputeDigest(domainRecord, binary.BigEndian.AppendUint32(nil, uint32(len(key))), key, value)
	hasher := blake3.New(latticeBytes, nil)
	_, _ = hasher.Write(digest[:])
	element := hasher.Sum(nil)
	for offset := 0; offset < latticeBytes; offset += 2 {
		binary.LittleEndian.PutUint16(sum[offset:], binary.LittleEndian.Uint16(sum[offset:])+factor*binary.LittleEndian.Uint16(element[offset:]))
	}
}

func TestLatticeSumMatchesReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var expected, actual latticeSum
		for range 8 {
			key, value := keyGenerator.Draw(t, "key"), rapid.SliceOf(rapid.Byte()).Draw(t, "value")
			if rapid.Bool().Draw(t, "isAdded") {
				addReferenceRecord(&expected, key, value, 1)
				actual.addRecord(key, value)
			} else {
				addReferenceRecord(&expected, key, value, 0xffff)
				actual.removeRecord(key, value)
			}
		}
		require.Equal(t, expected, actual)
	})
}

func BenchmarkLatticeAddRecord(b *testing.B) {
	var sum latticeSum
	key, value := make([]byte, 40), make([]byte, 650)
	for b.Loop() {
		sum.addRecord(key, value)
	}
}
