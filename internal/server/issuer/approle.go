package issuer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/server/approlestore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// defaultAppRoleLifetime is that of a login's certificate if the role has neither TokenTTL nor TokenMaxTTL.
const defaultAppRoleLifetime = time.Hour

// routePermissions holds, for each access that needs a grant, the permissions of which one suffices.
var routePermissions = map[approle.Access]struct {
	name       string
	sufficient client.Permission
}{
	approle.AccessRead: {"read", client.PermissionRead | client.PermissionAdmin},
	approle.AccessList: {"list", client.PermissionList | client.PermissionRead | client.PermissionAdmin},
	approle.AccessPut:  {"put", client.PermissionPut | client.PermissionWrite | client.PermissionAdmin},
}

// handleAppRoleCall keeps nothing on this issuer's disk, so any of the company's issuers can serve or repeat a call.
func (c *call) handleAppRoleCall(ctx context.Context, message *wire.AppRoleCall) ([]*wire.IssuerResult, error) {
	request, err := approle.ParseRequest(message.GetRequest())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	storeCall := approlestore.Call{Request: request, Identity: message.Request}
	result := &wire.AppRoleResult{}
	var response approle.Response
	if request.Action == approle.ActionLogIn {
		c.kind = "approle_login"
		response, result.Chain, err = c.logInWithSecretID(ctx, storeCall, message.CertificateRequest)
	} else if request.Action == approle.ActionCheckLogins || request.Action == approle.ActionSpendUses {
		c.kind = "approle_batch"
		response, err = c.logInBatch(ctx, storeCall)
	} else if err = c.authorizeAppRoleRequest(ctx, request); err == nil {
		response, err = c.manageAppRoles(ctx, storeCall)
	}
	if failure, isFailure := errors.AsType[*approle.Failure](err); isFailure {
		response = approle.Response{Failure: failure}
	} else if err != nil {
		return nil, err
	}
	if result.Response, err = json.Marshal(response); err != nil {
		return nil, err
	}
	return []*wire.IssuerResult{{Kind: &wire.IssuerResult_Approle{Approle: result}}}, nil
}

// authorizeAppRoleRequest asks the cluster at each call, so a saved revocation or removal of a grant applies at once.
func (c *call) authorizeAppRoleRequest(ctx context.Context, request *approle.Request) error {
	access := approle.Rules[request.Action].Access
	if access == approle.AccessAnonymous {
		return nil
	}
	if err := c.authenticateCaller(pki.RoleWorkload, pki.RoleOperator); err != nil {
		return err
	}
	subject := c.buildSubject()
	if c.caller.Role == pki.RoleOperator {
		return c.checkAdmission(ctx, subject)
	}
	if access == approle.AccessOperator || request.BuildRoute() == "" {
		return fmt.Errorf("%w: %s needs an operator, and %s is a workload", issuerapi.ErrDenied, request.Action, c.caller.ID)
	}
	key := c.settings.Company + "/" + approle.GrantNamespace + "/" + request.BuildRoute()
	names, required := []string{key}, routePermissions[access]
	if access == approle.AccessList { // As in Vault, the path of a list has two forms.
		names = append(names, key+"/")
	}
	for _, name := range names {
		query := &wire.PermissionsQuery{Name: name, Subject: subject}
		result, err := c.readForSubject(ctx, subject, &wire.Query{Kind: &wire.Query_Permissions{Permissions: query}})
		if err != nil || client.Permission(result.Permissions)&required.sufficient != 0 {
			return err
		}
	}
	return fmt.Errorf("%w: %s needs the permission %s on %s", issuerapi.ErrDenied, c.caller.ID, required.name, key)
}

func (c *call) manageAppRoles(ctx context.Context, storeCall approlestore.Call) (approle.Response, error) {
	if c.caller != nil {
		storeCall.CallerID, storeCall.IsOperator = c.caller.ID, c.caller.Role == pki.RoleOperator
		storeCall.Identity = slices.Concat([]byte(c.caller.ID+"\x00"), storeCall.Identity)
	}
	response, err := c.appRoles.executeCall(ctx, storeCall)
	if err == nil && approle.Rules[storeCall.Action].IsWrite {
		roleName, accessor := storeCall.RoleName, ""
		if response.Role != nil {
			roleName = response.Role.Name
		}
		if response.SecretID != nil {
			accessor = response.SecretID.Accessor
		}
		c.logger.Info("changed an AppRole record", "action", storeCall.Action, "caller", storeCall.CallerID,
			"role", roleName, "accessor", accessor)
	}
	return response, err
}

// logInWithSecretID returns the certificate only after its use is spent. It checks the workload's admission before
// that, so a refused login spends nothing.
func (c *call) logInWithSecretID(
	ctx context.Context, storeCall approlestore.Call, request *wire.CertificateRequest,
) (approle.Response, *wire.CertificateChain, error) {
	if err := c.checkPossession(request); err != nil {
		return approle.Response{}, nil, err
	}
	var chain *wire.CertificateChain
	var identity *membership.Identity
	var chainTime time.Time
	storeCall.Identity = request.PublicKey
	storeCall.CheckRole = func(role *approle.Role, loginTime time.Time) (err error) {
		if chain, err = c.certifyAppRoleLogin(role, request.PublicKey, loginTime); err != nil {
			return err
		}
		chainTime = loginTime
		identity, err = c.admitLogin(ctx, chain, loginTime)
		return err
	}
	response, err := c.appRoles.executeCall(ctx, storeCall)
	if err == nil && !response.Time.Equal(chainTime) { // A repetition gets the validity of the first certificate.
		err = storeCall.CheckRole(response.Role, response.Time)
	}
	if err != nil {
		return approle.Response{}, nil, err
	}
	c.openSession(chain, identity) // Not before the spend, because a session obtains data keys.
	c.queueRegistration(identity.ID)
	c.recordAppRoleLogin("workload logged in", response)
	return response, chain, nil
}

// logInBatch checks secret IDs, or spends their uses, for an agent that has sessions of their workloads.
func (c *call) logInBatch(ctx context.Context, storeCall approlestore.Call) (approle.Response, error) {
	response, err := c.appRoles.executeCall(ctx, storeCall)
	for index := range response.Logins {
		login := &response.Logins[index]
		if login.Role == nil {
			continue
		}
		login.Lifetime = c.computeAppRoleLifetime(login.Role)
		if storeCall.Action == approle.ActionSpendUses || login.SecretID.RemainingUseCount == 0 {
			c.recordAppRoleLogin("accepted a secret ID for an agent's existing session", *login)
		}
	}
	return response, err
}

func (c *call) recordAppRoleLogin(message string, response approle.Response) {
	c.isAuthenticated = true
	c.logger.Info(message, "workload", response.Role.Workload, "groups", response.Role.Groups,
		"role", response.Role.Name, "accessor", response.SecretID.Accessor)
}

func (c *call) computeAppRoleLifetime(role *approle.Role) time.Duration {
	lifetime := cmp.Or(role.TokenMaxTTL, max(role.TokenTTL, defaultAppRoleLifetime))
	return min(lifetime, c.settings.WorkloadCertificateLifetime.Duration)
}

func (c *call) certifyAppRoleLogin(
	role *approle.Role, publicKey []byte, loginTime time.Time,
) (*wire.CertificateChain, error) {
	validity := pki.NewValidity(loginTime, c.computeAppRoleLifetime(role), c.clockSkew)
	chain, err := c.authority.IssueLogin(role.Workload, publicKey, validity, role.Groups...)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	return chain, nil
}
