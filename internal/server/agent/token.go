package agent

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
)

const (
	// tokenPrefix versions the format, and lets secret scanners recognize a token.
	tokenPrefix = "hpa1."

	defaultTokenLifetime = time.Hour
	// fileTokenLease is the TTL that a token without expiry reports. A client that renews it notices within
	// this time that a restarted agent has replaced the token file.
	fileTokenLease   = time.Minute
	maxTokenLifetime = 32 * 24 * time.Hour
	// maxWorkloadTokenCount is per workload, so that one cannot displace the tokens of another.
	maxWorkloadTokenCount = 1024
	maxTokenDepth         = 8
	// tokenScanInterval spaces addToken's searches for a workload's invalid tokens, each of which visits all of them.
	// A token can count toward maxWorkloadTokenCount for this long after its end.
	tokenScanInterval = 100 * time.Millisecond
)

// token is a bearer's right to use a session. Tokens exist only in memory, and a batch token only during a request.
type token struct {
	workload *workload
	session  *client.Session
	// batch is nil unless this is a batch token.
	batch *batchSession
	// hasKey, in a batch token, reports whether the key file still has its key.
	hasKey func() bool
	// parent created this token, which is valid only while parent is.
	parent *token
	depth  int
	// maxExpiryTime is zero only for the token in a token file, which never expires.
	maxExpiryTime time.Time
	isRenewable   bool
	// metadata is that of an AppRole's login, or nil.
	metadata map[string]string
	// policies, unless it is nil, is the result of listPolicyNames, which then need not parse the certificate.
	policies []string
	// lineage is nil unless this is a token file's token that has outlasted a certificate.
	lineage atomic.Pointer[lineage]

	// addToken sets the rest.
	digest       [sha256.Size]byte
	accessor     string
	creationTime time.Time
	lifetime     time.Duration
	expiryTime   atomic.Pointer[time.Time]
	isRevoked    atomic.Bool
}

func (t *token) isValid(now time.Time) bool {
	if t != nil && t.batch != nil && !t.hasKey() {
		return false
	}
	for ; t != nil; t = t.parent {
		if expiryTime := t.expiryTime.Load(); t.isRevoked.Load() || expiryTime != nil && !now.Before(*expiryTime) {
			return false
		}
	}
	return true
}

// getType returns Vault's name for the kind of token.
func (t *token) getType() string {
	if t.batch != nil {
		return "batch"
	}
	return "service"
}

// setLifetime makes the token expire after lifetime, or at maxExpiryTime if that is earlier.
func (t *token) setLifetime(lifetime time.Duration) {
	if !t.maxExpiryTime.IsZero() {
		t.expiryTime.Store(new(selectEarlierTime(time.Now().Add(lifetime), t.maxExpiryTime)))
	}
}

// getRemainingSeconds never returns 0, at which Vault Agent logs in again every second.
func (t *token) getRemainingSeconds() int64 {
	expiryTime := t.expiryTime.Load()
	if expiryTime == nil {
		return int64(fileTokenLease / time.Second)
	}
	return max(1, int64(time.Until(*expiryTime).Round(time.Second)/time.Second))
}

// selectEarlierTime treats a zero limit as no limit.
func selectEarlierTime(instant, limit time.Time) time.Time {
	if !limit.IsZero() && limit.Before(instant) {
		return limit
	}
	return instant
}

// tokenStore indexes tokens by digest, so the time of a lookup reveals nothing about a stored token.
type tokenStore struct {
	mutex    sync.RWMutex
	byDigest map[[sha256.Size]byte]*token
	// byWorkload is ordered by creation.
	byWorkload map[*workload][]*token
}

func newTokenStore() *tokenStore {
	return &tokenStore{byDigest: map[[sha256.Size]byte]*token{}, byWorkload: map[*workload][]*token{}}
}

// addToken stores t and returns its secret. At the limit it revokes the workload's oldest expiring
// token, because a client that logs in for every request would otherwise lock itself out.
func (s *tokenStore) addToken(t *token, lifetime time.Duration) string {
	secret := tokenPrefix + rand.Text()
	t.digest, t.accessor, t.creationTime, t.lifetime = sha256.Sum256([]byte(secret)), rand.Text(), time.Now(), lifetime
	t.setLifetime(lifetime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.creationTime.Sub(t.workload.tokenScanTime) >= tokenScanInterval {
		s.removeInvalidTokens(t.workload)
	}
	if tokens := s.byWorkload[t.workload]; len(tokens) >= maxWorkloadTokenCount {
		isEvictable := func(other *token) bool { return !other.maxExpiryTime.IsZero() && !t.descendsFrom(other) }
		index := slices.IndexFunc(tokens, isEvictable)
		tokens[index].isRevoked.Store(true)
		delete(s.byDigest, tokens[index].digest)
		s.byWorkload[t.workload] = slices.Delete(tokens, index, index+1)
	}
	s.byDigest[t.digest], s.byWorkload[t.workload] = t, append(s.byWorkload[t.workload], t)
	return secret
}

func (t *token) descendsFrom(ancestor *token) bool {
	return t.parent != nil && (t.parent == ancestor || t.parent.descendsFrom(ancestor))
}

// findToken returns nil unless secret is a valid token.
func (s *tokenStore) findToken(secret string) *token {
	digest := sha256.Sum256([]byte(secret))
	s.mutex.RLock()
	t := s.byDigest[digest]
	s.mutex.RUnlock()
	if t == nil || !t.isValid(time.Now()) {
		return nil
	}
	return t
}

// revokeToken also invalidates the descendants of t.
func (s *tokenStore) revokeToken(t *token) {
	t.isRevoked.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeInvalidTokens(t.workload)
}

func (s *tokenStore) revokeWorkloadTokens(w *workload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, t := range s.byWorkload[w] {
		t.isRevoked.Store(true)
		delete(s.byDigest, t.digest)
	}
	delete(s.byWorkload, w)
}

// revokeSessionTokens revokes the tokens of w that use session.
func (s *tokenStore) revokeSessionTokens(w *workload, session *client.Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, t := range s.byWorkload[w] {
		if t.session == session {
			t.isRevoked.Store(true)
		}
	}
	s.removeInvalidTokens(w)
}

// listTokens returns the tokens of w that use session, oldest first.
func (s *tokenStore) listTokens(w *workload, session *client.Session) []*token {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(s.byWorkload[w]), func(t *token) bool { return t.session != session })
}

// listRootTokens returns those of listTokens that have no parent.
func (s *tokenStore) listRootTokens(w *workload, session *client.Session) []*token {
	return slices.DeleteFunc(s.listTokens(w, session), func(t *token) bool { return t.parent != nil })
}

// hasValidToken searches from the newest token, which is the most likely to be valid.
func (s *tokenStore) hasValidToken(w *workload) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	now := time.Now()
	for _, t := range slices.Backward(s.byWorkload[w]) {
		if t.isValid(now) {
			return true
		}
	}
	return false
}

// isSessionInUse reports whether a valid token of w uses session.
func (s *tokenStore) isSessionInUse(w *workload, session *client.Session) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	now := time.Now()
	return slices.ContainsFunc(s.byWorkload[w], func(t *token) bool { return t.session == session && t.isValid(now) })
}

func (s *tokenStore) removeInvalidTokens(w *workload) {
	now := time.Now()
	w.tokenScanTime = now
	s.byWorkload[w] = slices.DeleteFunc(s.byWorkload[w], func(t *token) bool {
		isValid := t.isValid(now)
		if !isValid {
			delete(s.byDigest, t.digest)
		}
		return !isValid
	})
}
