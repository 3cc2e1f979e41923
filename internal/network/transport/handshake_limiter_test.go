package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// readyConn never blocks a read.
type readyConn struct {
	net.Conn
	remote net.Addr
}

func (c readyConn) RemoteAddr() net.Addr { return c.remote }

func (readyConn) Read(buffer []byte) (int, error) { return len(buffer), nil }

// countConcurrentSteps starts stepCount handshake steps in a synctest bubble, and returns how many got a slot at once.
func countConcurrentSteps(t *testing.T, limiter HandshakeLimiter, stepCount int) int {
	ctx, cancel := context.WithCancel(t.Context())
	admitted := make(chan struct{}, stepCount)
	for range stepCount {
		go func() {
			handshake := &limitedHandshake{ctx: ctx, tcp: readyConn{}, limiter: limiter}
			defer handshake.releaseSlot()
			if err := handshake.waitForAdmission(&tls.ClientHelloInfo{}); err == nil {
				admitted <- struct{}{}
			}
			<-ctx.Done()
		}()
	}
	synctest.Wait()
	admittedCount := len(admitted)
	cancel()
	synctest.Wait()
	return admittedCount
}

func TestBurstOfHandshakesEndsAndRefills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coreCount = 2
		limiter := NewHandshakeLimiter(coreCount)
		for range burstHandshakeCount / (2 * burstSlotCount) {
			require.Equal(t, burstSlotCount, countConcurrentSteps(t, limiter, 2*burstSlotCount))
		}
		require.Equal(t, coreCount, countConcurrentSteps(t, limiter, 2*burstSlotCount))
		time.Sleep(time.Second)
		require.Equal(t, burstSlotCount, countConcurrentSteps(t, limiter, burstHandshakesPerSecond))
		require.Equal(t, coreCount, countConcurrentSteps(t, limiter, 2*burstSlotCount))
	})
}

func TestStalledHandshakeDoesNotHoldLimiter(t *testing.T) {
	config := newServerConfig(ClientProtocol, issueChannelKey(0))
	for name, usedStepCount := range map[string]int{"in a burst": 0, "after a burst": burstHandshakeCount} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter := NewHandshakeLimiter(1)
				require.True(t, limiter.burst.AllowN(time.Now(), usedStepCount))
				client, server := net.Pipe()
				defer client.Close()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				stalledErr := make(chan error, 1)
				go func() {
					_, err := Accept(ctx, server, config, limiter, Options{})
					stalledErr <- err
				}()
				go func() { _, _ = io.Copy(io.Discard, client) }()
				_, err := client.Write(append(buildClientHello(t), 0x16))
				require.NoError(t, err)
				synctest.Wait()
				require.Equal(t, 1+burstSlotCount, limiter.slots.CountFreeSlots()+limiter.burstSlots.CountFreeSlots())
				cancel()
				require.ErrorIs(t, <-stalledErr, context.Canceled)
			})
		})
	}
}

func TestCompletedHandshakeDoesNotHoldLimiter(t *testing.T) {
	limiter := NewHandshakeLimiter(1)
	clientTCP, serverTCP := connectTCP(t)
	connectPairOver(t, clientTCP, serverTCP, limiter, Options{}, Options{})
	require.Equal(t, 1+burstSlotCount, limiter.slots.CountFreeSlots()+limiter.burstSlots.CountFreeSlots())
}

func buildClientHello(t *testing.T) []byte {
	client, server := net.Pipe()
	defer server.Close()
	config := NewClientConfig(ClientProtocol, nil, 0)
	go func() { _ = tls.Client(client, config).HandshakeContext(t.Context()) }()
	hello := make([]byte, 16<<10)
	count, err := server.Read(hello)
	require.NoError(t, err)
	return hello[:count]
}

func TestAbandonedHandshakeIsDroppedBeforeKeyExchange(t *testing.T) {
	clientTCP, serverTCP := connectTCP(t)
	_, err := clientTCP.Write(buildClientHello(t))
	require.NoError(t, err)
	require.NoError(t, clientTCP.Close())
	limiter := NewHandshakeLimiter(1)
	limiter.burst.SetBurst(0)
	require.NoError(t, limiter.slots.AcquireFirst(t.Context()))
	go func() {
		for !isClosedByPeer(serverTCP) {
			time.Sleep(time.Millisecond)
		}
		limiter.slots.Release()
	}()
	_, err = Accept(t.Context(), serverTCP, newServerConfig(ClientProtocol, issueChannelKey(0)), limiter, Options{})
	require.ErrorIs(t, err, errHandshakeAbandoned)
}

func TestQueuedClientGetsNoticeAndTicketHolderBypassesQueue(t *testing.T) {
	limiter := NewHandshakeLimiter(1)
	limiter.burst.SetBurst(0)
	require.NoError(t, limiter.slots.AcquireFirst(t.Context()))
	serverOptions := Options{SendsQueueNotice: true, RedeemTicket: func(ticket []byte) bool { return len(ticket) == 5 }}

	handshake := &limitedHandshake{ctx: t.Context(), tcp: readyConn{}, limiter: limiter, options: serverOptions}
	config := &tls.Config{}
	AddTicket(config, []byte("valid"))
	require.NoError(t, handshake.waitForAdmission(&tls.ClientHelloInfo{SupportedProtos: config.NextProtos}))

	clientTCP, serverTCP := connectTCP(t)
	connectPairOver(t, clientTCP, serverTCP, limiter, Options{OnQueued: limiter.slots.Release}, serverOptions)
	require.Equal(t, 1, limiter.slots.CountFreeSlots())
}
