package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
)

// A batch of logins waits this long for the previous one, which bounds the latency that batching adds on a slow link.
// A batch of spends costs about five times as much as one of checks.
const (
	maxCheckBatchDelay = 10 * time.Millisecond
	maxSpendBatchDelay = 25 * time.Millisecond
)

// recentRole is an AppRole as of its last login through this agent that obtained a certificate.
type recentRole struct {
	role client.AppRole
	// principal is the result of buildPrincipalKey for that login's certificate.
	principal string
}

func computeRoleDigest(login *client.AppRoleLogin) [sha256.Size]byte {
	return sha256.Sum256([]byte(login.Mount + " " + login.RoleID))
}

// appRoleBatchers combine the logins that can share existing sessions. Checks have their own batches, so that a login
// which spends no use waits for no write.
type appRoleBatchers struct {
	checks batcher[sessionLogin, checkedLogin]
	spends batcher[client.AppRoleLogin, *client.AcceptedSecretID]
}

// sessionLogin is a login, and the session that it would share.
type sessionLogin struct {
	login   client.AppRoleLogin
	session *client.Session
}

// checkedLogin holds the results of CheckSecretIDs and CheckAdmissions for a sessionLogin.
type checkedLogin struct {
	accepted     *client.AcceptedSecretID
	admissionErr error
}

func (a *Agent) newAppRoleBatchers() *appRoleBatchers {
	b := &appRoleBatchers{}
	b.checks.run, b.checks.maxLength, b.checks.maxDelay = a.checkLogins, client.MaxSecretIDBatchLength, maxCheckBatchDelay
	b.spends.run, b.spends.maxLength, b.spends.maxDelay = a.spendUses, client.MaxSecretIDBatchLength, maxSpendBatchDelay
	return b
}

// checkLogins makes one call of an issuer, and meanwhile one read for each distinct session.
func (a *Agent) checkLogins(ctx context.Context, inputs []sessionLogin) ([]checkedLogin, error) {
	var sessions []*client.Session
	logins := make([]client.AppRoleLogin, len(inputs))
	for index, input := range inputs {
		if logins[index] = input.login; !slices.Contains(sessions, input.session) {
			sessions = append(sessions, input.session)
		}
	}
	admissions := make(chan []error, 1)
	go func() { admissions <- a.host.CheckAdmissions(ctx, sessions) }()
	accepted, err := a.host.CheckSecretIDs(ctx, a.buildLoginConfig(a.workloads.clientConfig, nil), logins)
	if err != nil {
		return nil, err
	}
	outputs, admissionErrs := make([]checkedLogin, len(inputs)), <-admissions
	for index, input := range inputs {
		outputs[index] = checkedLogin{accepted[index], admissionErrs[slices.Index(sessions, input.session)]}
	}
	return outputs, nil
}

func (a *Agent) spendUses(ctx context.Context, logins []client.AppRoleLogin) ([]*client.AcceptedSecretID, error) {
	return a.host.SpendSecretIDs(ctx, a.buildLoginConfig(a.workloads.clientConfig, nil), logins)
}

// canShareSession reports whether accepted is not nil, has r's identity, and leaves session over half of its lifetime.
func (r *recentRole) canShareSession(accepted *client.AcceptedSecretID, session *client.Session) bool {
	if accepted == nil {
		return false
	}
	hasSameIdentity := accepted.Role.Workload == r.role.Workload && slices.Equal(accepted.Role.Groups, r.role.Groups)
	return hasSameIdentity && time.Until(session.GetExpiryTime()) > accepted.Role.TokenMaxTTL/2
}

// shareAppRoleSession returns a token on an existing session of the role's workload, or nil if the login needs its own
// certificate. A login would share that session anyway, so this omits only a certificate and its checks. An issuer
// still reads the secret ID, and the replicas still confirm that the session is not revoked, before a use is spent.
func (c *call) shareAppRoleSession(login *client.AppRoleLogin) (t *token, secret string, _ error) {
	logins := c.agent.logins
	recent, isRecent := logins.recentRoles.Get(computeRoleDigest(login))
	if !isRecent {
		return nil, "", nil
	}
	session := logins.findNewestSession(recent.principal)
	if session == nil {
		return nil, "", nil
	}
	checked, err := c.agent.appRoles.checks.submitInput(c.ctx, sessionLogin{login: *login, session: session})
	if err != nil || !recent.canShareSession(checked.accepted, session) {
		return nil, "", err
	}
	if err := checked.admissionErr; errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrClosed) {
		return nil, "", nil // A new certificate may be admitted, as after a cutoff.
	} else if err != nil {
		return nil, "", err
	}
	accepted := checked.accepted
	if accepted.Info.RemainingUseCount > 0 {
		generateLoginKey(login)
		accepted, err = c.agent.appRoles.spends.submitInput(c.ctx, *login)
		if err != nil || !recent.canShareSession(accepted, session) {
			return nil, "", err
		}
	}
	terms := buildAppRoleTerms(*accepted)
	terms.policies = buildPolicyNames(accepted.Role.Groups)
	t, secret = logins.addSharedToken(recent.principal, session, time.Now().Add(accepted.Role.TokenMaxTTL), terms)
	return t, secret, nil
}

// findNewestSession returns nil if principal has no session.
func (s *loginSet) findNewestSession(principal string) *client.Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w := s.byPrincipal[principal]; w != nil {
		return w.sessions[len(w.sessions)-1]
	}
	return nil
}

// addSharedToken returns nil if session has been closed meanwhile.
func (s *loginSet) addSharedToken(
	principal string, session *client.Session, maxExpiryTime time.Time, terms tokenTerms,
) (t *token, secret string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.byPrincipal[principal]
	if w == nil || !slices.Contains(w.sessions, session) {
		return nil, ""
	}
	return s.addSessionToken(w, session, maxExpiryTime, terms)
}
