package issuerapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Enrollment is a one-time token and the key to certify with it.
type Enrollment struct {
	redact.Marker
	Token  string
	Signer signature.Signer
}

// Certified is a key with the chain that the issuer returned for it.
type Certified struct {
	membership.Credential
	// Identity is what the chain claims. The issuer is trusted for that.
	Identity pki.Identity
}

// DataKeyName names one version of the data key of a namespace ("company/namespace").
type DataKeyName struct {
	Namespace string
	Version   uint64
}

// UnwrapResult holds a data key, or why the issuer did not return it.
type UnwrapResult struct {
	Key envelope.DataKey
	Err error
}

// CreateTokens returns one enrollment token for each workload name. It needs an operator that the
// cluster has not revoked.
func (c *Caller) CreateTokens(ctx context.Context, operator membership.Credential, workloadNames []string, lifetime time.Duration) ([]string, error) {
	for _, name := range workloadNames {
		if err := pki.CheckName(pki.RoleWorkload, name); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return callInBatches(ctx, c, pendingCall{credential: &operator}, workloadNames,
		func(_ Channel, names []string) *wire.IssuerCall {
			call := &wire.CreateTokensCall{WorkloadNames: names, LifetimeNs: int64(lifetime)}
			return &wire.IssuerCall{Kind: &wire.IssuerCall_CreateTokens{CreateTokens: call}}
		},
		func(_ string, result *wire.IssuerResult) (string, error) {
			return result.GetToken(), decodeFailure(result.GetFailure())
		})
}

// Enroll spends a token on a workload certificate for signer's key. Until the token expires it can be
// repeated with the same key, so a lost response does not waste the token.
func (c *Caller) Enroll(ctx context.Context, token string, signer signature.Signer) (Certified, error) {
	certified, err := c.EnrollAll(ctx, []Enrollment{{Token: token, Signer: signer}})
	if err != nil {
		return Certified{}, err
	}
	return certified[0], nil
}

// EnrollAll is Enroll for many workloads, with one disk sync per MaxBatchSize. It returns the first
// error; other tokens may have been spent by then.
func (c *Caller) EnrollAll(ctx context.Context, enrollments []Enrollment) ([]Certified, error) {
	for _, enrollment := range enrollments {
		if _, err := ParseTokenCompany(enrollment.Token); err != nil {
			return nil, err
		}
	}
	return callInBatches(ctx, c, pendingCall{}, enrollments,
		func(channel Channel, batch []Enrollment) *wire.IssuerCall {
			call := &wire.EnrollCall{}
			for _, enrollment := range batch {
				call.Entries = append(call.Entries, &wire.EnrollCall_Entry{Token: channel.BindToken(enrollment.Token), Request: buildCertificateRequest(channel, enrollment.Signer)})
			}
			return &wire.IssuerCall{Kind: &wire.IssuerCall_Enroll{Enroll: call}}
		},
		func(enrollment Enrollment, result *wire.IssuerResult) (Certified, error) {
			return decodeCertified(enrollment.Signer, result)
		})
}

// LogIn exchanges a platform's JWT for a workload certificate for signer's key. The JWT is a bearer
// token, so only an issuer that passes Config.CheckAdmission during this call receives it.
func (c *Caller) LogIn(ctx context.Context, jwt, role string, signer signature.Signer) (Certified, error) {
	if err := CheckJWTSize(len(jwt)); err != nil {
		return Certified{}, err
	}
	call := pendingCall{admissionTime: time.Now(), loginSigner: signer}
	certified, err := c.certifyKey(ctx, call, signer, func(request *wire.CertificateRequest) *wire.IssuerCall {
		login := &wire.LoginCall{Jwt: []byte(jwt), Role: []byte(role), Request: request}
		return &wire.IssuerCall{Kind: &wire.IssuerCall_Login{Login: login}}
	})
	if jwt == "" && errors.Is(err, ErrDenied) {
		err = fmt.Errorf("%w: %w", ErrEmptyJWT, err)
	}
	return certified, err
}

// Renew certifies signer's key under the ID of a workload or operator whose certificate is still
// valid and that the cluster has not revoked.
func (c *Caller) Renew(ctx context.Context, credential membership.Credential, signer signature.Signer) (Certified, error) {
	return c.certifyKey(ctx, pendingCall{credential: &credential}, signer, func(request *wire.CertificateRequest) *wire.IssuerCall {
		return &wire.IssuerCall{Kind: &wire.IssuerCall_Renew{Renew: request}}
	})
}

// CertifyReplicaKey certifies signer's Ed25519 key for two rotation intervals (K2). The role is
// pki.RoleReplicaChannel or pki.RoleReplicaSigning, whose key then only binds channels (K4). It works while the
// cluster is down.
func (c *Caller) CertifyReplicaKey(ctx context.Context, enrollment membership.Credential, role pki.Role, signer signature.Signer) (Certified, error) {
	if role != pki.RoleReplicaChannel && role != pki.RoleReplicaSigning {
		return Certified{}, fmt.Errorf("%w: role %s is not that of a replica key", ErrInvalid, role)
	}
	return c.certifyKey(ctx, pendingCall{credential: &enrollment, isDenialLocal: true}, signer, func(request *wire.CertificateRequest) *wire.IssuerCall {
		if role == pki.RoleReplicaChannel {
			return &wire.IssuerCall{Kind: &wire.IssuerCall_CertifyChannelKey{CertifyChannelKey: request}}
		}
		request.EpochClaim = &wire.EpochClaim{} // Without a claim, the key would pass for one of an earlier release (W3).
		return &wire.IssuerCall{Kind: &wire.IssuerCall_CertifySigningKey{CertifySigningKey: request}}
	})
}

// UnwrapDataKeys returns one result for each name. The issuer has checked every key against the
// commitment in the cluster, and the credential against the namespace's grants (S3).
func (c *Caller) UnwrapDataKeys(ctx context.Context, credential membership.Credential, names []DataKeyName) ([]UnwrapResult, error) {
	return callInBatches(ctx, c, pendingCall{credential: &credential, allowsSession: true}, names,
		func(_ Channel, batch []DataKeyName) *wire.IssuerCall {
			call := &wire.UnwrapCall{}
			for _, name := range batch {
				call.Entries = append(call.Entries, &wire.UnwrapCall_Entry{Namespace: name.Namespace, Version: name.Version})
			}
			return &wire.IssuerCall{Kind: &wire.IssuerCall_Unwrap{Unwrap: call}}
		},
		func(_ DataKeyName, result *wire.IssuerResult) (UnwrapResult, error) {
			if err := decodeFailure(result.GetFailure()); err != nil {
				return UnwrapResult{Err: err}, nil
			}
			if size := len(result.GetDataKey()); size != envelope.DataKeySize {
				return UnwrapResult{}, fmt.Errorf("%w: data key has %d bytes, expected %d", ErrUnavailable, size, envelope.DataKeySize)
			}
			return UnwrapResult{Key: envelope.DataKey(result.GetDataKey())}, nil
		})
}

// ConfirmWrappingKey returns ErrInvalid unless publicKey is the issuer's current wrapping key.
func (c *Caller) ConfirmWrappingKey(ctx context.Context, credential membership.Credential, publicKey []byte) error {
	_, err := c.callAnyIssuer(ctx, pendingCall{credential: &credential, resultCount: 1, buildMessage: func(Channel) *wire.IssuerCall {
		return &wire.IssuerCall{Kind: &wire.IssuerCall_ConfirmWrappingKey{ConfirmWrappingKey: publicKey}}
	}})
	return err
}

func callInBatches[Entry, Result any](ctx context.Context, caller *Caller, call pendingCall, entries []Entry,
	buildCall func(Channel, []Entry) *wire.IssuerCall, decodeResult func(Entry, *wire.IssuerResult) (Result, error),
) ([]Result, error) {
	decodedResults := make([]Result, 0, len(entries))
	for batch := range slices.Chunk(entries, MaxBatchSize) {
		call.resultCount = len(batch)
		call.buildMessage = func(channel Channel) *wire.IssuerCall { return buildCall(channel, batch) }
		results, err := caller.callAnyIssuer(ctx, call)
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			decoded, err := decodeResult(batch[index], result)
			if err != nil {
				return nil, err
			}
			decodedResults = append(decodedResults, decoded)
		}
	}
	return decodedResults, nil
}

func (c *Caller) certifyKey(ctx context.Context, call pendingCall, signer signature.Signer, buildCall func(*wire.CertificateRequest) *wire.IssuerCall) (Certified, error) {
	call.resultCount = 1
	call.buildMessage = func(channel Channel) *wire.IssuerCall { return buildCall(buildCertificateRequest(channel, signer)) }
	results, err := c.callAnyIssuer(ctx, call)
	if err != nil {
		return Certified{}, err
	}
	return decodeCertified(signer, results[0])
}

func buildCertificateRequest(channel Channel, signer signature.Signer) *wire.CertificateRequest {
	return &wire.CertificateRequest{PublicKey: signer.GetPublicKey(), PossessionProof: signer.Sign(channel.BuildPossessionBytes())}
}

func decodeCertified(signer signature.Signer, result *wire.IssuerResult) (Certified, error) {
	if err := decodeFailure(result.GetFailure()); err != nil {
		return Certified{}, err
	}
	chain, err := pki.ParseChain(result.GetChain())
	if err != nil {
		return Certified{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	identity := chain.GetUnverifiedIdentity()
	if !bytes.Equal(identity.PublicKey, signer.GetPublicKey()) {
		return Certified{}, fmt.Errorf("%w: the certificate of %s is for another key", ErrUnavailable, identity.ID)
	}
	return Certified{Credential: membership.Credential{Signer: signer, Chain: result.GetChain()}, Identity: identity}, nil
}
