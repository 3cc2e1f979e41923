package stripe

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// encodeGroup returns the frames of one group: its data and then its parity.
func encodeGroup(encoder *groupEncoder, payloads [][]byte, parityCount int) (frames [][]byte) {
	appendFrame := func(next segment) { frames = append(frames, appendSegment(nil, next)) }
	for _, payload := range payloads {
		data := acquireShard()
		data.setPayloadLength(copy(data.getPayloadBuffer(), payload))
		appendFrame(encoder.addData(data))
	}
	encoder.finishGroup(parityCount, appendFrame)
	return frames
}

// deliverFrame returns the bytes of the stream that frame makes readable. It drops a frame outside the window.
func deliverFrame(target *reassembler, frame []byte) (stream []byte, err error) {
	parsed, err := parseSegment(frame)
	if err != nil || !target.isWithinWindow(parsed) {
		return nil, err
	}
	if err := target.storeSegment(parsed); err != nil {
		return nil, err
	}
	for buffer := make([]byte, 1000); ; {
		byteCount, err := target.readBytes(buffer)
		if byteCount == 0 {
			return stream, err
		}
		stream = append(stream, buffer[:byteCount]...)
	}
}

func TestAnyDataCountSegmentsRestoreAGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		firstSequence := rapid.SampledFrom([]uint64{0, slotCount - 20, 1 << 40}).Draw(t, "firstSequence")
		encoder, target := &groupEncoder{firstSequence: firstSequence}, &reassembler{}
		target.readSequence = firstSequence
		var lateFrames [][]byte
		for range 8 {
			var payloads [][]byte
			for index, length := range rapid.SliceOfN(rapid.IntRange(1, maxPayloadBytes), 1, maxDataCount).Draw(t, "lengths") {
				payloads = append(payloads, buildMessage(index+length<<8, maxPayloadBytes+4)[:length])
			}
			frames := encodeGroup(encoder, payloads, rapid.IntRange(0, maxParityCount).Draw(t, "parityCount"))
			frames = rapid.Permutation(frames).Draw(t, "order")
			var stream []byte
			for _, frame := range slices.Concat(frames[:1], lateFrames, frames[1:len(payloads)]) {
				restored, err := deliverFrame(target, frame)
				require.NoError(t, err)
				stream = append(stream, restored...)
			}
			require.Equal(t, bytes.Join(payloads, nil), stream)
			lateFrames = frames[len(payloads):]
		}
	})
}

func TestStoredParityIsBoundedAndReleased(t *testing.T) {
	target := &reassembler{}
	for sequence := range uint64(2 * slotCount) {
		_, err := deliverFrame(target, appendSegment(nil, segment{sequence: sequence + 1, dataCount: maxDataCount, body: []byte{0, 1, 0}}))
		require.NoError(t, err)
	}
	require.Equal(t, maxStoredParityCount, target.storedParityCount)
	for sequence := 2 * maxStoredParityCount; sequence >= 0; sequence-- {
		_, err := deliverFrame(target, appendSegment(nil, segment{sequence: uint64(sequence), body: []byte{0}}))
		require.NoError(t, err)
	}
	require.Zero(t, target.storedParityCount)
}

func TestParityCountGrowsWithGroupAndLoss(t *testing.T) {
	for _, test := range []struct {
		dataCount    int
		lateFraction float64
		expected     int
	}{{1, minLateFraction, 1}, {5, minLateFraction, 1}, {24, minLateFraction, 2}, {1, 0.05, 2}, {12, 0.05, 5}, {32, 0.5, maxParityCount}} {
		require.Equal(t, test.expected, computeParityCount(test.dataCount, test.lateFraction), "%+v", test)
	}
}

// FuzzSegments reads its input as frames with a length prefix of one byte.
func FuzzSegments(f *testing.F) {
	var seed []byte
	for _, frame := range encodeGroup(&groupEncoder{}, [][]byte{[]byte("a"), []byte("bc"), []byte("def")}, 2)[2:] {
		seed = append(append(seed, byte(len(frame))), frame...)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		target, streamBytes := &reassembler{}, 0
		for remaining := bytes.NewBuffer(input); remaining.Len() > 0; {
			stream, err := deliverFrame(target, remaining.Next(int(remaining.Next(1)[0])))
			if err != nil {
				return
			}
			streamBytes += len(stream)
		}
		require.LessOrEqual(t, streamBytes, len(input), "decoding must not amplify")
	})
}
