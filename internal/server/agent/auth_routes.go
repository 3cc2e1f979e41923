package agent

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spiffe/go-spiffe/v2/svid/x509svid"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// listGroupPolicies returns the policies after which `access import-vault` has named groups.
func listGroupPolicies(groups []string) []string {
	names := []string{}
	for _, group := range groups {
		if joined, isPolicy := strings.CutPrefix(pki.UnescapeName(group), "vault/"); isPolicy {
			names = append(names, strings.Split(joined, "+")...)
		}
	}
	return names
}

// listPolicyNames returns nominal policies: the grants of the token's identity decide what it may do.
func listPolicyNames(t *token) []string {
	if t.policies != nil {
		return t.policies
	}
	groups, _ := t.session.ListGroups() // The session's certificate has been parsed before.
	return buildPolicyNames(groups)
}

func buildPolicyNames(groups []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(listGroupPolicies(groups), "default"))))
}

func loginWithCertificate(c *call) error {
	c.parameters.ignoreNames("name") // Vault's role; the certificate alone selects the identity.
	state := c.request.TLS
	if state == nil || len(state.PeerCertificates) == 0 {
		return newBadRequestError("client certificate must be supplied, over HTTPS")
	}
	leaf := state.PeerCertificates[0]
	id, err := x509svid.IDFromCert(leaf)
	if err != nil {
		return newStatusError(http.StatusForbidden, "permission denied: expected a certificate with exactly one SPIFFE ID: %v", err)
	}
	t, err := c.agent.workloads.prepareLoginToken(leaf.Raw, id.String())
	if err != nil {
		return err
	}
	if err := t.session.CheckAdmission(c.ctx); err != nil {
		return err
	}
	return c.sendAuth(t, c.agent.tokens.addToken(t, defaultTokenLifetime))
}

func lookUpToken(c *call) error {
	if err := c.session.CheckAdmission(c.ctx); err != nil {
		return err
	}
	t := c.token
	return c.sendData(map[string]any{
		"id": getBearerToken(c.request), "accessor": t.accessor, "type": t.getType(), "display_name": c.session.GetID(),
		"entity_id": "", "path": "auth/token/create", "policies": listPolicyNames(t),
		"meta":          buildTokenMetadata(t),
		"creation_time": t.creationTime.Unix(), "issue_time": t.creationTime.UTC(), "creation_ttl": int64(t.lifetime / time.Second),
		"ttl": t.getRemainingSeconds(), "expire_time": t.expiryTime.Load(), "explicit_max_ttl": 0,
		"num_uses": 0, "orphan": t.parent == nil, "renewable": t.isRenewable,
	})
}

func renewToken(c *call) error {
	increment := c.parameters.takeDuration("increment")
	if c.parameters.err != nil {
		return c.parameters.err
	}
	if err := c.session.CheckAdmission(c.ctx); err != nil {
		return err
	}
	if !c.token.isRenewable {
		return newBadRequestError("lease is not renewable")
	}
	c.token.setLifetime(cmp.Or(getOrZero(increment), c.token.lifetime))
	return c.sendAuth(c.token, getBearerToken(c.request))
}

func revokeToken(c *call) error {
	if c.token.batch != nil {
		return newBadRequestError("batch tokens cannot be revoked")
	}
	c.agent.tokens.revokeToken(c.token)
	if err := c.agent.endTokenLeases(c.ctx, c.token.digest); err != nil {
		return newStatusError(http.StatusServiceUnavailable,
			"the token is revoked, and the agent repeats the revocation of its leases: %v", err)
	}
	return c.sendNoContent()
}

// createToken refuses the restrictions that it cannot enforce, because ignoring one would hand out
// more access than the caller intended.
func createToken(c *call) error {
	p, parent := &c.parameters, c.token
	lifetime := cmp.Or(getOrZero(p.takeDuration("ttl")), getOrZero(p.takeDuration("lease")), getOrZero(p.takeDuration("period")), defaultTokenLifetime)
	maxLifetime := min(cmp.Or(getOrZero(p.takeDuration("explicit_max_ttl")), maxTokenLifetime), maxTokenLifetime)
	if p.isBlank("renewable") { // Go clients send null for the default.
		p.ignoreNames("renewable")
	}
	isRenewable, useCount, isOrphan := p.takeBoolean("renewable"), p.takeInteger("num_uses"), p.takeBoolean("no_parent")
	hasNoDefaultPolicy := p.takeBoolean("no_default_policy")
	var policies []string
	var id, entityAlias string
	p.takeValue("entity_alias", &entityAlias, "a string")
	p.takeValue("policies", &policies, "a list of strings")
	p.takeValue("id", &id, "a string")
	p.ignoreNames("display_name", "meta", "type")
	switch {
	case p.err != nil:
		return p.err
	case len(p.ignoredNames) > 0:
		return newBadRequestError("expected the parameters of a token in the body, not in the query")
	case len(policies) > 0 || getOrZero(hasNoDefaultPolicy):
		return newBadRequestError("policies and no_default_policy are not supported: a token has all the grants of its identity; enroll a workload for narrower access")
	case getOrZero(useCount) != 0 || getOrZero(isOrphan) || id != "" || entityAlias != "":
		return newBadRequestError("num_uses, no_parent, id and entity_alias are not supported")
	case parent.depth >= maxTokenDepth:
		return newBadRequestError("the token has %d ancestors, the limit for creating another", parent.depth)
	}
	if err := c.session.CheckAdmission(c.ctx); err != nil {
		return err
	}
	if parent.batch != nil {
		return c.sendBatchToken(parent.batch.credential, selectEarlierTime(time.Now().Add(min(lifetime, maxLifetime)), parent.maxExpiryTime))
	}
	child := &token{
		workload: parent.workload, session: parent.session, parent: parent, depth: parent.depth + 1,
		maxExpiryTime: selectEarlierTime(time.Now().Add(maxLifetime), parent.maxExpiryTime), isRenewable: isRenewable == nil || *isRenewable,
	}
	return c.sendAuth(child, c.agent.tokens.addToken(child, lifetime))
}

func buildTokenMetadata(t *token) map[string]string {
	metadata := map[string]string{}
	maps.Copy(metadata, t.metadata)
	metadata["spiffe_id"] = t.session.GetID()
	return metadata
}

func (c *call) sendAuth(t *token, secret string) error {
	tokenPolicies := listPolicyNames(t)
	auth := appendJSON(nil, map[string]any{
		"client_token": secret, "accessor": t.accessor, "policies": tokenPolicies, "token_policies": tokenPolicies,
		"metadata": buildTokenMetadata(t), "lease_duration": t.getRemainingSeconds(), "renewable": t.isRenewable,
		"entity_id": "", "token_type": t.getType(), "orphan": t.parent == nil, "mfa_requirement": nil, "num_uses": 0,
	})
	return c.sendBody(http.StatusOK, c.finishEnvelope(append(startEnvelope(0, 0), jsonNull...), auth))
}
