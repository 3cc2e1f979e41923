package simulator

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const probeInterval = 700 * time.Millisecond

// buildTransaction prepends the namespace's one InstallDataKey until that has been committed.
// Replicas cannot check a wrap, so the wraps are placeholders.
func (s *Simulation) buildTransaction(operations ...*wire.Operation) *wire.Transaction {
	if s.model.getLatestState().hasDataKey {
		return &wire.Transaction{Operations: operations}
	}
	owner, version := s.companies[0].Name, s.dataKeyVersion
	install := &wire.InstallDataKey{Namespace: namespace, Commitment: make([]byte, 32), Wraps: []*wire.KeyWrap{
		{DataKeyVersion: version, Company: owner, Ciphertext: []byte("issuer wrap")},
		{DataKeyVersion: version, Company: owner, IsRecovery: true, Ciphertext: []byte("recovery wrap")},
	}}
	install.AccessVersion, install.PreviousVersion = s.accessVersion, version-1
	return &wire.Transaction{Operations: append([]*wire.Operation{{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}}}, operations...)}
}

// buildPut returns a put of a value that no other put has.
func (s *Simulation) buildPut(key int, expectedVersion *uint64) *wire.Operation {
	s.valueCount++
	value := append(fmt.Appendf(nil, "%s%d", valuePrefix, s.valueCount), make([]byte, s.options.ValuePaddingBytes)...)
	return &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{
		Key: keyNames[key], Ciphertext: value, DataKeyVersion: s.dataKeyVersion, ExpectedVersion: expectedVersion,
	}}}
}

func buildDelete(key int) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.VersionSelection{Key: keyNames[key]}}}
}

func buildGet(key int) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: keyNames[key]}}}
}

func buildGetOfAllKeys() *wire.Query {
	query := &wire.MultiGetQuery{}
	for _, name := range keyNames {
		query.Gets = append(query.Gets, &wire.GetQuery{Key: name})
	}
	return &wire.Query{Kind: &wire.Query_MultiGet{MultiGet: query}}
}

// StartWorkload makes every client issue random writes and random reads, one group of each at a time, so
// that a stalled write does not stop its reads. The operations of a group share a frame.
func (s *Simulation) StartWorkload() {
	for _, sender := range s.clients {
		s.scheduleWrites(sender)
		s.scheduleReads(sender)
		s.scheduleEvery(probeInterval, func() { s.startProbe(sender) })
	}
	if s.options.HasByzantineHost {
		s.startByzantineHost()
	}
}

func (s *Simulation) startProbe(sender *client) {
	sender.exchange.startProbe()
	s.flushClient(sender)
}

func (s *Simulation) drawGroupSize() int {
	if s.options.ValuePaddingBytes > 0 {
		return 1 // Large values make a group costly.
	}
	return drawElement(s.workloadRandom, 1, 1, 2, 4)
}

func (s *Simulation) scheduleWrites(sender *client) {
	s.scheduleAfter(s.workloadRandom.drawDuration(0, 4*s.options.OperationInterval), func() {
		activeCount := s.drawGroupSize()
		for range activeCount {
			timeout := drawElement(s.workloadRandom, 300*time.Millisecond, 2*time.Second, longDeadline)
			s.queueWrite(sender, s.drawTransaction(sender, s.workloadRandom.IntN(KeyCount)), nil, timeout).onDone = func() {
				if activeCount--; activeCount == 0 {
					s.scheduleWrites(sender)
				}
			}
		}
		s.flushClient(sender)
	})
}

func (s *Simulation) scheduleReads(sender *client) {
	s.scheduleAfter(s.workloadRandom.drawDuration(0, 2*s.options.OperationInterval), func() {
		activeCount := s.drawGroupSize()
		for range activeCount {
			key := s.workloadRandom.IntN(KeyCount)
			list := &wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: namespace + "/"}}}
			read := s.queueRead(sender, drawElement(s.workloadRandom, buildGet(key), buildGet(key), buildGetOfAllKeys(), list))
			read.onDone = func() {
				if value := read.Result.Value; value != nil {
					sender.knownVersions[key] = value.CurrentVersion
				}
				if activeCount--; activeCount == 0 {
					s.scheduleReads(sender)
				}
			}
		}
		s.flushClient(sender)
	})
}

// injectRequestBurst sends writes without waiting for their receipts, far enough apart to get a
// block each. Together with another fault, that fills the window or leaves a replica far behind.
func (s *Simulation) injectRequestBurst(*machine) func() {
	if s.hasSentBurst || s.options.ValuePaddingBytes > 0 {
		return nil // Signatures make a burst costly.
	}
	s.hasSentBurst = true
	sender := drawElement(s.workloadRandom, s.clients...)
	for index := range drawElement(s.workloadRandom, 40, 400, 1200) / len(s.companies) {
		s.scheduleAfter(time.Duration(index)*2500*time.Microsecond, func() {
			s.startWrite(sender, s.drawTransaction(sender, index%KeyCount), nil, time.Second)
		})
	}
	s.injectFault(nil)
	return nil
}

func (s *Simulation) drawTransaction(sender *client, key int) *wire.Transaction {
	switch s.workloadRandom.IntN(6) {
	case 0, 3:
		return s.buildTransaction(buildDelete(key))
	case 1:
		return s.buildTransaction(s.buildPut(key, new(sender.knownVersions[key])))
	case 2:
		return s.buildTransaction(s.buildPut(key, nil), s.buildPut((key+1)%KeyCount, nil))
	default:
		return s.buildTransaction(s.buildPut(key, nil))
	}
}
