package engine

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// Package transport tests that a failed attempt leads to the next address.
func TestDialFailsUnlessTheServerAnswers(t *testing.T) {
	dialRedis := func(ctx context.Context, _, address string) (net.Conn, error) {
		return dialServer(ctx, address, nil, pingRedis)
	}
	for _, test := range []struct {
		dial                                func(context.Context, string, string) (net.Conn, error)
		answer, expectedRest, expectedError string
	}{
		{dialMySQL, "", "", "wait for the answer"},
		{dialMySQL, "greeting", "greeting", ""},
		{dialRedis, "", "", "wait for the answer"},
		{dialRedis, "-NOAUTH\r\nrest", "rest", ""},
		{dialRedis, "-DENIED protected mode\r\n", "", "protected mode"},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() {
			defer listener.Close()
			if conn, err := listener.Accept(); err == nil {
				defer conn.Close()
				_, _ = conn.Write([]byte(test.answer))
				_ = conn.(*net.TCPConn).CloseWrite()
				_, _ = io.Copy(io.Discard, conn)
			}
		}()
		conn, err := test.dial(t.Context(), "tcp", listener.Addr().String())
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
			continue
		}
		require.NoError(t, err)
		rest, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Equal(t, test.expectedRest, string(rest))
		require.NoError(t, conn.Close())
	}
}
