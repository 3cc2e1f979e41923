package config

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// DefaultLoginCertificateLifetime applies unless workload_certificate_lifetime is shorter.
const DefaultLoginCertificateLifetime = time.Hour

// JWTLogin is a rule by which an issuer exchanges a platform's JWT for a workload certificate.
type JWTLogin struct {
	// Issuer and Audience must match the claims iss and aud.
	Issuer   string `toml:"issuer"`
	Audience string `toml:"audience"`
	// JWKSFile holds the provider's public keys. If it is empty, OIDC discovery at Issuer finds them.
	JWKSFile string `toml:"jwks_file,omitempty"`
	// BoundClaims maps claim names to the string, integer or Boolean that each must equal.
	BoundClaims map[string]any `toml:"bound_claims,inline,omitempty"`
	// AllowsAnySubject permits a rule without BoundClaims, for a provider that serves only this company.
	AllowsAnySubject bool `toml:"allows_any_subject,omitempty"`
	// Role is the name by which a login can select this rule.
	Role string `toml:"role,omitempty"`
	// Workload is the workload's name, with claim names in braces.
	Workload            string    `toml:"workload"`
	CertificateLifetime *Duration `toml:"certificate_lifetime,omitempty"`
}

func (l *JWTLogin) validate(fields *validator, prefix string) {
	fields.requireText(prefix+"issuer", l.Issuer)
	fields.requireText(prefix+"audience", l.Audience)
	fields.requireText(prefix+"workload", l.Workload)
	if l.JWKSFile != "" {
		fields.resolvePath(prefix+"jwks_file", &l.JWKSFile)
	}
	if l.CertificateLifetime != nil {
		fields.requireCertificateLifetime(prefix+"certificate_lifetime", *l.CertificateLifetime)
	}
	for _, name := range slices.Sorted(maps.Keys(l.BoundClaims)) {
		switch l.BoundClaims[name].(type) {
		case string, int64, bool:
		default:
			fields.requireCondition(fmt.Sprintf("%sbound_claims.%s", prefix, name), false,
				`must be a string, an integer or a Boolean; quote a claim name that has a period, and write a nested claim as "/outer/inner"`)
		}
	}
}

// GetLoginCertificateLifetime returns the lifetime of the certificates that rule grants.
func (i *Issuer) GetLoginCertificateLifetime(rule *JWTLogin) time.Duration {
	if rule.CertificateLifetime != nil {
		return rule.CertificateLifetime.Duration
	}
	return min(DefaultLoginCertificateLifetime, i.WorkloadCertificateLifetime.Duration)
}
