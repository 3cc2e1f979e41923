package agent

import (
	"cmp"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/transit"
	"github.com/rivenmoor/heptad/internal/server/transitstore"
)

const transitKeysSection = "keys"

var transitRoutes = map[string]methodTable{
	"encrypt": {http.MethodPut: newCipherHandler(&encryptOperation)},
	"decrypt": {http.MethodPut: newCipherHandler(&decryptOperation)},
	"rewrap":  {http.MethodPut: newCipherHandler(&rewrapOperation)},
	"sign":    {http.MethodPut: newHashHandler(&signOperation)},
	"verify":  {http.MethodPut: newHashHandler(&verifyOperation)},
	"hmac":    {http.MethodPut: newHashHandler(&hmacOperation)},
	"datakey": {http.MethodPut: createDataKey},

	transitKeysSection: {
		http.MethodGet: readTransitKey, http.MethodPut: writeTransitKey, http.MethodDelete: deleteTransitKey,
		methodList: listTransitKeys,
	},
}

// newTransitRouteError returns the answer for a section that transitRoutes lacks.
func newTransitRouteError(section string) error {
	if slices.Contains([]string{"export", "byok-export", "backup"}, section) {
		return newStatusError(http.StatusForbidden, "permission denied: the agent exports no key: route=%s", section)
	}
	return newBadRequestError("the agent has no such route of the transit engine: %.80q, expected one of %v",
		section, slices.Sorted(maps.Keys(transitRoutes)))
}

// getTransitKeysResource returns the resource that authorizes method on keys/rest, or "" if there is no such route.
// Each is an operation of its own, so that a grant on the prefix keys/ allows no change.
func getTransitKeysResource(rest, method string) string {
	name, action, hasAction := strings.Cut(rest, "/")
	switch {
	case method == methodList && rest == "":
		return "list"
	case (method == http.MethodGet || method == http.MethodDelete) && !hasAction:
		return transitKeysSection + "/" + name
	case method == http.MethodPut && !hasAction:
		return "create/" + name
	case method == http.MethodPut && (action == "rotate" || action == "config"):
		return action + "/" + name
	}
	return ""
}

// checkKeyName validates the name in the path. Some clients repeat it as a parameter.
func (c *call) checkKeyName(name string) error {
	if err := transit.CheckName(name); err != nil {
		return newBadRequestError("%v", err)
	}
	c.parameters.takeChoice("name", name)
	return nil
}

// newCipherHandler returns the handler of OPERATION/NAME.
func newCipherHandler(operation *transitOperation) func(*call) error {
	return func(c *call) error { return (&transitCall{call: c}).runOperation(operation, c.path) }
}

// newHashHandler returns the handler of OPERATION/NAME and OPERATION/NAME/ALGORITHM.
func newHashHandler(operation *transitOperation) func(*call) error {
	return func(c *call) error {
		name, hashName, _ := strings.Cut(c.path, "/")
		return (&transitCall{call: c, hashName: hashName}).runOperation(operation, name)
	}
}

func createDataKey(c *call) error {
	kind, name, _ := strings.Cut(c.path, "/")
	if kind != "plaintext" && kind != "wrapped" {
		return newBadRequestError("unsupported path datakey/%.80q: expected datakey/plaintext or datakey/wrapped", kind)
	}
	return (&transitCall{call: c, returnsDataKey: kind == "plaintext"}).runOperation(&dataKeyOperation, name)
}

// parseKeysPath returns the resource and the key's name for a route under keys/.
func (c *call) parseKeysPath(method string) (resource, name string, err error) {
	name, _, _ = strings.Cut(c.path, "/")
	if resource = getTransitKeysResource(c.path, method); resource == "" {
		return "", "", newBadRequestError("the agent has no such route of the transit engine: %s %.200q",
			c.request.Method, transitKeysSection+"/"+c.path)
	}
	if method == methodList {
		return resource, "", nil
	}
	return resource, name, c.checkKeyName(name)
}

func readTransitKey(c *call) error {
	resource, name, err := c.parseKeysPath(http.MethodGet)
	if err != nil {
		return err
	}
	item, err := c.parameters.takeItem([]itemField{fieldContext})
	if err != nil {
		return err
	}
	context, err := item.decodeField(fieldContext)
	if err != nil {
		return newBadRequestError("%v", err)
	}
	key, err := c.loadTransitKey(resource, name)
	if err != nil {
		return err
	}
	return c.sendTransitKey(name, key, context)
}

func listTransitKeys(c *call) error {
	resource, _, err := c.parseKeysPath(methodList)
	if err != nil {
		return err
	}
	session, err := c.authorizeEngineSession(resource)
	if err != nil {
		return err
	}
	var names []string
	prefix := c.mount.getMaterialKey("")
	for key, err := range session.List(c.ctx, prefix, client.ListOptions{}) {
		if err != nil {
			return convertNotFound(convertEngineError(err))
		}
		if name := key[len(prefix):]; transit.CheckName(name) == nil {
			names = append(names, name)
		}
	}
	if names == nil {
		return errNotFound
	}
	return c.sendData(map[string]any{"keys": names})
}

// authorizeEngineSession returns the engine's session, once all parameters are taken and resource is authorized.
func (c *call) authorizeEngineSession(resource string) (*client.Session, error) {
	if err := c.parameters.checkAllTaken(); err != nil {
		return nil, err
	}
	if err := c.authorizeEngineCall(resource); err != nil {
		return nil, err
	}
	return c.agent.engine.getSession()
}

// writeTransitKey creates, rotates or configures a key.
func writeTransitKey(c *call) error {
	resource, name, err := c.parseKeysPath(http.MethodPut)
	if err != nil {
		return err
	}
	var change func(*transit.Key) error
	switch action, _, _ := strings.Cut(resource, "/"); action {
	case "create":
		return c.createTransitKey(resource, name)
	case "rotate":
		change = func(key *transit.Key) error { return key.Rotate(time.Now()) }
	default:
		change = c.parameters.takeSettingsChange()
	}
	if _, err := c.authorizeEngineSession(resource); err != nil {
		return err
	}
	key, err := c.updateTransitKey(c.mount.getMaterialKey(name), change)
	if errors.Is(err, client.ErrNotFound) {
		return newBadRequestError("key not found: %v", err)
	}
	if err != nil {
		return err
	}
	return c.sendTransitKey(name, key, nil)
}

// deleteTransitKey purges a key whose deletion_allowed is set. The purge is the caller's own write in NAMESPACE-keys,
// so no grant in the mount's namespace can destroy a key.
func deleteTransitKey(c *call) error {
	resource, name, err := c.parseKeysPath(http.MethodDelete)
	if err = cmp.Or(err, c.parameters.checkAllTaken()); err != nil {
		return err
	}
	materialKey := c.mount.getMaterialKey(name)
	secret, err := c.readEngineMaterial(resource, name)
	if errors.Is(err, errNoMaterial) {
		return newBadRequestError("key not found: %s", materialKey)
	} else if err != nil {
		return err
	}
	parsed, err := c.agent.transit.parseKey(materialKey, secret.Value)
	if err != nil {
		return err
	}
	if !parsed.key.GetSettings().IsDeletionAllowed {
		return newBadRequestError("deletion is not allowed for this key: set deletion_allowed in keys/%s/config", name)
	}
	_, err = c.session.Commit(c.ctx, client.NewPurge(materialKey).WithExpectedVersion(secret.CurrentVersion))
	if err != nil {
		return err
	}
	return c.sendNoContent()
}

// requireFalse takes Boolean parameters that the agent supports only with the value false.
func (p *parameters) requireFalse(names ...string) {
	for _, name := range names {
		if getOrZero(p.takeBoolean(name)) {
			p.rejectField(name, "false: the agent exports no key")
		}
	}
}

func (p *parameters) takeSettingsChange() func(*transit.Key) error {
	p.requireFalse("exportable", "allow_plaintext_backup")
	isDeletionAllowed := p.takeBoolean("deletion_allowed")
	minDecryption, minEncryption := p.takeInteger("min_decryption_version"), p.takeInteger("min_encryption_version")
	// Version 5.9.0 of the OpenTofu and Terraform provider misspells the name when it creates a key.
	minEncryption = cmp.Or(minEncryption, p.takeInteger("min_encryption_versoin")) //nolint:misspell // See above.
	period := p.takeDuration("auto_rotate_period")
	return func(key *transit.Key) error {
		settings := key.GetSettings()
		if minDecryption != nil {
			settings.MinDecryptionVersion = cmp.Or(int(*minDecryption), 1)
		}
		if minEncryption != nil {
			settings.MinEncryptionVersion = int(*minEncryption)
		}
		if period != nil {
			settings.AutoRotateSeconds = convertToSeconds(*period)
		}
		if isDeletionAllowed != nil {
			settings.IsDeletionAllowed = *isDeletionAllowed
		}
		return key.SetSettings(settings)
	}
}

// createTransitKey answers with an existing key as Vault does, and warns of it.
func (c *call) createTransitKey(resource, name string) error {
	p := &c.parameters
	p.requireFalse("exportable", "allow_plaintext_backup")
	spec := transit.Spec{
		Type:         cmp.Or(convertToText(p.takeRawValue("type")), transit.DefaultType),
		IsDerived:    getOrZero(p.takeBoolean("derived")),
		IsConvergent: getOrZero(p.takeBoolean("convergent_encryption")),
		HMACKeyBytes: int(getOrZero(p.takeInteger("key_size"))),
	}
	period := getOrZero(p.takeDuration("auto_rotate_period"))
	key, err := c.loadTransitKey(resource, name)
	if errors.Is(err, errNoMaterial) {
		if key, err = transit.Generate(spec, convertToSeconds(period), time.Now()); err != nil {
			return newBadRequestError("%v", err)
		}
		session, sessionErr := c.agent.engine.getSession()
		if sessionErr != nil {
			return sessionErr
		}
		c.restartTimeout() // An RSA key can take seconds.
		if err = transitstore.Create(c.ctx, session, c.mount.getMaterialKey(name), key); err == nil {
			return c.sendTransitKey(name, key, nil)
		}
		if !errors.Is(err, client.ErrConflict) {
			return convertEngineError(err)
		}
		key, err = c.loadTransitKey(resource, name)
	}
	if errors.Is(err, errNoMaterial) {
		return newBadRequestError("%s is deleted: undelete or purge it first", c.mount.getMaterialKey(name))
	}
	if err != nil {
		return err
	}
	c.warnings = append(c.warnings, "The key already existed, so the parameters have no effect.")
	return c.sendTransitKey(name, key, nil)
}

// sendTransitKey answers with what Vault reports about a key. context selects the public keys of a derived one.
func (c *call) sendTransitKey(name string, key *transit.Key, context []byte) error {
	spec, settings, versions := key.GetSpec(), key.GetSettings(), map[int]any{}
	for number := settings.MinDecryptionVersion; number <= key.GetLatestVersion(); number++ {
		creationTime := key.GetCreationTime(number)
		if versions[number] = creationTime.Unix(); !spec.SupportsSigning() {
			continue
		}
		publicKey, algorithm, err := key.FormatPublicKey(number, context)
		if err != nil {
			return newBadRequestError("version %d: %v", number, err)
		}
		versions[number] = map[string]string{
			"name": algorithm, "public_key": publicKey, "creation_time": formatTime(creationTime),
			"certificate_chain": "", "hybrid_public_key": "",
		}
	}
	data := map[string]any{
		"name": name, "type": spec.Type, "derived": spec.IsDerived, "keys": versions,
		"latest_version": key.GetLatestVersion(), "auto_rotate_period": settings.AutoRotateSeconds,
		"min_decryption_version": settings.MinDecryptionVersion, "min_encryption_version": settings.MinEncryptionVersion,
		"supports_encryption": spec.SupportsEncryption(), "supports_decryption": spec.SupportsEncryption(),
		"supports_signing": spec.SupportsSigning(), "supports_derivation": spec.SupportsDerivation(),
		"exportable": false, "allow_plaintext_backup": false, "deletion_allowed": settings.IsDeletionAllowed,
		"imported_key": false, "min_available_version": 0,
	}
	if first := key.GetFirstVersion(); first > 1 {
		data["min_available_version"] = first
	}
	if spec.IsDerived {
		data["kdf"], data["convergent_encryption"] = "hkdf_sha256", spec.IsConvergent
	}
	if spec.IsConvergent {
		data["convergent_encryption_version"] = -1
	}
	if spec.HMACKeyBytes != 0 {
		data["key_size"] = spec.HMACKeyBytes
	}
	return c.sendData(data)
}
