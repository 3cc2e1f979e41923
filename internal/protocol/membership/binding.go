package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const bindingDomain wire.Domain = "binding"

// ErrInvalidBinding reports a binding that does not prove who holds a connection (K3).
var ErrInvalidBinding = errors.New("invalid channel binding")

// Credential is a private key and its certificate chain.
type Credential struct {
	Signer signature.Signer
	Chain  *wire.CertificateChain
}

// NewCredential returns the credential of a key pair.
func NewCredential(pair pki.KeyPair) (Credential, error) {
	signer, err := signature.NewSigner(pair.PrivateKey)
	return Credential{Signer: signer, Chain: pair.Chain}, err
}

// Binding is a verified proof that a member holds one end of a connection.
type Binding struct {
	Member           int
	Channel, Signing *Identity
	// NotAfter is when the first of the two certificates expires.
	NotAfter time.Time
	message  *wire.Binding
}

// SignBinding binds the connection with this TLS exporter value. Exporter labels differ by kind of
// connection, so a binding made for a client is useless on a peer connection.
func SignBinding(clusterID wire.Digest, exporterValue []byte, channel, signing Credential) *wire.Binding {
	return SignRebinding(nil, clusterID, exporterValue, channel, signing)
}

// SignRebinding is SignBinding for a connection that was bound with previous, which may be nil. It reuses the channel
// key's signature if only the signing key has changed.
func SignRebinding(
	previous *wire.Binding, clusterID wire.Digest, exporterValue []byte, channel, signing Credential,
) *wire.Binding {
	message := wire.BuildSignedBytes(bindingDomain, clusterID, exporterValue)
	binding := &wire.Binding{
		ChannelChain: channel.Chain, SigningChain: signing.Chain, SigningSignature: signing.Signer.Sign(message),
	}
	if previous != nil && previous.ChannelChain == channel.Chain {
		binding.ChannelSignature = previous.ChannelSignature
	} else {
		binding.ChannelSignature = channel.Signer.Sign(message)
	}
	return binding
}

// VerifyBinding checks that a channel key and a signing key of one member signed exporterValue.
// The caller checks the keys against revocations and its epoch.
func (l *MemberList) VerifyBinding(clusterID wire.Digest, exporterValue []byte, binding *wire.Binding, now time.Time) (*Binding, error) {
	return VerifyRebinding(l, nil, clusterID, exporterValue, binding, now)
}

// VerifyRebinding is VerifyBinding for a connection on which previous, if not nil, was verified under
// the same member list. It skips the channel key's proof if only the signing key has changed, or binding omits it.
func VerifyRebinding(chains ChainVerifier, previous *Binding, clusterID wire.Digest, exporterValue []byte, binding *wire.Binding, now time.Time) (*Binding, error) {
	message := wire.BuildSignedBytes(bindingDomain, clusterID, exporterValue)
	verifyProof := func(chain *wire.CertificateChain, proof []byte, role pki.Role) (*Identity, error) {
		identity, err := chains.VerifyChain(chain, now, role)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidBinding, err)
		}
		if !signature.Verify(identity.PublicKey, message, proof) {
			return nil, fmt.Errorf("%w: the signature of %s does not cover this connection", ErrInvalidBinding, identity.ID)
		}
		return identity, nil
	}
	var channel *Identity
	var err error
	hasValidChannel, chain := previous != nil && previous.Channel.CheckValidity(now) == nil, binding.GetChannelChain()
	if hasValidChannel && (chain == nil || previous.message.GetChannelChain().EqualVT(chain)) {
		channel = previous.Channel
	} else if channel, err = verifyProof(chain, binding.GetChannelSignature(), pki.RoleReplicaChannel); err != nil {
		return nil, err
	}
	signing, err := verifyProof(binding.GetSigningChain(), binding.GetSigningSignature(), pki.RoleReplicaSigning)
	if err != nil {
		return nil, err
	}
	if channel.Member != signing.Member {
		return nil, fmt.Errorf("%w: %s and %s belong to different members", ErrInvalidBinding, channel.ID, signing.ID)
	}
	notAfter := channel.NotAfter
	if signing.NotAfter.Before(notAfter) {
		notAfter = signing.NotAfter
	}
	return &Binding{Member: channel.Member, Channel: channel, Signing: signing, NotAfter: notAfter, message: binding}, nil
}
