package replica

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/responder"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxLinksPerCompany bounds the links of a company's gateways, its replica's embedded one included.
	maxLinksPerCompany = 32
	// gatewayCheckInterval is how soon the link of a gateway that is no longer admitted ends.
	gatewayCheckInterval = 100 * time.Millisecond
)

// linkServer authenticates the links of gateways (G2), and runs the TLS handshakes of the channels on them.
type linkServer struct {
	*replica
	ctx        context.Context
	tlsConfig  *tls.Config
	limiter    transport.HandshakeLimiter
	stripes    stripe.Registry
	linkCounts [wire.MaxMemberCount]atomic.Int32
	handshakes sync.WaitGroup
}

func (r *replica) newLinkServer(ctx context.Context, limiter transport.HandshakeLimiter) *linkServer {
	tlsConfig := transport.NewServerConfig(transport.ClientProtocol, r.getCertificate)
	return &linkServer{replica: r, ctx: ctx, tlsConfig: tlsConfig, limiter: limiter}
}

// serveLink takes a connection with transport.LinkProtocol, and returns when that has ended.
func (s *linkServer) serveLink(conn *transport.Conn, onAuthenticated func()) {
	frame, err := conn.ReadFrame()
	if err != nil {
		return
	}
	if stripe.IsJoinRequest(frame) {
		_ = s.stripes.ServeStripe(conn, frame, onAuthenticated) // A link may end while its stripes are being dialed.
		return
	}
	var request wire.LinkRequest
	var identity *membership.Identity
	if err = wire.DecodeBounded(frame, &request); err == nil {
		identity, err = channel.Exporter(conn.GetExporterValue()).VerifyLink(s.genesis.ClusterID, s.members.Load(), &request, time.Now())
	}
	if err == nil {
		count := &s.linkCounts[identity.Member]
		defer count.Add(-1)
		if err = s.checkGateway(identity); count.Add(1) > maxLinksPerCompany {
			err = fmt.Errorf("the company of %s has %d links, which is the limit", identity.ID, maxLinksPerCompany)
		}
	}
	if err != nil {
		gatewaylink.AnswerRequest(conn, err)
		s.monitor.recordRejection("G2", conn.GetRemoteAddress().String(), err)
		return
	}
	onAuthenticated()
	var supervisor sync.WaitGroup
	defer supervisor.Wait()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	supervisor.Go(func() {
		defer cancel()
		for s.checkGateway(identity) == nil && retry.SleepFor(ctx, gatewayCheckInterval) {
			continue
		}
	})
	s.path.serveLink(ctx, s, conn, identity.Member, request.MemberListVersion)
}

// checkGateway lets an embedded gateway's link outlast its channel certificate, so that a rotation needs no handshake. A link carries no authority.
func (s *linkServer) checkGateway(identity *membership.Identity) error {
	if isRevoked, _ := service.IsRevoked(s.node, identity); isRevoked {
		return fmt.Errorf("%w: id=%s", state.ErrRevoked, identity.ID)
	}
	// A removed replica still tells the hosts of its own gateway the member list (R7).
	if isSelf := identity.Member == s.self && identity.Role != pki.RoleGateway; !isSelf && s.members.Load().IsRemoved(identity.Member) {
		return fmt.Errorf("%w: the company of %s was removed", state.ErrNotAdmitted, identity.ID)
	}
	if identity.Role == pki.RoleGateway {
		return identity.CheckValidity(time.Now())
	}
	return nil
}

// startHandshake runs the server's side of a channel's handshake on a link of company. It calls end once, with nil
// after
// a failure.
func (s *linkServer) startHandshake(company int, send func([]byte), end func(channel.Exporter)) channel.Pipe {
	// The limiter takes turns among addresses, and here the companies must take turns.
	source := &net.TCPAddr{IP: net.IPv4(0, 0, 0, byte(company))}
	pipe := gatewaynet.NewPipe(s.ctx, responder.HandshakeTimeout, source, send)
	s.handshakes.Go(func() {
		defer pipe.Abort()
		conn, err := transport.Accept(pipe.Context, pipe, s.tlsConfig, s.limiter, transport.Options{})
		if err != nil {
			s.monitor.recordFailedHandshake(err)
			end(nil)
			return
		}
		s.monitor.handshakeCount.Add(1)
		end(conn.GetExporterValue())
	})
	return pipe
}
