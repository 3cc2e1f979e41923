package simulator

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// directWriter passes signed puts straight to the nodes, as a gateway at the hosts' site would. So its
// latencies are those of ordering, whatever a host's policy for frames and retries.
type directWriter struct {
	simulation *Simulation
	// interval is the time between the writes of measureLatencies.
	interval time.Duration
	// isWithheld, if not nil, selects the members that do not receive the next request.
	isWithheld func(member int) bool
	// getAdmissionDelay, if not nil, returns how much later than its link's latency member receives the next request.
	getAdmissionDelay func(member int) time.Duration
	// alterEncoding, if not nil, returns what member receives instead of encoded.
	alterEncoding func(member int, encoded []byte) []byte
	hasSentChain  bool
}

func startDirectWriter(t *testing.T, s *Simulation) *directWriter {
	t.Helper()
	writer := &directWriter{simulation: s, interval: 5 * time.Millisecond}
	writer.measureLatencies(t, writer.interval)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	writer.hasSentChain = true
	return writer
}

func (w *directWriter) startPut() *Write {
	s, key := w.simulation, w.simulation.clients[0].keys[0]
	write := &Write{transaction: s.buildTransaction(s.buildPut(0, nil)), deadline: s.GetTime().Add(time.Minute)}
	write.name = fmt.Sprintf("direct/write%d", s.valueCount)
	body := &wire.RequestBody{
		SessionId:  binary.BigEndian.AppendUint64(make([]byte, operation.SessionIDSize-8), s.valueCount),
		DeadlineNs: write.deadline.UnixNano(), RequestNumber: 1, Transaction: wire.Encode(write.transaction),
	}
	if !w.hasSentChain {
		body.SignerChain = key.Chain
	}
	write.Request = operation.SignRequest(s.genesis.ClusterID, key.Signer, body)
	s.model.writes[write.Request.Digest] = write
	for _, target := range s.machines {
		receiver := target.process
		if receiver == nil || (w.isWithheld != nil && w.isWithheld(target.member)) {
			continue
		}
		encoded := write.Request.Encoded
		if w.alterEncoding != nil {
			encoded = w.alterEncoding(target.member, encoded)
		}
		delay := s.drawLinkLatency(nil, receiver)
		if w.getAdmissionDelay != nil {
			delay += w.getAdmissionDelay(target.member)
		}
		receiver.scheduleAfter(delay, func() {
			if admission := receiver.node.AdmitRequest(encoded, receiver.readClock()); admission.Err == nil {
				receiver.handleEvent(admission.RequestReceived)
			}
		})
	}
	return write
}

// measureLatencies writes for duration. It returns the times until q replicas had executed each write, in ascending order.
func (w *directWriter) measureLatencies(t *testing.T, duration time.Duration) (latencies []time.Duration) {
	t.Helper()
	s, startTimes, writeCount := w.simulation, map[*Write]time.Duration{}, int(duration/w.interval)
	for index := range writeCount {
		s.scheduleAfter(time.Duration(index)*w.interval, func() { startTimes[w.startPut()] = s.now })
	}
	for endTime := s.now + duration + time.Minute; len(latencies) < writeCount; {
		require.Less(t, s.now, endTime)
		require.NoError(t, s.RunFor(500*time.Microsecond))
		executedSequence := findQuorumExecutedSequence(s)
		for write, startTime := range startTimes {
			var result wire.Result
			if write.recordedResult != nil && result.UnmarshalVT(write.recordedResult) == nil && result.Sequence <= executedSequence {
				latencies = append(latencies, s.now-startTime)
				delete(startTimes, write)
			}
		}
	}
	slices.Sort(latencies)
	return latencies
}

func findQuorumExecutedSequence(s *Simulation) uint64 {
	sequences := make([]uint64, len(s.machines))
	for index, target := range s.machines {
		if target.process != nil {
			sequences[index] = target.process.node.GetExecutedSequence()
		}
	}
	slices.Sort(sequences)
	return sequences[len(sequences)-s.ledger.getLatestEpoch().GetQuorumSize()]
}
