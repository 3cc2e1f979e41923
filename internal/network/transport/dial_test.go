package transport

import (
	"context"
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
		errRefused := errors.New("refused")
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "silent":
				<-ctx.Done()
				return nil, ctx.Err()
			case "closed":
				return nil, errRefused
			}
			return expected, nil
		}
		start := time.Now()
		conn, err := dialAnyAddress(t.Context(), []string{"silent", "closed", "open"}, dial)
		require.NoError(t, err)
		require.Same(t, expected, conn)
		require.Equal(t, nextAddressDelay, time.Since(start))
		_, err = dialAnyAddress(t.Context(), []string{"closed", "closed"}, dial)
		require.ErrorIs(t, err, errRefused)
	})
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
