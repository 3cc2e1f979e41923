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
	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/terminator"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxLinksPerCompany bounds a company's gateways, its replica's embedded one included.
	maxLinksPerCompany = 32
	// A link's reader runs jobs itself for maxInlineDuration, which saves a hand-off each. A longer backlog, and nearly all of a
	// saturated replica's, must wait in the scheduler, which is fair.
	maxInlineDuration       = workerFlushInterval
	saturatedInlineDuration = maxInlineDuration / 10
	// A batch that is read within maxPipelineGap of the previous one's return was already buffered.
	maxPipelineGap = 20 * time.Microsecond
)

// linkServer serves the links of gateways, and the channels on them (G2, G3). It implements terminator.Driver.
type linkServer struct {
	*replica
	ctx        context.Context
	tlsConfig  *tls.Config
	limiter    transport.HandshakeLimiter
	terminator *terminator.Terminator
	stripes    stripe.Registry
	linkCounts [wire.MaxMemberCount]atomic.Int32
	handshakes sync.WaitGroup
	// resumed holds the channels whose connections are no longer blocked.
	resumed *workQueue[*terminator.Channel]
}

func (r *replica) newLinkServer(ctx context.Context, limiter transport.HandshakeLimiter) *linkServer {
	server := &linkServer{
		replica: r, ctx: ctx, tlsConfig: transport.NewServerConfig(transport.ClientProtocol, r.getCertificate), limiter: limiter,
		resumed: newWorkQueue[*terminator.Channel](),
	}
	server.terminator = terminator.New(server, &r.monitor.channelCounters)
	return server
}

// run drives the terminator until the server's context ends.
func (s *linkServer) run() {
	ticker := time.NewTicker(terminator.TickInterval)
	defer ticker.Stop()
	var resumer sync.WaitGroup
	defer resumer.Wait()
	resumer.Go(s.resumeChannels)
	for effects := (&frontend.Effects{IsBusy: true}); ; effects.Flush(nil) {
		select {
		case <-ticker.C:
			effects.Now = time.Now()
			s.terminator.HandleTick(effects)
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *linkServer) resumeChannels() {
	effects := &frontend.Effects{IsBusy: true}
	for s.ctx.Err() == nil {
		for _, resumed := range s.resumed.takeAll(s.ctx) {
			effects.Now = time.Now()
			resumed.DeliverMessages(effects)
		}
		effects.Flush(nil)
	}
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
	link := gatewaynet.AcceptLink(conn, &s.stripes, err)
	if link == nil {
		s.monitor.recordRejection("G2", conn.GetRemoteAddress().String(), err)
		return
	}
	onAuthenticated()
	var supervisor sync.WaitGroup
	defer supervisor.Wait()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	supervisor.Go(func() { s.superviseLink(ctx, link, identity, request.MemberListVersion) })
	s.receivePackets(link, identity.Member)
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

// superviseLink sends the steps of the member list that follow version (R7), and closes the link once the gateway is not admitted.
func (s *linkServer) superviseLink(ctx context.Context, link channel.Sink, identity *membership.Identity, version uint64) {
	defer link.Close()
	for isRunning := true; isRunning; isRunning = retry.SleepFor(ctx, frontend.TickInterval) {
		for steps := s.node.GetServingState().MemberListSteps; version < uint64(len(steps)); version++ {
			link.QueuePacket(channel.Packet{Kind: channel.MemberListPacket, Body: wire.Encode(steps[version])})
			link.Flush()
		}
		if s.checkGateway(identity) != nil {
			return
		}
	}
}

func (s *linkServer) receivePackets(conn *gatewaynet.PacketConn, company int) {
	link, effects := s.terminator.AddLink(conn, company), &frontend.Effects{}
	// The reader has had a backlog from busyTime to returnTime.
	var busyTime, returnTime time.Time
	_ = conn.ReceiveBatches(func(batch []channel.Packet) error { // The gateway reports the cause of the end.
		inlineDuration := maxInlineDuration
		if effects.Now = time.Now(); s.driver.isSaturated(effects.Now) {
			inlineDuration = saturatedInlineDuration
		}
		if effects.Now.Sub(returnTime) > maxPipelineGap {
			busyTime = effects.Now
		}
		for index, packet := range batch {
			if index > 0 {
				effects.Now = time.Now()
			}
			effects.IsBusy = effects.Now.Sub(busyTime) > inlineDuration
			link.HandlePacket(packet, effects)
		}
		effects.Flush(nil)
		returnTime = time.Now()
		return nil
	})
	effects.Now = time.Now()
	link.Close(effects)
	effects.Flush(nil)
}

func (s *linkServer) StartHandshake(route *terminator.Route) channel.Pipe {
	// The limiter takes turns among addresses, and here the companies must take turns.
	source := &net.TCPAddr{IP: net.IPv4(0, 0, 0, byte(route.Link.Company))}
	pipe := gatewaynet.NewPipe(s.ctx, terminator.SessionTimeout, source, route.SendHandshake)
	s.handshakes.Go(func() {
		defer pipe.Abort()
		var exporter channel.Exporter
		if conn, err := transport.Accept(pipe.Context, pipe, s.tlsConfig, s.limiter, transport.Options{}); err != nil {
			s.monitor.recordFailedHandshake(err)
		} else {
			exporter = conn.GetExporterValue()
			s.monitor.handshakeCount.Add(1)
		}
		effects := &frontend.Effects{Now: time.Now()}
		route.EndHandshake(exporter, effects)
		effects.Flush(nil)
	})
	return pipe
}

func (s *linkServer) AcceptChannel(accepted *terminator.Channel, exporter channel.Exporter) terminator.Connection {
	client := &clientConn{replica: s.replica, server: s, channel: accepted}
	client.Connection = s.frontend.Accept(accepted, exporter, client)
	return client.Connection
}
