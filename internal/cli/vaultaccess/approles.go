package vaultaccess

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// defaultLeaseSeconds is Vault's default and longest TTL, unless its configuration or the mount has another.
const defaultLeaseSeconds = 768 * 60 * 60

// appRoleSettings is an AppRole in Vault's API.
type appRoleSettings struct {
	tokenSettings
	BindsSecretID      bool     `json:"bind_secret_id"`
	SecretIDCIDRs      []string `json:"secret_id_bound_cidrs"`
	SecretIDUseCount   int64    `json:"secret_id_num_uses"`
	SecretIDSeconds    int64    `json:"secret_id_ttl"`
	TokenSeconds       int64    `json:"token_ttl"`
	MaxSeconds         int64    `json:"token_max_ttl"`
	ExplicitMaxSeconds int64    `json:"token_explicit_max_ttl"`
	PeriodSeconds      int64    `json:"token_period"`
}

// buildRole returns the role with the lifetimes that Vault applies, and without its identity.
func (s *appRoleSettings) buildRole(mount authMount, name string) *client.AppRole {
	mountSeconds := cmp.Or(mount.Config.MaxLeaseSeconds, defaultLeaseSeconds)
	maxSeconds := min(cmp.Or(s.MaxSeconds, mountSeconds), mountSeconds)
	tokenSeconds := cmp.Or(s.PeriodSeconds, s.TokenSeconds, mount.Config.DefaultLeaseSeconds, defaultLeaseSeconds)
	tokenSeconds = min(tokenSeconds, maxSeconds)
	if s.PeriodSeconds > 0 { // Only the explicit limit ends a periodic token.
		maxSeconds = max(maxSeconds, defaultLeaseSeconds)
	}
	maxSeconds = min(cmp.Or(s.ExplicitMaxSeconds, maxSeconds), maxSeconds)
	convert := func(seconds int64) time.Duration { return time.Duration(seconds) * time.Second }
	return &client.AppRole{
		Name: approle.Name{Mount: mount.path, Role: name}.String(), SecretIDUseCount: s.SecretIDUseCount,
		SecretIDTTL: convert(min(s.SecretIDSeconds, mountSeconds)),
		TokenTTL:    convert(min(tokenSeconds, maxSeconds)), TokenMaxTTL: convert(maxSeconds),
	}
}

// readAppRoles maps each AppRole to one with the same role ID, and adds the auth method's routes as a mount, so that
// the policies for them are translated like those for keys.
func (s Source) readAppRoles(ctx context.Context, installation *Installation, mount authMount) error {
	path := "auth/" + mount.path + "/role"
	settings, err := fetchAll[*appRoleSettings](ctx, s, path)
	if err != nil {
		return err
	}
	var roles []*role
	routes, longLivedCount := []string{"role"}, 0
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		r := installation.newRole(mount, name, settings[name].tokenSettings)
		r.appRole, roles = settings[name].buildRole(mount, name), append(roles, r)
		if !settings[name].BindsSecretID {
			r.unsupported = append(r.unsupported, "bind_secret_id=false")
		}
		if len(settings[name].SecretIDCIDRs) > 0 {
			r.unsupported = append(r.unsupported, "secret_id_bound_cidrs")
		}
		if r.appRole.TokenMaxTTL > config.DefaultWorkloadCertificateLifetime {
			longLivedCount++
		}
		for _, route := range approle.ListRoutes() {
			routes = append(routes, "role/"+name+route)
		}
	}
	if longLivedCount > 0 {
		installation.addNotice("auth/%s: a token ends after the issuer's workload_certificate_lifetime, by default %s, "+
			"and its client must log in again; Vault allows longer for %d of the roles",
			mount.path, config.DefaultWorkloadCertificateLifetime, longLivedCount)
	}
	routeMount := &vaultpolicy.Mount{
		Path: "auth/" + mount.path, Target: installation.Company + "/" + approle.GrantNamespace + "/" + mount.path + "/",
		IsVersion1: true, IsAppRole: true,
	}
	routeMount.AddKeys(routes)
	installation.Mounts = append(installation.Mounts, routeMount)
	return runStage(ctx, s.Progress, path+" IDs", roles, func(ctx context.Context, r *role) (func(), error) {
		id, err := fetch[struct {
			RoleID string `json:"role_id"`
		}](ctx, s, path+"/"+r.name+"/role-id")
		return func() {
			r.aliasName, r.constants = id.RoleID, map[string]string{"name": id.RoleID, "metadata.role_name": r.name}
			r.appRole.RoleID = id.RoleID
			checked := approle.Role(*r.appRole)
			checked.Workload = "checked" // newRole has checked the real name.
			if err := checked.Normalize(); err != nil {
				r.unsupported = append(r.unsupported, err.Error())
			}
		}, err
	})
}

// readClusterAppRoles returns the cluster's roles that have the name of one of Vault's.
func (i *Installation) readClusterAppRoles(
	ctx context.Context, session *client.Session, timeout time.Duration,
) (map[string]client.AppRole, error) {
	found := map[string]client.AppRole{}
	roles := slices.DeleteFunc(slices.Clone(i.roles), func(r *role) bool {
		return r.appRole == nil || len(r.unsupported) > 0
	})
	ignoreProgress := func(string, int) func() { return func() {} }
	err := runStage(ctx, ignoreProgress, "", roles, func(ctx context.Context, r *role) (func(), error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		stored, err := session.GetAppRole(ctx, r.appRole.Name)
		if errors.Is(err, client.ErrRoleNotFound) {
			return func() {}, nil
		}
		if err == nil && stored.RoleID == "" {
			err = fmt.Errorf("%w: the comparison of AppRoles needs an operator", client.ErrDenied)
		}
		return func() { found[stored.Name] = stored }, err
	})
	return found, err
}

// compareAppRoles reports each role that the cluster lacks, or has with other settings, which it names.
func (t *Translation) compareAppRoles(cluster *Cluster) (differences []Difference) {
	for _, r := range t.templates {
		if r.appRole == nil {
			continue
		}
		expected := r.appRole
		actual, exists := cluster.appRoles[expected.Name]
		difference := Difference{Kind: DifferenceMissing, Identity: r.String()}
		for field, isEqual := range map[string]bool{
			"role_id": actual.RoleID == expected.RoleID, "workload": actual.Workload == expected.Workload,
			"groups":         slices.Equal(actual.Groups, slices.Compact(slices.Sorted(slices.Values(expected.Groups)))),
			"secret_id_ttl":  actual.SecretIDTTL == expected.SecretIDTTL,
			"secret_id_uses": actual.SecretIDUseCount == expected.SecretIDUseCount,
			"token_ttl":      actual.TokenTTL == expected.TokenTTL, "token_max_ttl": actual.TokenMaxTTL == expected.TokenMaxTTL,
		} {
			if exists && !isEqual {
				difference.Operations = append(difference.Operations, "Vault's "+field)
			}
		}
		if slices.Sort(difference.Operations); !exists || len(difference.Operations) > 0 {
			differences = append(differences, difference)
		}
	}
	return differences
}
