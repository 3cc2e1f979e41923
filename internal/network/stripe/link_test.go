package stripe

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	siteRoundTrip = 78 * time.Millisecond
	// stripingDelay is enough for the initial probes, since a pipe has no kernel measurement, and for the joins.
	stripingDelay = 5 * time.Second
	// maxProtectedDelay is the delay of a message that is computed from parity.
	maxProtectedDelay = siteRoundTrip/2 + coalescingInterval + groupDuration
)

func buildMessage(index, byteCount int) transport.Encoded {
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(index)), byteCount/4)
}

// transferMessages checks the order and content of messageCount messages, and returns their longest delay.
func transferMessages(t *testing.T, link *Link, reader *linkReader, messageCount, messageBytes int, interval time.Duration) (maxDelay time.Duration) {
	sendTimes := make([]time.Time, messageCount)
	for index := range sendTimes {
		sendTimes[index] = time.Now()
		require.NoError(t, link.Send(buildMessage(index, messageBytes)))
		time.Sleep(interval)
	}
	for index, sendTime := range sendTimes {
		received := <-reader.arrivals
		require.True(t, bytes.Equal(buildMessage(index, messageBytes), received.message), "message %d", index)
		maxDelay = max(maxDelay, received.time.Sub(sendTime))
	}
	return maxDelay
}

// openStripedLink returns the dialer's end and the other end's reader.
func openStripedLink(t *testing.T, network *simulatedNetwork) (*Link, *linkReader) {
	dialed, accepted := network.openLink(t)
	startReader(dialed)
	reader := startReader(accepted)
	time.Sleep(stripingDelay)
	require.Equal(t, minStripeCount, dialed.GetStatistics().StripeCount)
	return dialed, reader
}

func TestLocalLinkIsOneConnection(t *testing.T) {
	runOnSimulatedNetwork(t, 2*time.Millisecond, func(t *testing.T, network *simulatedNetwork) {
		dialed, accepted := network.openLink(t)
		startReader(dialed)
		require.Equal(t, time.Millisecond, transferMessages(t, dialed, startReader(accepted), 5000, 3000, time.Millisecond))
		require.Len(t, network.listConnections(), 1)
		require.Zero(t, dialed.GetStatistics())
		require.Equal(t, 2*time.Millisecond, dialed.GetRoundTrip())
		require.Equal(t, 2*time.Millisecond, accepted.GetRoundTrip())
	})
}

func TestLinkToPlainConnectionStaysOneConnection(t *testing.T) {
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		dialed, accepted := network.openLink(t)
		startReader(dialed)
		time.AfterFunc(2*stripingDelay, func() { _ = dialed.Send(transport.Encoded("message")) })
		frame, err := accepted.base.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, "message", string(frame))
		require.Len(t, network.listConnections(), 1)
	})
}

func TestOrderHoldsAndStripesFollowTheRateInEitherDirection(t *testing.T) {
	for _, isReversed := range []bool{false, true} {
		runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
			source, destination := network.openLink(t)
			if isReversed {
				source, destination = destination, source
			}
			startReader(source)
			transferMessages(t, source, startReader(destination), 10_000, 1200, time.Millisecond)
			statistics := source.GetStatistics()
			require.InDelta(t, 25, statistics.StripeCount, 3)
			require.Less(t, statistics.SentParityBytes, statistics.SentDataBytes/5)
		})
	}
}

func TestStalledStripesDelayNoMessage(t *testing.T) {
	for name, test := range map[string]struct {
		stalledCount, messageCount, messageBytes int
		interval                                 time.Duration
	}{
		"sparse messages": {1, 20, 100, 100 * time.Millisecond},
		"bursts":          {1, 20, 6000, 100 * time.Millisecond},
		"steady load":     {2, 1200, 1200, time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
				link, reader := openStripedLink(t, network)
				transferMessages(t, link, reader, test.messageCount, test.messageBytes, test.interval)
				for _, connection := range network.listConnections()[:1+test.stalledCount] { // The first is the base connection.
					connection.stallFor(3 * time.Second)
				}
				maxDelay := transferMessages(t, link, reader, test.messageCount, test.messageBytes, test.interval)
				require.LessOrEqual(t, maxDelay, maxProtectedDelay)
			})
		})
	}
}

func TestParityFollowsLateSegments(t *testing.T) {
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		link, reader := openStripedLink(t, network)
		measureParity := func() uint64 {
			before := link.GetStatistics().SentParityBytes
			transferMessages(t, link, reader, 4000, 200, time.Millisecond)
			return link.GetStatistics().SentParityBytes - before
		}
		lossFreeBytes := measureParity()
		stripes := network.listConnections()[1:]
		for index := range 80 {
			time.AfterFunc(time.Duration(index)*50*time.Millisecond, func() { stripes[index%len(stripes)].stallFor(siteRoundTrip) })
		}
		require.Greater(t, measureParity(), lossFreeBytes*4/3)
		measureParity()
		measureParity()
		require.LessOrEqual(t, measureParity(), lossFreeBytes)
	})
}

func TestBulkMessageHasNoParityAndDelaysNoMessage(t *testing.T) {
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		progressBytes := 0
		network.serverOptions.OnProgress = func(byteCount int) { progressBytes += byteCount }
		link, reader := openStripedLink(t, network)
		bulk := buildMessage(1, 8<<20)
		require.NoError(t, link.SendBulk(bulk))
		require.Equal(t, siteRoundTrip/2, transferMessages(t, link, reader, 50, 100, 10*time.Millisecond))
		require.True(t, bytes.Equal(bulk, (<-reader.arrivals).message))
		require.InEpsilon(t, len(bulk), progressBytes, 0.01)
		require.Less(t, link.GetStatistics().SentParityBytes, uint64(10_000))

		transferMessages(t, link, reader, 1, len(bulk), 0)
		require.InEpsilon(t, 2*len(bulk), progressBytes, 0.01)
		require.Less(t, link.GetStatistics().SentParityBytes, uint64(len(bulk)/50))
	})
}

func TestFailedConnectionClosesTheLink(t *testing.T) {
	for _, connectionIndex := range []int{0, 3} {
		runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
			link, reader := openStripedLink(t, network)
			abortTime := time.Now()
			network.listConnections()[connectionIndex].abort()
			_, err := reader.waitForEnd()
			require.Error(t, err)
			require.Zero(t, time.Since(abortTime))
			time.Sleep(siteRoundTrip)
			require.Error(t, link.Send(buildMessage(0, 4)))
			for id := range network.registry.links.Range {
				t.Errorf("link %x is still registered", id)
			}
		})
	}
}

func TestSilentStripesCloseTheLink(t *testing.T) {
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		link, reader := openStripedLink(t, network)
		for _, connection := range network.listConnections()[1:] {
			connection.stallFor(time.Hour)
		}
		sendTime := time.Now()
		require.NoError(t, link.Send(buildMessage(0, 4)))
		messageCount, err := reader.waitForEnd()
		require.Zero(t, messageCount)
		require.ErrorIs(t, err, ErrStalled)
		require.Less(t, time.Since(sendTime), missingSegmentTimeout+time.Second)
	})
}

func TestRefusedDialsLeaveTheLinkUsable(t *testing.T) {
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		dialed, accepted := network.openLink(t)
		network.refusesDials.Store(true)
		startReader(dialed)
		reader := startReader(accepted)
		transferMessages(t, dialed, reader, 100, 100, 100*time.Millisecond)
		require.Zero(t, dialed.GetStatistics())
		network.refusesDials.Store(false)
		transferMessages(t, dialed, reader, 100, 100, 100*time.Millisecond)
		require.Equal(t, minStripeCount, dialed.GetStatistics().StripeCount)
	})
}

func TestReceiverThatDoesNotReadCausesBackpressure(t *testing.T) {
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		dialed, accepted := network.openLink(t)
		reader := startReader(dialed)
		time.AfterFunc(stripingDelay, func() { _ = dialed.Send(buildMessage(0, 4)) })
		_, err := accepted.ReadFrame()
		require.NoError(t, err)
		network.refusesDials.Store(true)
		for err == nil {
			err = dialed.Send(buildMessage(0, 1<<20))
			time.Sleep(50 * time.Millisecond)
		}
		require.ErrorIs(t, err, transport.ErrQueueFull)
		dialed.WaitForSpace(0)
		_, err = reader.waitForEnd()
		require.Error(t, err)
		require.Less(t, dialed.GetStatistics().SentDataBytes, uint64(10<<20), "the window and the network's buffers")
	})
}

func TestJoinNeedsAProofForItsOwnConnection(t *testing.T) {
	runOnSimulatedNetwork(t, 0, func(t *testing.T, network *simulatedNetwork) {
		base, accepted := network.dialBase(t)
		requestJoin := func(buildRequest func(*transport.Conn) []byte) error {
			conn, err := network.dialTLS(t.Context(), linkOptions)
			require.NoError(t, err)
			t.Cleanup(conn.Close)
			require.NoError(t, conn.Send(transport.Encoded(buildRequest(conn))))
			if _, err := conn.ReadFrame(); err != nil {
				return <-network.joinErrors
			}
			return nil
		}
		require.ErrorIs(t, requestJoin(joinSecret(base.GetExporterValue()).buildRequest), ErrUnknownLink)
		var earlierRequest []byte
		require.NoError(t, requestJoin(func(conn *transport.Conn) []byte {
			earlierRequest = accepted.secret.buildRequest(conn)
			return earlierRequest
		}))
		require.ErrorContains(t, requestJoin(func(*transport.Conn) []byte { return earlierRequest }), "proof is invalid")
		for range MaxStripeCount - 1 {
			require.NoError(t, requestJoin(accepted.secret.buildRequest))
		}
		require.ErrorContains(t, requestJoin(accepted.secret.buildRequest), "has 64 stripes")
	})
}

func TestInvalidControlFrameClosesTheLink(t *testing.T) {
	for _, frames := range [][][]byte{{{0}}, {{controlProbe}}, {{controlFeedback, 1}}, {{controlStreamStart}, {controlStreamStart}}} {
		runOnSimulatedNetwork(t, 0, func(t *testing.T, network *simulatedNetwork) {
			base, accepted := network.dialBase(t)
			for _, frame := range frames {
				require.NoError(t, base.SendControl(frame))
			}
			_, err := accepted.ReadFrame()
			require.ErrorIs(t, err, transport.ErrInvalidFrame)
		})
	}
}

func TestSetMaxFrameBytesAppliesToStripesAndBulk(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
			dialed, accepted := network.openLink(t)
			accepted.SetMaxFrameBytes(100)
			startReader(dialed)
			reader := startReader(accepted)
			time.Sleep(stripingDelay)
			transferMessages(t, dialed, reader, 1, 100, 0)
			if isBulk {
				require.NoError(t, dialed.SendBulk(buildMessage(0, 104)))
			} else {
				require.NoError(t, dialed.Send(buildMessage(0, 104)))
			}
			_, err := reader.waitForEnd()
			require.ErrorIs(t, err, transport.ErrInvalidFrame)
		})
	}
}

func TestBulkMessageDoesNotOvertakeEarlierMessage(t *testing.T) {
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		link, reader := openStripedLink(t, network)
		for _, connection := range network.listConnections()[1:] {
			connection.stallFor(time.Second)
		}
		require.NoError(t, link.Queue(transport.Encoded("earlier")))
		require.NoError(t, link.SendBulk([]byte("bulk")))
		require.Equal(t, "earlier", string((<-reader.arrivals).message))
		require.Equal(t, "bulk", string((<-reader.arrivals).message))
	})
}
