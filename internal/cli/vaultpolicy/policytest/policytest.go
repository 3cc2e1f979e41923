// Package policytest generates Vault policies and key names from a small alphabet, so that their rules often overlap.
package policytest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
)

// NewMounts returns a KV version 2 mount at secret and one of version 1 at legacy, without keys.
func NewMounts() []*vaultpolicy.Mount {
	return []*vaultpolicy.Mount{
		{Path: "secret", Target: "org1/secret/"}, {Path: "legacy", Target: "org1/legacy/", IsVersion1: true},
	}
}

// Generator yields the same sequence for the same seed.
type Generator struct{ *rand.Rand }

// NewGenerator returns a generator.
func NewGenerator(seed uint64) Generator { return Generator{rand.New(rand.NewPCG(seed, 0))} }

func (g Generator) selectText(choices ...string) string { return choices[g.IntN(len(choices))] }

// GenerateNames returns count distinct names of keys. count is at most 500.
func (g Generator) GenerateNames(count int) (names []string) {
	for len(names) < count {
		segments := make([]string, 1+g.IntN(4))
		for index := range segments {
			segments[index] = g.selectText("a", "a", "b", "b", "ab", "ba", "new")
		}
		if name := strings.Join(segments, "/"); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// GeneratePolicy returns a policy for the mounts of NewMounts. template, unless empty, is among its segments.
func (g Generator) GeneratePolicy(template string) string {
	var text strings.Builder
	for range 1 + g.IntN(6) {
		path := g.selectText("secret/data", "secret/data", "secret/data", "secret/metadata", "secret/+", "secret/+",
			"legacy", "legacy", "+/data", "secret")
		for range g.IntN(4) {
			segment := g.selectText("a", "a", "b", "ab", "+", "+", "+a", "b+")
			if template != "" && g.IntN(3) == 0 {
				segment = template
			}
			path += "/" + segment
		}
		ending := g.selectText("", "/*", "/*", "/*", "*", "/", "/a*")
		if ending == "*" && strings.HasSuffix(path, "+") { // Vault refuses "+*".
			ending = ""
		}
		capabilities := g.selectText(`"read"`, `"read"`, `"read", "list"`, `"list"`, `"deny"`, `"deny", "read"`, ``,
			`"create"`, `"update"`, `"create", "update", "read"`, `"create", "update", "delete"`,
			`"create", "read", "update", "patch", "delete", "list"`, `"create", "read", "update", "delete", "list"`)
		fmt.Fprintf(&text, "path \"%s%s\" { capabilities = [%s] }\n", path, ending, capabilities)
	}
	return text.String()
}
