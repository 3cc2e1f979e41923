package channel

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordQueue struct{ records [][]byte }

func (q *recordQueue) QueuePacket(packet Packet) {
	q.records = append(q.records, bytes.Clone(packet.Body))
}
func (*recordQueue) Flush() {}
func (*recordQueue) Close() {}

func newStreams() (host, replica *Stream) {
	exporter := Exporter("0123456789abcdef0123456789abcdef")
	return exporter.NewStream(HostEnd), exporter.NewStream(ReplicaEnd)
}

func sendMessages(stream *Stream, messages ...string) [][]byte {
	var queue recordQueue
	for _, message := range messages {
		stream.QueueMessage([]byte(message), 0)
	}
	if !stream.SendFragments(&queue, 0) {
		stream.SendEmptyRecord(&queue, 0, 0)
	}
	return queue.records
}

func deliverRecords(t *testing.T, stream *Stream, records ...[]byte) (messages []string) {
	for _, record := range records {
		_, err := stream.HandleRecord(record)
		require.NoError(t, err)
	}
	for {
		message, err := stream.TakeMessage(1 << 20)
		if require.NoError(t, err); message == nil {
			return messages
		}
		messages = append(messages, string(message))
	}
}

func TestG2StreamDeliversOnceAndInOrderThroughByzantineGateway(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ends [2]*Stream
		var queues [2]recordQueue
		var sent, received [2][]string
		ends[0], ends[1] = newStreams()
		for step := 0; step < 2000 || !slices.Equal(sent[0], received[1]) || !slices.Equal(sent[1], received[0]); step++ {
			require.Less(t, step, 100_000, "seed=%d", seed)
			side := random.IntN(2)
			sender, receiver, queue := ends[side], ends[1-side], &queues[side]
			switch choice := random.IntN(20); {
			case choice == 0 && step < 2000:
				message := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(1<<random.IntN(18)))
				sender.QueueMessage(message, 0)
				sent[side] = append(sent[side], string(message))
			case len(queue.records) == 0:
				sender.Rewind()
				sender.SendEmptyRecord(queue, 0, 0)
			case choice < 3:
				queue.records = queue.records[1:]
			default:
				index := random.IntN(len(queue.records))
				received[1-side] = append(received[1-side], deliverRecords(t, receiver, queue.records[index])...)
				if choice > 5 { // Otherwise it is replayed.
					queue.records = slices.Delete(queue.records, index, index+1)
				}
			}
			if sender.SendFragments(queue, 0); step == 1000 {
				ends[1].RecordSession()
			}
		}
	}
}

func TestG2StreamRefusesChangedReflectedAndForeignRecords(t *testing.T) {
	host, replica := newStreams()
	record := sendMessages(host, "message")[0]
	forgeries := [][]byte{sendMessages(replica, "message")[0], sendMessages(Exporter("another").NewStream(HostEnd), "message")[0]}
	for bit := range 8 * len(record) {
		changed := bytes.Clone(record)
		changed[bit/8] ^= 1 << (bit % 8)
		forgeries = append(forgeries, changed, record[:bit/8])
	}
	for _, forged := range forgeries {
		_, err := replica.HandleRecord(forged)
		require.ErrorIs(t, err, ErrForgedRecord)
	}
	require.Equal(t, []string{"message"}, deliverRecords(t, replica, record))
}

func TestRetransmissionHasNewNonce(t *testing.T) {
	host, replica := newStreams()
	first, err := replica.HandleRecord(sendMessages(host, "message")[0])
	require.NoError(t, err)
	host.Rewind()
	second, err := replica.HandleRecord(sendMessages(host)[0])
	require.NoError(t, err)
	require.Greater(t, second.Number, first.Number)
	require.False(t, second.IsNewFragment)
}

func TestG3EchoDoesNotPassMissingFragment(t *testing.T) {
	host, replica := newStreams()
	requests := sendMessages(host, "first", "second")
	deliverRecords(t, replica, requests[1])
	deliverRecords(t, host, sendMessages(replica)...)
	require.Zero(t, host.GetEcho())

	deliverRecords(t, replica, requests[0])
	reply := sendMessages(replica, "reply")
	deliverRecords(t, host, sendMessages(replica)...)
	require.Zero(t, host.GetEcho())
	deliverRecords(t, host, reply...)
	require.Equal(t, host.GetLastSentNumber(), host.GetEcho())
}

func TestWindowBoundsBothEnds(t *testing.T) {
	host, replica := newStreams()
	tinyMessages := slices.Repeat([]string{"x"}, initialWindowBytes)
	records := sendMessages(host, tinyMessages...)
	require.Len(t, records, initialWindowBytes/(1+fragmentOverheadBytes))
	deliverRecords(t, replica, records[1:]...)

	host.hasSession = true // A Byzantine host ignores its window.
	var err error
	for _, record := range sendMessages(host)[:2] {
		_, err = replica.HandleRecord(record)
	}
	require.ErrorIs(t, err, ErrStreamViolation)
}

func TestStreamRefusesLongMessageAndFalseAcknowledgement(t *testing.T) {
	host, replica := newStreams()
	for _, record := range sendMessages(host, string(make([]byte, 2*MaxFragmentBytes+1))) {
		_, err := replica.HandleRecord(record)
		require.NoError(t, err)
	}
	_, err := replica.TakeMessage(2 * MaxFragmentBytes)
	require.ErrorIs(t, err, ErrStreamViolation)

	replica.consumedCount += 10
	_, err = host.HandleRecord(sendMessages(replica)[0])
	require.ErrorIs(t, err, ErrStreamViolation)
}

func FuzzPacket(f *testing.F) {
	host, _ := newStreams()
	f.Add(Packet{Kind: RecordPacket, Address: 300, Group: 1, Body: sendMessages(host, "message")[0]}.Append(nil))
	f.Fuzz(func(t *testing.T, batch []byte) {
		packet, rest, err := CutPacket(batch)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidPacket)
			return
		}
		require.Less(t, len(rest), len(batch))
		again, _, err := CutPacket(packet.Append(nil))
		require.NoError(t, err)
		require.Equal(t, packet, again)
		_, err = Exporter("another").NewStream(ReplicaEnd).HandleRecord(packet.Body)
		require.ErrorIs(t, err, ErrForgedRecord)
	})
}

// FuzzAuthenticRecords lets a Byzantine host choose every field.
func FuzzAuthenticRecords(f *testing.F) {
	f.Add([]byte{1, 1, 0, 0, 128, 0, 2, 1, 1, 3})
	f.Fuzz(func(t *testing.T, script []byte) {
		host, replica := newStreams()
		sendMessages(replica, "first", "second")
		for ; len(script) >= 5; script = script[5:] {
			_, err := replica.HandleRecord(host.key.encodeRecord(nil, HostEnd, record{
				flags: Flags(script[0]), number: uint64(script[1]), sequence: uint64(int8(script[2])), consumedCount: uint64(int8(script[3])),
				fragment: make([]byte, min(int(script[4])<<7, MaxFragmentBytes)),
			}))
			if err == nil {
				_, err = replica.TakeMessage(initialWindowBytes)
			}
			if err != nil {
				require.ErrorIs(t, err, ErrStreamViolation)
				return
			}
			require.LessOrEqual(t, replica.GetBufferedBytes(), 2*initialWindowBytes+1<<10)
		}
	})
}
