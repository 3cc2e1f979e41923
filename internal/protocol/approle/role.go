// Package approle defines the roles and secret IDs of the AppRole login, and the calls in which clients and issuers
// exchange them. docs/guide/approle.md describes the feature.
package approle

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

const (
	// DefaultMount is the auth path of a role whose name has no slash.
	DefaultMount = "approle"
	// GrantNamespace, of each company, holds no value. Grants on its keys authorize the routes of the same names.
	GrantNamespace = "heptad-approle"
	// RecordNamespace, of each company, holds the issuers' records.
	RecordNamespace = "heptad-approle-records"
	// OperatorPrefix starts the name of the operator as which an issuer writes those records.
	OperatorPrefix = "issuer-approle-"
	// SecretIDPrefix starts each generated secret ID, so that scanners recognize it and no issuer sends it to Vault.
	SecretIDPrefix = "hps1."

	// MaxIDBytes bounds a role ID and a secret ID.
	MaxIDBytes = 4096
	// MaxLifetime bounds every TTL.
	MaxLifetime = 100 * 365 * 24 * time.Hour

	maxNameBytes     = 255
	maxMetadataBytes = 8 << 10
)

var (
	segmentPattern  = regexp.MustCompile(`^\w([\w.@-]*\w)?$`)
	accessorPattern = regexp.MustCompile(`^[\w-]{1,128}$`)
)

// Role has the fields of client.AppRole, which documents them.
type Role struct {
	Name             string        `json:"name"`
	RoleID           string        `json:"role_id"`
	Workload         string        `json:"workload"`
	Groups           []string      `json:"groups"`
	SecretIDTTL      time.Duration `json:"secret_id_ttl_ns"`
	SecretIDUseCount int64         `json:"secret_id_use_count"`
	TokenTTL         time.Duration `json:"token_ttl_ns"`
	TokenMaxTTL      time.Duration `json:"token_max_ttl_ns"`
}

// SecretIDInfo has the fields of client.SecretIDInfo, which documents them.
type SecretIDInfo struct {
	Accessor          string            `json:"accessor"`
	Metadata          map[string]string `json:"metadata,omitempty"`
	RemainingUseCount int64             `json:"remaining_use_count"`
	CreatedAt         time.Time         `json:"created_at"`
	UpdatedAt         time.Time         `json:"updated_at"`
	ExpiresAt         time.Time         `json:"expires_at,omitzero"`
	CreatedBy         string            `json:"created_by,omitempty"`
}

// Name is a parsed role name.
type Name struct {
	// Mount is the auth method's path, without "auth/". Role keeps the case in which it was given.
	Mount, Role string
}

// ParseName parses [MOUNT/]ROLE.
func ParseName(text string) (Name, error) {
	name := Name{Mount: DefaultMount, Role: text}
	if index := strings.LastIndexByte(text, '/'); index >= 0 {
		name = Name{Mount: text[:index], Role: text[index+1:]}
	}
	for segment := range strings.SplitSeq(name.Mount+"/"+name.Role, "/") {
		if len(text) > maxNameBytes || !segmentPattern.MatchString(segment) {
			return Name{}, fmt.Errorf("role name %.80q: expected [MOUNT/]ROLE, with at most %d letters, digits and '_', "+
				"and with '-', '.' or '@' inside a segment", text, maxNameBytes)
		}
	}
	if strings.Contains(name.Mount+"/", "/role/") { // A grant on the other role's prefix would cover this role.
		return Name{}, fmt.Errorf("role name %.80q: only the first segment of the mount can be \"role\", because its routes "+
			"would lie under those of another mount's role; expected [MOUNT/]ROLE", text)
	}
	return name, nil
}

// String returns the canonical name. As in Vault, the role's case is insignificant, and the mount's is significant.
func (n Name) String() string {
	if n.Mount == DefaultMount {
		return strings.ToLower(n.Role)
	}
	return n.Mount + "/" + strings.ToLower(n.Role)
}

// BuildPath returns Vault's path of the role, without "auth/".
func (n Name) BuildPath() string { return n.Mount + "/role/" + n.Role }

// Normalize checks the role, and gives its name the canonical form. RoleID may be empty.
func (r *Role) Normalize() error {
	name, err := ParseName(r.Name)
	if err != nil {
		return err
	}
	r.Name = name.String()
	if err := pki.CheckName(pki.RoleWorkload, r.Workload); err != nil {
		return fmt.Errorf("workload: %w", err)
	}
	if r.TokenMaxTTL > 0 && r.TokenTTL > r.TokenMaxTTL {
		return fmt.Errorf("token_ttl=%s exceeds token_max_ttl=%s", r.TokenTTL, r.TokenMaxTTL)
	}
	return cmp.Or(
		pki.CheckGroups(r.Groups), CheckID("role_id", cmp.Or(r.RoleID, "generated")), checkUseCount(r.SecretIDUseCount),
		checkTTL("secret_id_ttl", r.SecretIDTTL), checkTTL("token_ttl", r.TokenTTL), checkTTL("token_max_ttl", r.TokenMaxTTL))
}

// CheckID checks a role ID or a secret ID. Its error does not quote id.
func CheckID(field, id string) error {
	if id == "" || len(id) > MaxIDBytes || !utf8.ValidString(id) || id != strings.TrimSpace(id) {
		return fmt.Errorf("%s: expected 1 to %d bytes of UTF-8, without white space at either end", field, MaxIDBytes)
	}
	return nil
}

// CheckAccessor accepts generated accessors and Vault's.
func CheckAccessor(accessor string) error {
	if !accessorPattern.MatchString(accessor) {
		return errors.New("secret_id_accessor: expected 1 to 128 letters, digits, '_' and '-'")
	}
	return nil
}

func checkTTL(field string, ttl time.Duration) error {
	if ttl != 0 && (ttl < time.Second || ttl > MaxLifetime) {
		return fmt.Errorf("%s=%s, expected 0, or 1s to %s", field, ttl, MaxLifetime)
	}
	return nil
}

func checkUseCount(useCount int64) error {
	if useCount < 0 {
		return fmt.Errorf("num_uses=%d, expected at least 0", useCount)
	}
	return nil
}

func checkMetadata(metadata map[string]string) error {
	byteCount := 0
	for name, value := range metadata {
		if name == "" || value == "" || !utf8.ValidString(name) || !utf8.ValidString(value) {
			return errors.New("metadata: expected names and values of UTF-8 that are not empty")
		}
		byteCount += len(name) + len(value)
	}
	if byteCount > maxMetadataBytes {
		return fmt.Errorf("metadata has %d bytes, limit %d", byteCount, maxMetadataBytes)
	}
	return nil
}
