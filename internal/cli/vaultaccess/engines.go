package vaultaccess

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
	"github.com/rivenmoor/heptad/internal/crypto/leafca"
	"github.com/rivenmoor/heptad/internal/crypto/transit"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/server/leases"
)

// engineKind describes a secrets engine whose calls the agent authorizes by grants.
type engineKind struct {
	// listPath lists the names in a mount. materialPrefix precedes each of them in NAMESPACE-keys.
	listPath, materialPrefix string
	routes                   []vaultpolicy.Route
}

// engineKinds maps Vault's type of a mount to its kind.
var engineKinds = map[string]engineKind{
	"transit": {listPath: "keys/", routes: listTransitRoutes()},
	"pki": {listPath: "roles/", materialPrefix: leafca.RolePrefix, routes: []vaultpolicy.Route{
		{Prefix: "issue/", Resource: "issue/", Capability: vaultpolicy.CapabilityUpdate},
		{Prefix: "sign/", Resource: "sign/", Capability: vaultpolicy.CapabilityUpdate},
	}},
	"database": {listPath: "roles/", materialPrefix: leases.RolePrefix, routes: []vaultpolicy.Route{
		{Prefix: "creds/", Resource: "creds/", Capability: vaultpolicy.CapabilityRead},
	}},
}

func listTransitRoutes() []vaultpolicy.Route {
	const update = vaultpolicy.CapabilityUpdate
	routes := []vaultpolicy.Route{
		{Prefix: "keys/", Resource: "list", Capability: vaultpolicy.CapabilityList},
		{Prefix: "keys/", Resource: "keys/", Capability: vaultpolicy.CapabilityRead},
		{Prefix: "keys/", Resource: "create/", Capability: update},
		{Prefix: "keys/", Suffix: "/rotate", Resource: "rotate/", Capability: update},
		{Prefix: "keys/", Suffix: "/config", Resource: "config/", Capability: update},
	}
	for _, prefix := range []string{"encrypt/", "decrypt/", "rewrap/", "datakey/plaintext/", "datakey/wrapped/"} {
		routes = append(routes, vaultpolicy.Route{Prefix: prefix, Resource: prefix, Capability: update})
	}
	for _, prefix := range []string{"sign/", "verify/", "hmac/"} {
		routes = append(routes,
			vaultpolicy.Route{Prefix: prefix, Resource: prefix, Capability: update, Variants: transit.ListHashNames()})
	}
	return routes
}

// getMaterialPrefix returns the prefix of the keys that the engine of mount reads.
func getMaterialPrefix(mount *vaultpolicy.Mount) string {
	return strings.TrimSuffix(mount.Target, "/") + "-keys/"
}

// readEngine makes mount one of kind, with the names that Vault lists.
func (s Source) readEngine(
	ctx context.Context, installation *Installation, mount *vaultpolicy.Mount, kind engineKind,
) error {
	prefix := getMaterialPrefix(mount)
	if _, err := operation.ParseNamespace(strings.TrimSuffix(prefix, "/")); err != nil {
		return fmt.Errorf("%w: --mount %s: this engine needs PATH=COMPANY/NAMESPACE", client.ErrInvalid, mount.Path)
	}
	for _, other := range installation.Mounts {
		if strings.HasPrefix(other.Target, prefix) {
			return fmt.Errorf("%w: --mount %s: its grants would cover the keys of the engine %s, in %s",
				client.ErrInvalid, other.Path, mount.Path, prefix)
		}
	}
	names, err := s.Vault.ListPath(ctx, mount.Path+"/"+kind.listPath)
	if err != nil && !errors.Is(err, importexport.ErrVaultPathEmpty) {
		return err
	}
	mount.SetEngine(kind.routes, names)
	installation.materialPrefixes[mount] = prefix + kind.materialPrefix
	return nil
}

// readMaterialNames records the names of an engine that have no value under prefix.
func (c *Cluster) readMaterialNames(
	ctx context.Context, session *client.Session, mount *vaultpolicy.Mount, prefix string, timeout time.Duration,
) error {
	isPresent := map[string]bool{}
	for key, err := range session.List(ctx, prefix, client.ListOptions{PageTimeout: timeout}) {
		if errors.Is(err, client.ErrNotFound) {
			break
		}
		if err != nil {
			return err
		}
		isPresent[key[len(prefix):]] = true
	}
	absent := slices.DeleteFunc(slices.Clone(mount.GetEngineNames()), func(name string) bool { return isPresent[name] })
	if len(absent) > 0 {
		c.missingKeys = append(c.missingKeys,
			Difference{Kind: DifferenceMissing, Key: prefix + slices.Min(absent), KeyCount: len(absent)})
	}
	return nil
}

// compareEngine is compareMount for an engine. A grant that would allow a call on a later name is found once Vault has
// that name.
func (c *identityCheck) compareEngine(ctx context.Context, mount *vaultpolicy.Mount, grants vaultpolicy.Grants) error {
	classes := mount.ClassifyCalls(c.acl, grants)
	var paths []string
	for _, class := range classes {
		paths = append(paths, class.Paths...)
	}
	getCapabilities, err := c.loadCapabilities(ctx, paths)
	if err != nil {
		return err
	}
	for _, class := range classes {
		index := slices.IndexFunc(class.Paths, func(path string) bool {
			return (getCapabilities(path)&class.Capability != 0) != class.IsGranted
		})
		if index < 0 {
			continue
		}
		difference := Difference{
			Kind: DifferenceNarrower, Identity: c.subject.label, Operations: []string{class.Capability.String()},
			Key: class.Paths[index], KeyCount: class.CallCount,
		}
		if class.IsGranted {
			difference.Kind = DifferenceWider
		}
		c.differences = append(c.differences, difference)
	}
	return nil
}
