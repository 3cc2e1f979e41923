package eventloop

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/testing/harness/wan"
)

var (
	fanOutDuration  = flag.Duration("fan-out-duration", 3*time.Second, "the measured time of each case of BenchmarkFanOut")
	fanOutRoundTrip = flag.Duration("fan-out-round-trip", 0, "the emulated round trip of its links; needs unshare --net")
)

const (
	fanOutVariable = "HEPTAD_FAN_OUT_SERVER"
	linkCount      = 7
	// These sizes are those of a get. One member adds the value.
	requestBytes, rowBytes, answerBytes, valueBytes = 250, 130, 40, 1000
)

// fanOutCase is a load and a configuration of the servers.
type fanOutCase struct {
	HostCount int
	// Rate is the total of requests per second, or zero for a closed loop.
	Rate    int
	Options Options
	// IsAlwaysTicking replaces the rule of the pacer.
	IsAlwaysTicking bool
}

// fanOutServer is the configuration of a child process. It is a gateway if it has a MemberAddress.
type fanOutServer struct {
	fanOutCase
	ClusterTime                  time.Time
	ListenAddress, MemberAddress string
}

// processSample holds the totals of a child process.
type processSample struct {
	Statistics
	Address         string
	CPUTime         time.Duration
	AllocationCount uint64
	Links           stripe.Statistics
}

func TestMain(m *testing.M) {
	var server fanOutServer
	if json.Unmarshal([]byte(os.Getenv(fanOutVariable)), &server) != nil {
		os.Exit(m.Run())
	}
	server.run()
}

func mustReturn[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// messageFunc is a Receiver that ignores the end of its connection.
type messageFunc func(message []byte)

func (f messageFunc) HandleMessage(message []byte) { f(message) }

func (messageFunc) HandleClose(error) {}

// relay is a gateway that sends each request to every link, and replies once all have answered. It is also a member.
type relay struct {
	links   []*Conn
	batch   []byte
	lastID  uint16
	hosts   [1 << 16]*Conn
	answers [1 << 16]uint8
	padding [2 * valueBytes]byte
}

func (r *relay) openHost(conn *Conn) Receiver {
	return messageFunc(func([]byte) {
		r.lastID++
		r.hosts[r.lastID], r.answers[r.lastID] = conn, 0
		r.batch = append(binary.BigEndian.AppendUint16(r.batch, r.lastID), r.padding[:rowBytes-2]...)
	})
}

func (r *relay) openDialedLink(conn *Conn) Receiver {
	r.links = append(r.links, conn)
	return messageFunc(func(batch []byte) {
		for answer := range slices.Chunk(batch[2:], int(binary.BigEndian.Uint16(batch))) {
			id := binary.BigEndian.Uint16(answer)
			if r.answers[id]++; r.answers[id] == linkCount {
				_ = r.hosts[id].Send(r.padding[:valueBytes+100]) // The host detects a missing reply.
			}
		}
	})
}

func (r *relay) openAcceptedLink(conn *Conn) Receiver {
	size := answerBytes
	if r.links = append(r.links, conn); len(r.links) == 1 {
		size += valueBytes
	}
	var answers []byte
	return messageFunc(func(batch []byte) {
		answers = binary.BigEndian.AppendUint16(answers[:0], uint16(size))
		for row := range slices.Chunk(batch, rowBytes) {
			answers = append(append(answers, row[:2]...), r.padding[:size-2]...)
		}
		_ = conn.Send(answers) // The host detects a missing reply.
	})
}

// run serves until the standard input ends, and prints a processSample for each byte of that.
func (s fanOutServer) run() {
	ctx, loop, state := context.Background(), mustReturn(New(s.Options)), &relay{}
	serverConfig, clientConfig := buildTLSConfigs(s.ClusterTime)
	go loop.Run(ctx, HandlerFunc(func(now time.Time) (deadline time.Time) {
		if s.IsAlwaysTicking {
			loop.pacer.loadEndTime = now.Add(time.Hour)
		}
		for index := 0; index < len(state.links) && len(state.batch) > 0; index++ {
			_ = state.links[index].Send(state.batch) // The host detects a missing reply.
		}
		state.batch = state.batch[:0]
		return deadline
	}))
	dial := func(ctx context.Context, options transport.Options) (*transport.Conn, error) {
		return transport.Dial(ctx, s.MemberAddress, clientConfig, options)
	}
	for index := 0; index < linkCount && s.MemberAddress != ""; index++ {
		conn := mustReturn(dial(ctx, linkOptions))
		_ = conn.Send(transport.Encoded("link")) // The adoption detects a failure.
		mustReturn(0, loop.AdoptDialedLink(conn, dial, state.openDialedLink))
	}
	listener := mustReturn(net.Listen("tcp", s.ListenAddress))
	go s.acceptConnections(listener, serverConfig, loop, state)
	for err := error(nil); err == nil; _, err = os.Stdin.Read(make([]byte, 1)) {
		loop.Post(func() {
			var usage syscall.Rusage
			var memory runtime.MemStats
			mustReturn(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			runtime.ReadMemStats(&memory)
			sample := processSample{
				Statistics: loop.GetStatistics(), Address: listener.Addr().String(), AllocationCount: memory.Mallocs,
				CPUTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
			}
			for _, link := range state.links {
				sample.Links.SentSegmentCount += link.GetLinkStatistics().SentSegmentCount
				sample.Links.StripeCount += link.GetLinkStatistics().StripeCount
			}
			mustReturn(0, json.NewEncoder(os.Stdout).Encode(sample))
		})
	}
}

func (s fanOutServer) acceptConnections(listener net.Listener, config *tls.Config, loop *Loop, state *relay) {
	var registry stripe.Registry
	for limiter := transport.NewHandshakeLimiter(1000); ; {
		tcp := mustReturn(listener.Accept())
		go func() {
			conn, err := transport.Accept(context.Background(), tcp, config, limiter, linkOptions)
			if err != nil {
				return
			}
			if s.MemberAddress != "" {
				conn.SetOptions(largeOptions)
				mustReturn(0, loop.Adopt(conn, state.openHost))
			} else if frame, _ := conn.ReadFrame(); stripe.IsJoinRequest(frame) {
				_, _ = registry.JoinStripe(conn, frame, func() {}) // The dialer detects a failure.
			} else {
				mustReturn(0, loop.AdoptAcceptedLink(conn, &registry, state.openAcceptedLink))
			}
		}()
	}
}

// startServer starts a child process, and returns its address and a function that samples it.
func startServer(b *testing.B, server fanOutServer) (address string, takeSample func() processSample) {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), fanOutVariable+"="+string(mustReturn(json.Marshal(server))))
	command.Stderr = os.Stderr
	input, output := mustReturn(command.StdinPipe()), json.NewDecoder(mustReturn(command.StdoutPipe()))
	require.NoError(b, command.Start())
	b.Cleanup(func() {
		require.NoError(b, input.Close())
		require.NoError(b, command.Wait())
	})
	readSample := func() (sample processSample) {
		require.NoError(b, output.Decode(&sample))
		return sample
	}
	return readSample().Address, func() processSample {
		mustReturn(input.Write([]byte{0}))
		return readSample()
	}
}

// fleet is the handler of the hosts' loop.
type fleet struct {
	rate     int
	hosts    []*fleetHost
	nextTime time.Time
	delays   []time.Duration
	request  [requestBytes]byte
}

type fleetHost struct {
	conn      *Conn
	sendTimes []time.Time
}

func (f *fleet) sendRequest(host *fleetHost, sendTime time.Time) {
	host.sendTimes = append(host.sendTimes, sendTime)
	mustReturn(0, host.conn.Send(f.request[:]))
}

func (f *fleet) openHost(conn *Conn) Receiver {
	host := &fleetHost{conn: conn}
	f.hosts = append(f.hosts, host)
	if f.rate == 0 {
		f.sendRequest(host, time.Now())
	}
	return messageFunc(func([]byte) {
		now := time.Now()
		f.delays, host.sendTimes = append(f.delays, now.Sub(host.sendTimes[0])), slices.Delete(host.sendTimes, 0, 1)
		if f.rate == 0 {
			f.sendRequest(host, now)
		}
	})
}

// EndTurn sends a Poisson process. A delay counts from the scheduled time.
func (f *fleet) EndTurn(now time.Time) time.Time {
	for f.nextTime = cmp.Or(f.nextTime, now); f.rate > 0 && !f.nextTime.After(now); {
		f.sendRequest(f.hosts[rand.N(len(f.hosts))], f.nextTime)
		f.nextTime = f.nextTime.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(f.rate)))
	}
	return now.Add(200 * time.Microsecond)
}

// BenchmarkFanOut measures the I/O of gets across three processes: the hosts, one gateway, and one member that holds
// the other ends of all seven links. The member thus has the load of a replica behind seven such gateways.
//
//	go test ./internal/network/eventloop -run '^$' -bench FanOut -benchtime 1x
//
// For striped links, add: -exec 'unshare --net' -fan-out-round-trip 60ms
func BenchmarkFanOut(b *testing.B) {
	var network *wan.Network
	if *fanOutRoundTrip > 0 {
		path := wan.Path{Delay: *fanOutRoundTrip / 2, LossFraction: 0.001}
		network = mustReturn(wan.Start([][]wan.Path{{{}, path}, {path, {}}}, 1))
		defer network.Close()
	}
	loads := []fanOutCase{
		{HostCount: 1}, {HostCount: 16}, {HostCount: 1430, Rate: 10_000}, {HostCount: 1536, Rate: 27_000},
	}
	for _, load := range loads {
		for _, variant := range []struct {
			name string
			fanOutCase
		}{
			{"default", fanOutCase{}},
			{"no-tick", fanOutCase{Options: Options{Tick: -1}}},
			{"always-tick", fanOutCase{IsAlwaysTicking: true}},
			{"half-tick", fanOutCase{Options: Options{Tick: defaultTick / 2}}},
			{"double-tick", fanOutCase{Options: Options{Tick: 2 * defaultTick}}},
			{"portable", fanOutCase{Options: Options{IsPortable: true}}},
		} {
			variant.HostCount, variant.Rate = load.HostCount, load.Rate
			b.Run(fmt.Sprintf("hosts=%d/%s", load.HostCount, variant.name), func(b *testing.B) {
				measureFanOut(b, variant.fanOutCase, network)
			})
		}
	}
}

// measureFanOut takes a nil network for links on loopback.
func measureFanOut(b *testing.B, test fanOutCase, network *wan.Network) {
	server := fanOutServer{fanOutCase: test, ClusterTime: time.Now(), ListenAddress: "127.0.0.1:0"}
	member, warmUpDuration, countPackets := server, time.Second, func() int64 { return 0 }
	var sampleMember func() processSample
	isStarted := make(chan struct{})
	go func() {
		defer close(isStarted)
		if network != nil {
			runtime.LockOSThread() // The thread ends with this goroutine.
			mustReturn(0, network.EnterNode(1))
			member.ListenAddress = wan.GetAddress(1).String() + ":0"
			warmUpDuration, countPackets = 4*time.Second, network.CountDeliveredPackets
		}
		server.MemberAddress, sampleMember = startServer(b, member)
	}()
	<-isStarted
	address, sampleGateway := startServer(b, server)

	f, hosts := newFixture(b, Options{Tick: -1}), &fleet{rate: test.Rate}
	_, clientConfig := buildTLSConfigs(server.ClusterTime)
	for range test.HostCount {
		conn := mustReturn(transport.Dial(b.Context(), address, clientConfig, largeOptions))
		require.NoError(b, f.loop.Adopt(conn, hosts.openHost))
	}
	if test.Rate > 0 {
		f.runOnLoop(func() { f.endTurn = hosts.EndTurn })
	}
	time.Sleep(warmUpDuration)
	gatewayStart, memberStart, startPacketCount := sampleGateway(), sampleMember(), countPackets()
	f.runOnLoop(func() { hosts.delays = nil })
	time.Sleep(*fanOutDuration)
	var delays []time.Duration
	f.runOnLoop(func() { delays, hosts.delays = hosts.delays, nil })
	gatewayEnd, memberEnd, packetCount := sampleGateway(), sampleMember(), countPackets()-startPacketCount
	f.stop()

	slices.Sort(delays)
	requestCount, seconds := float64(len(delays)), fanOutDuration.Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(requestCount/seconds, "requests/s")
	b.ReportMetric(delays[len(delays)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(delays[len(delays)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((gatewayEnd.CPUTime-gatewayStart.CPUTime).Seconds()*1e6/requestCount, "gateway-us")
	b.ReportMetric((memberEnd.CPUTime-memberStart.CPUTime).Seconds()*1e6/requestCount/linkCount, "member-us")
	b.ReportMetric(float64(gatewayEnd.AllocationCount-gatewayStart.AllocationCount)/requestCount, "gateway-allocs")
	b.ReportMetric(float64(gatewayEnd.TurnCount-gatewayStart.TurnCount)/seconds, "gateway-turns/s")
	b.ReportMetric(float64(memberEnd.TurnCount-memberStart.TurnCount)/seconds, "member-turns/s")
	if network != nil {
		segmentCount := gatewayEnd.Links.SentSegmentCount - gatewayStart.Links.SentSegmentCount +
			memberEnd.Links.SentSegmentCount - memberStart.Links.SentSegmentCount
		b.ReportMetric(float64(packetCount)/seconds, "packets/s")
		b.ReportMetric(float64(segmentCount)/seconds, "segments/s")
		b.ReportMetric(float64(gatewayEnd.Links.StripeCount), "stripes")
	}
}
