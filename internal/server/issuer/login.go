package issuer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *call) verifyCallerChain(roles []pki.Role) (*membership.Identity, error) {
	verificationTime := c.now
	if c.acceptsFutureCaller {
		if chain, err := pki.ParseChain(c.request.CallerChain); err == nil && chain.GetNotBefore().After(c.now) {
			verificationTime = chain.GetNotBefore()
		}
	}
	return c.verifyOwnChain(c.request.CallerChain, verificationTime, roles...)
}

// logInWorkload writes nothing to disk, so any issuer with the same rules can serve a login.
func (c *call) logInWorkload(ctx context.Context, message *wire.LoginCall) ([]*wire.IssuerResult, error) {
	if err := issuerapi.CheckJWTSize(len(message.GetJwt())); err != nil {
		return nil, err
	}
	if err := c.checkPossession(message.GetRequest()); err != nil {
		return nil, err
	}
	login, err := c.logins.Load().VerifyToken(ctx, string(message.Jwt), string(message.Role))
	if errors.Is(err, jwtlogin.ErrKeysUnavailable) || errors.Is(err, jwtlogin.ErrReviewUnavailable) {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrUnavailable, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrDenied, err)
	}
	validity := pki.NewValidity(c.now, c.settings.GetLoginCertificateLifetime(login.Rule), c.clockSkew)
	chain, err := c.authority.IssuePartialLogin(
		login.WorkloadName, message.Request.PublicKey, validity, login.Groups, login.OmittedGroups)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	identity, err := c.admitLogin(ctx, chain, c.now)
	if err != nil {
		return nil, err
	}
	c.openSession(chain, identity)
	c.queueRegistration(identity.ID)
	c.isAuthenticated = true
	c.logger.Info("workload logged in", "workload", login.WorkloadName, "groups", login.Groups,
		"jwt_issuer", login.Rule.Issuer, "jwt_subject", login.Subject)
	return []*wire.IssuerResult{{Kind: &wire.IssuerResult_Chain{Chain: chain}}}, nil
}

// admitLogin returns the identity of a chain that this process has issued at issuanceTime, if the cluster admits it.
// It verifies the chain, because a session must have the identity of a signed call: a parsed one lacks RootSigned,
// without which the cluster applies no exclusion of a restore (C5).
func (c *call) admitLogin(
	ctx context.Context, chain *wire.CertificateChain, issuanceTime time.Time,
) (*membership.Identity, error) {
	identity, err := c.verifyOwnChain(chain, issuanceTime, pki.RoleWorkload)
	if err != nil {
		return nil, err
	}
	return identity, c.checkAdmission(ctx, buildSubjectOf(&identity.Identity))
}
