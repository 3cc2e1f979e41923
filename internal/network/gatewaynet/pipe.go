package gatewaynet

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// maxUnreadHandshakeBytes is several times a handshake with the longest chain.
const maxUnreadHandshakeBytes = 128 << 10

// NewChannelConfig returns the TLS configuration of a host's channel to member. The handshake yields only MAC keys,
// so it omits ML-KEM, which protects recorded ciphertext and would add 2.3 kB.
func NewChannelConfig(chains membership.ChainVerifier, member int) *tls.Config {
	config := transport.NewClientConfig(transport.ClientProtocol, chains, member)
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	return config
}

// Pipe is the net.Conn of a TLS handshake that travels in packets. It implements channel.Pipe.
type Pipe struct {
	// Context ends with the pipe, and replaces the deadlines of a net.Conn.
	Context context.Context
	cancel  context.CancelFunc
	remote  net.Addr
	send    func(sent []byte)

	mutex      sync.Mutex
	unread     []byte
	hasArrived chan struct{}
}

// NewPipe returns a pipe that writes with send, and ends with ctx or after timeout.
func NewPipe(ctx context.Context, timeout time.Duration, remote net.Addr, send func(sent []byte)) *Pipe {
	pipe := &Pipe{remote: remote, send: send, hasArrived: make(chan struct{}, 1)}
	pipe.Context, pipe.cancel = context.WithTimeout(ctx, timeout)
	return pipe
}

// Deliver adds bytes for Read.
func (p *Pipe) Deliver(received []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.unread)+len(received) > maxUnreadHandshakeBytes {
		p.cancel()
		return
	}
	p.unread = append(p.unread, received...)
	select {
	case p.hasArrived <- struct{}{}:
	default:
	}
}

// Abort ends Context.
func (p *Pipe) Abort() { p.cancel() }

func (p *Pipe) Read(buffer []byte) (int, error) {
	for {
		p.mutex.Lock()
		count := copy(buffer, p.unread)
		p.unread = p.unread[count:]
		p.mutex.Unlock()
		if count > 0 || len(buffer) == 0 {
			return count, nil
		}
		select {
		case <-p.hasArrived:
		case <-p.Context.Done():
			return 0, p.Context.Err()
		}
	}
}

func (p *Pipe) Write(sent []byte) (int, error) {
	if err := p.Context.Err(); err != nil {
		return 0, err
	}
	p.send(sent)
	return len(sent), nil
}

// Close is Abort.
func (p *Pipe) Close() error {
	p.cancel()
	return nil
}

// RemoteAddr names the other end, for errors and for the limiter of handshakes.
func (p *Pipe) RemoteAddr() net.Addr { return p.remote }

// LocalAddr returns nil.
func (*Pipe) LocalAddr() net.Addr { return nil }

// SetDeadline does nothing.
func (*Pipe) SetDeadline(time.Time) error { return nil }

// SetReadDeadline does nothing.
func (*Pipe) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline does nothing.
func (*Pipe) SetWriteDeadline(time.Time) error { return nil }
