// Package pki creates and verifies the X.509 certificates of a company (K1).
package pki

import (
	"slices"
	"strings"
)

// Role is what a certificate allows its key to do. It is the path of the SPIFFE ID.
type Role string

// Roles. Paths under /heptad are reserved; every other path names a workload.
const (
	RoleReplicaSigning    Role = "replica-signing"
	RoleReplicaChannel    Role = "replica-channel"
	RoleReplicaEnrollment Role = "replica-enrollment"
	// RoleIssuer is the issuer's own leaf certificate: for its TLS listener, its reads and its
	// wrapping key.
	RoleIssuer Role = "issuer"
	// RoleRecovery certifies the company's offline recovery wrapping key.
	RoleRecovery Role = "recovery"
	// RoleGateway opens a gateway's links to the replicas. It opens no session and signs no request.
	RoleGateway  Role = "gateway"
	RoleOperator Role = "operator"
	RoleWorkload Role = "workload"
)

const reservedPath = "/heptad"

var singletonRoles = []Role{
	RoleReplicaSigning, RoleReplicaChannel, RoleReplicaEnrollment, RoleIssuer, RoleRecovery, RoleGateway,
}

// BuildPath returns the SPIFFE path for a role. Only operators and workloads have a name.
func BuildPath(role Role, name string) string {
	switch role {
	case RoleWorkload:
		return "/" + name
	case RoleOperator:
		return reservedPath + "/" + string(role) + "/" + name
	default:
		return reservedPath + "/" + string(role)
	}
}

// GroupPath starts the SPIFFE path of a group. It names no role, so no certificate has a group's ID.
const GroupPath = reservedPath + "/group/"

// BuildGroupID returns the grantee that stands for every identity of trustDomain with name in Identity.Groups.
func BuildGroupID(trustDomain, name string) string {
	return "spiffe://" + trustDomain + GroupPath + name
}

// ParseRole returns the role of a SPIFFE path, and false for a reserved path that names no role.
func ParseRole(path string) (Role, bool) {
	if path == "" || path == reservedPath {
		return "", false
	}
	rest, isReserved := strings.CutPrefix(path, reservedPath+"/")
	switch {
	case !isReserved:
		return RoleWorkload, true
	case strings.HasPrefix(rest, string(RoleOperator)+"/"):
		return RoleOperator, true
	default:
		return Role(rest), slices.Contains(singletonRoles, Role(rest))
	}
}

// GetName returns the name that BuildPath put in an operator's or workload's ID, and "" for other roles.
func (i *Identity) GetName() string {
	_, path, _ := strings.Cut(strings.TrimPrefix(i.ID, "spiffe://"), "/")
	return strings.TrimPrefix("/"+path, BuildPath(i.Role, ""))
}
