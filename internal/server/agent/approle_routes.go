package agent

import (
	"context"
	"encoding/base64"
	"errors"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/rivenmoor/heptad/client"
)

var roleListRoute = methodTable{methodList: func(c *call) error {
	return c.sendAppRoleList(c.session.ListAppRoles(c.ctx, c.path))
}}

// appRoleRoutes is indexed by what follows auth/MOUNT/role/ROLE.
var appRoleRoutes = map[string]methodTable{
	"":        {http.MethodGet: readAppRole},
	"role-id": {http.MethodGet: readRoleID},
	"secret-id": {
		http.MethodPut: func(c *call) error { return c.createSecretID("") },
		methodList:     func(c *call) error { return c.sendAppRoleList(c.session.ListAccessors(c.ctx, c.path)) },
	},
	"custom-secret-id": {
		http.MethodPut: func(c *call) error { return c.createSecretID(c.parameters.takeID("secret_id")) },
	},
	"secret-id/lookup":           {http.MethodPut: lookUpSecretID},
	"secret-id-accessor/lookup":  {http.MethodPut: lookUpAccessor},
	"secret-id/destroy":          {http.MethodPut: destroySecretID, http.MethodDelete: destroySecretID},
	"secret-id-accessor/destroy": {http.MethodPut: destroyAccessor, http.MethodDelete: destroyAccessor},
}

// findAppRoleRoute reports whether path is auth/MOUNT/role or under it, and returns its route, or nil if that is not
// served. It sets c.path to MOUNT/ROLE, or for the list of roles to MOUNT.
func (c *call) findAppRoleRoute(path string) (route methodTable, isRolePath bool) {
	rest, isAuth := strings.CutPrefix(path, "auth/")
	if !isAuth {
		return nil, false
	}
	mount, rest, hasRole := strings.Cut(strings.TrimSuffix(rest, "/")+"/", "/role/")
	if !hasRole || mount == "token" {
		return nil, false
	}
	if c.path = mount; rest == "" {
		return roleListRoute, true
	}
	role, rest, _ := strings.Cut(rest, "/")
	rest = strings.TrimSuffix(rest, "/")
	c.path, c.allowsWrapping = mount+"/"+role, rest == "secret-id" || rest == "custom-secret-id"
	return appRoleRoutes[rest], true
}

// checkAppRoleRoute answers 400 for the administration of roles, because clients take a 404 for an absent role.
func (c *call) checkAppRoleRoute(route methodTable, path, method string) error {
	if route[method] != nil {
		return nil
	}
	return newBadRequestError("unsupported operation %.20s %.200q: the agent reads AppRoles and serves their routes %v; "+
		"`heptad workload role` changes them, and the issuer's jwt_login rules replace the roles of other auth methods",
		method, path, slices.Sorted(maps.Keys(appRoleRoutes))[1:])
}

// convertAppRoleError replaces the messages that classifyError has for keys.
func convertAppRoleError(err error) error {
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return newStatusError(statusOutcomeUnknown, "the request may have taken effect: %v", err)
	case errors.Is(err, client.ErrConflict):
		return newBadRequestError("%v", err)
	default:
		return err
	}
}

func convertToSeconds(duration time.Duration) int64 { return int64(duration / time.Second) }

func (c *call) sendAppRoleList(names iter.Seq2[string, error]) error {
	if err := c.parameters.checkAllTaken(); err != nil {
		return err
	}
	var keys []string
	for name, err := range names {
		if err != nil {
			return err
		}
		keys = append(keys, name)
	}
	if len(keys) == 0 {
		return errNotFound
	}
	return c.sendData(map[string]any{"keys": keys})
}

func readAppRole(c *call) error {
	role, err := c.session.GetAppRole(c.ctx, c.path)
	if err != nil {
		return convertNotFound(err)
	}
	return c.sendData(map[string]any{
		"bind_secret_id": true, "local_secret_ids": false, "secret_id_bound_cidrs": nil, "token_bound_cidrs": []string{},
		"secret_id_num_uses": role.SecretIDUseCount, "secret_id_ttl": convertToSeconds(role.SecretIDTTL),
		"token_ttl": convertToSeconds(role.TokenTTL), "token_max_ttl": convertToSeconds(role.TokenMaxTTL),
		"token_explicit_max_ttl": 0, "token_no_default_policy": false, "token_num_uses": 0, "token_period": 0,
		"token_policies": listGroupPolicies(role.Groups), "token_type": "default",
	})
}

func readRoleID(c *call) error {
	roleID, err := c.session.GetRoleID(c.ctx, c.path)
	if err != nil {
		return convertNotFound(err)
	}
	return c.sendData(map[string]any{"role_id": roleID})
}

// createSecretID generates the secret ID if customValue is empty.
func (c *call) createSecretID(customValue string) error {
	p := &c.parameters
	for _, name := range []string{"ttl", "num_uses"} {
		if p.isBlank(name) {
			p.ignoreNames(name)
		}
	}
	p.ignoreNames("role_name") // Some clients repeat the path's parameter.
	options := client.SecretIDOptions{
		TTL: p.takeDuration("ttl"), UseCount: p.takeInteger("num_uses"), Metadata: p.takeMetadata(), CustomValue: customValue,
	}
	if err := p.checkAllTaken(); err != nil {
		return err
	}
	if text := c.request.Header.Get(wrapTTLHeader); text != "" {
		var err error
		if options.WrapTTL, err = parseDuration(text); err != nil {
			return newBadRequestError(`the header %s must be a duration such as "60s", or a number of seconds`, wrapTTLHeader)
		}
	}
	if format := c.request.Header.Get("X-Vault-Wrap-Format"); format != "" && format != "uuid" {
		return newBadRequestError("the header X-Vault-Wrap-Format is not supported")
	}
	secretID, err := c.session.CreateSecretID(c.ctx, c.path, options)
	if err != nil {
		return convertAppRoleError(err)
	}
	return c.sendSecretID(secretID)
}

// takeMetadata accepts Vault's forms: a string with a JSON object or with NAME=VALUE pairs, also in base64.
func (p *parameters) takeMetadata() (metadata map[string]string) {
	const expected = "a string with a JSON object of strings, or with NAME=VALUE pairs between commas"
	var text string
	if p.takeValue("metadata", &text, expected); strings.TrimSpace(text) == "" {
		return nil
	}
	if decoded, err := base64.StdEncoding.DecodeString(text); err == nil {
		text = string(decoded)
	}
	if json.Unmarshal([]byte(text), &metadata) == nil {
		return metadata
	}
	metadata = map[string]string{}
	for pair := range strings.SplitSeq(strings.ToLower(text), ",") { // Vault converts this form to lower case.
		name, value, isPair := strings.Cut(pair, "=")
		if metadata[strings.TrimSpace(name)] = strings.TrimSpace(value); !isPair || strings.HasPrefix(text, "{") {
			p.rejectField("metadata", expected)
		}
	}
	return metadata
}

func computeTTLSeconds(info client.SecretIDInfo) int64 {
	if info.ExpiresAt.IsZero() {
		return 0
	}
	return convertToSeconds(info.ExpiresAt.Sub(info.CreatedAt))
}

func (c *call) sendSecretID(secretID client.SecretID) error {
	info := secretID.Info
	if wrapping := secretID.Wrapping; wrapping != nil {
		c.wrapInfo = map[string]any{
			"token": secretID.Value, "accessor": "", "ttl": convertToSeconds(wrapping.TTL),
			"creation_time": wrapping.CreatedAt, "creation_path": wrapping.CreationPath, "wrapped_accessor": info.Accessor,
		}
		return c.sendData(nil)
	}
	return c.sendData(map[string]any{
		"secret_id": secretID.Value, "secret_id_accessor": info.Accessor, "secret_id_num_uses": info.RemainingUseCount,
		"secret_id_ttl": computeTTLSeconds(info),
	})
}

// secretIDMethod is a method of client.Session that takes a secret ID or an accessor.
type secretIDMethod func(ctx context.Context, roleName, id string) (client.SecretIDInfo, error)

// callWithID passes the parameter field to method. A secret ID that is not valid yields absentErr.
func (c *call) callWithID(method secretIDMethod, field string, absentErr error) (client.SecretIDInfo, error) {
	if c.request.Method == http.MethodDelete && c.request.ContentLength != 0 {
		if err := c.parseBody(maxAnonymousBodyBytes); err != nil {
			return client.SecretIDInfo{}, err
		}
	}
	id := c.parameters.takeID(field)
	c.parameters.ignoreNames("role_name")
	if err := c.parameters.checkAllTaken(); err != nil {
		return client.SecretIDInfo{}, err
	}
	info, err := method(c.ctx, c.path, id)
	if errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrRoleNotFound) {
		return info, absentErr
	}
	return info, convertAppRoleError(err)
}

var errNoAccessor = newStatusError(http.StatusNotFound, "failed to find accessor entry for secret_id_accessor")

func lookUpSecretID(c *call) error {
	return c.sendSecretIDInfo(c.callWithID(c.session.LookUpSecretID, "secret_id", nil))
}

func lookUpAccessor(c *call) error {
	return c.sendSecretIDInfo(c.callWithID(c.session.LookUpAccessor, "secret_id_accessor", errNoAccessor))
}

// sendSecretIDInfo answers 204 for the zero info, as Vault does for an unknown secret ID.
func (c *call) sendSecretIDInfo(info client.SecretIDInfo, err error) error {
	if err != nil {
		return err
	}
	if info.Accessor == "" {
		return c.sendNoContent()
	}
	metadata := map[string]string{}
	maps.Copy(metadata, info.Metadata)
	return c.sendData(map[string]any{
		"secret_id_accessor": info.Accessor, "secret_id_num_uses": info.RemainingUseCount, "metadata": metadata,
		"secret_id_ttl": computeTTLSeconds(info), "creation_time": info.CreatedAt, "expiration_time": info.ExpiresAt,
		"last_updated_time": info.UpdatedAt, "cidr_list": []string{}, "token_bound_cidrs": []string{},
	})
}

func destroySecretID(c *call) error {
	_, err := c.callWithID(c.session.DestroySecretID, "secret_id", nil)
	return c.sendSecretIDInfo(client.SecretIDInfo{}, err)
}

func destroyAccessor(c *call) error {
	_, err := c.callWithID(c.session.DestroyAccessor, "secret_id_accessor", errNoAccessor)
	return c.sendSecretIDInfo(client.SecretIDInfo{}, err)
}
