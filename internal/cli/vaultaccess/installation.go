// Package vaultaccess reads the policies and roles of a running Vault, translates them into an access file and login
// rules, and compares the cluster's grants with Vault's answers.
package vaultaccess

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

const (
	defaultPolicyName = "default"
	rootPolicyName    = "root"
)

// Installation is the part of a Vault server that decides on access to some KV mounts.
type Installation struct {
	// Company owns the targets of Mounts.
	Company string
	Mounts  []*vaultpolicy.Mount
	// Files holds, by their names, the keys and certificates that the login rules name.
	Files map[string][]byte
	// Notices describe what is not migrated, and the operator's further steps.
	Notices []string
	// Errors name the unsupported constructs. The translation omits each, with the access that it could restrict.
	Errors []string

	policies map[string]*vaultpolicy.Policy
	roles    []*role
	// materialPrefixes holds, for each engine, the prefix of the keys of its names.
	materialPrefixes map[*vaultpolicy.Mount]string
}

// ParseMounts parses definitions of the form PATH=COMPANY/NAMESPACE[/PREFIX]. Its errors match client.ErrInvalid.
func ParseMounts(definitions []string) (mounts []*vaultpolicy.Mount, _ error) {
	for _, definition := range definitions {
		path, target, _ := strings.Cut(definition, "=")
		mount := &vaultpolicy.Mount{Path: strings.Trim(path, "/")}
		var err error
		mount.Target, err = operation.NormalizePrefix(target)
		switch {
		case err != nil || mount.Path == "":
			err = errors.New("expected PATH=COMPANY/NAMESPACE[/PREFIX], such as secret=org1/secret")
		case len(mounts) > 0 && getCompany(mount) != getCompany(mounts[0]):
			err = fmt.Errorf("expected the company %s, as in the first mount", getCompany(mounts[0]))
		case slices.ContainsFunc(mounts, func(other *vaultpolicy.Mount) bool {
			return other.Path == mount.Path || strings.HasPrefix(other.Target, mount.Target) ||
				strings.HasPrefix(mount.Target, other.Target)
		}):
			err = errors.New("it overlaps an earlier mount, so that a grant for one would cover keys of the other")
		}
		if err != nil {
			return nil, fmt.Errorf("%w: --mount %q: %w", client.ErrInvalid, definition, err)
		}
		mounts = append(mounts, mount)
	}
	return mounts, nil
}

func getCompany(mount *vaultpolicy.Mount) string {
	company, _, _ := strings.Cut(mount.Target, "/")
	return company
}

// Progress is told the total of each stage, and returns the function to call after each item. That is never called
// concurrently.
type Progress func(stage string, totalCount int) (addItem func())

// Source is a running Vault.
type Source struct {
	Vault *importexport.VaultClient
	// SampleJWTs maps the path of an auth method to a JWT of its provider, whose issuer and audience the rules take.
	SampleJWTs map[string]string
	Progress   Progress
}

// ReadInstallation takes a non-empty result of ParseMounts, and adds their keys. It sends only GET requests.
func (s Source) ReadInstallation(ctx context.Context, mounts []*vaultpolicy.Mount) (*Installation, error) {
	installation := &Installation{
		Company: getCompany(mounts[0]), Mounts: mounts, Files: map[string][]byte{},
		policies: map[string]*vaultpolicy.Policy{}, materialPrefixes: map[*vaultpolicy.Mount]string{},
	}
	for _, read := range []func(context.Context, *Installation) error{s.readMounts, s.readPolicies, s.readRoles} {
		if err := read(ctx, installation); err != nil {
			return nil, err
		}
	}
	return installation, nil
}

func (i *Installation) addNotice(format string, arguments ...any) {
	i.Notices = append(i.Notices, fmt.Sprintf(format, arguments...))
}

func (i *Installation) addError(format string, arguments ...any) {
	if message := fmt.Sprintf(format, arguments...); !slices.Contains(i.Errors, message) {
		i.Errors = append(i.Errors, message)
	}
}

func fetch[Data any](ctx context.Context, source Source, path string) (Data, error) {
	return importexport.FetchVaultData[Data](ctx, source.Vault, path, "", nil)
}

// fetchAll returns the item under each name in path, except those that are deleted meanwhile.
func fetchAll[Data any](ctx context.Context, source Source, path string) (map[string]Data, error) {
	names, err := source.Vault.ListPath(ctx, path+"/")
	if err != nil && !errors.Is(err, importexport.ErrVaultPathEmpty) {
		return nil, err
	}
	items := map[string]Data{}
	err = runStage(ctx, source.Progress, path, names, func(ctx context.Context, name string) (func(), error) {
		item, err := fetch[Data](ctx, source, path+"/"+name)
		if errors.Is(err, importexport.ErrVaultPathEmpty) {
			return func() {}, nil
		}
		return func() { items[name] = item }, err
	})
	return items, err
}

func (s Source) readMounts(ctx context.Context, installation *Installation) error {
	engines, err := fetch[map[string]importexport.VaultMount](ctx, s, "sys/mounts")
	if err != nil {
		return err
	}
	for _, mount := range installation.Mounts {
		engine, isMounted := engines[mount.Path+"/"]
		if !isMounted {
			return fmt.Errorf("%w: Vault has no mount %q, only %q", client.ErrInvalid, mount.Path,
				slices.Sorted(maps.Keys(engines)))
		}
		if kind, isEngine := engineKinds[engine.Type]; isEngine {
			err = s.readEngine(ctx, installation, mount, kind)
		} else {
			err = s.readKVMount(ctx, mount, engine)
		}
		if err != nil {
			return err
		}
		delete(engines, mount.Path+"/")
	}
	builtInTypes := []string{"system", "identity", "cubbyhole", "agent_registry"}
	for _, path := range slices.Sorted(maps.Keys(engines)) {
		if engineType := engines[path].Type; !slices.Contains(builtInTypes, strings.TrimPrefix(engineType, "ns_")) {
			installation.addNotice("the secrets engine %q, of type %s, has no --mount and is not migrated", path, engineType)
		}
	}
	return nil
}

func (s Source) readKVMount(ctx context.Context, mount *vaultpolicy.Mount, engine importexport.VaultMount) (err error) {
	if mount.IsVersion1, err = engine.IsKVVersion1(mount.Path); err != nil {
		return err
	}
	source := &importexport.VaultSource{VaultClient: s.Vault, Mount: mount.Path, IsVersion1: mount.IsVersion1}
	names, err := source.ListNames(ctx)
	if err != nil && !errors.Is(err, importexport.ErrVaultPathEmpty) {
		return err
	}
	mount.AddKeys(names)
	return nil
}

func (s Source) readPolicies(ctx context.Context, installation *Installation) error {
	texts, err := fetchAll[struct{ Policy string }](ctx, s, "sys/policies/acl")
	delete(texts, rootPolicyName)
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		policy, err := vaultpolicy.Parse(name, texts[name].Policy)
		if err != nil {
			installation.addError("%v", err)
			// It may have denied anything.
			policy = &vaultpolicy.Policy{Name: name}
			policy.Rules = []*vaultpolicy.Rule{{PolicyName: name, Line: 1, Path: "{{unparsed}}", IsDenied: true}}
		}
		installation.policies[name] = policy
	}
	return err
}

// listPolicies omits the names without a policy, as Vault does.
func (i *Installation) listPolicies(names []string) (policies []*vaultpolicy.Policy) {
	for _, name := range names {
		if policy := i.policies[name]; policy != nil {
			policies = append(policies, policy)
		}
	}
	return policies
}

func (i *Installation) buildACL(policyNames []string, resolve vaultpolicy.Resolver) *vaultpolicy.ACL {
	return vaultpolicy.NewACL(i.listPolicies(policyNames), resolve, i.Mounts)
}
