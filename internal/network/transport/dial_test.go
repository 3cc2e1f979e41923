package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentAddressDelaysTheNextOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected, _ := net.Pipe()
		errRefused, errHandshake := errors.New("refused"), errors.New("handshake")
		dial := func(ctx context.Context, address string, onConnected func()) (net.Conn, error) {
			switch address {
			case "closed":
				return nil, errRefused
			case "no backend":
				onConnected()
				return nil, errHandshake
			case "slow backend":
				onConnected()
				time.Sleep(5 * nextHandshakeDelay)
			case "silent backend":
				onConnected()
				fallthrough
			case "silent":
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return expected, nil
		}
		for expectedDuration, addresses := range map[time.Duration][]string{
			nextAddressDelay: {"silent", "closed", "open"}, 0: {"no backend", "open"},
			nextHandshakeDelay: {"silent backend", "open"}, 5 * nextHandshakeDelay: {"slow backend", "silent backend"},
		} {
			start := time.Now()
			conn, err := dialAnyAddress(t.Context(), addresses, dial, nil)
			require.NoError(t, err)
			require.Same(t, expected, conn)
			require.Equal(t, expectedDuration, time.Since(start))
		}
		_, err := dialAnyAddress(t.Context(), []string{"closed", "closed"}, dial, nil)
		require.ErrorIs(t, err, errRefused)
		_, err = dialAnyAddress(t.Context(), []string{"closed", "no backend"}, dial, nil)
		require.ErrorIs(t, err, errHandshake)
		closedCount := 0
		_, err = dialAnyAddress(t.Context(), []string{"slow backend", "open"}, dial, func(net.Conn) { closedCount++ })
		require.NoError(t, err)
		require.Equal(t, 1, closedCount)
	})
}

func TestDialSendsServerName(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	serverNames := make(chan string, 1)
	go func() {
		defer close(serverNames)
		if tcp, err := listener.Accept(); err == nil {
			defer tcp.Close()
			_ = tls.Server(tcp, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				serverNames <- hello.ServerName
				return nil, net.ErrClosed
			}}).Handshake()
		}
	}()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	_, err = Dial(t.Context(), "localhost:"+port, NewClientConfig(PeerProtocol, nil, 0), Options{})
	require.ErrorContains(t, err, "TLS handshake")
	require.Equal(t, "localhost", <-serverNames)
}

func TestSlowLookupServesLaterDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration = 5 * time.Second
		answers := []nameLookup{
			{addresses: []string{"first"}}, {addresses: []string{"second"}},
			{err: &net.DNSError{IsTimeout: true}}, {err: &net.DNSError{IsNotFound: true}},
		}
		cache := &nameCache{lookups: map[string]*nameLookup{}, lookUpHost: func(context.Context, string) ([]string, error) {
			time.Sleep(lookupDuration)
			answer := answers[0]
			answers = answers[1:]
			return answer.addresses, answer.err
		}}
		resolveName := func() []string {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			addresses, err := cache.resolveName(ctx, "replica.example")
			require.Equal(t, addresses == nil, err != nil)
			return addresses
		}
		var previous []string
		for _, expected := range [][]string{{"first"}, {"second"}, {"second"}, nil} {
			endTime := time.Now().Add(lookupDuration + time.Millisecond)
			require.Equal(t, previous, resolveName(), "during the lookup")
			time.Sleep(time.Until(endTime))
			for range 100 { // A further lookup would take the next answer.
				require.Equal(t, expected, resolveName())
			}
			time.Sleep(lookupInterval)
			previous = expected
		}
	})
}
