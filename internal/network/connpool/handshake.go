package connpool

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// connectTimeout is short so that a healed network is noticed before TCP's own backoff ends.
	connectTimeout = 1500 * time.Millisecond
	// handshakeTimeout outlasts a busy replica's queue. But a proxy or NAT can lose a connection after accepting it,
	// so a host without a quorum starts a further handshake at each parallelHandshakeInterval.
	handshakeTimeout          = 10 * time.Second
	parallelHandshakeInterval = 3 * time.Second
	// maxQueuedBytes holds a window of the largest writes, in each of a few lanes.
	maxQueuedBytes = 128 << 20
)

// handshake has either conn or err.
type handshake struct {
	conn      *transport.Conn
	err       error
	startTime time.Time
	roundTrip time.Duration
}

// measureRoundTrip prefers the kernel's figure. The duration of a dial includes the name lookup and the wait for
// a processor, so a busy host would take its network for a wide-area one and multiply its messages.
func measureRoundTrip(tcp net.Conn, dialTime time.Time) time.Duration {
	return cmp.Or(readKernelRoundTrip(tcp.(*net.TCPConn)), time.Since(dialTime))
}

// connectMember returns the first handshake that succeeds, or the failure of the one that it started first.
func (p *Pool) connectMember(dial clientcore.Dial, address string) handshake {
	ctx, cancel := context.WithTimeout(p.lifetime, handshakeTimeout)
	defer cancel()
	results, isOver := make(chan handshake), make(chan struct{})
	defer close(isOver)
	startHandshake := func(isFirst bool) {
		p.goroutines.Go(func() {
			if result := p.runHandshake(ctx, dial, address); result.err == nil || isFirst {
				select {
				case results <- result:
				case <-isOver:
					if result.err == nil {
						result.conn.Close()
					}
				}
			}
		})
	}
	startHandshake(true)
	for {
		select {
		case result := <-results:
			return result
		case <-time.After(parallelHandshakeInterval):
		}
		p.mutex.Lock()
		if !p.host.IsQuorumConnected() {
			startHandshake(false)
		}
		p.mutex.Unlock()
	}
}

func (p *Pool) runHandshake(ctx context.Context, dial clientcore.Dial, address string) handshake {
	startTime := time.Now()
	tcp, err := transport.DialTCP(ctx, address, connectTimeout)
	if err != nil {
		return handshake{err: err}
	}
	roundTrip, config := measureRoundTrip(tcp, startTime), transport.NewClientConfig(transport.ClientProtocol, dial.Chains, dial.Member)
	conn, err := transport.Connect(ctx, tcp, config, transport.Options{
		MaxFrameBytes: wire.MaxReplicaMessageBytes, MaxQueuedBytes: maxQueuedBytes,
		OnProgress: func(int) {
			p.host.HandleProgress(p.lockHost(), dial.Member)
			p.mutex.Unlock()
		},
	})
	return handshake{conn: conn, err: err, startTime: startTime, roundTrip: roundTrip}
}
