package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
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
	// CAFile holds the CAs of the provider's HTTPS server, in place of the system's.
	CAFile string `toml:"ca_file,omitempty"`
	// BoundClaims maps claim names to a string, an integer, a Boolean or an array of alternatives. The claim, or one
	// of its elements, must equal one.
	BoundClaims map[string]any `toml:"bound_claims,inline,omitempty"`
	// HasGlobClaims makes each "*" in a string of BoundClaims match any text.
	HasGlobClaims bool `toml:"has_glob_claims,omitempty"`
	// AllowsAnySubject permits a rule without BoundClaims, for a provider that serves only this company.
	AllowsAnySubject bool `toml:"allows_any_subject,omitempty"`
	// Role is the name by which a login can select this rule.
	Role string `toml:"role,omitempty"`
	// Workload is the workload's name, with claim names in braces.
	Workload            string    `toml:"workload"`
	CertificateLifetime *Duration `toml:"certificate_lifetime,omitempty"`
	// Groups holds group names, each with at most one claim name in braces. An array yields a group per element.
	Groups []string `toml:"groups,omitempty"`
	// AllowedGroups, if set, selects among the groups from claims. A final "*" matches any text.
	AllowedGroups []string     `toml:"allowed_groups,omitempty"`
	TokenReview   *TokenReview `toml:"token_review,inline,omitempty"`
}

// TokenReview names the Kubernetes API server that must confirm each token of a rule.
type TokenReview struct {
	URL string `toml:"url"`
	// TokenFile holds the issuer's own bearer token. It is read at each login.
	TokenFile string `toml:"token_file"`
	// CAFile is by default that of the rule.
	CAFile string `toml:"ca_file,omitempty"`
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
		alternatives, isArray := l.BoundClaims[name].([]any)
		if !isArray {
			alternatives = []any{l.BoundClaims[name]}
		}
		fields.requireCondition(prefix+"bound_claims."+name, len(alternatives) > 0 && !slices.ContainsFunc(alternatives, isUnsupportedClaim),
			`must be a string, an integer, a Boolean or a non-empty array of those; `+
				`quote a claim name that has a period, and write a nested claim as "/outer/inner"`)
	}
	for _, pattern := range l.AllowedGroups {
		fields.requireCondition(prefix+"allowed_groups", !strings.Contains(strings.TrimSuffix(pattern, "*"), "*"),
			fmt.Sprintf(`%q may have "*" only at its end`, pattern))
	}
	fields.requireCondition(prefix+"allowed_groups", l.AllowedGroups == nil || len(l.Groups) > 0, "requires groups")
	fields.resolveOptionalPath(&l.CAFile)
	if review := l.TokenReview; review != nil {
		fields.requireText(prefix+"token_review.url", review.URL)
		fields.resolvePath(prefix+"token_review.token_file", &review.TokenFile)
		review.CAFile = cmp.Or(review.CAFile, l.CAFile)
		fields.resolveOptionalPath(&review.CAFile)
	}
}

// RestrictsSubjects reports whether the rule binds a claim besides iss and aud, which every account can match.
func (l *JWTLogin) RestrictsSubjects() bool {
	matchesAnyText := func(value any) bool {
		text, _ := value.(string)
		return l.HasGlobClaims && text != "" && strings.Trim(text, "*") == ""
	}
	for name, value := range l.BoundClaims {
		alternatives, _ := value.([]any)
		isOpen := matchesAnyText(value) || slices.ContainsFunc(alternatives, matchesAnyText)
		if !isOpen && !slices.Contains([]string{"iss", "aud"}, strings.TrimPrefix(name, "/")) {
			return true
		}
	}
	return false
}

func isUnsupportedClaim(value any) bool {
	switch value.(type) {
	case string, int64, bool:
		return false
	default:
		return true
	}
}

// GetLoginCertificateLifetime returns the lifetime of the certificates that rule grants.
func (i *Issuer) GetLoginCertificateLifetime(rule *JWTLogin) time.Duration {
	if rule.CertificateLifetime != nil {
		return rule.CertificateLifetime.Duration
	}
	return min(DefaultLoginCertificateLifetime, i.WorkloadCertificateLifetime.Duration)
}
