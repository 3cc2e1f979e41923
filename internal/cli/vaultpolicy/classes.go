package vaultpolicy

import (
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/keylist"
)

// maxSampleCount bounds KeyClass.Samples.
const maxSampleCount = 16

// KeyClass is the keys of a mount on which the same rules of an ACL decide, and the same permission holds.
type KeyClass struct {
	// Samples holds the names of some of its keys, or all of few.
	Samples  []string
	KeyCount int
	// Permission is what the grants allow.
	Permission client.Permission
}

type classID struct {
	winners      [sectionCount]*pattern
	capabilities KeyCapabilities
	isListed     bool
	permission   client.Permission
}

// classification is one pass over a mount.
type classification struct {
	acl    *ACL
	mount  *Mount
	grants Grants
	// hasInnerGrant holds the prefixes around each grant.
	hasInnerGrant map[string]bool
	classes       []*KeyClass
	classesByID   map[classID]*KeyClass
}

// ClassifyKeys partitions all keys of the mount.
func (m *Mount) ClassifyKeys(acl *ACL, grants Grants) []*KeyClass {
	c := &classification{
		acl: acl, mount: m, grants: grants, hasInnerGrant: map[string]bool{}, classesByID: map[classID]*KeyClass{},
	}
	for target := range grants {
		for outer := range keylist.IterateCoveringTargets(target) {
			c.hasInnerGrant[outer] = c.hasInnerGrant[outer] || outer != target
		}
	}
	c.visitDirectory("", &m.root, m.openRoot(acl), grants.GetPermission(m.Target))
	return c.classes
}

func (c *classification) findClass(id classID) *KeyClass {
	if c.classesByID[id] == nil {
		c.classesByID[id] = &KeyClass{Permission: id.permission}
		c.classes = append(c.classes, c.classesByID[id])
	}
	return c.classesByID[id]
}

func (c *classification) visitDirectory(prefix string, node *tree, sections directories, inherited client.Permission) {
	var id classID
	isUniform := !slices.ContainsFunc(sections[:], func(d directory) bool { return !d.isUniform() })
	isUniform = isUniform && !c.hasInnerGrant[c.mount.Target+prefix]
	id.isListed = len(node.keys) > 0 && c.acl.GetCapabilities(c.mount.BuildListPath(prefix))&CapabilityList != 0
	for index, name := range node.keys {
		id.capabilities, id.winners = sections.findKey(name)
		id.permission = addImplied(inherited | c.grants[c.mount.Target+prefix+name])
		class := c.findClass(id)
		if isUniform {
			class.KeyCount += len(node.keys)
			class.addSamples(prefix, &tree{keys: node.keys})
			break
		}
		class.KeyCount++
		class.addSamples(prefix, &tree{keys: node.keys[index : index+1]})
	}
	for _, name := range slices.Sorted(maps.Keys(node.directories)) {
		child := prefix + name + "/"
		if isUniform { // The lists of deeper directories match the same pattern as their keys.
			id.capabilities, id.winners = sections.findKey(name)
			id.isListed, id.permission = id.capabilities[c.mount.getListSection()]&CapabilityList != 0, inherited
			class := c.findClass(id)
			class.KeyCount += node.directories[name].keyCount
			class.addSamples(child, node.directories[name])
			continue
		}
		permission := addImplied(inherited | c.grants[c.mount.Target+child])
		c.visitDirectory(child, node.directories[name], sections.openChild(name), permission)
	}
}

func (c *KeyClass) addSamples(prefix string, node *tree) {
	for _, name := range node.keys[:min(len(node.keys), maxSampleCount-len(c.Samples))] {
		c.Samples = append(c.Samples, prefix+name)
	}
	if len(c.Samples) == maxSampleCount {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(node.directories)) {
		c.addSamples(prefix+name+"/", node.directories[name])
	}
}

// CompareAccess returns the operations on the key name that permission allows and Vault denies, and the reverse.
// getCapabilities takes the results of ListPaths and BuildListPath. The names and metadata that read shows, and a
// patch by a holder of read and put, do not count as wider.
func (m *Mount) CompareAccess(
	name string, permission client.Permission, getCapabilities func(path string) Capabilities,
) (wider, narrower []string) {
	var capabilities KeyCapabilities
	for section, path := range m.ListPaths(name) {
		capabilities[section] = getCapabilities(path)
	}
	isListed := getCapabilities(m.BuildListPath(name))&CapabilityList != 0
	showsNames := isListed || !m.hasList(name) || m.computePermission(capabilities)&client.PermissionList != 0
	if permission&(client.PermissionRead|client.PermissionList) == client.PermissionList && !showsNames {
		wider = append(wider, "list")
	}
	for _, operation := range m.getOperations() {
		isInVault := capabilities[operation.section]&operation.capability != 0
		if operation.capability == CapabilityList {
			isInVault = isListed && m.hasList(name)
		}
		switch isInCluster := operation.isAllowedBy(permission); {
		case isInVault && !isInCluster:
			narrower = append(narrower, operation.Name)
		case isInCluster && !isInVault && operation.isRequired:
			wider = append(wider, operation.Name)
		}
	}
	return wider, narrower
}
