package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// MaxJWTBytes bounds the JWT of a login.
const MaxJWTBytes = issuerapi.MaxJWTBytes

// LoginConfig describes a workload that proves its identity with its platform's JWT, or with an AppRole's secret ID.
type LoginConfig struct {
	// Company is the member whose issuers may see the JWT, by default the one that the trust file names.
	Company string
	// IssuerAddress and SettleTimeout are as in SessionConfig.
	IssuerAddress string
	SettleTimeout time.Duration
	// GetJWT is called for each login, also on a background goroutine. Its error fails LogIn with ErrInvalid.
	// Later, an error or an empty JWT fails only the requests that need a login, and not with ErrRejected.
	GetJWT func() (string, error)
	// Role, if not empty, selects the jwt_login rules with that role. The login is denied if there is none.
	Role string
	// AppRole, if not nil, replaces GetJWT and Role.
	AppRole *AppRoleLogin
	// IsRenewalDisabled makes the session end with its first certificate.
	IsRenewalDisabled bool
	// IsRetryDisabled makes LogIn fail if no issuer can serve it, instead of trying again until its context ends.
	IsRetryDisabled bool
}

// NewJWTFileReader returns a LoginConfig.GetJWT that reads the file at path.
func NewJWTFileReader(path string) func() (string, error) {
	return func() (string, error) {
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		// The start of a larger file suffices for the refusal, in any encoding.
		content, err := io.ReadAll(io.LimitReader(file, 4*MaxJWTBytes))
		if err == nil {
			content, err = config.DecodeText(content)
		}
		return string(bytes.TrimSpace(content)), err
	}
}

// LogIn exchanges a JWT for a session, whose name the issuer's jwt_login rules derive from the claims.
// An issuer receives the JWT only after a quorum of replicas has confirmed that its CA is not revoked.
// A refused JWT yields ErrDenied. The session logs in again before its certificate expires, or at its
// next request if it could not. Its private key stays in memory.
func (c *Client) LogIn(ctx context.Context, loginConfig LoginConfig) (*Session, error) {
	credential, err := c.ObtainCredential(ctx, loginConfig)
	if err != nil {
		return nil, err
	}
	return c.addSession(SessionConfig{
		Credential: credential, IssuerAddress: loginConfig.IssuerAddress,
		IsRenewalDisabled: loginConfig.IsRenewalDisabled, SettleTimeout: loginConfig.SettleTimeout,
	}, loginConfig)
}

// ObtainCredential is LogIn without a session: it returns the new key and its certificate, which cannot be
// renewed. NewSession accepts them, also on another Client.
func (c *Client) ObtainCredential(ctx context.Context, loginConfig LoginConfig) (Credential, error) {
	if loginConfig.AppRole != nil {
		result, err := c.ObtainAppRoleCredential(ctx, loginConfig)
		return result.Credential, err
	}
	if loginConfig.GetJWT == nil {
		return Credential{}, fmt.Errorf("%w: GetJWT is nil", ErrInvalid)
	}
	issuer, company, err := c.getLoginIssuer(loginConfig)
	if err != nil {
		return Credential{}, err
	}
	privateKey, signer := generateKey()
	logIn := func() (issuerapi.Certified, error) {
		jwt, err := readJWT(loginConfig.GetJWT)
		if err != nil {
			return issuerapi.Certified{}, newInvalidError(err)
		}
		return issuer.LogIn(ctx, jwt, loginConfig.Role, signer)
	}
	var certified issuerapi.Certified
	if loginConfig.IsRetryDisabled {
		certified, err = logIn()
		err = convertIssuerError(err)
	} else {
		certified, err = callIssuer(ctx, issuer, logIn)
	}
	if err != nil {
		return Credential{}, fmt.Errorf("log in at the issuer of %s: %w", company, err)
	}
	return Credential{PrivateKey: privateKey, Chain: certified.Chain.GetCertificates()}, nil
}

// getLoginIssuer returns the issuers of one company. Accepting any member's would let that company intercept a JWT or a
// secret ID, and log in with it.
func (c *Client) getLoginIssuer(loginConfig LoginConfig) (_ *issuerapi.Caller, company string, err error) {
	if company = cmp.Or(loginConfig.Company, c.trust.company); company == "" {
		return nil, "", fmt.Errorf(
			"%w: a login needs the issuer's company: set company in the client configuration or the trust file", ErrInvalid)
	}
	issuer, err := c.getIssuerCaller(company, loginConfig.IssuerAddress)
	return issuer, company, err
}

func readJWT(getJWT func() (string, error)) (string, error) {
	jwt, err := getJWT()
	if err != nil {
		// It is only quoted, because getJWT may have failed with an outcome of this package, such as ErrNotFound.
		return "", fmt.Errorf("read the JWT: %s", err.Error())
	}
	return jwt, nil
}

// logInAgain reports no rejection for a missing or empty JWT, because its file may be in the middle of a replacement.
func (r *renewer) logInAgain(ctx context.Context, signer signature.Signer) (issuerapi.Certified, error) {
	if r.appRole != nil {
		return r.logInAgainWithSecretID(ctx, signer)
	}
	jwt, err := readJWT(r.getJWT)
	if err != nil {
		return issuerapi.Certified{}, err
	}
	if jwt == "" {
		return issuerapi.Certified{}, issuerapi.ErrEmptyJWT
	}
	return r.session.issuer.LogIn(ctx, jwt, r.loginRole, signer)
}

// GetExpiryTime returns when the session's current certificate expires.
func (s *Session) GetExpiryTime() time.Time { return *s.renewer.notAfter.Load() }

// getIssuerCaller returns the connections to a company's issuers, which all sessions share.
func (c *Client) getIssuerCaller(company, address string) (*issuerapi.Caller, error) {
	if err := c.trust.checkIssuer(company, address); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.issuers == nil {
		return nil, ErrClosed
	}
	name := issuerName{company: company, address: address}
	if c.issuers[name] == nil {
		settings := c.trust.buildIssuerConfig(company, address)
		settings.CheckAdmission = func(ctx context.Context, chain *wire.CertificateChain) error {
			return c.checkIssuerAdmission(ctx, company, chain)
		}
		c.issuers[name] = issuerapi.NewCaller(settings)
	}
	return c.issuers[name], nil
}

// checkIssuerAdmission returns issuerapi.ErrDenied if no issuer of company can serve. After any other error, the
// login tries again, because a revoked issuer is about to be replaced.
func (c *Client) checkIssuerAdmission(ctx context.Context, company string, chain *wire.CertificateChain) error {
	err := c.pool.CheckIssuer(ctx, chain)
	switch members := c.pool.GetMembers(); {
	case errors.Is(err, hostapi.ErrHistoryChanged):
		return fmt.Errorf("%w: %w; obtain the new trust file", ErrNoQuorum, err)
	case errors.Is(err, hostapi.ErrNotAdmitted) && !members.IsVoter(members.FindMember(company)):
		return fmt.Errorf("%w: company %s does not vote", issuerapi.ErrDenied, company)
	case errors.Is(err, hostapi.ErrNotAdmitted):
		return errors.New("the cluster does not admit this issuer: its CA is revoked, its root is replaced or its company is removed")
	default:
		return err
	}
}
