// Package gatewaynet runs the TLS handshakes of a host: with its gateway, and through that with each member.
package gatewaynet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// maxBatchBytes bounds a message on a new connection.
const maxBatchBytes = 81 << 10

// HostOptions are the limits of a host's connection at the gateway.
var HostOptions = transport.Options{
	MaxFrameBytes:  maxBatchBytes,
	MaxQueuedBytes: 32 << 20,
	MaxBulkBytes:   2 * maxBatchBytes,
}

// ConnectHost completes a host's handshake with a gateway on tcp. The gateway may queue a new host, that is one
// without a session, so timeout counts from its last queue notice.
func ConnectHost(
	ctx context.Context,
	tcp net.Conn,
	config *tls.Config,
	isNewHost bool,
	timeout time.Duration,
) (*transport.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer, options := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) }), HostOptions
	defer timer.Stop()
	if isNewHost {
		transport.MarkNewSession(config)
		options.OnQueued = func() { timer.Reset(timeout) }
	}
	conn, err := transport.Connect(ctx, tcp, config, options)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, context.DeadlineExceeded) {
		return nil, fmt.Errorf("TLS handshake with %s: %w", tcp.RemoteAddr(), cause)
	}
	return conn, err
}
