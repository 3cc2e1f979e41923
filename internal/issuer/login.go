package issuer

import (
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/issuerapi"
	"github.com/rivenmoor/heptad/internal/jwtlogin"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// logInWorkload stores nothing, so any issuer with the same rules can serve a login.
func (c *call) logInWorkload(ctx context.Context, message *wire.LoginCall) ([]*wire.IssuerResult, error) {
	if err := issuerapi.CheckJWTSize(len(message.GetJwt())); err != nil {
		return nil, err
	}
	if err := c.checkPossession(message.GetRequest()); err != nil {
		return nil, err
	}
	login, err := c.logins.VerifyToken(ctx, string(message.Jwt))
	if errors.Is(err, jwtlogin.ErrKeysUnavailable) {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrUnavailable, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrDenied, err)
	}
	validity := pki.NewValidity(c.now, c.settings.GetLoginCertificateLifetime(login.Rule), c.clockSkew)
	chain, err := c.authority.IssueLogin(login.WorkloadName, message.Request.PublicKey, validity)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	parsed, err := pki.ParseChain(chain)
	if err != nil {
		return nil, err
	}
	identity := parsed.GetUnverifiedIdentity()
	if err := c.checkAdmission(ctx, buildSubjectOf(&identity)); err != nil {
		return nil, err
	}
	c.isAuthenticated = true
	c.logger.Info("workload logged in", "workload", login.WorkloadName, "jwt_issuer", login.Rule.Issuer, "jwt_subject", login.Subject)
	return []*wire.IssuerResult{{Kind: &wire.IssuerResult_Chain{Chain: chain}}}, nil
}
