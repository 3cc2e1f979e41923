package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// AppRoleLogin is the credential of an AppRole. White space around either ID is ignored.
type AppRoleLogin struct {
	RoleID string
	// Mount is that of the role, by default approle.
	Mount string
	// GetSecretID is called like LoginConfig.GetJWT. Each login spends one use of a limited secret ID, also those by
	// which a session replaces its certificate.
	GetSecretID func() (string, error)
	// PrivateKey, if not nil, is the key of the first certificate. Attempts with one key and secret ID count as one login
	// for five minutes, so a caller that sets IsRetryDisabled can repeat a failed one without spending a second use.
	PrivateKey ed25519.PrivateKey
}

// AcceptedSecretID describes a secret ID that an issuer has accepted, as it was before the login.
type AcceptedSecretID struct {
	// Role lacks RoleID.
	Role AppRole
	Info SecretIDInfo
}

// AppRoleCredential is the result of a login with a secret ID.
type AppRoleCredential struct {
	Credential Credential
	Accepted   AcceptedSecretID
}

func convertAccepted(response *approle.Response) AcceptedSecretID {
	return AcceptedSecretID{Role: AppRole(getOrZero(response.Role)), Info: SecretIDInfo(getOrZero(response.SecretID))}
}

// ObtainAppRoleCredential is ObtainCredential for a loginConfig with AppRole. A wrong, expired or spent secret ID
// yields ErrDenied. After an error that does not match ErrRejected, one use may have been spent.
func (c *Client) ObtainAppRoleCredential(ctx context.Context, loginConfig LoginConfig) (AppRoleCredential, error) {
	login := loginConfig.AppRole
	issuer, company, err := c.getLoginIssuer(loginConfig)
	if err != nil {
		return AppRoleCredential{}, err
	}
	privateKey := getOrZero(login).PrivateKey
	if privateKey == nil {
		privateKey, _ = generateKey()
	} else if len(privateKey) != ed25519.PrivateKeySize {
		return AppRoleCredential{}, fmt.Errorf("%w: PrivateKey is truncated", ErrInvalid)
	}
	call, err := login.buildCall(signature.NewEd25519Signer(privateKey))
	if err != nil {
		return AppRoleCredential{}, newInvalidError(err)
	}
	var certified issuerapi.Certified
	logIn := func() (response *approle.Response, err error) {
		response, certified, err = issuer.CallAppRole(ctx, call)
		return response, err
	}
	var response *approle.Response
	if loginConfig.IsRetryDisabled {
		response, err = logIn()
		err = convertIssuerError(err)
	} else {
		response, err = callIssuer(ctx, issuer, logIn)
	}
	if failure, isFailure := errors.AsType[*approle.Failure](err); isFailure {
		err = appRoleError{failure.Message, failureErrors[failure.Kind]}
	}
	if err != nil {
		return AppRoleCredential{}, fmt.Errorf("log in at the issuer of %s: %w", company, err)
	}
	return AppRoleCredential{
		Credential: Credential{PrivateKey: privateKey, Chain: certified.Chain.GetCertificates()},
		Accepted:   convertAccepted(response),
	}, nil
}

// readCredentials calls GetSecretID. Its errors match no sentinel of this package.
func (l *AppRoleLogin) readCredentials() (approle.Login, error) {
	if l == nil || l.GetSecretID == nil {
		return approle.Login{}, errors.New("LoginConfig.AppRole or its GetSecretID is nil")
	}
	secretID, err := l.GetSecretID()
	if err != nil {
		return approle.Login{}, fmt.Errorf("read the secret ID: %s", err.Error())
	}
	return approle.Login{Mount: l.Mount, RoleID: strings.TrimSpace(l.RoleID), SecretID: strings.TrimSpace(secretID)}, nil
}

// buildCall reads the secret ID. Its errors match no sentinel of this package.
func (l *AppRoleLogin) buildCall(signer signature.Signer) (*issuerapi.AppRoleCall, error) {
	login, err := l.readCredentials()
	if err != nil {
		return nil, err
	}
	request := login.BuildRequest()
	return &issuerapi.AppRoleCall{Request: request, Signer: signer}, request.Normalize()
}

// logInAgainWithSecretID reports no rejection for a missing or empty secret ID, as logInAgain does for a JWT.
func (r *renewer) logInAgainWithSecretID(ctx context.Context, signer signature.Signer) (issuerapi.Certified, error) {
	call, err := r.appRole.buildCall(signer)
	if err != nil {
		return issuerapi.Certified{}, err
	}
	_, certified, err := r.session.issuer.CallAppRole(ctx, call)
	return certified, err
}
