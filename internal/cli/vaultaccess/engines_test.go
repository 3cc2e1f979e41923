package vaultaccess

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
)

func newTransitMount(names ...string) *vaultpolicy.Mount {
	mount := &vaultpolicy.Mount{Path: "transit", Target: "org1/transit/"}
	mount.SetEngine(engineKinds["transit"].routes, names)
	return mount
}

// translateTransitRules takes rules of the form "PATH CAPABILITY,...", for a mount with the keys a and b.
func translateTransitRules(t *testing.T, rules []string) (*vaultpolicy.ACL, vaultpolicy.Grants, []string) {
	var text strings.Builder
	for _, rule := range rules {
		path, capabilities, _ := strings.Cut(rule, " ")
		fmt.Fprintf(&text, "path %q { capabilities = [\"%s\"] }\n", path, strings.ReplaceAll(capabilities, ",", `","`))
	}
	policy, err := vaultpolicy.Parse("policy", text.String())
	require.NoError(t, err)
	translator := &vaultpolicy.Translator{Mounts: []*vaultpolicy.Mount{newTransitMount("a", "b")}}
	acl := vaultpolicy.NewACL([]*vaultpolicy.Policy{policy}, nil, translator.Mounts)
	grants := translator.Translate(acl)
	var approximations []string
	for _, approximation := range translator.ListApproximations() {
		approximations = append(approximations, fmt.Sprint(approximation.Rule.Line, " ", approximation.Kind))
	}
	return acl, grants, approximations
}

func TestTranslationOfTransitRules(t *testing.T) {
	for _, test := range []struct{ rules, scopes, approximations string }{
		{"transit/encrypt/new update", "encrypt/new", ""},
		{"transit/encrypt/* create,update", "encrypt/", "1 capability"},
		{"transit/keys/* read,list", "keys/ list", ""},
		{"transit/keys/+/rotate update", "rotate/a rotate/b", "1 expansion"},
		{"transit/decrypt/* update; transit/decrypt/a deny", "decrypt/b", "1 expansion"},
		{"transit/+/a update", "create/a decrypt/a encrypt/a hmac/a rewrap/a sign/a verify/a", ""},
		{"transit/sign/a/* update; transit/hmac/a/sha1 update", "hmac/a/sha1 sign/a/", ""},
		{"transit/export/* read; transit/encrypt/a read", "", "1 capability; 2 capability"},
	} {
		_, grants, approximations := translateTransitRules(t, strings.Split(test.rules, "; "))
		scopes := strings.Join(slices.Sorted(maps.Keys(grants)), " ")
		require.Equal(t, test.scopes, strings.ReplaceAll(scopes, "org1/transit/", ""), test.rules)
		require.Equal(t, test.approximations, strings.Join(approximations, "; "), test.rules)
	}
}

func TestRandomTransitRulesAreExactForExistingKeysAndNeverWiderForLaterOnes(t *testing.T) {
	random, grantCount := rand.New(rand.NewPCG(1, 0)), 0
	selectText := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	existing, later := newTransitMount("a", "b"), newTransitMount("ab", "new")
	for range 500 {
		var rules []string
		for range 1 + random.IntN(4) {
			rules = append(rules, selectText("transit", "transit", "+")+
				selectText("", "/+", "/keys", "/keys", "/sign", "/encrypt", "/datakey/+")+
				selectText("", "/a", "/+", "/new")+selectText("", "/*", "/a*", "/rotate", "/sha1", "/+", "/")+
				selectText(" update", " update", " read,list", " read,update,list", " deny"))
		}
		acl, grants, _ := translateTransitRules(t, rules)
		grantCount += len(grants)
		for _, mount := range []*vaultpolicy.Mount{existing, later} {
			for _, class := range mount.ClassifyCalls(acl, grants) {
				isAllowed := acl.GetCapabilities(class.Paths[0])&class.Capability != 0
				isLost := isAllowed && !class.IsGranted && mount == existing && !strings.Contains(class.Paths[0], "/new")
				require.False(t, isLost || (class.IsGranted && !isAllowed), "%s: rules %q, grants %v", class.Paths, rules, grants)
			}
		}
	}
	require.Greater(t, grantCount, 500)
}
