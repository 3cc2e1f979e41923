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
	}
	// One role's logins share a provider's queue, because its adoption can wait for Vault.
	source := loginSource{provider: "approle " + roleID, subject: secretID, credential: roleID + " " + secretID}
	var t *token
	var secret string
	err := c.runInLoginQueues(source, func() (err error) {
		if t, secret, err = c.shareAppRoleSession(loginConfig.AppRole); t == nil && err == nil {
			t, secret, err = c.completeAppRoleLogin(loginConfig)
		}
		if errors.Is(err, client.ErrDenied) { // Vault's status for a wrong credential.
			return newBadRequestError("%v", err)
		}
		return err
	})
	if err == nil {
		return c.sendLoginToken(t, secret)
	}
	if _, isResponse := errors.AsType[*statusError](err); !isResponse && !errors.Is(err, client.ErrRejected) {
		return newStatusError(http.StatusServiceUnavailable, "the login failed, and may have spent a use: %v", err)
	}
	return err
}

func buildAppRoleTerms(accepted client.AcceptedSecretID) tokenTerms {
	terms := tokenTerms{lifetime: cmp.Or(accepted.Role.TokenTTL, defaultTokenLifetime), metadata: map[string]string{}}
	maps.Copy(terms.metadata, accepted.Info.Metadata)
	terms.metadata["role_name"] = path.Base(accepted.Role.Name)
	return terms
}

// generateLoginKey gives login a key unless it has one. All attempts share it, so that they spend one use.
func generateLoginKey(login *client.AppRoleLogin) {
	if login.PrivateKey == nil {
		login.PrivateKey = signature.GenerateKey(rand.Reader)
	}
}

// completeAppRoleLogin obtains a certificate, and returns a token as createLoginToken does.
func (c *call) completeAppRoleLogin(loginConfig client.LoginConfig) (*token, string, error) {
	generateLoginKey(loginConfig.AppRole)
	login, err := c.agent.host.ObtainAppRoleCredential(c.ctx, loginConfig)
	if err != nil {
		return nil, "", err
	}
	certificate, err := newHeldCertificate(login.Credential, nil)
	if err != nil {
		return nil, "", err
	}
	if c.agent.batchTokens == nil {
		c.agent.logins.recentRoles.Add(computeRoleDigest(loginConfig.AppRole),
			recentRole{role: login.Accepted.Role, principal: buildPrincipalKey(certificate.identity)})
	}
	return c.createLoginToken(certificate, buildAppRoleTerms(login.Accepted))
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
