package issuer

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// call is one request in progress.
type call struct {
	*service
	channel issuerapi.Channel
	request *wire.IssuerRequest
	now     time.Time
	// caller is nil until authenticateCaller succeeds.
	caller *membership.Identity
	// isAuthenticated is also set by a login, which has no caller.
	isAuthenticated bool
	// acceptsFutureCaller lets a renewal replace a certificate that was issued while the clocks were ahead (O8).
	acceptsFutureCaller bool
	// openedSession is wire.IssuerResponse.OpenedSession.
	openedSession []byte
	// kind is the name of the call's field in IssuerCall, once that is decoded.
	kind string
	// creatorVerdicts lets the tokens of one batch share a read for each encoded wire.Subject.
	creatorVerdicts map[string]error
}

// handleRequest answers a request, and reports whether it proved an identity.
func (s *service) handleRequest(
	ctx context.Context, channel issuerapi.Channel, request *wire.IssuerRequest,
) (response *wire.IssuerResponse, isAuthenticated bool) {
	c := &call{service: s, channel: channel, request: request, now: time.Now()}
	results, err := c.dispatch(ctx)
	s.metrics.recordCall(c.kind, findFailure(results, err), time.Since(c.now))
	if err != nil {
		s.failureLogLimiter.Do(func() { s.logger.Warn("call failed; at most one is logged per second", "error", err) })
		return &wire.IssuerResponse{Failure: issuerapi.EncodeFailure(err), OpenedSession: c.openedSession}, c.isAuthenticated
	}
	return &wire.IssuerResponse{Results: results, OpenedSession: c.openedSession}, c.isAuthenticated
}

// findFailure returns the failure of a call, or else that of its first failed entry, or nil.
func findFailure(results []*wire.IssuerResult, err error) *wire.IssuerFailure {
	if err != nil {
		return issuerapi.EncodeFailure(err)
	}
	for _, result := range results {
		if failure := result.GetFailure(); failure != nil {
			return failure
		}
	}
	return nil
}

func (c *call) dispatch(ctx context.Context) ([]*wire.IssuerResult, error) {
	var message wire.IssuerCall
	err := wire.CheckFormatVersion(c.request)
	if err == nil {
		err = wire.DecodeBounded(c.request.Call, &message)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	c.kind = getCallKind(&message)
	if callerID, err := wire.ParseDigest(c.request.ClusterId); err == nil && callerID != c.clusterID {
		return nil, fmt.Errorf("%w: its genesis_file is of cluster %s, and the caller's is %s; after a restore, both need the new files", issuerapi.ErrWrongCluster, c.clusterID, callerID)
	}
	switch kind := message.Kind.(type) {
	case *wire.IssuerCall_CreateTokens:
		return c.createTokens(ctx, kind.CreateTokens)
	case *wire.IssuerCall_Enroll:
		return c.enrollWorkloads(ctx, kind.Enroll.GetEntries())
	case *wire.IssuerCall_Login:
		return c.logInWorkload(ctx, kind.Login)
	case *wire.IssuerCall_Approle:
		return c.handleAppRoleCall(ctx, kind.Approle)
	case *wire.IssuerCall_Renew:
		return c.renewCertificate(ctx, kind.Renew)
	case *wire.IssuerCall_CertifyChannelKey:
		return c.certifyReplicaKey(pki.RoleReplicaChannel, kind.CertifyChannelKey)
	case *wire.IssuerCall_CertifySigningKey:
		return c.certifyReplicaKey(pki.RoleReplicaSigning, kind.CertifySigningKey)
	case *wire.IssuerCall_ReportPosition:
		return c.reportPosition(kind.ReportPosition)
	case *wire.IssuerCall_Unwrap:
		return c.unwrapDataKeys(ctx, kind.Unwrap.GetEntries())
	case *wire.IssuerCall_UnwrapStored:
		c.kind = "unwrap" // One series counts all fetches of data keys.
		return c.unwrapStoredKeys(ctx, kind.UnwrapStored)
	case *wire.IssuerCall_UnwrapBackup:
		return c.unwrapBackupKey(ctx, kind.UnwrapBackup)
	case *wire.IssuerCall_ConfirmWrappingKey:
		return c.confirmWrappingKey(kind.ConfirmWrappingKey)
	default:
		return nil, fmt.Errorf("%w: unknown kind of call", issuerapi.ErrInvalid)
	}
}

// authenticateCaller requires an identity of this company with one of roles. It does not know about
// revocations.
func (c *call) authenticateCaller(roles ...pki.Role) error {
	identity, err := c.verifyCallerChain(roles)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", issuerapi.ErrDenied, err)
	case identity.Role == pki.RoleReplicaEnrollment && !bytes.Equal(identity.PublicKey, c.enrollmentKey):
		return fmt.Errorf("%w: the enrollment credential is not the one in enrollment_certificate_file", issuerapi.ErrDenied)
	case !signature.Verify(identity.PublicKey, c.channel.BuildCallBytes(c.request.Call), c.request.CallerSignature):
		return fmt.Errorf("%w: the signature of %s does not cover this call, connection and cluster; the issuer's genesis_file has cluster ID %s, which a restore replaces",
			issuerapi.ErrDenied, identity.ID, c.clusterID)
	}
	c.caller, c.isAuthenticated = identity, true
	return nil
}

// checkPossession keeps a caller from obtaining a certificate for another's key. The cluster finds a
// signer by its key, so such a certificate could take over that signer's requests.
func (c *call) checkPossession(request *wire.CertificateRequest) error {
	if !signature.Verify(request.GetPublicKey(), c.channel.BuildPossessionBytes(), request.GetPossessionProof()) {
		return fmt.Errorf("%w: possession_proof is not valid for public_key on this connection", issuerapi.ErrInvalid)
	}
	return nil
}

func checkBatchSize(size int) error {
	if size == 0 || size > issuerapi.MaxBatchSize {
		return fmt.Errorf("%w: %d entries, expected 1 to %d", issuerapi.ErrInvalid, size, issuerapi.MaxBatchSize)
	}
	return nil
}

func newFailureResult(err error) *wire.IssuerResult {
	return &wire.IssuerResult{Kind: &wire.IssuerResult_Failure{Failure: issuerapi.EncodeFailure(err)}}
}

func (c *call) renewCertificate(ctx context.Context, request *wire.CertificateRequest) ([]*wire.IssuerResult, error) {
	c.acceptsFutureCaller = true
	if err := c.authenticateCaller(pki.RoleWorkload, pki.RoleOperator); err != nil {
		return nil, err
	}
	if err := c.checkPossession(request); err != nil {
		return nil, err
	}
	if err := pki.CheckRenewable(c.request.CallerChain); err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrDenied, err)
	}
	if err := c.checkAdmission(ctx, c.buildSubject()); err != nil {
		return nil, err
	}
	lifetime := c.settings.WorkloadCertificateLifetime
	if c.caller.Role == pki.RoleOperator {
		lifetime = c.settings.OperatorCertificateLifetime
	}
	chain, err := c.authority.Renew(c.request.CallerChain, request.PublicKey, pki.NewValidity(c.now, lifetime.Duration, c.clockSkew))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrDenied, err)
	}
	if c.caller.Role == pki.RoleWorkload { // The first release registered no workload that only reads.
		c.queueRegistration(c.caller.ID)
	}
	return []*wire.IssuerResult{{Kind: &wire.IssuerResult_Chain{Chain: chain}}}, nil
}

// certifyReplicaKey does not consult the cluster, which may be waiting for this very certificate (K4).
func (c *call) certifyReplicaKey(role pki.Role, request *wire.CertificateRequest) ([]*wire.IssuerResult, error) {
	if err := c.authenticateCaller(pki.RoleReplicaEnrollment); err != nil {
		return nil, err
	}
	if err := c.checkPossession(request); err != nil {
		return nil, err
	}
	if c.isRevoked.Load() { // The replica must ask another issuer.
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrUnavailable, errRevokedIssuer)
	}
	chain, err := c.issueReplicaKey(role, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	return []*wire.IssuerResult{{Kind: &wire.IssuerResult_Chain{Chain: chain}}}, nil
}

func (c *call) issueReplicaKey(role pki.Role, request *wire.CertificateRequest) (*wire.CertificateChain, error) {
	validity := pki.NewValidity(c.now, 2*c.rotationInterval, c.clockSkew)
	if role != pki.RoleReplicaSigning {
		return c.authority.IssueReplicaKey(role, c.caller.Fingerprints[0], request.PublicKey, validity)
	}
	if len(request.BarrierDigest) == 0 {
		return c.authority.IssueSigningKey(c.caller.Fingerprints[0], request.EpochClaim, request.PublicKey, validity)
	}
	barrierDigest, err := wire.ParseDigest(request.BarrierDigest)
	if err != nil {
		return nil, err
	}
	return c.authority.IssueInterimKey(c.caller.Fingerprints[0], barrierDigest, request.EpochClaim, request.PublicKey, validity)
}

func (c *call) reportPosition(reported *wire.WalPosition) ([]*wire.IssuerResult, error) {
	if err := c.authenticateCaller(pki.RoleReplicaEnrollment); err != nil {
		return nil, err
	}
	position, err := c.store.raisePosition(reported)
	if err != nil {
		return nil, err
	}
	return []*wire.IssuerResult{{Kind: &wire.IssuerResult_Position{Position: position}}}, nil
}
