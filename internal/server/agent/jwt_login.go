package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

const (
	// maxConcurrentLoginCount bounds what callers without a token can make the issuer verify.
	maxConcurrentLoginCount = 64
	// A login first waits among those with its JWT, then with its subject and then with its provider, so that
	// neither one workload's backlog nor one provider's outage is in front of the others.
	maxProviderLoginCount = 24
	maxSubjectLoginCount  = 16
	maxJWTLoginCount      = 8
	// maxLoginWorkloadCount keeps two sessions of each workload within wire.MaxSessionsPerConnection.
	maxLoginWorkloadCount = 12_000
	// maxLoginSessionCount bounds a workload's sessions, each of which also takes memory on every replica.
	maxLoginSessionCount = 4
	// excessLoginTimeout is the queue timeout of a login beyond the shares of loginShares.
	// It frees the connections of a stalled queue, and fails no queue that makes progress.
	excessLoginTimeout = 500 * time.Millisecond
	minLoginRetryDelay = 10 * time.Millisecond
	maxLoginRetryDelay = 500 * time.Millisecond
)

var loginRoute = methodTable{http.MethodPut: func(c *call) error {
	if fields := c.parameters.fields; fields["jwt"] == nil && (fields["role_id"] != nil || fields["secret_id"] != nil) {
		return logInWithSecretID(c)
	}
	return logInWithJWT(c)
}}

// isLoginPath accepts any mount path of an auth method, such as auth/jwt, auth/kubernetes or auth/k8s-prod.
// The issuer's rules decide by the JWT and the role.
func isLoginPath(path string) bool {
	rest, isAuth := strings.CutPrefix(path, "auth/")
	return isAuth && strings.HasSuffix(rest, "/login")
}

// loginWorkload is a SPIFFE ID with a set of groups, which exists on this agent only while it has a valid token.
type loginWorkload struct {
	workload
	// sessions is ordered from oldest to newest, and is never empty. None is renewed, so access
	// beyond a certificate's lifetime needs a current JWT.
	sessions []*client.Session
}

// loginSet holds the workloads that have logged in with a JWT.
type loginSet struct {
	queue                                    *fairQueue
	jwtQueues, subjectQueues, providerQueues *keyedQueues
	tokens                                   *tokenStore
	shares                                   loginShares
	workloadLimit                            int
	// recentRoles is indexed by the results of computeRoleDigest.
	recentRoles *lru.Cache[[sha256.Size]byte, recentRole]

	mutex sync.Mutex
	// byPrincipal is indexed by the results of buildPrincipalKey.
	byPrincipal map[string]*loginWorkload
}

func newLoginSet(tokens *tokenStore, workloadLimit int) *loginSet {
	recentRoles, _ := lru.New[[sha256.Size]byte, recentRole](maxLoginWorkloadCount) // The capacity is positive.
	return &loginSet{
		recentRoles: recentRoles,
		queue:       newAnonymousQueue(maxConcurrentLoginCount), jwtQueues: newKeyedQueues(newFairQueue, maxJWTLoginCount),
		subjectQueues: newKeyedQueues(newAnonymousQueue, maxSubjectLoginCount), providerQueues: newKeyedQueues(newAnonymousQueue, maxProviderLoginCount),
		tokens: tokens, workloadLimit: workloadLimit, byPrincipal: map[string]*loginWorkload{},
	}
}

func (a *Agent) buildLoginConfig(clientConfig *config.Client, getJWT func() (string, error)) client.LoginConfig {
	return client.LoginConfig{
		Company: clientConfig.Company, IssuerAddress: clientConfig.IssuerAddress.String(), SettleTimeout: a.config.SettleTimeout, GetJWT: getJWT,
		Role: clientConfig.JWTRole,
	}
}

// logInWithJWT has the issuer verify the JWT of every login, also of one that then shares a session.
func logInWithJWT(c *call) error {
	var jwt, role string
	c.parameters.takeValue("jwt", &jwt, "a string")
	if jwt = strings.TrimSpace(jwt); c.parameters.err != nil || jwt == "" {
		return newBadRequestError("missing jwt or role_id: %s", supportedAuthMethods)
	}
	c.parameters.takeValue("role", &role, "a string")
	if c.parameters.err != nil {
		return c.parameters.err
	}
	var t *token
	var secret string
	if err := c.runInLoginQueues(buildJWTSource(jwt), func() error {
		certificate, err := c.obtainLoginCertificate(jwt, role)
		if err == nil {
			t, secret, err = c.createLoginToken(certificate, tokenTerms{lifetime: defaultTokenLifetime})
		}
		return err
	}); err != nil {
		return err
	}
	return c.sendLoginToken(t, secret)
}

// sendLoginToken takes a result of createLoginToken.
func (c *call) sendLoginToken(t *token, secret string) error {
	if t == nil {
		return c.sendBatchSecret(secret)
	}
	return c.sendAuth(t, secret)
}

// loginSource selects the queues of a login. Nothing in it is verified.
type loginSource struct{ provider, subject, credential string }

func buildJWTSource(jwt string) loginSource {
	provider, subject := getUnverifiedClaims(jwt)
	return loginSource{provider: provider, subject: subject, credential: jwt}
}

// tokenTerms describes the token of a login.
type tokenTerms struct {
	lifetime time.Duration
	metadata map[string]string
	// policies is as in token.
	policies []string
}

// runInLoginQueues repeats run while no issuer can serve it. Between attempts it holds no permit, so logins
// that wait for a provider's keys, as forged ones can, stall no queue.
func (c *call) runInLoginQueues(source loginSource, run func() error) error {
	logins, digest := c.agent.logins, sha256.Sum256([]byte(source.credential))
	provider, subject := source.provider, source.subject
	hasShare := logins.shares.tryAcquire(provider, c.agent.connections.limit)
	if hasShare {
		defer logins.shares.release(provider)
	} else {
		c.queueTimeout = min(excessLoginTimeout, c.agent.config.Timeout)
	}
	var startTime time.Time
	runAttempt := func() error {
		if startTime.IsZero() {
			startTime = time.Now()
		}
		protectConnection(c.request.Context())
		c.cancel() // All attempts share one timeout.
		c.ctx, c.cancel = context.WithDeadline(c.request.Context(), startTime.Add(c.agent.config.Timeout))
		return run()
	}
	backoff := retry.Backoff{MinDelay: minLoginRetryDelay, MaxDelay: maxLoginRetryDelay}
	for {
		if !hasShare { // Otherwise callers without a token could hold all connections.
			unprotectConnection(c.request.Context())
		}
		err := c.runInKeyedQueue(logins.jwtQueues, string(digest[:]), func() error {
			return c.runInKeyedQueue(logins.subjectQueues, provider+" "+subject, func() error {
				return c.runInKeyedQueue(logins.providerQueues, provider, func() error { return c.runInQueue(logins.queue, runAttempt) })
			})
		})
		isRetriable := errors.Is(err, issuerapi.ErrUnavailable) && !errors.Is(err, client.ErrClosed) && !errors.Is(err, client.ErrHistoryChanged)
		delay := backoff.AdvanceBound()
		if !isRetriable || time.Since(startTime)+delay >= cmp.Or(c.queueTimeout, c.agent.config.Timeout) {
			return err
		}
		if !retry.SleepFor(c.request.Context(), delay) {
			return err
		}
	}
}

// getUnverifiedClaims selects only queues. All malformed JWTs share them.
func getUnverifiedClaims(encoded string) (issuer, subject string) {
	var claims struct {
		Issuer  string `json:"iss"`
		Subject string `json:"sub"`
	}
	if parts := strings.SplitN(encoded, ".", 3); len(parts) == 3 {
		payload, _ := base64.RawURLEncoding.DecodeString(parts[1])
		_ = json.Unmarshal(payload, &claims)
	}
	return claims.Issuer, claims.Subject
}

func (c *call) obtainLoginCertificate(jwt, role string) (*heldCertificate, error) {
	loginConfig := c.agent.buildLoginConfig(c.agent.workloads.clientConfig, func() (string, error) { return jwt, nil })
	loginConfig.Role, loginConfig.IsRetryDisabled = role, true
	credential, err := c.agent.host.ObtainCredential(c.ctx, loginConfig)
	if err != nil {
		return nil, err
	}
	return newHeldCertificate(credential, nil)
}

func (a *Agent) openLoginSession(credential client.Credential) (*client.Session, error) {
	return a.host.NewSession(a.workloads.buildSessionConfig(&heldCertificate{credential: credential}))
}

// buildPrincipalKey is equal for two identities only if the same grants and blocks apply to both.
func buildPrincipalKey(identity pki.Identity) string {
	return fmt.Sprint(identity.ID, identity.Groups, identity.OmittedGroups)
}

// createLoginToken returns only the secret of a batch token.
func (c *call) createLoginToken(certificate *heldCertificate, terms tokenTerms) (t *token, secret string, err error) {
	if batchTokens := c.agent.batchTokens; batchTokens != nil {
		expiryTime := selectEarlierTime(time.Now().Add(terms.lifetime), certificate.identity.NotAfter)
		return nil, batchTokens.issueToken(encodeLoginCredential(certificate.credential), expiryTime), nil
	}
	terms.policies = buildPolicyNames(certificate.identity.Groups)
	principal := buildPrincipalKey(certificate.identity)
	session, err := c.agent.openLoginSession(certificate.credential)
	if err != nil {
		return nil, "", err
	}
	defer func() {
		if t == nil || t.session != session {
			closeSession(session)
		}
	}()
	// Many Vault clients log in for each request, so logins share a session that has enough time left.
	var refused *client.Session
	for {
		selected := c.agent.logins.selectSession(principal, session, refused)
		switch err := selected.CheckAdmission(c.ctx); {
		case err == nil:
			if t, secret, err = c.agent.logins.addToken(principal, session, selected, refused, terms); t != nil || err != nil {
				return t, secret, err
			}
		case selected != session && (errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrClosed)):
			refused = selected // Its CA may be revoked.
		default:
			return nil, "", err
		}
	}
}

// findAnySession returns the newest session of any workload, or nil.
func (s *loginSet) findAnySession() *client.Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.byPrincipal {
		return w.sessions[len(w.sessions)-1]
	}
	return nil
}

// selectSession returns the session that a login should use: its workload's newest, or else its own.
func (s *loginSet) selectSession(principal string, own, refused *client.Session) *client.Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byPrincipal[principal].selectSession(own, refused)
}

// selectSession accepts a nil w.
func (w *loginWorkload) selectSession(own, refused *client.Session) *client.Session {
	if w != nil {
		if newest := w.sessions[len(w.sessions)-1]; newest != refused && time.Until(newest.GetExpiryTime()) > time.Until(own.GetExpiryTime())/2 {
			return newest
		}
	}
	return own
}

// addToken returns a token that ends with both sessions' certificates and uses selected. It returns nil
// if selectSession would now choose another session.
func (s *loginSet) addToken(
	principal string, own, selected, refused *client.Session, terms tokenTerms,
) (t *token, secret string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.byPrincipal[principal]
	switch {
	case w.selectSession(own, refused) != selected:
		return nil, "", nil
	case w == nil && len(s.byPrincipal) >= s.workloadLimit:
		return nil, "", newStatusError(http.StatusTooManyRequests, "the agent already holds tokens of %d logged-in workloads, its limit", s.workloadLimit)
	case w == nil:
		w = &loginWorkload{workload: workload{budget: newWorkloadBudget()}}
		s.byPrincipal[principal] = w
	}
	if selected == own {
		if w.sessions = append(w.sessions, own); len(w.sessions) > maxLoginSessionCount {
			w.removeOldestSession()
		}
	}
	t, secret = s.addSessionToken(w, selected, own.GetExpiryTime(), terms)
	return t, secret, nil
}

// addSessionToken needs the mutex.
func (s *loginSet) addSessionToken(
	w *loginWorkload, session *client.Session, maxExpiryTime time.Time, terms tokenTerms,
) (t *token, secret string) {
	t = &token{
		workload: &w.workload, session: session, maxExpiryTime: selectEarlierTime(maxExpiryTime, session.GetExpiryTime()),
		isRenewable: true, metadata: terms.metadata, policies: terms.policies,
	}
	return t, s.tokens.addToken(t, terms.lifetime)
}

func (w *loginWorkload) removeOldestSession() {
	closeSession(w.sessions[0])
	w.sessions = slices.Delete(w.sessions, 0, 1)
}

// removeExpired frees the sessions that have expired, and the workloads that have no valid token.
func (s *loginSet) removeExpired() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for principal, w := range s.byPrincipal {
		hasToken := s.tokens.hasValidToken(&w.workload)
		for len(w.sessions) > 0 && (!hasToken || time.Now().After(w.sessions[0].GetExpiryTime())) {
			w.removeOldestSession()
		}
		if len(w.sessions) == 0 {
			s.tokens.revokeWorkloadTokens(&w.workload)
			delete(s.byPrincipal, principal)
		}
	}
}
