package vaultpolicy

import (
	"strings"

	"github.com/rivenmoor/heptad/client"
)

// The sections of a KV version 2 mount's paths. A version 1 mount has only sectionData, without a name.
const (
	sectionData = iota
	sectionMetadata
	sectionDelete
	sectionUndelete
	sectionDestroy
	sectionCount
)

var sectionNames = [sectionCount]string{"data/", "metadata/", "delete/", "undelete/", "destroy/"}

// KeyCapabilities holds the capabilities on each path of a key, in the order of Mount.ListPaths.
type KeyCapabilities [sectionCount]Capabilities

// Mount is a KV engine of Vault with its keys.
type Mount struct {
	// Path has no trailing slash. Target, with one, is the prefix of its keys in the cluster.
	Path, Target string
	IsVersion1   bool
	// IsAppRole marks an AppRole auth method, whose keys are its routes. It needs IsVersion1, for paths without sections.
	IsAppRole bool

	// engine is nil unless SetEngine has made the keys routes.
	engine *engine
	names  []string
	root   tree
}

// tree holds the names under one prefix.
type tree struct {
	keys        []string
	directories map[string]*tree
	// keyCount includes the keys of all directories inside.
	keyCount int
}

// AddKeys takes distinct names, relative to the mount.
func (m *Mount) AddKeys(names []string) {
	m.names = append(m.names, names...)
	for _, name := range names {
		for node := &m.root; ; {
			segment, rest, isDirectory := strings.Cut(name, "/")
			if node.keyCount++; !isDirectory {
				node.keys = append(node.keys, segment)
				break
			}
			if node.directories == nil {
				node.directories = map[string]*tree{}
			}
			if node.directories[segment] == nil {
				node.directories[segment] = &tree{}
			}
			node, name = node.directories[segment], rest
		}
	}
}

// GetKeyNames returns the arguments of AddKeys. The caller must not modify them.
func (m *Mount) GetKeyNames() []string { return m.names }

func (m *Mount) listSectionPrefixes() []string { return m.ListPaths("") }

// ListPaths returns Vault's paths of the key name.
func (m *Mount) ListPaths(name string) (paths []string) {
	if m.IsVersion1 {
		return []string{m.Path + "/" + name}
	}
	for _, section := range sectionNames {
		paths = append(paths, m.Path+"/"+section+name)
	}
	return paths
}

// getListSection returns the section in which lists are requested.
func (m *Mount) getListSection() int {
	if m.IsVersion1 {
		return sectionData
	}
	return sectionMetadata
}

// BuildListPath returns the path of the list that shows name, a key or a prefix with a trailing slash, as its content.
// A route of an AppRole is listed itself.
func (m *Mount) BuildListPath(name string) string {
	if m.IsAppRole && name != "" && !strings.HasSuffix(name, "/") {
		name += "/"
	}
	return m.ListPaths(name[:strings.LastIndexByte(name, '/')+1])[m.getListSection()]
}

// Operation is a kind of request to a key.
type Operation struct {
	Name       string
	section    int
	capability Capabilities
	// permission allows it in the cluster.
	permission client.Permission
	// isRequired reports that permission needs the capability, because the operation reveals or changes more than the
	// others of that permission can.
	isRequired bool
}

var version1Operations = []Operation{
	{"read", sectionData, CapabilityRead, client.PermissionRead, true},
	{"create", sectionData, CapabilityCreate, client.PermissionPut, true},
	{"update", sectionData, CapabilityUpdate, client.PermissionPut, true},
	{"delete", sectionData, CapabilityDelete, client.PermissionWrite, true},
	{"list", sectionData, CapabilityList, client.PermissionList, false},
}

var version2Operations = []Operation{
	{"read", sectionData, CapabilityRead, client.PermissionRead, true},
	{"create", sectionData, CapabilityCreate, client.PermissionPut, true},
	{"update", sectionData, CapabilityUpdate, client.PermissionPut, true},
	{"patch", sectionData, CapabilityPatch, client.PermissionReadPut, false},
	{"delete", sectionData, CapabilityDelete, client.PermissionWrite, true},
	{"delete versions", sectionDelete, CapabilityUpdate, client.PermissionWrite, true},
	{"undelete", sectionUndelete, CapabilityUpdate, client.PermissionWrite, true},
	{"destroy", sectionDestroy, CapabilityUpdate, client.PermissionWrite, true},
	{"purge", sectionMetadata, CapabilityDelete, client.PermissionWrite, true},
	{"update metadata", sectionMetadata, CapabilityUpdate, client.PermissionWrite, true},
	{"patch metadata", sectionMetadata, CapabilityPatch, client.PermissionWrite, false},
	{"read metadata", sectionMetadata, CapabilityRead, client.PermissionList, false},
	{"list", sectionMetadata, CapabilityList, client.PermissionList, false},
}

var appRoleOperations = []Operation{
	{"read", sectionData, CapabilityRead, client.PermissionRead, true},
	{"update", sectionData, CapabilityUpdate, client.PermissionPut, true},
	{"list", sectionData, CapabilityList, client.PermissionList, false},
}

// hasList reports whether a list can concern the key name.
func (m *Mount) hasList(name string) bool {
	return !m.IsAppRole || name == "role" || strings.HasSuffix(name, "/secret-id")
}

func (m *Mount) getOperations() []Operation {
	if m.IsAppRole {
		return appRoleOperations
	}
	if m.IsVersion1 {
		return version1Operations
	}
	return version2Operations
}

// addImplied returns permission with the bits that it includes.
func addImplied(permission client.Permission) client.Permission {
	if permission&client.PermissionAdmin != 0 {
		permission |= client.PermissionReadWrite
	}
	if permission&client.PermissionWrite != 0 {
		permission |= client.PermissionPut
	}
	if permission&client.PermissionRead != 0 {
		permission |= client.PermissionList
	}
	return permission
}

func (o Operation) isAllowedBy(permission client.Permission) bool {
	return addImplied(permission)&o.permission == o.permission
}

// computePermission returns the widest permission, with its implied bits, that allows no required operation beyond
// capabilities.
func (m *Mount) computePermission(capabilities KeyCapabilities) client.Permission {
	permission := client.PermissionReadWrite | client.PermissionPut
	for _, operation := range m.getOperations() {
		isAllowed := capabilities[operation.section]&operation.capability != 0
		switch {
		case operation.isRequired && !isAllowed:
			permission &^= operation.permission
		case operation.permission == client.PermissionList && isAllowed:
			permission |= client.PermissionList
		}
	}
	if permission&client.PermissionPut == 0 || m.IsAppRole {
		permission &^= client.PermissionWrite
	}
	return addImplied(permission)
}

// directories holds the same prefix of keys in each section.
type directories [sectionCount]directory

func (m *Mount) openRoot(acl *ACL) (root directories) {
	for section, prefix := range m.listSectionPrefixes() {
		root[section] = acl.openDirectory(prefix)
	}
	return root
}

func (d directories) openChild(name string) (child directories) {
	for section := range d {
		child[section] = d[section].openChild(name)
	}
	return child
}

func (d directories) findKey(name string) (capabilities KeyCapabilities, winners [sectionCount]*pattern) {
	for section := range d {
		capabilities[section], winners[section] = d[section].findKey(name)
	}
	return capabilities, winners
}
