package vaultaccess

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// namePrefix starts the name of every workload and group of a migration.
const namePrefix = "vault/"

// authMount is an auth method at a path.
type authMount struct {
	importexport.VaultMount
	// path lacks "auth/" and a trailing slash.
	path string
}

// role is a way to log in to Vault, with the identity that replaces it.
type role struct {
	mount       authMount
	name        string
	policyNames []string
	// aliasName is that of the role's one entity, or empty if it has many.
	aliasName string
	// constants and claimNames map the fields of the entity's alias, such as metadata.role_name, to their values or
	// claims.
	constants, claimNames map[string]string
	// claims describes, by their names, the claims of claimNames.
	claims map[string]claim
	// nameClaims follow the role in the workload's name. extraNameClaims does too unless a template needs a claim.
	nameClaims, extraNameClaims []string
	// logins lack a workload and groups. An AppRole has none.
	logins []config.JWTLogin
	// appRole is nil for the role of another auth method. It lacks a workload and groups too.
	appRole *client.AppRole
	// unsupported names what keeps the role from being migrated.
	unsupported []string
	// linkedAccessors holds the other auth methods in which one of the role's entities may have an alias.
	linkedAccessors map[string]bool
}

// claim is a part of a JWT that can name a workload.
type claim struct {
	// patterns holds the values that the role admits, or nothing if it admits all. With hasGlob, "*" matches any text.
	patterns []string
	hasGlob  bool
	// isSegment reports that its values have no slash.
	isSegment bool
}

func (r *role) String() string { return fmt.Sprintf("role auth/%s/role/%s", r.mount.path, r.name) }

// getWorkloadName returns the name of the role's workload, or the prefix of its workloads without the last slash.
func (r *role) getWorkloadName() string {
	return namePrefix + pki.EscapeName(r.mount.path+"/"+r.name)
}

// tokenSettings holds the fields that the roles of all auth methods have.
type tokenSettings struct {
	Policies           []string `json:"token_policies"`
	HasNoDefaultPolicy bool     `json:"token_no_default_policy"`
	BoundCIDRs         []string `json:"token_bound_cidrs"`
	UseCount           int      `json:"token_num_uses"`
}

func (i *Installation) newRole(mount authMount, name string, settings tokenSettings) *role {
	r := &role{mount: mount, name: name}
	if r.addPolicies(settings.Policies); !settings.HasNoDefaultPolicy {
		r.addPolicies([]string{defaultPolicyName})
	}
	if len(settings.BoundCIDRs) > 0 {
		r.unsupported = append(r.unsupported, "token_bound_cidrs")
	}
	if err := pki.CheckName(pki.RoleWorkload, r.getWorkloadName()); err != nil {
		r.unsupported = append(r.unsupported, fmt.Sprintf("its name (%v)", err))
	}
	if settings.UseCount > 0 {
		i.addNotice("%s: token_num_uses is not enforced", r)
	}
	i.roles = append(i.roles, r)
	return r
}

// normalizePolicyName returns the name under which Vault looks a policy up. Entities and groups keep it as typed.
func normalizePolicyName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

func (r *role) addPolicies(names []string) {
	for _, name := range names {
		r.policyNames = append(r.policyNames, normalizePolicyName(name))
	}
	slices.Sort(r.policyNames)
	r.policyNames = slices.Compact(r.policyNames)
}

// roleReaders adds the roles of one mount, by the type of its auth method.
var roleReaders = map[string]func(Source, context.Context, *Installation, authMount) error{
	"approle": Source.readAppRoles, "kubernetes": Source.readKubernetesRoles,
	"jwt": Source.readJWTRoles, "oidc": Source.readJWTRoles,
}

func (s Source) readRoles(ctx context.Context, installation *Installation) error {
	methods, err := fetch[map[string]importexport.VaultMount](ctx, s, "sys/auth")
	if err != nil {
		return err
	}
	for path := range s.SampleJWTs {
		if _, isMounted := methods[path+"/"]; !isMounted {
			return fmt.Errorf("%w: --sample-jwt: Vault has no auth method at %q, only at %q", client.ErrInvalid, path,
				slices.Sorted(maps.Keys(methods)))
		}
	}
	for _, path := range slices.Sorted(maps.Keys(methods)) {
		mount := authMount{VaultMount: methods[path], path: strings.TrimSuffix(path, "/")}
		if read := roleReaders[mount.Type]; read != nil {
			if err := read(s, ctx, installation, mount); err != nil {
				return err
			}
		} else if strings.TrimPrefix(mount.Type, "ns_") != "token" {
			installation.addNotice("the auth method %q, of type %s, is not migrated", "auth/"+path, mount.Type)
		}
	}
	return s.readIdentityStore(ctx, installation)
}
