package client

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	minIssuerRetryDelay = 10 * time.Millisecond
	maxIssuerRetryDelay = 500 * time.Millisecond
)

// Credential is the private key and certificate chain of a workload or an operator.
type Credential struct {
	// PrivateKey is an ed25519.PrivateKey, or an *ecdsa.PrivateKey on P-256.
	PrivateKey crypto.Signer
	// Chain holds DER certificates, leaf first, without the root.
	Chain [][]byte
}

// LoadCredential reads a PEM file that holds a certificate chain and its private key.
func LoadCredential(path string) (Credential, error) {
	pair, err := config.LoadKeyPair(path)
	return Credential{PrivateKey: pair.PrivateKey, Chain: pair.Chain.GetCertificates()}, err
}

// Save atomically replaces a file with the credential, readable only by its owner. The file keeps
// that owner, and a symbolic link to it stays.
func (c Credential) Save(path string) error { return config.SaveKeyPair(path, c.getKeyPair()) }

// EncodePEM returns the content that Save writes. It includes the private key.
func (c Credential) EncodePEM() ([]byte, error) { return c.getKeyPair().Encode() }

func (c Credential) getKeyPair() pki.KeyPair {
	return pki.KeyPair{PrivateKey: c.PrivateKey, Chain: &wire.CertificateChain{Certificates: c.Chain}}
}

func (c Credential) parse() (membership.Credential, *pki.Chain, error) {
	if key, isEd25519 := c.PrivateKey.(ed25519.PrivateKey); c.PrivateKey == nil || isEd25519 && len(key) != ed25519.PrivateKeySize {
		return membership.Credential{}, nil, errors.New("the private key is missing or truncated")
	}
	signer, err := signature.NewSigner(c.PrivateKey)
	if err != nil {
		return membership.Credential{}, nil, err
	}
	encodedChain := c.getKeyPair().Chain
	chain, err := pki.ParseChain(encodedChain)
	if err != nil {
		return membership.Credential{}, nil, err
	}
	if identity := chain.GetUnverifiedIdentity(); !bytes.Equal(identity.PublicKey, signer.GetPublicKey()) {
		return membership.Credential{}, nil, fmt.Errorf("the certificate of %s is for another key", identity.ID)
	}
	return membership.Credential{Signer: signer, Chain: encodedChain}, chain, nil
}

// Enroll generates a key, and spends a one-time token on a workload certificate for it. issuerAddress
// is as in SessionConfig, and must include the issuer that created the token.
func Enroll(ctx context.Context, trust *Trust, issuerAddress, token string) (Credential, error) {
	company, err := issuerapi.ParseTokenCompany(token)
	if err != nil {
		return Credential{}, newInvalidError(err)
	}
	if err := trust.checkIssuer(company, issuerAddress); err != nil {
		return Credential{}, err
	}
	issuer := issuerapi.NewCaller(trust.buildIssuerConfig(company, issuerAddress))
	defer issuer.Close()
	privateKey, signer := generateKey()
	certified, err := callIssuer(ctx, issuer, func() (issuerapi.Certified, error) {
		return issuer.Enroll(ctx, token, signer)
	})
	if err != nil {
		return Credential{}, err
	}
	return Credential{PrivateKey: privateKey, Chain: certified.Chain.GetCertificates()}, nil
}

// CreateEnrollmentToken returns a token with which Enroll can obtain one certificate for
// workloadName in the session's company, within lifetime. It needs an operator.
func (s *Session) CreateEnrollmentToken(ctx context.Context, workloadName string, lifetime time.Duration) (string, error) {
	if err := pki.CheckName(pki.RoleWorkload, workloadName); err != nil {
		return "", newInvalidError(err)
	}
	if _, err := s.RegisterWorkloads(ctx, s.buildWorkloadID(workloadName)); err != nil {
		return "", err
	}
	tokens, err := callIssuer(ctx, s.issuer, func() ([]string, error) {
		return s.issuer.CreateTokens(ctx, s.replicas.GetCredential(), []string{workloadName}, lifetime)
	})
	if err != nil {
		return "", err
	}
	return tokens[0], nil
}

// RevokeWorkload permanently revokes the SPIFFE ID of a workload or an operator of the session's
// company, including its open sessions. It needs an operator, and refuses the issuers' own with ErrInvalid.
func (s *Session) RevokeWorkload(ctx context.Context, id string) (WriteResult, error) {
	if _, err := s.client.trust.findPrincipalCompany(id); err != nil {
		return WriteResult{}, err
	}
	if isIssuerOperator(id) {
		return WriteResult{}, fmt.Errorf("%w: the issuers keep the records of AppRoles as %s, so its revocation would end "+
			"every AppRole login, while they could certify any other name; if an issuer is compromised, revoke its CA",
			ErrInvalid, id)
	}
	return s.writeOperations(ctx, id, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: id}}}})
}

// callIssuer repeats call while the issuer is unavailable, until ctx ends or a quorum reports a restore.
func callIssuer[T any](ctx context.Context, issuer *issuerapi.Caller, call func() (T, error)) (T, error) {
	backoff := retry.Backoff{MinDelay: minIssuerRetryDelay, MaxDelay: maxIssuerRetryDelay}
	for {
		result, err := call()
		if !errors.Is(err, issuerapi.ErrUnavailable) || errors.Is(err, ErrClosed) || errors.Is(err, ErrHistoryChanged) {
			return result, convertIssuerError(err)
		}
		if backoff.Wait(ctx) != nil || issuer.WaitForRetry(ctx) != nil {
			return result, fmt.Errorf("%w: %w", connpool.DescribeContextEnd(ctx), err)
		}
	}
}
