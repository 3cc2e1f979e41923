package vaultaccess

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/accessfile"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/server/keylist"
)

// maxPathsPerRequest bounds the paths of one request for capabilities.
const maxPathsPerRequest = 1000

// DifferenceKind is how the cluster differs from Vault.
type DifferenceKind string

// The kinds.
const (
	DifferenceWider    DifferenceKind = "wider"
	DifferenceNarrower DifferenceKind = "narrower"
	DifferenceMissing  DifferenceKind = "missing"
)

// Difference is operations that only one system allows an identity on some keys, or a key or role that the cluster
// lacks.
type Difference struct {
	Kind       DifferenceKind `json:"kind"`
	Identity   string         `json:"identity,omitempty"`
	Operations []string       `json:"operations,omitempty"`
	// Key is the first of KeyCount keys on which the same rules and permission decide.
	Key      string `json:"key,omitempty"`
	KeyCount int    `json:"key_count,omitempty"`
}

// Verification is the result of Verify.
type Verification struct {
	IdentityCount int `json:"identity_count"`
	KeyCount      int `json:"key_count"`
	// TemplatedCount is the number of identities whose policies Vault cannot evaluate without a login.
	TemplatedCount int          `json:"templated_count"`
	Differences    []Difference `json:"differences"`
}

// Cluster is the access in the namespaces of an installation's mounts.
type Cluster struct {
	// domainID is the ID prefix of the company's identities.
	domainID        string
	grantsByGrantee map[string]vaultpolicy.Grants
	// blocksByTarget holds the blocked principals, by the target of each mount.
	blocksByTarget map[string][]string
	missingKeys    []Difference
	// appRoles holds, by their names, the cluster's roles that Vault has too.
	appRoles map[string]client.AppRole
}

// ReadCluster needs an operator or an administrator of the mounts' namespaces, and for AppRoles an operator. It adds
// the keys that only the cluster has to the mounts, because grants cover them too. timeout bounds each request.
func (i *Installation) ReadCluster(
	ctx context.Context, session *client.Session, timeout time.Duration,
) (*Cluster, error) {
	trustDomain, err := session.GetClient().GetTrust().GetTrustDomain(i.Company)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		domainID: "spiffe://" + trustDomain + "/", grantsByGrantee: map[string]vaultpolicy.Grants{},
		blocksByTarget: map[string][]string{},
	}
	for _, mount := range i.Mounts {
		if err := cluster.readAccess(ctx, session, mount, timeout); err != nil {
			return nil, err
		}
		if mount.IsAppRole { // Its keys hold no values.
			continue
		}
		if mount.IsEngine() {
			if err := cluster.readMaterialNames(ctx, session, mount, i.materialPrefixes[mount], timeout); err != nil {
				return nil, err
			}
			continue
		}
		isAbsent := map[string]bool{}
		for _, name := range mount.GetKeyNames() {
			isAbsent[name] = true
		}
		var extraNames []string
		options := client.ListOptions{IsRecursive: true, IncludesDeleted: true, PageTimeout: timeout}
		for key, err := range session.List(ctx, mount.Target, options) {
			if err != nil {
				return nil, err
			}
			if name := key[len(mount.Target):]; isAbsent[name] {
				delete(isAbsent, name)
			} else {
				extraNames = append(extraNames, name)
			}
		}
		if mount.AddKeys(extraNames); len(isAbsent) > 0 {
			firstKey := mount.Path + "/" + slices.Min(slices.Collect(maps.Keys(isAbsent)))
			cluster.missingKeys = append(cluster.missingKeys,
				Difference{Kind: DifferenceMissing, Key: firstKey, KeyCount: len(isAbsent)})
		}
	}
	cluster.appRoles, err = i.readClusterAppRoles(ctx, session, timeout)
	return cluster, err
}

func (c *Cluster) readAccess(
	ctx context.Context, session *client.Session, mount *vaultpolicy.Mount, timeout time.Duration,
) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	name, _ := operation.ParsePrefix(mount.Target) // ParseMounts has checked it.
	info, err := session.GetNamespace(ctx, name.Namespace)
	if err != nil {
		return err
	}
	if err := accessfile.RequireAdministrator(ctx, session, name.Namespace); err != nil { // Others see only their grants.
		return err
	}
	c.blocksByTarget[mount.Target] = info.Blocked
	grants, err := accessfile.ListGrants(ctx, session, name.Namespace)
	for _, grant := range grants {
		if c.grantsByGrantee[grant.Grantee] == nil {
			c.grantsByGrantee[grant.Grantee] = vaultpolicy.Grants{}
		}
		c.grantsByGrantee[grant.Grantee][operation.ConvertToKeyOrPrefix(grant.Scope)] = grant.Permission
	}
	return err
}

// identity is a role, one of its bindings or a group, with what Vault and the cluster know it by.
type identity struct {
	label       string
	policyNames []string
	resolve     vaultpolicy.Resolver
	// name is a workload or a prefix of them, or empty for any member of groups.
	name   string
	groups []string
}

// listIdentities also returns each workload or prefix of a role that has its own grants in the cluster.
func (t *Translation) listIdentities(cluster *Cluster) (identities []identity) {
	for _, name := range slices.Sorted(maps.Keys(t.groups)) {
		label := "group " + pki.UnescapeName(name)
		identities = append(identities,
			identity{label: label, policyNames: t.groups[name].policyNames, groups: []string{name}})
	}
	grantees := slices.Sorted(maps.Keys(cluster.grantsByGrantee))
	for _, r := range t.templates {
		names, prefix := map[string]bool{}, cluster.domainID+r.getWorkloadName()+"/"
		for _, values := range r.bindings {
			names[r.buildName(values)] = true
		}
		first, _ := slices.BinarySearch(grantees, prefix)
		for _, grantee := range grantees[first:] {
			if len(r.claimOrder) == 0 || !strings.HasPrefix(grantee, prefix) {
				break
			}
			names[grantee[len(cluster.domainID):]] = true
		}
		for _, name := range slices.Sorted(maps.Keys(names)) {
			identities = append(identities, identity{
				label: fmt.Sprintf("%s, as %s", r.role, pki.UnescapeName(name)), policyNames: r.policyNames,
				resolve: r.buildResolver(r.parseName(name)), name: name, groups: r.groups,
			})
		}
	}
	return identities
}

// collectGrants returns the grants that apply to subject in mount.
func (c *Cluster) collectGrants(subject identity, mount *vaultpolicy.Mount) vaultpolicy.Grants {
	principals := slices.Collect(keylist.IterateCoveringTargets(c.domainID + subject.name))
	for _, group := range subject.groups {
		principals = append(principals, strings.TrimSuffix(c.domainID, "/")+pki.GroupPath+group)
	}
	grants := vaultpolicy.Grants{}
	for _, principal := range principals {
		if slices.Contains(c.blocksByTarget[mount.Target], principal) {
			return nil
		}
		grants.Add(c.grantsByGrantee[principal])
	}
	return grants
}

// Verify compares every identity of t on every key. It partitions an identity's keys by the rules and the permission
// that decide on them, and asks Vault about some keys of each part, with a batch token that has the same policies.
func (s Source) Verify(ctx context.Context, t *Translation, cluster *Cluster) (Verification, error) {
	identities := t.listIdentities(cluster)
	result := Verification{IdentityCount: len(identities), Differences: append([]Difference{}, cluster.missingKeys...)}
	for _, mount := range t.Mounts {
		if !mount.IsAppRole && !mount.IsEngine() {
			result.KeyCount += len(mount.GetKeyNames())
		}
	}
	result.Differences = append(result.Differences, t.compareAppRoles(cluster)...)
	for _, r := range t.omittedRoles {
		result.Differences = append(result.Differences, Difference{Kind: DifferenceMissing, Identity: r.String()})
	}
	err := runStage(ctx, s.Progress, "Identities", identities,
		func(ctx context.Context, subject identity) (func(), error) {
			acl := t.buildACL(subject.policyNames, subject.resolve)
			check := &identityCheck{Source: s, subject: subject, acl: acl, policies: t.listPolicies(subject.policyNames)}
			check.isTemplated = slices.ContainsFunc(acl.ListRules(), func(rule *vaultpolicy.Rule) bool {
				return len(rule.ListExpressions()) > 0
			})
			var err error
			for _, mount := range t.Mounts {
				compare := check.compareMount
				if mount.IsEngine() {
					compare = check.compareEngine
				}
				err = errors.Join(err, compare(ctx, mount, cluster.collectGrants(subject, mount)))
			}
			return func() {
				if result.Differences = append(result.Differences, check.differences...); check.isTemplated {
					result.TemplatedCount++
				}
			}, err
		})
	slices.SortFunc(result.Differences, func(first, second Difference) int {
		return cmp.Or(cmp.Compare(first.Kind, second.Kind), cmp.Compare(first.Identity, second.Identity),
			cmp.Compare(first.Key, second.Key))
	})
	return result, err
}

// identityCheck is the comparison of one identity.
type identityCheck struct {
	Source
	subject  identity
	policies []*vaultpolicy.Policy
	acl      *vaultpolicy.ACL
	// isTemplated makes acl answer in place of Vault, which fills templates only from an entity.
	isTemplated bool
	token       string
	differences []Difference
}

func (c *identityCheck) compareMount(ctx context.Context, mount *vaultpolicy.Mount, grants vaultpolicy.Grants) error {
	classes := mount.ClassifyKeys(c.acl, grants)
	var paths []string
	for _, class := range classes {
		for _, name := range class.Samples {
			paths = append(append(paths, mount.ListPaths(name)...), mount.BuildListPath(name))
		}
	}
	getCapabilities, err := c.loadCapabilities(ctx, paths)
	if err != nil {
		return err
	}
	for _, class := range classes {
		isReported := map[DifferenceKind]bool{}
		for _, name := range class.Samples {
			permission := class.Permission
			if mount.IsAppRole && getCapabilities(mount.BuildListPath(name))&vaultpolicy.CapabilityList != 0 {
				permission |= grants.GetPermission(mount.Target+name+"/") & client.PermissionList // It allows that list too.
			}
			wider, narrower := mount.CompareAccess(name, permission, getCapabilities)
			for kind, operations := range map[DifferenceKind][]string{DifferenceWider: wider, DifferenceNarrower: narrower} {
				if len(operations) > 0 && !isReported[kind] {
					isReported[kind] = true
					c.differences = append(c.differences, Difference{
						Kind: kind, Identity: c.subject.label, Operations: operations, Key: mount.Path + "/" + name,
						KeyCount: class.KeyCount,
					})
				}
			}
		}
	}
	return nil
}

// loadCapabilities returns a function for the capabilities on each of paths. Vault supplies them if it can.
func (c *identityCheck) loadCapabilities(
	ctx context.Context, paths []string,
) (func(path string) vaultpolicy.Capabilities, error) {
	if c.isTemplated || len(c.policies) == 0 { // A token without policies would get those of its creator.
		return c.acl.GetCapabilities, nil
	}
	answers, err := c.fetchCapabilities(ctx, paths)
	return func(path string) vaultpolicy.Capabilities { return vaultpolicy.ParseCapabilities(answers[path]) }, err
}

func post[Data any](ctx context.Context, source Source, path string, body map[string]any) (Data, error) {
	encoded, _ := json.Marshal(body) // It holds only text and Booleans.
	return importexport.FetchVaultData[Data](ctx, source.Vault, path, "", encoded)
}

// fetchCapabilities returns the names of the capabilities on each of paths.
func (c *identityCheck) fetchCapabilities(ctx context.Context, paths []string) (map[string][]string, error) {
	if c.token == "" {
		var names []string
		for _, policy := range c.policies {
			names = append(names, policy.Name)
		}
		// Vault stores no batch token, and an orphan has no entity that would add policies.
		auth, err := post[struct {
			Token string `json:"client_token"`
		}](ctx, c.Source, "auth/token/create-orphan", map[string]any{
			"policies": names, "no_default_policy": !slices.Contains(names, defaultPolicyName), "type": "batch", "ttl": "10m",
		})
		if c.token = auth.Token; err != nil {
			return nil, err
		}
	}
	slices.Sort(paths)
	answers := map[string][]string{}
	for batch := range slices.Chunk(slices.Compact(paths), maxPathsPerRequest) {
		answer, err := post[map[string][]string](ctx, c.Source, "sys/capabilities",
			map[string]any{"token": c.token, "paths": batch})
		if err != nil {
			return nil, err
		}
		for _, path := range batch {
			if answers[path] = answer[path]; answer[path] == nil {
				return nil, fmt.Errorf("%w: sys/capabilities has no answer for %.300q", importexport.ErrVault, path)
			}
		}
	}
	return answers, nil
}
