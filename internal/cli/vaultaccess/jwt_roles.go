package vaultaccess

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/config"
)

const (
	namespaceClaim      = "/kubernetes.io/namespace"
	serviceAccountClaim = "/kubernetes.io/serviceaccount/name"
	// defaultKubernetesIssuer is that of a cluster from kubeadm.
	defaultKubernetesIssuer = "https://kubernetes.default.svc.cluster.local"
)

// provider holds what the login rules of one auth method have in common.
type provider struct {
	login config.JWTLogin
	// unsupported applies to all its roles.
	unsupported []string
}

// buildFileName returns a name that no other auth method yields.
func (m authMount) buildFileName(suffix string) string {
	return "vault-" + url.PathEscape(m.path) + "-" + suffix
}

// addFile returns the name of a new file with content, or "" if that is empty.
func (i *Installation) addFile(mount authMount, suffix string, content []byte) string {
	if len(content) == 0 {
		return ""
	}
	i.Files[mount.buildFileName(suffix)] = content
	return mount.buildFileName(suffix)
}

// addKeys makes the provider verify JWTs with pemKeys, which are public keys or certificates.
func (p *provider) addKeys(installation *Installation, mount authMount, pemKeys []string) {
	var keySet jose.JSONWebKeySet
	for _, text := range pemKeys {
		key, err := parsePublicKey(text)
		if err != nil {
			p.unsupported = append(p.unsupported, fmt.Sprintf("a public key of its auth method (%v)", err))
			return
		}
		keySet.Keys = append(keySet.Keys, jose.JSONWebKey{Key: key})
	}
	encoded, err := json.MarshalIndent(keySet, "", "  ")
	if err != nil {
		p.unsupported = append(p.unsupported, fmt.Sprintf("a public key of its auth method (%v)", err))
	}
	p.login.JWKSFile = installation.addFile(mount, "keys.json", encoded)
}

func parsePublicKey(text string) (any, error) {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return nil, errors.New("expected PEM")
	}
	if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
		return certificate.PublicKey, nil
	}
	return x509.ParsePKIXPublicKey(block.Bytes)
}

// getSampleClaims returns the unverified claims of the mount's sample JWT, or none.
func (s Source) getSampleClaims(mount authMount) (claims jwt.Claims, _ error) {
	token, hasSample := s.SampleJWTs[mount.path]
	if !hasSample {
		return claims, nil
	}
	if parts := strings.Split(strings.TrimSpace(token), "."); len(parts) == 3 {
		payload, err := base64.RawURLEncoding.DecodeString(parts[1])
		if err == nil && json.Unmarshal(payload, &claims) == nil && claims.Issuer != "" {
			return claims, nil
		}
	}
	return claims, fmt.Errorf("%w: --sample-jwt %s: expected a JWT with the claim iss", client.ErrInvalid, mount.path)
}

// readProvider returns the configuration and the roles of a mount. A mount without a configuration has no usable role.
func readProvider[Config, Role any](
	ctx context.Context, source Source, mount authMount,
) (settings Config, roles map[string]Role, sample jwt.Claims, err error) {
	settings, err = fetch[Config](ctx, source, "auth/"+mount.path+"/config")
	if errors.Is(err, importexport.ErrVaultPathEmpty) {
		return settings, nil, sample, nil
	}
	if err == nil {
		sample, err = source.getSampleClaims(mount)
	}
	if err == nil {
		roles, err = fetchAll[Role](ctx, source, "auth/"+mount.path+"/role")
	}
	return settings, roles, sample, err
}

// addLogins gives r one login rule for each of audiences.
func (p *provider) addLogins(r *role, audiences []string, boundClaims map[string]any, hasGlob bool) {
	r.unsupported = append(r.unsupported, p.unsupported...)
	login := p.login
	login.Role, login.BoundClaims, login.HasGlobClaims = r.name, boundClaims, hasGlob
	login.AllowsAnySubject = !login.RestrictsSubjects()
	for _, login.Audience = range audiences {
		r.logins = append(r.logins, login)
	}
}

type kubernetesConfig struct {
	Host          string   `json:"kubernetes_host"`
	CACertificate string   `json:"kubernetes_ca_cert"`
	PEMKeys       []string `json:"pem_keys"`
	Issuer        string   `json:"issuer"`
}

type kubernetesRole struct {
	tokenSettings
	Names             []string `json:"bound_service_account_names"`
	Namespaces        []string `json:"bound_service_account_namespaces"`
	NamespaceSelector string   `json:"bound_service_account_namespace_selector"`
	Audience          string   `json:"audience"`
}

func (s Source) readKubernetesRoles(ctx context.Context, installation *Installation, mount authMount) error {
	settings, roles, sample, err := readProvider[kubernetesConfig, kubernetesRole](ctx, s, mount)
	if err != nil || len(roles) == 0 {
		return err
	}
	p := installation.buildKubernetesProvider(mount, settings, sample)
	for _, name := range slices.Sorted(maps.Keys(roles)) {
		bounds := roles[name]
		r := installation.newRole(mount, name, bounds.tokenSettings)
		if bounds.NamespaceSelector != "" {
			r.unsupported = append(r.unsupported, "bound_service_account_namespace_selector")
		}
		r.claimNames = map[string]string{
			"metadata.service_account_namespace": namespaceClaim, "metadata.service_account_name": serviceAccountClaim,
		}
		r.claims, r.nameClaims = map[string]claim{}, []string{namespaceClaim, serviceAccountClaim}
		boundClaims, hasGlob := map[string]any{}, false
		for claimName, patterns := range map[string][]string{
			namespaceClaim: bounds.Namespaces, serviceAccountClaim: bounds.Names,
		} {
			bound := claim{isSegment: true}
			if !slices.Contains(patterns, "*") {
				bound.patterns, bound.hasGlob = patterns, strings.Contains(strings.Join(patterns, ""), "*")
				boundClaims[claimName], hasGlob = patterns, hasGlob || bound.hasGlob
			}
			r.claims[claimName] = bound
		}
		audiences := []string(sample.Audience)
		if bounds.Audience != "" || len(audiences) == 0 {
			audiences = []string{cmp.Or(bounds.Audience, p.login.Issuer)}
		}
		p.addLogins(r, audiences, boundClaims, hasGlob)
	}
	return nil
}

// buildKubernetesProvider keeps Vault's TokenReview, without which the JWT of a deleted pod would log in.
func (i *Installation) buildKubernetesProvider(
	mount authMount, settings kubernetesConfig, sample jwt.Claims,
) *provider {
	p := &provider{}
	p.login.Issuer = cmp.Or(sample.Issuer, settings.Issuer, defaultKubernetesIssuer)
	if sample.Issuer == "" {
		i.addNotice("auth/%s: the login rules assume the issuer %q, also as the audience of roles without one; "+
			"pass --sample-jwt %[1]s=FILE with the output of `kubectl create token default`", mount.path, p.login.Issuer)
	}
	if len(settings.PEMKeys) > 0 {
		p.addKeys(i, mount, settings.PEMKeys)
	} else {
		p.login.JWKSFile = mount.buildFileName("keys.json")
		i.addNotice("auth/%s: save the output of `kubectl get --raw /openid/v1/jwks` as %s, beside issuer.toml",
			mount.path, p.login.JWKSFile)
	}
	p.login.TokenReview = &config.TokenReview{
		URL: settings.Host, TokenFile: mount.buildFileName("reviewer-token"),
		CAFile: i.addFile(mount, "ca.pem", []byte(settings.CACertificate)),
	}
	if !strings.Contains(settings.Host, "://") {
		p.login.TokenReview.URL = "https://" + settings.Host
	}
	i.addNotice("auth/%s: save a token with the ClusterRole system:auth-delegator as %s, beside issuer.toml",
		mount.path, p.login.TokenReview.TokenFile)
	return p
}

type jwtConfig struct {
	DiscoveryURL           string   `json:"oidc_discovery_url"`
	DiscoveryCACertificate string   `json:"oidc_discovery_ca_pem"`
	JWKSURL                string   `json:"jwks_url"`
	JWKSCACertificate      string   `json:"jwks_ca_pem"`
	PEMKeys                []string `json:"jwt_validation_pubkeys"`
	Issuer                 string   `json:"bound_issuer"`
}

type jwtRole struct {
	tokenSettings
	Type          string            `json:"role_type"`
	Audiences     []string          `json:"bound_audiences"`
	Subject       string            `json:"bound_subject"`
	BoundClaims   map[string]any    `json:"bound_claims"`
	ClaimsType    string            `json:"bound_claims_type"`
	UserClaim     string            `json:"user_claim"`
	ClaimMappings map[string]string `json:"claim_mappings"`
	GroupsClaim   string            `json:"groups_claim"`
	IsUserPointer bool              `json:"user_claim_json_pointer"`
}

// listUnsupportedClaims names the claims that a login rule's workload would take for other claims.
func (j jwtRole) listUnsupportedClaims() (unsupported []string) {
	if strings.HasPrefix(j.UserClaim, "/") && !j.IsUserPointer {
		unsupported = append(unsupported, `a user_claim that starts with "/", without user_claim_json_pointer`)
	}
	for _, name := range append(slices.Sorted(maps.Keys(j.ClaimMappings)), j.UserClaim) {
		if strings.ContainsAny(name, "{}") {
			unsupported = append(unsupported, fmt.Sprintf("the braces in the claim name %q", name))
		}
	}
	return unsupported
}

func (s Source) readJWTRoles(ctx context.Context, installation *Installation, mount authMount) error {
	settings, roles, sample, err := readProvider[jwtConfig, jwtRole](ctx, s, mount)
	if err != nil || len(roles) == 0 {
		return err
	}
	p := installation.buildJWTProvider(mount, settings, sample)
	for _, name := range slices.Sorted(maps.Keys(roles)) {
		bounds := roles[name]
		if bounds.Type != "jwt" {
			installation.addNotice("role auth/%s/role/%s, of type %s, is not migrated: write a login rule for its people, "+
				"with the groups of its policies %q", mount.path, name, bounds.Type, bounds.Policies)
			continue
		}
		r := installation.newRole(mount, name, bounds.tokenSettings)
		if r.unsupported = append(r.unsupported, bounds.listUnsupportedClaims()...); len(bounds.Audiences) == 0 {
			r.unsupported = append(r.unsupported, "a role without bound_audiences")
		}
		if bounds.GroupsClaim != "" {
			installation.addNotice("%s: its login rule also accepts a JWT without the groups_claim %q, which Vault refuses",
				r, bounds.GroupsClaim)
		}
		r.constants, r.claimNames = map[string]string{"metadata.role": name}, map[string]string{"name": bounds.UserClaim}
		r.claims, r.extraNameClaims = map[string]claim{}, []string{bounds.UserClaim}
		for claimName, field := range bounds.ClaimMappings {
			r.claimNames["metadata."+field] = claimName
		}
		p.addLogins(r, bounds.Audiences, r.convertBoundClaims(bounds), bounds.ClaimsType == "glob")
	}
	return nil
}

func (i *Installation) buildJWTProvider(mount authMount, settings jwtConfig, sample jwt.Claims) *provider {
	p := &provider{}
	p.login.Issuer = cmp.Or(settings.Issuer, settings.DiscoveryURL, sample.Issuer)
	p.login.CAFile = i.addFile(mount, "ca.pem",
		[]byte(cmp.Or(settings.DiscoveryCACertificate, settings.JWKSCACertificate)))
	switch {
	case p.login.Issuer == "":
		p.unsupported = append(p.unsupported, "an auth method without bound_issuer, unless you pass --sample-jwt")
	case len(settings.PEMKeys) > 0:
		p.addKeys(i, mount, settings.PEMKeys)
	case p.login.Issuer != settings.DiscoveryURL: // Discovery at the issuer could trust other keys than Vault does.
		p.login.JWKSFile = mount.buildFileName("keys.json")
		i.addNotice("auth/%s: save the provider's keys from %q as %s, beside issuer.toml, or remove jwks_file if its "+
			"issuer has OIDC discovery", mount.path, cmp.Or(settings.JWKSURL, settings.DiscoveryURL, "jwks_pairs"),
			p.login.JWKSFile)
	}
	return p
}

// convertBoundClaims returns the bound claims of a login rule, and records the textual ones in r.claims.
func (r *role) convertBoundClaims(bounds jwtRole) map[string]any {
	converted, isGlob := map[string]any{}, bounds.ClaimsType == "glob"
	for _, name := range slices.Sorted(maps.Keys(bounds.BoundClaims)) {
		values, isArray := bounds.BoundClaims[name].([]any)
		if !isArray {
			values = []any{bounds.BoundClaims[name]}
		}
		var bound claim
		isSupported := len(values) > 0
		for index, value := range values {
			switch value := value.(type) {
			case string:
				bound.hasGlob = bound.hasGlob || (isGlob && strings.Contains(value, "*"))
			case float64:
				values[index] = int64(value)
				isSupported = isSupported && value == math.Trunc(value) && math.Abs(value) < 1<<53
			case bool:
			default:
				isSupported = false
			}
			bound.patterns = append(bound.patterns, fmt.Sprint(values[index]))
		}
		if converted[name], r.claims[name] = values, bound; !isSupported {
			r.unsupported = append(r.unsupported, fmt.Sprintf("the value of the bound claim %q", name))
		}
	}
	if bounds.Subject != "" {
		if _, isBound := converted["/sub"]; isBound || (isGlob && strings.Contains(bounds.Subject, "*")) {
			r.unsupported = append(r.unsupported, `bound_subject beside the bound claim /sub, or with "*" beside globs`)
		}
		converted["/sub"], r.claims["sub"] = bounds.Subject, claim{patterns: []string{bounds.Subject}}
	}
	return converted
}
