package proxy

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	issuerTimeout    = 10 * time.Second
	handshakeTimeout = 5 * time.Second
	forgedLifetime   = 24 * time.Hour
	latestEpoch      = math.MaxUint64
)

// identity holds the keys with which the proxy binds a channel as one member. A Byzantine member's
// are certified by its issuer, and a correct member's by a forged root with the same trust domain.
type identity struct {
	channel, signing *certifiedKey
}

func (f *activeFault) acquireIdentities(byzantineMembers []int) error {
	if f.keys == nil {
		return fmt.Errorf("mode %q requires Config.CopiesKeys", f.Mode)
	}
	f.keys.copyKeys()
	f.byzantineMembers = byzantineMembers
	for member, entry := range f.genesis.Epoch.Members {
		var acquired identity
		var err error
		if f.isByzantine(member) {
			acquired, err = f.enrollIdentity(f.keys.replicas[member])
		} else {
			acquired, err = forgeIdentity(entry.TrustDomain)
		}
		if err != nil {
			return fmt.Errorf("create the identity of %s: %w", entry.Name, err)
		}
		f.identities = append(f.identities, acquired)
	}
	f.createTwins()
	return nil
}

func (f *activeFault) enrollIdentity(replica *config.Replica) (identity, error) {
	enrollment, err := config.LoadCredential(replica.EnrollmentCredentialFile)
	if err != nil {
		return identity{}, err
	}
	issuer := issuerapi.NewCaller(issuerapi.Config{Address: replica.IssuerAddress.String(), ClusterID: f.genesis.ClusterID, Members: f.genesis.Epoch.MemberList, Company: replica.Company})
	defer issuer.Close()
	ctx, cancel := context.WithTimeout(f.ctx, issuerTimeout)
	defer cancel()
	return buildIdentity(func(role pki.Role, signer signature.Signer) (*wire.CertificateChain, error) {
		certified, err := issuer.CertifyReplicaKey(ctx, enrollment, role, signer)
		return certified.Chain, err
	})
}

func forgeIdentity(trustDomain string) (identity, error) {
	validity := pki.NewValidity(time.Now(), forgedLifetime, time.Minute)
	root, err := pki.NewRoot(trustDomain, signature.GenerateKey(rand.Reader), validity)
	if err != nil {
		return identity{}, err
	}
	issuer, err := root.IssueAuthority(signature.GenerateKey(rand.Reader), validity)
	if err != nil {
		return identity{}, err
	}
	return buildIdentity(func(role pki.Role, signer signature.Signer) (*wire.CertificateChain, error) {
		return issuer.Issue(role, "", signer.GetPublicKey(), validity)
	})
}

func buildIdentity(certifyKey func(pki.Role, signature.Signer) (*wire.CertificateChain, error)) (identity, error) {
	channel, signing := newCertifiedKey(signature.GenerateKey(rand.Reader), nil), newCertifiedKey(signature.GenerateKey(rand.Reader), nil)
	var channelErr, signingErr error
	channel.Chain, channelErr = certifyKey(pki.RoleReplicaChannel, channel.Signer)
	signing.Chain, signingErr = certifyKey(pki.RoleReplicaSigning, signing.Signer)
	return identity{channel: channel, signing: signing}, errors.Join(channelErr, signingErr)
}

// findBestKey returns the key that is most likely to pass for a member's in an epoch: the active
// one if the fault model allows it, or else a retired one, or else one that was never in the log.
func (f *activeFault) findBestKey(member int, epochNumber uint64) (key *certifiedKey, isActive bool) {
	if key := f.keys.findActiveKey(member, epochNumber, f.isByzantine(member)); key != nil {
		return key, true
	}
	return f.findInactiveKey(member, epochNumber), false
}

func (f *activeFault) findInactiveKey(member int, epochNumber uint64) *certifiedKey {
	if key := f.keys.findRetiredKey(member, epochNumber); key != nil {
		return key
	}
	return f.identities[member].signing
}

func (f *activeFault) signBinding(conn interface{ GetExporterValue() []byte }, channel, signing *certifiedKey) *wire.Binding {
	return membership.SignBinding(f.genesis.ClusterID, conn.GetExporterValue(), channel.Credential, signing.Credential)
}

var peerOptions = transport.Options{MaxFrameBytes: wire.MaxPeerMessageBytes, MaxBulkBytes: wire.MaxPeerMessageBytes, KeepaliveInterval: 200 * time.Millisecond}

// acceptLink completes the TLS handshake of a link's source with key.
func (f *activeFault) acceptLink(link Link, tcp net.Conn, key *certifiedKey) (*transport.Conn, error) {
	protocol := transport.PeerProtocol
	if link.IsHost {
		protocol = transport.GatewayProtocol
	}
	ctx, cancel := context.WithTimeout(f.ctx, handshakeTimeout)
	defer cancel()
	tlsConfig := transport.NewServerConfig(protocol, func() *tls.Certificate { return transport.NewCertificate(key.privateKey, key.Chain) })
	return transport.Accept(ctx, tcp, tlsConfig, transport.NewHandshakeLimiter(1), peerOptions)
}

// dialMember connects to a replica at its peer address in the member list.
func (f *activeFault) dialMember(member int) (*transport.Conn, error) {
	members := f.genesis.Epoch.MemberList
	ctx, cancel := context.WithTimeout(f.ctx, handshakeTimeout)
	defer cancel()
	return transport.Dial(ctx, members.Members[member].PeerAddress, transport.NewClientConfig(transport.PeerProtocol, members, member), peerOptions)
}
