//go:build unix

package transport

import (
	"math/rand/v2"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func benchmarkEcho(b *testing.B, client, server *Conn, batchSize int) {
	go echoFrames(server)
	var request Message = Encoded(make([]byte, 100))
	b.ReportAllocs()
	for b.Loop() {
		for range batchSize {
			_ = client.Queue(request) // ReadFrame reports a failure.
		}
		client.Flush()
		for range batchSize {
			if _, err := client.ReadFrame(); err != nil {
				b.Fatal(err)
			}
		}
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	b.Run("direct", func(b *testing.B) {
		client, server := connectPair(b, largeOptions, largeOptions)
		benchmarkEcho(b, client, server, 1)
	})
	b.Run("batch=16", func(b *testing.B) {
		client, server := connectPair(b, largeOptions, largeOptions)
		benchmarkEcho(b, client, server, 16)
	})
	b.Run("writer-goroutine", func(b *testing.B) { // Without a descriptor, every write is handed off.
		clientTCP, serverTCP := connectTCP(b)
		client, server := connectPairOver(b, struct{ net.Conn }{clientTCP}, struct{ net.Conn }{serverTCP}, NewHandshakeLimiter(1), largeOptions, largeOptions)
		benchmarkEcho(b, client, server, 1)
	})
}

// BenchmarkIdleConnection reports the memory of both ends after a handshake and one round trip.
func BenchmarkIdleConnection(b *testing.B) {
	before := measureHeapBytes()
	for b.Loop() {
		client, server := connectPair(b, largeOptions, largeOptions)
		go echoFrames(server)
		require.NoError(b, client.Send(Encoded(make([]byte, 600))))
		requireFrame(b, client)
	}
	b.ReportMetric((measureHeapBytes()-before)/float64(b.N), "bytes/pair")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkColdConnections reports the CPU time of both ends for a round trip on a random one of more
// connections than the CPU caches hold, with 16 in flight.
func BenchmarkColdConnections(b *testing.B) {
	const connectionCount, inFlightCount = 3000, 16
	clients, inFlight := make([]*Conn, connectionCount), make(chan struct{}, inFlightCount)
	for index := range clients {
		client, server := connectPair(b, largeOptions, largeOptions)
		clients[index] = client
		go echoFrames(server)
		go func() {
			for _, err := client.ReadFrame(); err == nil; _, err = client.ReadFrame() {
				<-inFlight
			}
		}()
	}
	var request Message = Encoded(make([]byte, 400))
	runtime.GC()
	startTime := getCPUTime(b)
	for b.Loop() {
		inFlight <- struct{}{}
		if err := clients[rand.IntN(connectionCount)].Send(request); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(getCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
}

func measureHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}
