package agent

import (
	"cmp"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"path"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

const wrapTTLHeader = "X-Vault-Wrap-TTL"

var errInvalidWrappingToken = newBadRequestError("wrapping token is not valid or does not exist")

// logInWithSecretID has an issuer check every login, so a destroyed secret ID is refused at once.
func logInWithSecretID(c *call) error {
	roleID, secretID := c.parameters.takeID("role_id"), c.parameters.takeID("secret_id")
	if c.parameters.err != nil {
		return c.parameters.err
	}
	loginConfig := c.agent.buildLoginConfig(c.agent.workloads.clientConfig, nil)
	loginConfig.IsRetryDisabled = true
	loginConfig.AppRole = &client.AppRoleLogin{
		RoleID: roleID, Mount: strings.TrimSuffix(strings.TrimPrefix(c.request.URL.Path, "/v1/auth/"), "/login"),
		GetSecretID: func() (string, error) { return secretID, nil },
		PrivateKey:  signature.GenerateKey(rand.Reader), // All attempts share it, so that they spend one use.
	}
	// One role's logins share a provider's queue, because its adoption can wait for Vault.
	source := loginSource{provider: "approle " + roleID, subject: secretID, credential: roleID + " " + secretID}
	err := c.completeLogin(source, func() (*heldCertificate, tokenTerms, error) {
		login, err := c.agent.host.ObtainAppRoleCredential(c.ctx, loginConfig)
		if errors.Is(err, client.ErrDenied) { // Vault's status for a wrong credential.
			return nil, tokenTerms{}, newBadRequestError("%v", err)
		}
		if err != nil {
			return nil, tokenTerms{}, err
		}
		terms := tokenTerms{lifetime: cmp.Or(login.TokenTTL, defaultTokenLifetime), metadata: map[string]string{}}
		maps.Copy(terms.metadata, login.Metadata)
		terms.metadata["role_name"] = path.Base(login.RoleName)
		certificate, err := newHeldCertificate(login.Credential, nil)
		return certificate, terms, err
	})
	if _, isResponse := errors.AsType[*statusError](
		err,
	); err != nil && !isResponse &&
		!errors.Is(err, client.ErrRejected) {
		return newStatusError(http.StatusServiceUnavailable, "the login failed, and may have spent a use: %v", err)
	}
	return err
}

// takeID returns a required role ID, secret ID or accessor. As in Vault, white space around it is ignored.
func (p *parameters) takeID(name string) string {
	var id string
	p.takeValue(name, &id, "a string")
	if id = strings.TrimSpace(id); id == "" && p.err == nil {
		p.err = newBadRequestError("missing %s", name)
	}
	return id
}

// runWithWrappingToken calls run with the token in the body, or else with the bearer token. Its holder may have no
// other.
func (c *call) runWithWrappingToken(run func(issuers client.LoginConfig, token string) error) error {
	var token string
	if c.parameters.takeValue("token", &token, "a string"); c.parameters.err != nil {
		return c.parameters.err
	}
	token = strings.TrimSpace(cmp.Or(token, getBearerToken(c.request)))
	if !strings.HasPrefix(token, approle.WrappingTokenPrefix) {
		return errInvalidWrappingToken
	}
	return c.runInLoginQueues(loginSource{provider: "wrapping", subject: token, credential: token}, func() error {
		err := run(c.agent.buildLoginConfig(c.agent.workloads.clientConfig, nil), token)
		if errors.Is(err, client.ErrNotFound) {
			return errInvalidWrappingToken
		}
		return convertAppRoleError(err)
	})
}

func unwrapSecretID(c *call) error {
	return c.runWithWrappingToken(func(issuers client.LoginConfig, token string) error {
		secretID, err := c.agent.host.UnwrapSecretID(c.ctx, issuers, token)
		if err != nil {
			return err
		}
		return c.sendSecretID(secretID)
	})
}

func lookUpWrapping(c *call) error {
	return c.runWithWrappingToken(func(issuers client.LoginConfig, token string) error {
		wrapping, err := c.agent.host.LookUpWrapping(c.ctx, issuers, token)
		if err != nil {
			return err
		}
		return c.sendData(map[string]any{
			"creation_path": wrapping.CreationPath, "creation_time": wrapping.CreatedAt,
			"creation_ttl": convertToSeconds(wrapping.TTL),
		})
	})
}
