// Package leases creates database users that end with their leases. The records are values in one namespace:
//
//	installation       a random ID, by which users are recognized after a restore
//	connections/NAME   an administrator's URL
//	roles/NAME         a Role
//	leases/USERNAME    a Lease
//
// Three orders keep a user from outliving its lease, wherever a process stops. A lease is saved before its user is
// created. It is marked as ended before its user is dropped, and, unless the quota is full, removed only afterwards.
// The creation holds a lock in the database from before the save, and a drop waits for that lock.
package leases

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

// The names of the records, relative to their namespace.
const (
	installationName = "installation"
	ConnectionPrefix = "connections/"
	RolePrefix       = "roles/"
	leasePrefix      = "leases/"
)

// A username is engine.LeaseUserPrefix and these parts. It has 32 characters, which is MySQL's limit.
const (
	clusterTagLength = 6
	randomLength     = 14
	checksumLength   = 9
)

// maxRoleBytes bounds a role, part of which each of its leases repeats.
const maxRoleBytes = 64 << 10

var (
	usernamePattern = regexp.MustCompile(
		fmt.Sprintf("^%s[a-z2-7]{%d}$", engine.LeaseUserPrefix, clusterTagLength+randomLength+checksumLength))
	// namePattern matches Vault's names of roles and connections.
	namePattern = regexp.MustCompile(`^\w([\w.-]{0,254}\w)?$`)
)

// Role describes the users of its leases.
type Role struct {
	// Connection names the record with the administrator's URL.
	Connection           string          `json:"connection"`
	CreationStatements   []string        `json:"creation_statements"`
	RevocationStatements []string        `json:"revocation_statements,omitempty"`
	DefaultTTL           config.Duration `json:"default_ttl"`
	MaxTTL               config.Duration `json:"max_ttl"`
}

// CheckName returns an error that matches client.ErrInvalid, unless name can be that of a role or connection.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%w: name=%.80q, expected 1 to 256 letters, digits or underscores, with . and - only inside",
			client.ErrInvalid, name)
	}
	return nil
}

// Check returns an error unless the role can create users with engineName.
func (r *Role) Check(engineName string) error {
	if encoded, err := json.Marshal(r); err != nil || len(encoded) > maxRoleBytes {
		return fmt.Errorf("expected statements in UTF-8, of at most %d bytes in all", maxRoleBytes)
	}
	if r.DefaultTTL.Duration < time.Second || r.MaxTTL.Duration < r.DefaultTTL.Duration {
		return fmt.Errorf("default_ttl=%s max_ttl=%s, expected 1s <= default_ttl <= max_ttl", r.DefaultTTL, r.MaxTTL)
	}
	if err := engine.CheckCreationStatements(engineName, r.CreationStatements); err != nil {
		return fmt.Errorf("creation_statements: %w", err)
	}
	if err := engine.CheckRevocationStatements(r.RevocationStatements); err != nil {
		return fmt.Errorf("revocation_statements: %w", err)
	}
	return nil
}

// ParseRole decodes the value of a role's record. Its error quotes none of value.
func ParseRole(value []byte) (role Role, _ error) {
	if json.Unmarshal(value, &role, json.RejectUnknownMembers(true)) != nil || CheckName(role.Connection) != nil {
		return Role{}, errors.New("the role's record is invalid; replace it with `heptad lease put-role`")
	}
	return role, nil
}

// Lease is the record of one user. It has no password.
type Lease struct {
	Username   string `json:"username"`
	Role       string `json:"role"`
	Connection string `json:"connection"`
	// Holder is the SPIFFE ID that obtained the lease.
	Holder      string    `json:"holder"`
	IssueTime   time.Time `json:"issue_time"`
	RenewalTime time.Time `json:"renewal_time,omitzero"`
	ExpiryTime  time.Time `json:"expiry_time"`
	// IsEnded is set at a revocation or the expiry, and never cleared. The record then awaits the user's drop.
	IsEnded bool `json:"is_ended,omitzero"`
	// RevocationStatements are the role's, which may be deleted before the lease ends.
	RevocationStatements []string `json:"revocation_statements,omitempty"`
	// IsPurged reports that a full quota has replaced the mark by a purge, so no record shows the pending drop.
	IsPurged bool `json:"-"`

	version uint64
}

// parseLease returns nil for a record that is no lease of the user in its name, who then counts as having none.
func parseLease(name string, entry Entry) *Lease {
	lease := &Lease{version: entry.Version}
	isValid := json.Unmarshal(entry.Value, lease) == nil && name == leasePrefix+lease.Username &&
		IsUsername(lease.Username) && CheckName(lease.Connection) == nil
	if !isValid {
		return nil
	}
	return lease
}

// buildWrite returns the write that saves l, unless its record has changed since it was read.
func (l *Lease) buildWrite() Write {
	encoded, _ := json.Marshal(l) // Its strings are from JSON or from a certificate, and so UTF-8.
	return Write{Name: leasePrefix + l.Username, Value: encoded, ExpectedVersion: l.version}
}

func (l *Lease) isDue(now time.Time) bool { return l.IsEnded || !now.Before(l.ExpiryTime) }

// IsUsername reports whether name has the form of the users of leases.
func IsUsername(name string) bool { return usernamePattern.MatchString(name) }

// computeTag returns length characters of a digest of parts.
func computeTag(length int, parts ...string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return strings.ToLower(base32.StdEncoding.EncodeToString(digest[:])[:length])
}

// getClusterTag returns the tag of the cluster that has created username.
func getClusterTag(username string) string {
	return username[len(engine.LeaseUserPrefix):][:clusterTagLength]
}

func (m *Manager) appendChecksum(start string, installationID []byte) string {
	return start + computeTag(checksumLength, m.namespace, string(installationID), start)
}

func (m *Manager) generateUsername(installationID []byte) string {
	random := strings.ToLower(rand.Text()[:randomLength])
	return m.appendChecksum(engine.LeaseUserPrefix+m.clusterTag+random, installationID)
}

// isGeneratedUsername reports whether generateUsername has returned name, in this cluster or in one that shares its
// records through a backup.
func (m *Manager) isGeneratedUsername(name string, installationID []byte) bool {
	return IsUsername(name) && name == m.appendChecksum(name[:len(name)-checksumLength], installationID)
}
