package agent

import (
	"context"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/operation"
)

const (
	methodList = "LIST"
	methodScan = "SCAN"

	mergePatchType = "application/merge-patch+json"
)

// call is one HTTP request in progress.
type call struct {
	agent   *Agent
	writer  http.ResponseWriter
	request *http.Request
	// ctx ends at the agent's timeout.
	ctx        context.Context
	token      *token
	session    *client.Session
	parameters parameters
	warnings   []string
	// path is the decoded URL path after the route. key is company/path.
	path, company, key string
}

// methodTable maps methods to handlers. PUT stands for POST too, and GET for HEAD.
type methodTable map[string]func(*call) error

var publicRoutes = map[string]methodTable{
	"sys/health":      {http.MethodGet: getHealth},
	"sys/seal-status": {http.MethodGet: getSealStatus},
	"sys/leader":      {http.MethodGet: getLeader},
	"sys/init":        {http.MethodGet: getInitStatus},
	"auth/cert/login": {http.MethodPut: loginWithCertificate},
}

var tokenRoutes = map[string]methodTable{
	"sys/mounts":             {http.MethodGet: listMounts},
	"sys/internal/ui/mounts": {http.MethodGet: listVisibleMounts},
	"auth/token/lookup-self": {http.MethodGet: lookUpToken, http.MethodPut: lookUpToken},
	"auth/token/renew-self":  {http.MethodPut: renewToken},
	"auth/token/revoke-self": {http.MethodPut: revokeToken},
	"auth/token/create":      {http.MethodPut: createToken},
}

var (
	mountPrefixes = []string{"sys/internal/ui/mounts/", "sys/mounts/"}
	mountRoute    = methodTable{http.MethodGet: getMount}
	configRoute   = methodTable{http.MethodGet: readConfig, http.MethodPut: writeConfig}
	listRoute     = methodTable{methodList: listKeys, methodScan: scanKeys}
)

// keyRoutes are under COMPANY/, and are followed by NAMESPACE/NAME.
var keyRoutes = map[string]methodTable{
	"data":     {http.MethodGet: readData, http.MethodPut: writeData, http.MethodPatch: patchData, http.MethodDelete: newDeleteHandler(newCurrentVersionDelete)},
	"metadata": {http.MethodGet: readMetadata, http.MethodPut: writeMetadata, http.MethodPatch: patchMetadata, http.MethodDelete: newDeleteHandler(client.NewPurge)},
	"subkeys":  {http.MethodGet: readSubkeys},
	"delete":   {http.MethodPut: newVersionsHandler(client.NewDelete)},
	"undelete": {http.MethodPut: newVersionsHandler(client.NewUndelete)},
	"destroy":  {http.MethodPut: newVersionsHandler(client.NewDestroy)},
}

// handleRequest uses no http.ServeMux, which would redirect an invalid name such as a//b to another key.
func (a *Agent) handleRequest(writer http.ResponseWriter, request *http.Request) {
	c := &call{agent: a, writer: writer, request: request}
	if err := c.dispatchRequest(); err != nil {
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
		if c.token = c.agent.tokens.findToken(getBearerToken(request)); c.token == nil {
			return errInvalidToken
		}
		c.session, maxBodyBytes = c.token.session, maxAuthenticatedBodyBytes
	}
	method, err := c.parseQuery()
	if err == nil && route == nil {
		route, err = c.findRoute(path, method)
	}
	if err != nil {
		return err
	}
	handler := route[method]
	if handler == nil {
		return newStatusError(http.StatusMethodNotAllowed, "unsupported operation: method %.20s, expected one of %v", method, slices.Sorted(maps.Keys(route)))
	}
	if request.Header["X-Vault-Wrap-Ttl"] != nil {
		return newBadRequestError("response wrapping is not supported")
	}
	if method == http.MethodPatch {
		if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != mergePatchType {
			return newStatusError(http.StatusUnsupportedMediaType, "PATCH requires Content-Type of %s, provided %.80s", mergePatchType, mediaType)
		}
	}
	if method == http.MethodPut || method == http.MethodPatch {
		if err := c.parseBody(maxBodyBytes); err != nil {
			return err
		}
	}
	var cancel context.CancelFunc
	c.ctx, cancel = c.newTimeoutContext()
	defer cancel()
	return handler(c)
}

func (c *call) newTimeoutContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.request.Context(), c.agent.config.Timeout)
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
	for _, prefix := range mountPrefixes {
		if rest, hasPrefix := strings.CutPrefix(path, prefix); hasPrefix {
			c.path = rest
			return mountRoute, nil
		}
	}
	company, rest, _ := strings.Cut(path, "/")
	if !slices.Contains(c.agent.getCompanies(), company) {
		return nil, newStatusError(http.StatusNotFound, "no handler for route %.200q: expected a mount among the companies %v", path, c.agent.getCompanies())
	}
	section, name, _ := strings.Cut(rest, "/")
	c.company, c.path, c.key = company, name, company+"/"+name
	isList := method == methodList || method == methodScan
	switch {
	case rest == "config":
		return configRoute, nil
	case isList && section == "metadata":
		return listRoute, nil
	case isList || keyRoutes[section] == nil:
		return nil, newStatusError(http.StatusNotFound, "invalid path for a versioned K/V secrets engine: expected %s/data/NAMESPACE/NAME, or %[1]s/metadata/ for a list", company)
	}
	if _, err := operation.ParseKey(c.key); err != nil {
		return nil, newBadRequestError("%v", err)
	}
	return keyRoutes[section], nil
}
