// Package jwtlogin verifies a platform's JWT against an issuer's jwt_login rules, and derives a
// workload name and groups from its claims.
package jwtlogin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/providerhttp"
)

// notBeforeLeeway is that of package oidc.
const notBeforeLeeway = 5 * time.Minute

// ErrKeysUnavailable reports that a provider's keys could not be loaded. Any error of VerifyToken
// besides it and ErrReviewUnavailable is a refusal.
var ErrKeysUnavailable = errors.New("the JWT provider's keys are unavailable")

// signatureAlgorithms has no HMAC, with which a public key could be used as the secret, and not "none".
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// Login is what a valid JWT entitles its holder to.
type Login struct {
	Rule         *config.JWTLogin
	WorkloadName string
	// Groups is sorted.
	Groups []string
	// OmittedGroups is sorted, and holds the subject's other groups. It has pki.AnyGroup if some of those are unknown.
	OmittedGroups []string
	// Subject is the claim sub.
	Subject string

	claims claimSet
}

// Verifier holds an issuer's rules. It is safe for concurrent use.
type Verifier struct{ rules []*rule }

type rule struct {
	settings *config.JWTLogin
	// label is how errors name the rule.
	label          string
	template       *nameTemplate
	keys           *keyCache
	groupTemplates []groupTemplate
	// reviewer is nil unless the rule has token_review.
	reviewer *tokenReviewer
}

// NewVerifier checks the rules and their jwks_file. It contacts no provider, so an issuer starts while
// one is down. Its errors match config.ErrInvalid.
func NewVerifier(settings []config.JWTLogin, logger *slog.Logger) (*Verifier, error) {
	return (&Verifier{}).WithRules(settings, logger)
}

// WithRules is NewVerifier, except that the result shares the keys that v has cached. So a reload during
// a provider's outage fails no login. v is not changed.
func (v *Verifier) WithRules(settings []config.JWTLogin, logger *slog.Logger) (*Verifier, error) {
	next := &Verifier{}
	for index := range settings {
		added := &rule{settings: &settings[index], label: fmt.Sprintf("jwt_login[%d]", index)}
		// A new cache checks its jwks_file, so that an unusable one refuses the reload.
		if previous := slices.IndexFunc(v.rules, added.hasSameProvider); previous >= 0 && added.settings.JWKSFile == "" {
			added.keys = v.rules[previous].keys
		}
		if err := next.addRule(added, logger); err != nil {
			return nil, config.NewFieldError(added.label, err)
		}
	}
	return next, nil
}

func (v *Verifier) addRule(added *rule, logger *slog.Logger) (err error) {
	if added.template, err = parseNameTemplate(added.settings.Workload); err != nil {
		return fmt.Errorf("workload: %w", err)
	}
	for _, text := range added.settings.Groups {
		template, err := parseGroupTemplate(text)
		if err != nil {
			return fmt.Errorf("groups: %w", err)
		}
		added.groupTemplates = append(added.groupTemplates, template)
	}
	if _, err := providerhttp.NewClient(added.settings.CAFile); err != nil {
		return fmt.Errorf("ca_file: %w", err)
	}
	if added.settings.TokenReview != nil {
		if added.reviewer, err = newTokenReviewer(added.settings.TokenReview); err != nil {
			return fmt.Errorf("token_review.%w", err)
		}
	}
	for _, earlier := range v.rules {
		if added.hasSameProvider(earlier) {
			added.keys = earlier.keys
		}
		if earlier.template.pattern.String() == added.template.pattern.String() && !added.canShareNames(earlier) {
			return fmt.Errorf("workload: %q yields the same names as %q of %s; give each rule its own prefix", added.settings.Workload, earlier.settings.Workload, earlier.label)
		}
	}
	if added.keys == nil {
		if added.keys, err = newKeyCache(added.settings, logger); err != nil {
			return err
		}
	}
	if !added.settings.AllowsAnySubject && !added.settings.RestrictsSubjects() {
		return errors.New("bound_claims: the rule admits every account of its provider; bind a claim that names " +
			"yours, or set allows_any_subject = true if all of them may log in")
	}
	v.rules = append(v.rules, added)
	return nil
}

// canShareNames reports whether two rules that yield one name always mean one workload: the name is
// a constant, or both take the same claims from the same provider.
func (r *rule) canShareNames(other *rule) bool {
	return r.settings.Workload == other.settings.Workload && (len(r.template.claimNames) == 0 || r.hasSameProvider(other))
}

// hasSameProvider also compares the source of the keys: Kubernetes clusters share one default issuer.
func (r *rule) hasSameProvider(other *rule) bool {
	return r.settings.Issuer == other.settings.Issuer && r.settings.JWKSFile == other.settings.JWKSFile &&
		r.settings.CAFile == other.settings.CAFile
}

// signatureVerdict is a result of keyCache.verifySignature.
type signatureVerdict struct {
	payload []byte
	err     error
}

// VerifyToken applies the first rule that accepts token, and that has role unless that is empty. Its errors never
// contain the token.
func (v *Verifier) VerifyToken(ctx context.Context, token, role string) (Login, error) {
	parsed, err := jwt.ParseSigned(token, signatureAlgorithms)
	if wrongAlgorithm, isWrongAlgorithm := errors.AsType[*jose.ErrUnexpectedSignatureAlgorithm](err); isWrongAlgorithm {
		return Login{}, fmt.Errorf("the JWT has the algorithm %.20q, expected one of %v", wrongAlgorithm.Got, signatureAlgorithms)
	}
	var unverified jwt.Claims
	if err != nil || parsed.UnsafeClaimsWithoutVerification(&unverified) != nil {
		return Login{}, errors.New("the token is not a well-formed JWT: expected only HEADER.PAYLOAD.SIGNATURE, each in base64url")
	}
	// The unverified claims only select the rules, so that a token causes no work for other providers.
	refusal := fmt.Errorf("no jwt_login rule has the JWT's issuer %.200q", unverified.Issuer)
	var roleRefusal error
	var errs []error
	// Rules with the same keys share a verdict, so that a load between two of them cannot let the later one name the workload.
	verdicts := map[*keyCache]signatureVerdict{}
	for _, rule := range v.rules {
		if rule.settings.Issuer != unverified.Issuer {
			continue
		}
		if !unverified.Audience.Contains(rule.settings.Audience) {
			refusal = fmt.Errorf("no jwt_login rule for issuer %q has the JWT's audience %.200q", unverified.Issuer, unverified.Audience[:min(len(unverified.Audience), 4)])
			continue
		}
		if role != "" && rule.settings.Role != role {
			roleRefusal = fmt.Errorf("no jwt_login rule for the JWT's issuer and audience has the login's role: "+
				"add role = %.200q to a rule in the issuer's configuration, or log in without a role", role)
			continue
		}
		verdict, isKnown := verdicts[rule.keys]
		if !isKnown {
			verdict.payload, verdict.err = rule.keys.verifySignature(ctx, token)
			verdicts[rule.keys] = verdict
		}
		login, err := v.applyRule(rule, verdict, &unverified)
		if err == nil {
			// The rule has matched. No later one may accept a token that fails from here on.
			if err := rule.completeLogin(ctx, token, &login); err != nil {
				return Login{}, fmt.Errorf("%s: %w", rule.label, err)
			}
			login.OmittedGroups = v.listOmittedGroups(rule, &login)
			return login, nil
		}
		// A later rule must not name the workload just because this one cannot be evaluated now. But another
		// provider's token never matches this rule's keys, and must not wait for their next load.
		if errs = append(errs, fmt.Errorf("%s: %w", rule.label, err)); errors.Is(err, ErrKeysUnavailable) && !errors.Is(err, errLoadPending) {
			break
		}
	}
	if len(errs) == 0 {
		return Login{}, cmp.Or(roleRefusal, refusal)
	}
	return Login{}, errors.Join(errs...)
}

// checkValidity takes the place of oidc.IDTokenVerifier, which would take a custom claim "Exp" for "exp".
func checkValidity(claims *jwt.Claims) error {
	if claims.Expiry == nil {
		return errors.New("the JWT lacks the claim exp")
	}
	if expiry := claims.Expiry.Time(); expiry.Before(time.Now()) {
		return fmt.Errorf("the JWT has expired: exp=%s", expiry.UTC().Format(time.RFC3339))
	}
	if notBefore := claims.NotBefore.Time(); time.Until(notBefore) > notBeforeLeeway {
		return fmt.Errorf("the JWT is not valid before nbf=%s", notBefore.UTC().Format(time.RFC3339))
	}
	return nil
}

// applyRule takes the registered claims of a token whose issuer and audience match the rule.
func (v *Verifier) applyRule(applied *rule, verdict signatureVerdict, registered *jwt.Claims) (Login, error) {
	if verdict.err != nil {
		return Login{}, verdict.err
	}
	if err := checkValidity(registered); err != nil {
		return Login{}, err
	}
	var claims claimSet
	if err := json.Unmarshal(verdict.payload, &claims); err != nil {
		return Login{}, err
	}
	for _, name := range slices.Sorted(maps.Keys(applied.settings.BoundClaims)) {
		if err := claims.checkClaim(name, applied.settings); err != nil {
			return Login{}, err
		}
	}
	name, err := applied.template.buildName(claims)
	if err != nil {
		return Login{}, err
	}
	for _, other := range v.rules {
		if !applied.canShareNames(other) && other.template.pattern.MatchString(name) && !applied.template.isMoreSpecific(other.template) {
			return Login{}, fmt.Errorf("the workload name %q belongs to %s", name, other.label)
		}
	}
	return Login{Rule: applied.settings, WorkloadName: name, Subject: registered.Subject, claims: claims}, nil
}

// completeLogin adds the groups to a login that matches the rule, and has token reviewed.
func (r *rule) completeLogin(ctx context.Context, token string, login *Login) (err error) {
	if login.Groups, err = r.buildGroups(login.claims); err != nil || r.reviewer == nil {
		return err
	}
	return r.reviewer.reviewToken(ctx, token, r.settings.Audience)
}
