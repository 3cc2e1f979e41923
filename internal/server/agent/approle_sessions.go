package agent

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
)

// recentRole is an AppRole whose last login through this agent had a secret ID without a limit of uses.
type recentRole struct {
	role client.AppRole
	// principal is the result of buildPrincipalKey for that login's certificate.
	principal string
}

func computeRoleDigest(login *client.AppRoleLogin) [sha256.Size]byte {
	return sha256.Sum256([]byte(login.Mount + " " + login.RoleID))
}

// shareAppRoleSession returns a token on an existing session of the role's workload, or nil if the login needs its own
// certificate. A login would share that session anyway, so this omits only a key, a certificate and their checks. An
// issuer still reads the secret ID, and the replicas still confirm that the session is not revoked.
func (c *call) shareAppRoleSession(loginConfig client.LoginConfig) (t *token, secret string, _ error) {
	logins, digest := c.agent.logins, computeRoleDigest(loginConfig.AppRole)
	recent, isRecent := logins.recentRoles.Get(digest)
	if !isRecent {
		return nil, "", nil
	}
	session := logins.findNewestSession(recent.principal)
	if session == nil {
		return nil, "", nil
	}
	accepted, err := c.agent.host.CheckSecretID(c.ctx, loginConfig)
	if err != nil {
		return nil, "", err
	}
	if accepted == nil {
		logins.recentRoles.Remove(digest) // The role's next logins may have limited secret IDs too.
		return nil, "", nil
	}
	role := accepted.Role
	hasSameIdentity := role.Workload == recent.role.Workload && slices.Equal(role.Groups, recent.role.Groups)
	if !hasSameIdentity || time.Until(session.GetExpiryTime()) <= role.TokenMaxTTL/2 {
		return nil, "", nil
	}
	if err := session.CheckAdmission(c.ctx); errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrClosed) {
		return nil, "", nil // A new certificate may be admitted, as after a cutoff.
	} else if err != nil {
		return nil, "", err
	}
	terms := buildAppRoleTerms(*accepted)
	terms.policies = buildPolicyNames(role.Groups)
	t, secret = logins.addSharedToken(recent.principal, session, time.Now().Add(role.TokenMaxTTL), terms)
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
