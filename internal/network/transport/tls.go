// Package transport provides the connections between clients, replicas and issuers: TLS 1.3 that
// is authenticated by the member list, length-prefixed frames, and bounded send queues.
//
// Sending never blocks, so one slow receiver delays nobody else, and an idle connection needs no
// goroutine other than its reader.
package transport

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Protocol is a kind of connection. Its ALPN name is its value, a slash and the wire version.
type Protocol string

// Protocols.
const (
	ClientProtocol Protocol = "heptad-client"
	PeerProtocol   Protocol = "heptad-peer"
	IssuerProtocol Protocol = "heptad-issuer"
	// GatewayProtocol joins a host with a gateway, and LinkProtocol a gateway with a replica.
	GatewayProtocol Protocol = "heptad-gateway"
	LinkProtocol    Protocol = "heptad-link"
)

// AnyMember lets NewClientConfig accept the server of any company.
const AnyMember = -1

const (
	exporterValueSize = 32
	// noProtocolAlert is no_application_protocol of RFC 7301.
	noProtocolAlert tls.AlertError = 120
)

// Errors of a handshake.
var (
	ErrWrongProtocol = errors.New("the other end does not speak this protocol version")
	ErrWrongMember   = errors.New("the server's certificate belongs to another member")
)

// NewCertificate returns the TLS form of a private key and its chain.
func NewCertificate(privateKey crypto.Signer, chain *wire.CertificateChain) *tls.Certificate {
	return &tls.Certificate{Certificate: chain.GetCertificates(), PrivateKey: privateKey}
}

// NewServerConfig returns the TLS configuration of a listener. getCertificate is called for each
// handshake, so a renewed certificate takes effect at once. Clients prove who they are in band.
// The listener also speaks others, and Conn.GetProtocol tells them apart.
func NewServerConfig(protocol Protocol, getCertificate func() *tls.Certificate, others ...Protocol) *tls.Config {
	return protocol.getVersions().newServerConfig(append([]Protocol{protocol}, others...), getCertificate)
}

func (r versionRange) newServerConfig(protocols []Protocol, getCertificate func() *tls.Certificate) *tls.Config {
	config := newConfig(nil)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if accepted, isLimited := hello.Conn.(*socket); isLimited {
			if err := accepted.reader.(*limitedHandshake).waitForAdmission(hello); err != nil {
				return nil, err
			}
		}
		name, err := r.selectName(protocols, hello.SupportedProtos)
		selected := newConfig(nil)
		if name != "" {
			selected.NextProtos = []string{name}
		}
		selected.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil }
		// The handshake fails only after the dialer has received name, which gives it the cause. A TLS alert would not.
		selected.VerifyConnection = func(tls.ConnectionState) error { return err }
		return selected, nil
	}
	return config
}

// NewClientConfig returns the TLS configuration for dialing one member. The server's certificate
// must chain to that member's root and have the role that serves protocol. Host names are ignored.
func NewClientConfig(protocol Protocol, chains membership.ChainVerifier, member int) *tls.Config {
	return protocol.getVersions().newClientConfig(protocol, chains, member)
}

func (r versionRange) newClientConfig(protocol Protocol, chains membership.ChainVerifier, member int) *tls.Config {
	roles := []pki.Role{pki.RoleReplicaChannel}
	switch protocol {
	case IssuerProtocol:
		roles[0] = pki.RoleIssuer
	case GatewayProtocol:
		roles = append(roles, pki.RoleGateway)
	default:
	}
	config := newConfig(r.buildOffer(protocol))
	config.InsecureSkipVerify = true // VerifyConnection replaces the check of host names and system roots.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := r.checkSelection(protocol, state.NegotiatedProtocol); err != nil {
			return err
		}
		chain := &wire.CertificateChain{}
		for _, certificate := range state.PeerCertificates {
			chain.Certificates = append(chain.Certificates, certificate.Raw)
		}
		identity, err := chains.VerifyChain(chain, time.Now(), roles...)
		if err != nil {
			return err
		}
		if identity.Member != member && member != AnyMember {
			return fmt.Errorf("%w: id=%s member=%d, expected %d", ErrWrongMember, identity.ID, identity.Member, member)
		}
		return nil
	}
	return config
}

func newConfig(names []string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  names,
		SessionTicketsDisabled:      true, // Resumption would outlive certificates.
		DynamicRecordSizingDisabled: true,
	}
}

// Dial connects to address and completes the handshake. ctx bounds both, and nothing afterwards.
// The callbacks of config and options.OnQueued must be safe for concurrent use.
func Dial(ctx context.Context, address string, config *tls.Config, options Options) (*Conn, error) {
	handshake := func(ctx context.Context, tcp net.Conn, config *tls.Config) (*Conn, error) {
		return Connect(ctx, tcp, config, options)
	}
	return DialProtocol(ctx, address, config, 0, handshake)
}

// Connect completes the client's side of the handshake on tcp, and closes tcp if that fails.
func Connect(ctx context.Context, tcp net.Conn, config *tls.Config, options Options) (*Conn, error) {
	conn := &Conn{socket: socket{Conn: tcp, reader: &queueNoticeReader{tcp: tcp, onQueued: options.OnQueued}}}
	conn.tls = tls.Client(&conn.socket, config)
	return conn.completeHandshake(ctx, options)
}

// Accept completes the server's side of the handshake on tcp, and closes tcp if that fails. config must come from
// NewServerConfig, which applies limiter.
func Accept(ctx context.Context, tcp net.Conn, config *tls.Config, limiter HandshakeLimiter, options Options) (*Conn, error) {
	handshake := &limitedHandshake{ctx: ctx, tcp: tcp, limiter: limiter, options: options}
	defer handshake.releaseSlot()
	conn := &Conn{socket: socket{Conn: tcp, reader: handshake}}
	conn.tls = tls.Server(&conn.socket, config)
	return conn.completeHandshake(ctx, options)
}

func (c *Conn) completeHandshake(ctx context.Context, options Options) (*Conn, error) {
	err := c.tls.HandshakeContext(ctx)
	if err == nil {
		// The label differs by protocol, so a proof for one kind of connection is useless on another.
		c.exporterValue, err = c.ExportSecret("EXPORTER-" + c.tls.ConnectionState().NegotiatedProtocol)
	}
	// crypto/tls exports no type for a received alert.
	if remote, isRemote := errors.AsType[*net.OpError](err); isRemote && remote.Err.Error() == noProtocolAlert.Error() {
		err = fmt.Errorf("%w: %w", ErrWrongProtocol, err)
	}
	if err != nil {
		_ = c.socket.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", c.socket.RemoteAddr(), err)
	}
	c.start(options)
	return c, nil
}
