package agent

import (
	"context"
	"errors"
	"io"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

const (
	methodList = "LIST"
	methodScan = "SCAN"

	mergePatchType = "application/merge-patch+json"
	revokeSelfPath = "auth/token/revoke-self"

	supportedAuthMethods = "the supported auth methods are approle, jwt, kubernetes, cert and token"
)

// call is one HTTP request in progress.
type call struct {
	agent   *Agent
	writer  http.ResponseWriter
	request *http.Request
	body    io.ReadCloser
	// ctx ends at the agent's timeout, which no wait in a queue counts against.
	ctx           context.Context
	cancel        context.CancelFunc
	reservedBytes int64
	hasLargeList  bool
	token         *token
	session       *client.Session
	parameters    parameters
	warnings      []string
	wrapInfo      map[string]any
	mount         mount
	// path is the decoded URL path after the route. key is the mount's target, a slash and path.
	path, key string
	// readsValue is set for the routes that read a secret's value.
	readsValue bool
	// allowsWrapping is set for the routes whose response to a PUT can be wrapped.
	allowsWrapping bool
	// queueTimeout, unless zero, replaces the agent's timeout for the waits of runInQueue.
	queueTimeout time.Duration
}

// methodTable maps methods to handlers. PUT stands for POST too, and GET for HEAD.
type methodTable map[string]func(*call) error

var publicRoutes = map[string]methodTable{
	"sys/health":      {http.MethodGet: getHealth},
	"sys/seal-status": {http.MethodGet: getSealStatus},
	"sys/leader":      {http.MethodGet: getLeader},
	"sys/init":        {http.MethodGet: getInitStatus},
	"auth/cert/login": {http.MethodPut: loginWithCertificate},

	"sys/wrapping/unwrap": {http.MethodPut: unwrapSecretID},
	"sys/wrapping/lookup": {http.MethodGet: lookUpWrapping, http.MethodPut: lookUpWrapping},
}

var tokenRoutes = map[string]methodTable{
	"sys/mounts":             {http.MethodGet: listMounts},
	"sys/internal/ui/mounts": {http.MethodGet: listVisibleMounts},
	"auth/token/lookup-self": {http.MethodGet: lookUpToken, http.MethodPut: lookUpToken},
	"auth/token/renew-self":  {http.MethodPut: renewToken},
	revokeSelfPath:           {http.MethodPut: revokeToken},
	capabilitiesPath:         {http.MethodPut: getOwnCapabilities},
	"auth/token/create":      {http.MethodPut: createToken},
}

var (
	mountPrefixes = []string{"sys/internal/ui/mounts/", "sys/mounts/"}
	mountRoute    = methodTable{http.MethodGet: getMount}
	configRoute   = methodTable{http.MethodGet: readConfig, http.MethodPut: writeConfig}
	listRoute     = methodTable{methodList: listKeys, methodScan: scanKeys}
)

// keyRoutes are under a mount, and are followed by the rest of a key.
var keyRoutes = map[string]methodTable{
	"data":     {http.MethodGet: readData, http.MethodPut: writeData, http.MethodPatch: patchData, http.MethodDelete: newDeleteHandler(newCurrentVersionDelete)},
	"metadata": {http.MethodGet: readMetadata, http.MethodPut: writeMetadata, http.MethodPatch: patchMetadata, http.MethodDelete: newDeleteHandler(client.NewPurge)},
	"subkeys":  {http.MethodGet: readSubkeys},
	"delete":   {http.MethodPut: newVersionsHandler(client.NewDelete)},
	"undelete": {http.MethodPut: newVersionsHandler(client.NewUndelete)},
	"destroy":  {http.MethodPut: newVersionsHandler(client.NewDestroy)},

	staticCredentialsSection: {http.MethodGet: readStaticCredentials},
	kv1Section: {
		http.MethodGet: readKV1Secret, http.MethodPut: writeKV1Secret, http.MethodDelete: newDeleteHandler(client.NewPurge),
	},
}

// handleRequest uses no http.ServeMux, which would redirect an invalid name such as a//b to another key.
func (a *Agent) handleRequest(writer http.ResponseWriter, request *http.Request) {
	if a.connections.isAtLimit() { // Busy keep-alive connections are never evicted, and would starve those in the listen backlog.
		writer.Header().Set("Connection", "close")
	}
	c := &call{agent: a, writer: writer, request: request, body: request.Body}
	if err := c.dispatchRequest(); err != nil {
		if a.isAborting.Load() && !errors.Is(err, client.ErrOutcomeUnknown) && (errors.Is(err, client.ErrClosed) || !isAnswered(err)) {
			err = errShuttingDown
		}
		c.sendError(err)
	}
}

func (c *call) dispatchRequest() error {
	request := c.request
	if err := c.agent.checkOrigin(request); err != nil {
		return err
	}
	path, isVersioned := strings.CutPrefix(request.URL.Path, "/v1/")
	if !isVersioned {
		return errNotFound
	}
	route, maxBodyBytes := publicRoutes[path], maxAnonymousBodyBytes
	if route == nil {
		route = c.findChainRoute(path)
	}
	roleRoute, isRolePath := c.findAppRoleRoute(path)
	readsRole := roleRoute != nil && request.Method == http.MethodGet // A role can have the name login.
	if route == nil && !readsRole && isLoginPath(path) {
		route = loginRoute
	}
	if route == nil && !isRolePath && strings.HasPrefix(path, "auth/") && !isWithinPath(path, "auth/token") {
		return newBadRequestError("unsupported path %.200q: %s", path, supportedAuthMethods)
	}
	if route == nil {
		var err error
		if c.token, err = c.agent.authenticateToken(getBearerToken(request)); err != nil {
			return err
		}
		defer c.token.batch.releaseSession()
		c.session, maxBodyBytes = c.token.session, maxAuthenticatedBodyBytes
	}
	method, err := c.parseQuery()
	if err == nil && route == nil && isRolePath {
		route, err = roleRoute, c.checkAppRoleRoute(roleRoute, path, method)
	} else if err == nil && route == nil {
		route, err = c.findRoute(path, method)
	}
	if err != nil {
		return err
	}
	handler := route[method]
	if handler == nil {
		return newStatusError(http.StatusMethodNotAllowed, "unsupported operation: method %.20s, expected one of %v", method, slices.Sorted(maps.Keys(route)))
	}
	if err := checkVaultHeaders(request.Header, c.allowsWrapping && method == http.MethodPut); err != nil {
		return err
	}
	if method == http.MethodPatch {
		if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != mergePatchType {
			return newStatusError(http.StatusUnsupportedMediaType, "PATCH requires Content-Type of %s, provided %.80s", mergePatchType, mediaType)
		}
	}
	_, _, isLeasePath := splitLeasePath(path)
	isLocalPath := strings.HasPrefix(path, "sys/") && path != capabilitiesPath && !isLeasePath
	runHandler := func() error {
		if method == http.MethodPut || method == http.MethodPatch {
			if err := c.parseBody(maxBodyBytes); err != nil {
				return err
			}
		}
		protectConnection(request.Context()) // Only after parseBody, which a caller without a token can block.
		c.restartTimeout()
		defer func() { c.cancel() }()
		if c.token != nil && !isLocalPath && path != revokeSelfPath { // Those routes work without a quorum.
			maxVerdictAge := lineageCheckInterval
			if method == http.MethodPut || method == http.MethodPatch || method == http.MethodDelete {
				maxVerdictAge = 0 // The thief of a revoked certificate must change nothing.
			}
			if err := c.agent.checkLineage(c.ctx, c.token, maxVerdictAge); err != nil {
				return err
			}
		}
		return handler(c)
	}
	// The mount routes read nothing, and Vault Agent assumes KV version 1 for good after one failed preflight.
	if c.token == nil || isLocalPath {
		defer unprotectConnection(request.Context())
		return runHandler()
	}
	protectConnection(request.Context())
	return c.runWithinBudget(runHandler)
}

// restartTimeout replaces c.ctx.
func (c *call) restartTimeout() {
	if c.cancel != nil {
		c.cancel()
	}
	c.ctx, c.cancel = context.WithTimeout(c.request.Context(), c.agent.config.Timeout)
}

func getBearerToken(request *http.Request) string {
	if secret := request.Header.Get("X-Vault-Token"); secret != "" {
		return secret
	}
	if scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return secret
	}
	return ""
}

func (c *call) findRoute(path, method string) (methodTable, error) {
	if route := tokenRoutes[path]; route != nil {
		return route, nil
	}
	if eventType, isSubscription := strings.CutPrefix(path, subscribePrefix); isSubscription {
		c.path = eventType
		return subscribeRoute, nil
	}
	if route, leaseID, isLeasePath := splitLeasePath(path); isLeasePath {
		if c.path = leaseID; route == nil || method == methodList {
			return nil, errUnsupportedLeaseRoute
		}
		return route, nil
	}
	for _, prefix := range mountPrefixes {
		if rest, hasPrefix := strings.CutPrefix(path, prefix); hasPrefix {
			c.path = rest
			return mountRoute, nil
		}
	}
	var err error
	// Vault's clients take any 404 for an absent secret, and drop its message.
	c.mount, err = c.findMount(path, http.StatusBadRequest, "the agent has no such secrets engine or route")
	if err != nil {
		return nil, err
	}
	section, name := c.mount.splitPath(path)
	c.path, c.key = name, c.mount.target+"/"+name
	if route := engineRoutes[c.mount.engine][section]; route != nil {
		return route, c.checkEngineRoute()
	}
	if c.mount.engine == engineTransit {
		return nil, newTransitRouteError(section)
	}
	if c.mount.engine == enginePKI {
		return nil, newPKIRouteError(section)
	}
	isValueSection := slices.Contains([]string{"data", "subkeys", staticCredentialsSection, kv1Section}, section)
	c.readsValue = isValueSection && (method == http.MethodGet || method == http.MethodPatch)
	isList := method == methodList || method == methodScan
	switch {
	case c.mount.engine == engineDatabase && section != staticCredentialsSection:
		return nil, newBadRequestError("the agent has no such route of the database engine: expected %s/creds/ROLE "+
			"or %[1]s/static-creds/NAME", c.mount.path)
	case path == c.mount.path+"/config" && c.mount.engine == engineKV2:
		return configRoute, nil
	case isList && (section == "metadata" || section == kv1Section):
		return listRoute, nil
	case isList || keyRoutes[section] == nil:
		return nil, newStatusError(http.StatusNotFound, "invalid path for a versioned K/V secrets engine: expected %s/data/PATH, or %[1]s/metadata/ for a list", c.mount.path)
	}
	if _, err := operation.ParseKey(c.key); err != nil {
		return nil, newBadRequestError("%v", err)
	}
	return keyRoutes[section], nil
}
