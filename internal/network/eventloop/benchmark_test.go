package eventloop

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// runEchoes returns after connectionCount connections, with both ends on the loop, have made echoCount round trips.
func runEchoes(f *fixture, connectionCount, messageBytes int) (run func(echoCount int)) {
	var remainingCount, openCount int
	message, isDone := buildMessage(0, messageBytes), make(chan struct{})
	sendRequest := func(conn *Conn) {
		if remainingCount > 0 {
			remainingCount, openCount = remainingCount-1, openCount+1
			_ = conn.Send(message) // The queue is empty.
		}
	}
	var clients []*testReceiver
	for range connectionCount {
		client, _ := f.connectClient(largeOptions, nil)
		clients = append(clients, f.adoptConn(client, func(conn *Conn, _ []byte) {
			openCount--
			if sendRequest(conn); openCount == 0 {
				isDone <- struct{}{}
			}
		}))
	}
	return func(echoCount int) {
		f.loop.Post(func() {
			remainingCount = echoCount
			for _, client := range clients {
				sendRequest(client.conn)
			}
		})
		<-isDone
	}
}

// BenchmarkEcho measures a round trip, that is two writes and two reads, on one core.
func BenchmarkEcho(b *testing.B) {
	for _, test := range []struct{ connectionCount, messageBytes int }{{1, 200}, {64, 200}, {64, 10_000}, {1, 8 << 20}} {
		b.Run(fmt.Sprintf("connections=%d/bytes=%d", test.connectionCount, test.messageBytes), func(b *testing.B) {
			run := runEchoes(newFixture(b, Options{}), test.connectionCount, test.messageBytes)
			b.ReportAllocs()
			b.ResetTimer()
			run(b.N)
		})
	}
}

// BenchmarkIdleConnections reports the heap and the goroutines of 2,000 connections that have echoed a message each.
func BenchmarkIdleConnections(b *testing.B) {
	const connectionCount = 2000
	readHeapBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // It empties the pools.
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	for b.Loop() {
		f := newFixture(b, Options{})
		startGoroutineCount := runtime.NumGoroutine()
		for range connectionCount {
			client, server := f.connectTLS(largeOptions, transport.Options{MaxFrameBytes: 1000})
			require.NoError(b, f.loop.Adopt(server, newTestReceiver(nil).open))
			requireEcho(b, client, buildMessage(0, 300))
		}
		b.ReportMetric(float64(runtime.NumGoroutine()-startGoroutineCount)/connectionCount, "goroutines/connection")
		openBytes := readHeapBytes()
		f.stop()
		b.ReportMetric((openBytes-readHeapBytes())/connectionCount, "bytes/connection")
	}
}
