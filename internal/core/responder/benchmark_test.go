package responder

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const rowsPerTurn = 64

// discardingDriver keeps no audit record.
type discardingDriver struct{ Driver }

func (discardingDriver) RecordReads(*audit.ReadBuffer) {}

func buildKey(index int) string { return fmt.Sprint(servicetest.Key, index) }

// startHosts stores keyCount keys, and connects hosts whose answers are discarded.
func startHosts(t testing.TB, hostCount, keyCount int) (f *fixture, hosts []*testHost) {
	f = newFixture(t, func(config *Config) { config.Driver = discardingDriver{config.Driver} })
	key, hosts := f.EnrollReader("app"), make([]*testHost, hostCount)
	var puts []*wire.Operation
	for index := range keyCount {
		puts = append(puts, servicetest.BuildPut(make([]byte, 256)))
		puts[index].GetPut().Key = buildKey(index)
	}
	for chunk := range slices.Chunk(puts, 500) {
		f.Now = f.Now.Add(10 * time.Millisecond)
		f.ApplyOperation(chunk...)
	}
	f.advanceTime(0)
	for index := range hosts {
		hosts[index] = f.link.connectHost(key)
	}
	f.server.rates.Companies[0].Workloads.SetRate(1 << 30)
	f.link.isDiscarding = true
	return f, hosts
}

// startGetLoad returns a function that prepares one message of gets of random hosts and keys. Every seventh asks for
// the result.
func startGetLoad(t testing.TB, hostCount, keyCount int) (f *fixture, buildMessage func() []byte) {
	f, hosts := startHosts(t, hostCount, keyCount)
	random := rand.New(rand.NewPCG(1, 1))
	return f, func() (message []byte) {
		for range rowsPerTurn {
			read := &wire.Read{Session: 1, Query: wire.NewGetQuery(buildKey(random.IntN(keyCount)), 0)}
			request := hosts[random.IntN(hostCount)].buildRequest(classRead, read).sealRow()
			request.row.IncludesResults, request.row.AcceptsUpdates = f.lastNumber%7 == 0, true
			message = exchange.AppendItem(message, exchange.KindRequestRow, request.row)
		}
		return message
	}
}

func (f *fixture) runTurn(message []byte) {
	if err := f.link.HandleMessage(message, f.Now); err != nil {
		f.t.Fatal(err)
	}
	f.loop.EndTurn(f.Now)
}

// BenchmarkGetRow measures one row with one get, from its arrival to the link's message.
func BenchmarkGetRow(b *testing.B) {
	f, buildMessage := startGetLoad(b, 10_000, 100_000)
	messages := make([][]byte, b.N/rowsPerTurn+1)
	for index := range messages {
		messages[index] = buildMessage()
	}
	b.ReportAllocs()
	b.ResetTimer()
	for _, message := range messages {
		f.runTurn(message)
	}
	require.EqualValues(b, len(messages)*rowsPerTurn, f.counters.ReadCount.Load())
}

// BenchmarkBatchWithLaterRound measures a row of 16 gets, and a later round for two of them in the next turn.
func BenchmarkBatchWithLaterRound(b *testing.B) {
	const keyCount, readCount, rowCount = 100_000, 16, 8
	f, hosts := startHosts(b, 16, keyCount)
	random, messages := rand.New(rand.NewPCG(1, 1)), make([][2][]byte, b.N/rowCount+1)
	for index := range messages {
		for _, sender := range hosts[:rowCount] {
			reads := make([]*wire.Read, readCount)
			for readIndex := range reads {
				reads[readIndex] = &wire.Read{Session: 1, Query: wire.NewGetQuery(buildKey(random.IntN(keyCount)), 0)}
			}
			row := sender.buildRequest(classRead, reads...).sealRow().row
			row.IncludesResults = false
			messages[index][0] = exchange.AppendItem(messages[index][0], exchange.KindRequestRow, row)
			row.IsLaterRound, row.Selection = true, []byte{3, 11}
			messages[index][1] = exchange.AppendItem(messages[index][1], exchange.KindRequestRow, row)
		}
	}
	f.server.rates.Companies[0].Rounds.SetRate(1 << 30)
	b.ReportAllocs()
	b.ResetTimer()
	for _, rounds := range messages {
		f.runTurn(rounds[0])
		f.runTurn(rounds[1])
	}
	require.EqualValues(b, len(messages)*rowCount*(readCount+2), f.counters.ReadCount.Load())
}

func TestGetRowAllocatesNothingBesidesItsEvaluation(t *testing.T) {
	const turnCount = 20
	f, buildMessage := startGetLoad(t, 8, 1)
	var messages [][]byte
	for range turnCount + 1 {
		messages = append(messages, buildMessage())
	}
	allocationCount := testing.AllocsPerRun(turnCount, func() {
		f.runTurn(messages[0])
		messages = messages[1:]
	})
	require.EqualValues(t, (turnCount+1)*rowsPerTurn, f.counters.ReadCount.Load())
	require.Less(t, allocationCount, float64(rowsPerTurn/4), "per turn of %d rows", rowsPerTurn)
}

func getHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// It omits each session's evaluation.Reader, which holds the identity.
func TestChannelWithTwentySessionsIsSmall(t *testing.T) {
	const channelCount, sessionCount = 300, 20
	f := newFixture(t)
	var proofs []*wire.SessionProof
	for first := f.link.connectStranger(); len(proofs) < sessionCount; {
		proofs = append(proofs, first.buildProof(uint32(len(proofs)+1), f.IssueWorkload(0, fmt.Sprint("app", len(proofs)))))
	}
	for range channelCount {
		f.link.connectStranger().sendProofs(proofs...)
	}
	require.EqualValues(t, channelCount*sessionCount, f.counters.SessionCount.Load())
	f.handshakes = nil
	byteCount := getHeapBytes()
	for _, c := range f.server.ListChannels() {
		c.close()
	}
	byteCount = (byteCount - getHeapBytes()) / channelCount
	readerBytes := sessionCount * int(reflect.TypeFor[evaluation.Reader]().Size())
	t.Logf("%d bytes per channel, of which %d are readers", byteCount, readerBytes)
	require.Less(t, byteCount-readerBytes, 4<<10)
	require.Empty(t, f.server.ListChannels())
}
