package vaultpolicy

import (
	"strings"

	"github.com/rivenmoor/heptad/client"
)

// lossReasons explains why a capability has no grant, by the permission that it would need.
var lossReasons = map[client.Permission]string{
	client.PermissionRead:    "another rule may apply there",
	client.PermissionList:    "the permission list covers a whole prefix; a list above it shows only the paths to grants",
	client.PermissionPut:     "the permission put needs both create and update",
	client.PermissionReadPut: "a patch needs read, create and update",
	client.PermissionWrite: "the permission write needs create, update and delete, and in KV version 2 also update on " +
		"delete/, undelete/ and destroy/, and update and delete on metadata/",
}

// report adds an approximation for each rule of p.
func (t *translation) report(p *pattern, kind ApproximationKind, format string, arguments ...any) {
	for _, rule := range p.rules {
		t.AddApproximation(rule, kind, format, arguments...)
	}
}

// reportLostCapabilities reports the capabilities of p on name that granted does not allow.
func (t *translation) reportLostCapabilities(name string, section int, p *pattern, granted client.Permission) {
	if p.isUnbound {
		return
	}
	for _, rule := range p.rules {
		var lost Capabilities
		var reasons []string
		for _, operation := range t.mount.getOperations() {
			isGiven := operation.section == section &&
				rule.Capabilities&p.capabilities&p.getAffectedCapabilities()&operation.capability != 0
			if !isGiven || operation.isAllowedBy(granted) {
				continue
			}
			lost |= operation.capability
			if reason := lossReasons[operation.permission]; len(reasons) == 0 || reasons[len(reasons)-1] != reason {
				reasons = append(reasons, reason)
			}
		}
		if lost != 0 {
			t.AddApproximation(rule, ApproximationCapability, "no grant allows %s on %q: %s",
				lost, t.mount.ListPaths(name)[section], strings.Join(reasons, "; "))
		}
	}
}

// reportLostList reports a rule that allows the list of prefix by its path without the slash, if no grant does.
func (t *translation) reportLostList(prefix string) {
	if t.mount.IsAppRole { // The grant on the key of that name allows it.
		return
	}
	path := t.mount.BuildListPath(prefix)
	capabilities, winner := t.acl.findPath(path)
	if capabilities&CapabilityList != 0 && t.grants.GetPermission(t.mount.Target+prefix)&client.PermissionList == 0 {
		t.report(winner, ApproximationCapability, "no grant allows list on %q: %s", path, lossReasons[client.PermissionList])
	}
}

// reportExpansion reports the rules for which the existing names under prefix get their own grants.
func (t *translation) reportExpansion(
	prefix string, sections directories, guaranteed KeyCapabilities, granted client.Permission,
) {
	for section, path := range t.mount.ListPaths(prefix) {
		directory := sections[section]
		for _, p := range directory.patterns {
			cover := directory.patterns[len(directory.patterns)-1]
			hasCover := !cover.isUnbound && cover.matchesAll(directory.index)
			switch {
			case hasCover && cover.capabilities&^p.capabilities&p.getAffectedCapabilities() != 0:
				t.report(p, ApproximationSiblings, "a grant cannot take access away, so the existing names beside it under "+
					"%q get their own grants, and later ones none", path)
			case p.isUnbound || p.isLiteralAt(directory.index):
			case p != cover || !hasCover:
				if p.capabilities&^guaranteed[section] != 0 {
					t.report(p, ApproximationExpansion, "the wildcard is expanded to the existing names under %q; "+
						"later ones get no grant", path)
				}
			case t.mount.computePermission(guaranteed)&^granted != 0:
				t.report(p, ApproximationScope, "%q is no valid scope or looks like a wildcard, so only the existing names "+
					"under it get grants", t.mount.Target+prefix)
			}
		}
	}
}

// reportShownNames reports a grant on name that shows names or metadata which capabilities hide. It takes the patterns
// of two sections, of which the last of each gives the access.
func (t *translation) reportShownNames(name string, data, metadata []*pattern, capabilities KeyCapabilities) {
	shown, source := CapabilityRead|CapabilityList, metadata
	if t.mount.IsVersion1 {
		shown = CapabilityList
	}
	if capabilities[sectionData]&CapabilityRead != 0 {
		source = data
	}
	allowed := capabilities[t.mount.getListSection()] & shown
	hasNames := t.mount.computePermission(capabilities)&client.PermissionList != 0
	if hasNames && allowed != shown {
		t.report(source[len(source)-1], ApproximationNames, "its grant on %q also shows names and metadata",
			t.mount.Target+name)
	}
}
