package channel

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const linkDomain wire.Domain = "gateway-link"

// SignLink returns the first message of a gateway's link.
func (e Exporter) SignLink(clusterID wire.Digest, gateway membership.Credential) *wire.LinkRequest {
	return &wire.LinkRequest{Chain: gateway.Chain, Signature: gateway.Signer.Sign(wire.BuildSignedBytes(linkDomain, clusterID, e))}
}

// VerifyLink returns the gateway, or the replica that embeds one, at the other end of this connection. The caller checks revocations.
func (e Exporter) VerifyLink(clusterID wire.Digest, chains membership.ChainVerifier, request *wire.LinkRequest, now time.Time) (*membership.Identity, error) {
	identity, err := chains.VerifyChain(request.GetChain(), now, pki.RoleGateway, pki.RoleReplicaChannel)
	if err != nil {
		return nil, err
	}
	if !signature.Verify(identity.PublicKey, wire.BuildSignedBytes(linkDomain, clusterID, e), request.Signature) {
		return nil, fmt.Errorf("the signature of %s does not cover this connection", identity.ID)
	}
	return identity, nil
}
