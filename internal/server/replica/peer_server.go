package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	maxUnboundPeerConnections = 4 * wire.MaxMemberCount
	peerBindingTimeout        = 3 * time.Second
	// maxUnauthenticatedFrameBytes holds a binding or a session, with the longest chains.
	maxUnauthenticatedFrameBytes = 64 << 10
	// maxUndecodedLogResponses bounds the catch-up data of one member that waits for verification.
	maxUndecodedLogResponses = 2

	// malformedRule counts messages that cannot be decoded, beside the rules of docs/internals/protocol.md.
	malformedRule = "malformed"
)

// peerServer receives what the other members send.
type peerServer struct {
	*replica
	tlsConfig *tls.Config
	limiter   transport.HandshakeLimiter
	registry  stripe.Registry
}

// computeUnboundPeerLimit leaves most descriptors that client connections cannot take to the disk and the bound peers.
func computeUnboundPeerLimit(fileLimit int) int {
	return max(1, min(maxUnboundPeerConnections, fileLimit/8))
}

func (r *replica) servePeers(ctx context.Context, listener net.Listener) {
	server := &peerServer{
		replica:   r,
		tlsConfig: transport.NewServerConfig(transport.PeerProtocol, r.getCertificate),
		limiter:   transport.NewHandshakeLimiter(getCoreCount() / 2),
	}
	connections := &acceptor.Acceptor{Listener: listener, MaxUnauthenticated: computeUnboundPeerLimit(r.fileLimit), Timeout: peerBindingTimeout, LogWarning: r.monitor.logWarning}
	connections.Run(ctx, server.serveConnection)
}

func (s *peerServer) serveConnection(ctx context.Context, accepted *acceptor.Conn) {
	progress := &progressReporter{inbox: s.inbox}
	conn, err := transport.Accept(accepted.HandshakeContext, accepted.TCP, s.tlsConfig, s.limiter, transport.Options{
		OnProgress:        progress.recordBytes,
		MaxFrameBytes:     maxUnauthenticatedFrameBytes,
		MaxBulkBytes:      maxPeerBulkBytes,
		IdleTimeout:       peerIdleTimeout,
		KeepaliveInterval: peerKeepaliveInterval,
	})
	if err != nil {
		s.monitor.recordFailedHandshake(err)
		return
	}
	defer conn.Close()
	s.monitor.handshakeCount.Add(1)
	frame, err := conn.ReadFrame()
	if err != nil {
		return
	}
	if stripe.IsJoinRequest(frame) {
		if err := s.registry.ServeStripe(conn, frame, accepted.EndAuthentication); err != nil && !errors.Is(err, stripe.ErrUnknownLink) {
			s.monitor.recordRejection("K3", conn.GetRemoteAddress().String(), err)
		}
		return
	}
	binding, err := s.verifyFirstMessage(conn, frame)
	if err != nil {
		s.monitor.recordRejection("K3", conn.GetRemoteAddress().String(), err)
		return
	}
	accepted.EndAuthentication()
	conn.SetMaxFrameBytes(wire.MaxPeerMessageBytes)
	link := s.registry.UpgradeAccepted(conn)
	defer context.AfterFunc(ctx, link.Close)()
	source := &peerSource{member: binding.Member, closeConnection: link.Close}
	s.inbox.replaceSource(source, node.PeerBound{Member: binding.Member, Binding: binding, IsNewConnection: true})
	s.links.links[binding.Member].isReachable.signal()
	progress.source = source
	s.receiveMessages(link, source, progress)
}

func (s *peerServer) verifyFirstMessage(conn *transport.Conn, frame []byte) (*membership.Binding, error) {
	message, err := wire.DecodePeerMessage(frame)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", membership.ErrInvalidBinding, err)
	}
	return s.verifyBinding(conn.GetExporterValue(), message.GetBinding())
}

func (s *peerServer) verifyBinding(exporterValue []byte, message *wire.Binding) (*membership.Binding, error) {
	binding, err := s.members.Load().VerifyBinding(s.genesis.ClusterID, exporterValue, message, time.Now())
	if err == nil && binding.Member == s.self {
		return nil, fmt.Errorf("%w: it names this replica's own member", membership.ErrInvalidBinding)
	}
	return binding, err
}

// receiveMessages runs until the connection ends. A bad message is counted and skipped.
func (s *peerServer) receiveMessages(conn *stripe.Link, source *peerSource, progress *progressReporter) {
	// Verifying a LogResponse takes long, and the member's votes must not wait for it.
	logResponses := make(chan *wire.PeerMessage, maxUndecodedLogResponses)
	var decoder sync.WaitGroup
	defer decoder.Wait()
	defer close(logResponses)
	defer s.inbox.removeSource(source)
	decoder.Go(func() {
		for message := range logResponses {
			s.deliverMessage(source, message, message.SizeVT())
		}
	})

	name := s.members.getName(source.member)
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			return
		}
		progress.recordMessage(len(frame))
		message, err := wire.DecodePeerMessage(frame)
		if err != nil {
			s.monitor.recordRejection(malformedRule, name, err)
			continue
		}
		switch body := message.Body.(type) {
		case *wire.PeerMessage_Binding:
			s.deliverBinding(conn, source, body.Binding)
		case *wire.PeerMessage_LogResponse:
			logResponses <- message
		case *wire.PeerMessage_Proposal:
			progress.reportDuring(len(frame), func() { s.deliverMessage(source, message, len(frame)) })
		default:
			s.deliverMessage(source, message, len(frame))
		}
	}
}

// deliverBinding leaves the previous binding in force if the new one is invalid.
func (s *peerServer) deliverBinding(conn *stripe.Link, source *peerSource, message *wire.Binding) {
	binding, err := s.verifyBinding(conn.GetExporterValue(), message)
	if err == nil && binding.Member != source.member {
		err = fmt.Errorf("%w: member=%d on the connection of member=%d", membership.ErrInvalidBinding, binding.Member, source.member)
	}
	if err != nil {
		s.monitor.recordRejection("K3", s.members.getName(source.member), err)
	} else if !s.inbox.pushPeerEvent(source, node.PeerBound{Member: source.member, Binding: binding}, 0) {
		conn.Close()
	}
}

func (s *peerServer) deliverMessage(source *peerSource, message *wire.PeerMessage, size int) {
	startTime := time.Now()
	event, err := s.node.DecodeMessage(source.member, message)
	event.SetVerificationTime(time.Since(startTime))
	if err != nil {
		s.monitor.recordRejection(malformedRule, s.members.getName(source.member), err)
	} else if !s.inbox.pushPeerEvent(source, event, size) {
		source.closeConnection()
	}
}
