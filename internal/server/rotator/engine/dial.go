package engine

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// bufferedConn is a connection whose first bytes may have been read ahead.
type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

type dialResult struct{ conn net.Conn }

func (r dialResult) Close() { _ = r.conn.Close() }

// dialServer connects to the first IP address of address at which awaitAnswer succeeds, because a proxy without
// a backend accepts TCP connections too. It uses TLS unless settings is nil.
func dialServer(
	ctx context.Context, address string, settings *tls.Config, awaitAnswer func(bufferedConn) error,
) (net.Conn, error) {
	handshake := func(ctx context.Context, tcp net.Conn, named *tls.Config) (dialResult, error) {
		stop := context.AfterFunc(ctx, func() { _ = tcp.Close() })
		conn := bufferedConn{Conn: tcp}
		if settings != nil {
			conn.Conn = tls.Client(tcp, named)
		}
		conn.reader = bufio.NewReader(conn.Conn)
		err := awaitAnswer(conn)
		if !stop() {
			err = ctx.Err()
		}
		if err != nil {
			_ = tcp.Close()
			return dialResult{}, fmt.Errorf("wait for the answer of %s: %w", tcp.RemoteAddr(), err)
		}
		return dialResult{conn}, nil
	}
	result, err := transport.DialProtocol(ctx, address, cmp.Or(settings, &tls.Config{}), 0, handshake)
	return result.conn, err
}

// dialMySQL waits for the server's greeting, which it leaves to the driver.
func dialMySQL(ctx context.Context, _, address string) (net.Conn, error) {
	return dialServer(ctx, address, nil, func(conn bufferedConn) error {
		_, err := conn.reader.Peek(1)
		return err
	})
}

// pingRedis accepts any reply, also NOAUTH, except those after which the server closes the connection.
func pingRedis(conn bufferedConn) error {
	if _, err := conn.Write([]byte("*1\r\n$4\r\nPING\r\n")); err != nil {
		return err
	}
	line, err := conn.reader.ReadSlice('\n')
	if reply := string(line); strings.HasPrefix(reply, "-DENIED") || strings.HasPrefix(reply, "-ERR max number") {
		return fmt.Errorf("the Redis server refuses the connection: %.200q", reply)
	}
	return err
}
