package stripe

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/testing/harness/wan"
)

var wanDuration = flag.Duration("wan-duration", 30*time.Second, "the measured time of each case of BenchmarkWAN")

// messageConn is a Link or a transport.Conn.
type messageConn interface {
	Send(messages ...transport.Message) error
	ReadFrame() ([]byte, error)
}

type echoLoad struct {
	messageBytes int
	interval     time.Duration
}

// BenchmarkWAN measures requests and replies over the kernel's TCP at a round trip of 78 ms. It needs root:
//
//	go test -exec 'unshare --net' ./internal/network/stripe -run '^$' -bench WAN -benchtime 1x -timeout 1h
//
// The CPU time is that of both ends and the emulator. The bytes include every header and TCP's acknowledgments.
func BenchmarkWAN(b *testing.B) {
	var sentBytes atomic.Int64
	buildPaths := func(lossPercent float64) [][]wan.Path {
		path := wan.Path{Delay: siteRoundTrip / 2, LossFraction: lossPercent / 100, SentBytes: &sentBytes}
		return [][]wan.Path{{{}, path}, {path, {}}}
	}
	network, err := wan.Start(buildPaths(0), uint64(time.Now().UnixNano()))
	if err != nil {
		b.Skip(err)
	}
	defer network.Close()
	for _, lossPercent := range []float64{0.1, 2} {
		network.SetPaths(buildPaths(lossPercent))
		for _, load := range []echoLoad{{200, 50 * time.Millisecond}, {200, 3 * time.Millisecond}, {1500, time.Millisecond}, {30_000, 10 * time.Millisecond}} {
			for _, isStriped := range []bool{false, true} {
				b.Run(fmt.Sprintf("loss=%g/bytes=%d/interval=%s/striped=%t", lossPercent, load.messageBytes, load.interval, isStriped), func(b *testing.B) {
					client, server := connectOverWAN(b, network, isStriped)
					go echoMessages(server)
					measureEchoes(b, client, load, 3*time.Second)
					startBytes, startPackets, startCPU := sentBytes.Load(), network.CountDeliveredPackets(), readCPUTime(b)
					delays := measureEchoes(b, client, load, *wanDuration)
					messageCount := float64(2 * len(delays))
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(sentBytes.Load()-startBytes)/messageCount, "bytes/message")
					b.ReportMetric(float64(network.CountDeliveredPackets()-startPackets)/messageCount, "packets/message")
					b.ReportMetric(float64((readCPUTime(b)-startCPU).Microseconds())/messageCount, "cpu-us/message")
					for _, percentile := range []float64{50, 99, 99.9} {
						b.ReportMetric(delays[int(float64(len(delays))*percentile/100)].Seconds()*1000, fmt.Sprintf("p%g-ms", percentile))
					}
					if link, isLink := client.(*Link); isLink {
						statistics := link.GetStatistics()
						b.ReportMetric(float64(statistics.StripeCount), "stripes")
						b.ReportMetric(100*float64(statistics.SentParityBytes)/float64(statistics.SentDataBytes), "parity-%")
					}
				})
			}
		}
	}
}

// connectOverWAN returns the ends of a link, or of one connection with BBR.
func connectOverWAN(b *testing.B, network *wan.Network, isStriped bool) (client, server messageConn) {
	listener, err := net.Listen("tcp", wan.GetAddress(0).String()+":0")
	require.NoError(b, err)
	b.Cleanup(func() { _ = listener.Close() })
	ends := newEndpoints()
	ends.dialTCP = func(ctx context.Context) (net.Conn, error) {
		return network.DialFromNode(ctx, 1, listener.Addr().String())
	}
	go func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			go ends.serveConnection(tcp)
		}
	}()
	if isStriped {
		return ends.openLink(b)
	}
	conn, accepted := ends.dialBase(b)
	setCongestionControl(conn, bulkAlgorithms)
	setCongestionControl(accepted.base, bulkAlgorithms)
	return conn, accepted.base
}

func echoMessages(conn messageConn) {
	for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
		_ = conn.Send(transport.Encoded(frame)) // The client detects a missing reply.
	}
}

// measureEchoes sends open-loop load, and returns the sorted round trips.
func measureEchoes(b *testing.B, conn messageConn, load echoLoad, duration time.Duration) []time.Duration {
	startTime, delays := time.Now(), make([]time.Duration, duration/load.interval)
	readResult := make(chan error, 1)
	go func() {
		defer close(readResult)
		for index := range delays {
			frame, err := conn.ReadFrame()
			if err != nil {
				readResult <- err
				return
			}
			delays[index] = time.Since(startTime) - time.Duration(binary.BigEndian.Uint64(frame))
		}
	}()
	message := make(transport.Encoded, load.messageBytes)
	for index := range len(delays) {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * load.interval)))
		binary.BigEndian.PutUint64(message, uint64(time.Since(startTime)))
		require.NoError(b, conn.Send(message))
	}
	select {
	case err := <-readResult:
		require.NoError(b, err)
	case <-time.After(time.Minute):
		b.Fatal("a reply is missing")
	}
	slices.Sort(delays)
	return delays
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
