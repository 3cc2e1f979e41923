// Package leafca issues the leaf certificates of the PKI engine, within roles that have Vault's fields. It does no I/O.
package leafca

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// CAName and RolePrefix name the keys of an engine in its namespace of material.
	CAName, RolePrefix = "ca", "roles/"

	// defaultMaxTTL is short because nothing revokes a certificate.
	defaultMaxTTL = 24 * time.Hour
)

// Duration is a number of seconds in JSON, or a string such as "24h".
type Duration time.Duration

// MarshalJSON implements json.Marshaler.
func (d Duration) MarshalJSON() ([]byte, error) {
	return strconv.AppendInt(nil, int64(time.Duration(d)/time.Second), 10), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Duration) UnmarshalJSON(value []byte) error {
	text, isString := strings.CutPrefix(strings.TrimSuffix(string(value), `"`), `"`)
	if !isString {
		text += "s"
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 || duration%time.Second != 0 {
		return errors.New(`expected whole seconds, as a number or a string such as "24h"`)
	}
	*d = Duration(duration)
	return nil
}

// Role limits the certificates that its callers obtain. Its fields mean what Vault's do.
type Role struct {
	// TTL is the default lifetime, or 0 for MaxTTL. A MaxTTL of 0 selects defaultMaxTTL.
	TTL               Duration `json:"ttl"`
	MaxTTL            Duration `json:"max_ttl"`
	NotBeforeDuration Duration `json:"not_before_duration"`

	AllowedDomains      []string `json:"allowed_domains"`
	AllowedURIs         []string `json:"allowed_uri_sans"`
	AllowsBareDomains   bool     `json:"allow_bare_domains"`
	AllowsSubdomains    bool     `json:"allow_subdomains"`
	AllowsGlobDomains   bool     `json:"allow_glob_domains"`
	AllowsWildcards     bool     `json:"allow_wildcard_certificates"`
	AllowsLocalhost     bool     `json:"allow_localhost"`
	AllowsAnyName       bool     `json:"allow_any_name"`
	AllowsIPAddresses   bool     `json:"allow_ip_sans"`
	EnforcesHostnames   bool     `json:"enforce_hostnames"`
	RequiresCommonName  bool     `json:"require_cn"`
	CommonNameKinds     []string `json:"cn_validations"`
	UsesCSRCommonName   bool     `json:"use_csr_common_name"`
	UsesCSRAlternatives bool     `json:"use_csr_sans"`

	// KeyBits is the size of a generated key, and the least of a CSR's. 0 selects the type's default.
	KeyType             string   `json:"key_type"`
	KeyBits             int      `json:"key_bits"`
	KeyUsages           []string `json:"key_usage"`
	ExtendedKeyUsages   []string `json:"ext_key_usage"`
	IsServer            bool     `json:"server_flag"`
	IsClient            bool     `json:"client_flag"`
	SignsCode           bool     `json:"code_signing_flag"`
	ProtectsEmail       bool     `json:"email_protection_flag"`
	HasBasicConstraints bool     `json:"basic_constraints_valid_for_non_ca"`

	Country            []string `json:"country"`
	Organization       []string `json:"organization"`
	OrganizationalUnit []string `json:"ou"`
	Locality           []string `json:"locality"`
	Province           []string `json:"province"`
	StreetAddress      []string `json:"street_address"`
	PostalCode         []string `json:"postal_code"`
}

// neutralValues holds the values of Vault's other fields that need no support, apart from empty ones.
var neutralValues = map[string][]string{
	"issuer_ref": {`"default"`}, "serial_number_source": {`"json-csr"`, `"json"`}, "no_store": {"true"},
	"signature_bits": {"256"},
}

var keyUsagesByName = map[string]x509.KeyUsage{
	"digitalsignature": x509.KeyUsageDigitalSignature, "contentcommitment": x509.KeyUsageContentCommitment,
	"keyencipherment": x509.KeyUsageKeyEncipherment, "dataencipherment": x509.KeyUsageDataEncipherment,
	"keyagreement": x509.KeyUsageKeyAgreement,
}

var extendedKeyUsagesByName = map[string]x509.ExtKeyUsage{
	"serverauth": x509.ExtKeyUsageServerAuth, "clientauth": x509.ExtKeyUsageClientAuth,
	"codesigning": x509.ExtKeyUsageCodeSigning, "emailprotection": x509.ExtKeyUsageEmailProtection,
	"ipsecendsystem": x509.ExtKeyUsageIPSECEndSystem, "ipsectunnel": x509.ExtKeyUsageIPSECTunnel,
	"ipsecuser": x509.ExtKeyUsageIPSECUser, "timestamping": x509.ExtKeyUsageTimeStamping,
}

// keyBitsByType holds the permitted values of KeyBits. The first is the default.
var keyBitsByType = map[string][]int{
	"rsa": {2048, 3072, 4096}, "ec": {256, 384, 521}, "ed25519": {0}, "any": {0},
}

// ParseRole parses a JSON object, and gives absent fields Vault's defaults. Its error names each unsupported field
// that is not empty.
func ParseRole(value []byte) (*Role, error) {
	role := &Role{
		NotBeforeDuration: Duration(30 * time.Second), KeyType: "rsa", CommonNameKinds: []string{"email", "hostname"},
		AllowsWildcards: true, AllowsLocalhost: true, AllowsIPAddresses: true, EnforcesHostnames: true,
		RequiresCommonName: true, UsesCSRCommonName: true, UsesCSRAlternatives: true, IsServer: true, IsClient: true,
		KeyUsages: []string{"DigitalSignature", "KeyAgreement", "KeyEncipherment"},
	}
	known, _ := role.Encode() // It holds only valid text.
	var knownFields, fields map[string]jsontext.Value
	if errors.Join(json.Unmarshal(known, &knownFields), json.Unmarshal(value, &fields)) != nil || fields == nil {
		return nil, errors.New("expected a role as one JSON object, without duplicate names")
	}
	var unsupported []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		text := string(fields[name])
		isEmpty := slices.Contains([]string{"null", "false", "0", `""`, "[]"}, text)
		switch {
		case knownFields[name] != nil && text == "null":
			return nil, fmt.Errorf("the role's field %s is null", name)
		case knownFields[name] == nil && !isEmpty && !slices.Contains(neutralValues[name], text):
			unsupported = append(unsupported, name)
		}
	}
	if unsupported != nil {
		return nil, fmt.Errorf("unsupported fields of a role: %.80q", unsupported)
	}
	if err := json.Unmarshal(value, role); err != nil {
		if semantic, hasField := errors.AsType[*json.SemanticError](err); hasField {
			return nil, fmt.Errorf("the role's field %.80q has an invalid value", semantic.JSONPointer[1:])
		}
		return nil, err
	}
	return role, role.normalize()
}

// normalize replaces the zero values that select a default, and validates the role.
func (r *Role) normalize() error {
	permittedBits, isKnown := keyBitsByType[r.KeyType]
	if !isKnown {
		return fmt.Errorf("key_type=%.40q, expected rsa, ec, ed25519 or any", r.KeyType)
	}
	if r.KeyBits == 0 || permittedBits[0] == 0 {
		r.KeyBits = permittedBits[0]
	}
	if !slices.Contains(permittedBits, r.KeyBits) {
		return fmt.Errorf("key_bits=%d, expected one of %v", r.KeyBits, permittedBits)
	}
	_, _, err := r.listUsages()
	return err
}

// GetMaxTTL returns the longest lifetime of a certificate.
func (r *Role) GetMaxTTL() time.Duration { return cmp.Or(time.Duration(r.MaxTTL), defaultMaxTTL) }

// Encode returns a value for ParseRole.
func (r *Role) Encode() ([]byte, error) { return json.Marshal(r) }

func (r *Role) listUsages() (usage x509.KeyUsage, extended []x509.ExtKeyUsage, _ error) {
	for _, name := range r.KeyUsages {
		bit, isKnown := keyUsagesByName[strings.ToLower(name)]
		if usage |= bit; !isKnown {
			return 0, nil, fmt.Errorf("unsupported key_usage %.40q", name)
		}
	}
	names := slices.Clone(r.ExtendedKeyUsages)
	for name, isSet := range map[string]bool{
		"serverauth": r.IsServer, "clientauth": r.IsClient, "codesigning": r.SignsCode, "emailprotection": r.ProtectsEmail,
	} {
		if isSet {
			names = append(names, name)
		}
	}
	for _, name := range names {
		value, isKnown := extendedKeyUsagesByName[strings.ToLower(name)]
		if extended = append(extended, value); !isKnown {
			return 0, nil, fmt.Errorf("unsupported ext_key_usage %.40q", name)
		}
	}
	slices.Sort(extended)
	return usage, slices.Compact(extended), nil
}
