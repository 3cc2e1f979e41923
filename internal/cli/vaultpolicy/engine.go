package vaultpolicy

import (
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
)

// maxCallSampleCount bounds CallClass.Paths. It is below maxSampleCount, because each route has its own classes.
const maxCallSampleCount = 2

// Route is a path of an engine, Prefix + NAME + Suffix, that the permission read on Resource + NAME authorizes.
type Route struct {
	// Prefix and Resource end with a slash, unless the route has no NAME.
	Prefix, Suffix, Resource string
	Capability               Capabilities
	// Variants are the further segments that may follow NAME, in the path and in the resource.
	Variants []string
}

func (r *Route) hasName() bool { return strings.HasSuffix(r.Resource, "/") }

// engine holds the routes of a mount whose grants authorize calls, and the names that exist in Vault.
type engine struct {
	routes []Route
	names  []string
}

// call is one route with one name.
type call struct {
	route          *Route
	path, resource string
}

// SetEngine makes the mount one whose keys are routes, for each of names.
func (m *Mount) SetEngine(routes []Route, names []string) {
	m.engine, m.IsVersion1 = &engine{routes: routes, names: names}, true
	paths := map[string]bool{} // Templates take their values from these.
	for index := range routes {
		for _, name := range names {
			if route := &routes[index]; route.hasName() {
				paths[route.Prefix+name+route.Suffix] = true
			}
		}
	}
	m.AddKeys(slices.Sorted(maps.Keys(paths)))
}

// IsEngine reports whether SetEngine was called.
func (m *Mount) IsEngine() bool { return m.engine != nil }

// GetEngineNames returns the names of SetEngine. The caller must not modify them.
func (m *Mount) GetEngineNames() []string { return m.engine.names }

// listCalls returns the calls of route with name, of which the first has no variant.
func (m *Mount) listCalls(route *Route, name string) []call {
	calls := []call{{route, m.Path + "/" + route.Prefix + name + route.Suffix, route.Resource + name}}
	for _, variant := range route.Variants {
		calls = append(calls, call{route, calls[0].path + "/" + variant, calls[0].resource + "/" + variant})
	}
	return calls
}

// visitEngine grants a route's prefix if its capability holds for every name, and otherwise single names.
func (t *translation) visitEngine() {
	isUsed := map[*pattern]bool{}
	for index := range t.mount.engine.routes {
		route := &t.mount.engine.routes[index]
		if !route.hasName() {
			t.grantCall(t.mount.listCalls(route, "")[0], isUsed)
			continue
		}
		parent := t.acl.openDirectory(t.mount.Path + "/" + route.Prefix)
		if t.grantDirectory(parent, route.Resource, route.Capability, isUsed) {
			continue
		}
		for _, name := range t.listEngineNames(parent) {
			calls := t.mount.listCalls(route, name)
			if len(calls) > 1 && t.grantDirectory(parent.openChild(name), calls[0].resource+"/", route.Capability, isUsed) {
				calls = calls[:1]
			}
			for _, c := range calls {
				if winner := t.grantCall(c, isUsed); winner != nil && !winner.isLiteralAt(parent.index) {
					t.report(winner, ApproximationExpansion, "the wildcard is expanded to the existing names under %q; "+
						"later ones get no grant", t.mount.Path+"/"+route.Prefix)
				}
			}
		}
	}
	t.reportUnservedRules(isUsed)
}

// listEngineNames returns the existing names, and those under parent that a rule names, unless no rule applies there.
func (t *translation) listEngineNames(parent directory) (names []string) {
	hasWildcard := false
	for _, p := range parent.patterns {
		if !p.isLiteralAt(parent.index) {
			hasWildcard = true
		} else if name := p.segments[parent.index]; name != "" {
			names = append(names, name)
		}
	}
	if hasWildcard {
		names = append(names, t.mount.engine.names...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// grantDirectory grants the prefix resource, and returns true, if capability holds on every path under d.
func (t *translation) grantDirectory(
	d directory, resource string, capability Capabilities, isUsed map[*pattern]bool,
) bool {
	if d.computeBounds().guaranteed&capability == 0 || t.addGrant(resource, client.PermissionRead, 0) == 0 {
		return false
	}
	for _, p := range d.patterns {
		isUsed[p] = true
	}
	return true
}

// grantCall grants c if the ACL allows it, and then returns the pattern that does.
func (t *translation) grantCall(c call, isUsed map[*pattern]bool) *pattern {
	capabilities, winner := t.acl.findPath(c.path)
	if capabilities&c.route.Capability == 0 {
		return nil
	}
	if isUsed[winner] = true; t.addGrant(c.resource, client.PermissionRead, 0) == 0 {
		t.report(winner, ApproximationScope, "%q gets no grant: it is no valid scope, or looks like a wildcard",
			t.mount.Target+c.resource)
	}
	return winner
}

// reportUnservedRules reports the rules that name the mount and give no grant, or a capability that no route has.
func (t *translation) reportUnservedRules(isUsed map[*pattern]bool) {
	for _, p := range t.acl.patterns {
		switch lost := p.capabilities & (CapabilityCreate | CapabilityDelete); {
		case p.isUnbound || p.capabilities == 0 || !strings.HasPrefix(p.text, t.mount.Path+"/"):
		case !isUsed[p]:
			t.report(p, ApproximationCapability, "no grant allows %s: no route of the agent with an existing name needs it",
				p.capabilities)
		case lost != 0:
			t.report(p, ApproximationCapability, "no grant allows %s: no route of the agent creates an absent key at its "+
				"first use, or deletes one", lost)
		}
	}
}

// CallClass is the calls of one route on which the same rule of an ACL decides, and that the grants all allow or deny.
type CallClass struct {
	// Paths holds Vault's paths of some of its calls, or all of few.
	Paths      []string
	CallCount  int
	Capability Capabilities
	IsGranted  bool
}

// ClassifyCalls partitions the calls of an engine, for its existing names and the further names that grants have.
func (m *Mount) ClassifyCalls(acl *ACL, grants Grants) (classes []*CallClass) {
	type callClassID struct {
		route                *Route
		winner               *pattern
		isAllowed, isGranted bool
	}
	classesByID := map[callClassID]*CallClass{}
	for index := range m.engine.routes {
		route := &m.engine.routes[index]
		for _, name := range m.listComparedNames(route, grants) {
			for _, c := range m.listCalls(route, name) {
				capabilities, winner := acl.findPath(c.path)
				isGranted := grants.GetPermission(m.Target+c.resource)&client.PermissionRead != 0
				id := callClassID{route, winner, capabilities&route.Capability != 0, isGranted}
				class := classesByID[id]
				if class == nil {
					class = &CallClass{Capability: route.Capability, IsGranted: isGranted}
					classes, classesByID[id] = append(classes, class), class
				}
				if class.CallCount++; class.CallCount <= maxCallSampleCount {
					class.Paths = append(class.Paths, c.path)
				}
			}
		}
	}
	return classes
}

func (m *Mount) listComparedNames(route *Route, grants Grants) []string {
	if !route.hasName() {
		return []string{""}
	}
	names := slices.Clone(m.engine.names)
	for target := range grants {
		if rest, isInRoute := strings.CutPrefix(target, m.Target+route.Resource); isInRoute && rest != "" {
			name, _, _ := strings.Cut(rest, "/")
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
