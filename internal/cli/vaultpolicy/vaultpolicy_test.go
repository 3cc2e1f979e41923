package vaultpolicy_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy/policytest"
)

func parsePolicies(t *testing.T, texts ...string) (policies []*vaultpolicy.Policy) {
	t.Helper()
	for index, text := range texts {
		policy, err := vaultpolicy.Parse(fmt.Sprint(index), text)
		require.NoError(t, err)
		policies = append(policies, policy)
	}
	return policies
}

func newTranslator(names ...string) *vaultpolicy.Translator {
	translator := &vaultpolicy.Translator{Mounts: policytest.NewMounts()}
	for _, mount := range translator.Mounts {
		mount.AddKeys(names)
	}
	return translator
}

func TestTranslationOfEachKindOfRule(t *testing.T) {
	const deepPrefix = "1/2/3/4/5/6/7/8/9/"
	for _, test := range []struct{ rules, grants, approximations string }{
		{"secret/data/a/* read; secret/metadata/a/* read,list", "secret/a/ read", ""},
		{"secret/* create,read,update,delete,list", "secret/ read-write", ""},
		{"legacy/a/* create,update,list", "legacy/a/ list-put", ""},
		{"secret/metadata/* read,list", "secret/ list", ""},
		{"secret/+/+/x read,list", "secret/1/x read; secret/a/x read; secret/ab/x read; secret/b/x read",
			"1 expansion; 1 names"},
		{"secret/+/a* read,list", "secret/a/ read; secret/ab/ read", "1 expansion"},
		{"secret/+/a/* read,list; secret/data/a/y/* deny", "secret/a/ list; secret/a/x read", "2 siblings"},
		{"secret/data/a/* create,update,delete", "secret/a/ put", "1 capability"},
		{"secret/data/a/* update", "", "1 capability"},
		{"secret/metadata/a/ list", "", "1 capability"},
		{"secret/+/" + deepPrefix + "* read,list", "secret/" + deepPrefix + "key read", "1 scope"},
		{"secret/data/a*b read", "", "1 scope"},
		{"secret/a/* read; transit/* update", "", ""},
	} {
		var text string
		for rule := range strings.SplitSeq(test.rules, "; ") {
			path, capabilities, _ := strings.Cut(rule, " ")
			text += fmt.Sprintf("path %q { capabilities = [\"%s\"] }\n", path, strings.ReplaceAll(capabilities, ",", `","`))
		}
		translator := newTranslator("a/x", "a/y/z", "ab/y", "b/y", deepPrefix+"key")
		var grants, approximations []string
		acl := vaultpolicy.NewACL(parsePolicies(t, text), nil, translator.Mounts)
		for target, permission := range translator.Translate(acl) {
			grants = append(grants, strings.TrimPrefix(target, "org1/")+" "+permission.String())
		}
		for _, approximation := range translator.ListApproximations() {
			approximations = append(approximations, fmt.Sprint(approximation.Rule.Line, " ", approximation.Kind))
		}
		slices.Sort(grants)
		require.Equal(t, test.grants, strings.Join(grants, "; "), test.rules)
		require.Equal(t, test.approximations, strings.Join(approximations, "; "), test.rules)
	}
}

// TestRandomTranslations relies on the evaluation of ACLs, which the package migration compares with Vault's.
func TestRandomTranslations(t *testing.T) {
	generator, grantCount := policytest.NewGenerator(1), 0
	for range 2000 {
		names, texts := generator.GenerateNames(40), []string{generator.GeneratePolicy(""), generator.GeneratePolicy("")}
		existingNames, policies := names[:20], parsePolicies(t, texts...)
		translator := newTranslator(existingNames...)
		acl := vaultpolicy.NewACL(policies, nil, translator.Mounts)
		grants := translator.Translate(acl)
		isExact := !slices.ContainsFunc(translator.ListApproximations(), func(entry vaultpolicy.Approximation) bool {
			return entry.Kind != vaultpolicy.ApproximationNames
		})
		grantCount += len(grants)
		// Without an override, a role has the groups of its policies.
		first := vaultpolicy.NewACL(policies[:1], nil, translator.Mounts)
		second := vaultpolicy.NewACL(policies[1:], nil, translator.Mounts)
		sum := vaultpolicy.Grants{}
		if !first.CanReduce(second) && !second.CanReduce(first) {
			sum.Add(translator.Translate(first))
			sum.Add(translator.Translate(second))
		}
		for _, mount := range translator.Mounts {
			for index, name := range names {
				wider, narrower := mount.CompareAccess(name, grants.GetPermission(mount.Target+name), acl.GetCapabilities)
				widerInSum, _ := mount.CompareAccess(name, sum.GetPermission(mount.Target+name), acl.GetCapabilities)
				isLost := slices.Contains(narrower, "read") || (isExact && len(narrower) > 0)
				if index >= len(existingNames) { // The rule for a key also allows the list of a later directory of that name.
					isLost = isExact && slices.ContainsFunc(narrower, func(name string) bool { return name != "list" })
				}
				if len(wider)+len(widerInSum) > 0 || isLost {
					t.Fatalf("%s/%s: wider %q, in the sum %q; narrower %q; grants %v of\n%s",
						mount.Path, name, wider, widerInSum, narrower, grants, strings.Join(texts, "\n"))
				}
			}
			keyCount := 0
			for _, class := range mount.ClassifyKeys(acl, grants) {
				for _, name := range class.Samples {
					require.Equal(t, class.Permission, grants.GetPermission(mount.Target+name))
					require.Equal(t, acl.GetCapabilities(mount.ListPaths(class.Samples[0])[0]),
						acl.GetCapabilities(mount.ListPaths(name)[0]))
				}
				keyCount += class.KeyCount
			}
			require.Equal(t, len(existingNames), keyCount)
		}
	}
	require.Greater(t, grantCount, 2000)
}

func TestUnknownValueIsNeverWiderThanAnyValue(t *testing.T) {
	generator := policytest.NewGenerator(2)
	for index := range 1000 {
		names, text := generator.GenerateNames(30), generator.GeneratePolicy("{{team}}")+generator.GeneratePolicy("")
		translator, policies := newTranslator(names...), parsePolicies(t, text)
		kind, values := vaultpolicy.ValueSegment, []string{"a", "ab", "new"}
		if index%2 == 0 {
			kind, values = vaultpolicy.ValueAny, []string{"a", "a/b"}
		}
		buildACL := func(value vaultpolicy.Value) *vaultpolicy.ACL {
			return vaultpolicy.NewACL(policies, func(string) vaultpolicy.Value { return value }, translator.Mounts)
		}
		grants := translator.Translate(buildACL(vaultpolicy.Value{Kind: kind}))
		for _, value := range values {
			acl := buildACL(vaultpolicy.Value{Kind: vaultpolicy.ValueKnown, Text: value})
			for _, mount := range translator.Mounts {
				for _, name := range names {
					wider, _ := mount.CompareAccess(name, grants.GetPermission(mount.Target+name), acl.GetCapabilities)
					require.Empty(t, wider, "%s/%s with team=%s under\n%s", mount.Path, name, value, text)
				}
			}
		}
	}
}

func TestValuesComeFromExistingKeys(t *testing.T) {
	mount := newTranslator("ci/acme/api/key", "ci/x*/key", "ci/key", "other/acme/key").Mounts[0]
	rule := parsePolicies(t, `path "secret/+/ci/{{ project }}/*" { capabilities = ["read"] }`)[0].Rules[0]
	for kind, expected := range map[vaultpolicy.ValueKind][]map[string]string{
		vaultpolicy.ValueSegment: {{"project": "acme"}}, vaultpolicy.ValueAny: {{"project": "acme"}, {"project": "acme/api"}},
	} {
		resolve := func(string) vaultpolicy.Value { return vaultpolicy.Value{Kind: kind} }
		require.Equal(t, expected, rule.FindValues(mount, resolve))
	}
}

func TestParseAcceptsEachSyntax(t *testing.T) {
	const readAndList = vaultpolicy.CapabilityRead | vaultpolicy.CapabilityList
	for _, text := range []string{
		"# A comment.\r\n\r\npath \"/a/*\" {\r\n  capabilities = [\"read\", \"list\", \"sudo\"]\r\n}\r\n",
		"name = \"old\"\n\npath \"a/*\" { policy = \"read\" }",
		"{\n\"path\": {\n\"a/*\": {\"capabilities\": [\"list\", \"read\"]}}}",
	} {
		expected := vaultpolicy.Rule{PolicyName: "0", Line: 3, Path: "a/*", Capabilities: readAndList}
		require.Equal(t, []*vaultpolicy.Rule{&expected}, parsePolicies(t, text)[0].Rules, text)
	}
	rule := parsePolicies(t, `path "a" { capabilities = ["read", "scan"], denied_parameters = { "x" = [] } }`)[0].Rules[0]
	require.Equal(t, []string{"denied_parameters", `the capability "scan"`}, rule.Unsupported)
	for _, text := range []string{
		`key "a" {}`, `path "a" {`, `path = 1`, `path "a" { policy = "x" }`, strings.Repeat("a{", 1<<20),
	} {
		_, err := vaultpolicy.Parse("invalid", text)
		require.ErrorContains(t, err, `policy "invalid"`)
	}
}

func FuzzTranslate(f *testing.F) {
	f.Add(policytest.NewGenerator(1).GeneratePolicy("{{team}}"))
	f.Add(`{"path": [{"secret/*": {"policy": "write"}}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		policy, err := vaultpolicy.Parse("fuzz", text)
		if err != nil {
			return
		}
		translator := newTranslator("a", "a/b", "b/a/b")
		acl := vaultpolicy.NewACL([]*vaultpolicy.Policy{policy}, nil, translator.Mounts)
		grants := translator.Translate(acl)
		for _, mount := range translator.Mounts {
			for _, name := range []string{"a", "a/b", "new", "b/new"} {
				if grants.GetPermission(mount.Target+name)&client.PermissionRead != 0 {
					require.NotZero(t, acl.GetCapabilities(mount.ListPaths(name)[0])&vaultpolicy.CapabilityRead, name)
				}
			}
		}
	})
}
