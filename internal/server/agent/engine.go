package agent

import (
	"errors"
	"net/http"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// An engine computes with material that its callers must not obtain. For a mount of NAMESPACE, the caller's own
// verified read of NAMESPACE/OPERATION/NAME authorizes and audits a call, and the engine's identity reads the material
// in NAMESPACE-keys. Both reads begin after the request has arrived, so each saved revocation or rotation applies.

// materialNamespaceSuffix turns the namespace of a mount into the namespace of its material.
const materialNamespaceSuffix = "-keys"

// errNoMaterial is the result of readEngineMaterial for an authorized call whose material has no value.
var errNoMaterial = newStatusError(http.StatusNotFound, "")

// engineRoutes maps an engine, and the first segment of a path in its mount, to the handlers that use the engine's
// identity.
var engineRoutes = map[engine]map[string]methodTable{
	engineTransit: transitRoutes,
	enginePKI:     pkiRoutes,

	engineDatabase: {leaseSection: {http.MethodGet: createLease}},
}

// getMaterialKey returns the key that holds the material called name.
func (m mount) getMaterialKey(name string) string {
	return m.target + materialNamespaceSuffix + "/" + name
}

// hasMaterialNamespace reports whether the mount's target is a namespace whose name has room for the suffix.
func (m mount) hasMaterialNamespace() bool {
	_, err := operation.ParseNamespace(m.target + materialNamespaceSuffix)
	return err == nil
}

// checkEngineRoute returns an error unless the agent can serve the routes of engineRoutes in c.mount.
func (c *call) checkEngineRoute() error {
	if c.agent.config.EngineConfigPath == "" {
		return newBadRequestError("the agent has no such route without `heptad agent --engine-config`: path=%.200q",
			c.request.URL.Path)
	}
	if !c.mount.hasMaterialNamespace() {
		return newBadRequestError("this route needs a mount of COMPANY/NAMESPACE: mount=%s target=%s",
			c.mount.path, c.mount.target)
	}
	return nil
}

// authorizeEngineCall returns nil if the caller may read resource, which is OPERATION/NAME in the mount's namespace.
// That key need not exist, since the replicas answer "not found" only to an authorized reader.
func (c *call) authorizeEngineCall(resource string) error {
	_, err := c.session.Get(c.ctx, c.mount.target+"/"+resource)
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

// readEngineMaterial authorizes the call for resource, and concurrently reads the material called name. The caller's
// error takes precedence, so an unauthorized caller does not learn whether the material exists. With errNoMaterial,
// the result has the version that a compare-and-swap must expect.
func (c *call) readEngineMaterial(resource, name string) (client.Secret, error) {
	var secret client.Secret
	engineErrors := make(chan error, 1)
	ctx, key := c.ctx, c.mount.getMaterialKey(name)
	go func() {
		session, err := c.agent.engine.getSession()
		if err == nil {
			secret, err = session.Get(ctx, key)
		}
		engineErrors <- err
	}()
	if err := c.authorizeEngineCall(resource); err != nil {
		return client.Secret{}, err
	}
	err := <-engineErrors
	if errors.Is(err, client.ErrNotFound) {
		return secret, errNoMaterial
	}
	return secret, convertEngineError(err)
}

// convertEngineError turns a refusal of the engine's identity into a 503. A 403 would make the caller log in again.
func convertEngineError(err error) error {
	isRefusal := errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrClosed)
	if isRefusal && !errors.Is(err, client.ErrOutcomeUnknown) {
		return newStatusError(http.StatusServiceUnavailable,
			"nothing was changed: the identity of --engine-config has no access: %v", err)
	}
	return err
}

// listEngineCapabilities returns Vault's capabilities on the path section/rest of m, which is in engineRoutes.
func (c *call) listEngineCapabilities(m mount, section, rest string) (capabilities []string, _ error) {
	for _, kind := range []struct{ method, capability string }{
		{methodList, "list"}, {http.MethodGet, "read"}, {http.MethodPut, "update"},
	} {
		resource := section + "/" + rest
		if m.engine == engineTransit && section == transitKeysSection {
			resource = getTransitKeysResource(rest, kind.method)
		}
		if resource == "" || engineRoutes[m.engine][section][kind.method] == nil {
			continue
		}
		permissions, err := c.session.GetPermissions(c.ctx, m.target+"/"+resource)
		if err != nil && !errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrNotFound) {
			return nil, err
		}
		if permissions&client.PermissionRead != 0 {
			capabilities = append(capabilities, kind.capability)
		}
	}
	return capabilities, nil
}
