//go:build !amd64 || purego

package mvcc

import "encoding/binary"

// laneHighBits selects the top bit of the four 16-bit lanes of a word. Handling that bit apart
// keeps carries inside their lanes.
const laneHighBits = 0x8000_8000_8000_8000

func addLanes(sum, other *latticeSum) {
	for offset := 0; offset <= latticeBytes-8; offset += 8 {
		left, right := binary.LittleEndian.Uint64(sum[offset:offset+8]), binary.LittleEndian.Uint64(other[offset:offset+8])
		binary.LittleEndian.PutUint64(sum[offset:offset+8], ((left&^laneHighBits)+(right&^laneHighBits))^((left^right)&laneHighBits))
	}
}

func subtractLanes(sum, other *latticeSum) {
	for offset := 0; offset <= latticeBytes-8; offset += 8 {
		left, right := binary.LittleEndian.Uint64(sum[offset:offset+8]), binary.LittleEndian.Uint64(other[offset:offset+8])
		binary.LittleEndian.PutUint64(sum[offset:offset+8], ((left|laneHighBits)-(right&^laneHighBits))^((left^^right)&laneHighBits))
	}
}
