package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/server/leases"
)

// tokenLeasePruneInterval spaces the removals of ended leases from tokenLeases.
const tokenLeasePruneInterval = time.Minute

// leaseReapers holds a reaper for the target of each database mount that has been used.
type leaseReapers struct {
	mutex    sync.Mutex
	byTarget map[string]*leases.Reaper
}

// canServeLeases reports whether runLeaseReapers runs a reaper for m. The default mount has none.
func (a *Agent) canServeLeases(m mount) bool {
	return a.config.EngineConfigPath != "" && m.engine == engineDatabase && m.hasMaterialNamespace() &&
		slices.Contains(a.configuredMounts, m)
}

// getLeaseReaper returns an error until the engine has a session.
func (a *Agent) getLeaseReaper(m mount) (*leases.Reaper, error) {
	if !a.canServeLeases(m) {
		return nil, newBadRequestError("leases need `heptad agent --database-mount %s=COMPANY/NAMESPACE`", m.path)
	}
	session, err := a.engine.getSession()
	if err != nil {
		return nil, err
	}
	r := &a.leaseReapers
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byTarget[m.target] == nil {
		r.byTarget[m.target] = leases.NewReaper(leases.NewManager(session, m.target, a.config.Timeout), a.logger)
	}
	return r.byTarget[m.target], nil
}

func (r *leaseReapers) countOverdue() (overdueCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, reaper := range r.byTarget {
		overdueCount += reaper.CountOverdue()
	}
	return overdueCount
}

// runLeaseReapers ends leases until ctx ends. Every agent that can issue leases also drops their users, so no
// configuration leaves that to nobody.
func (a *Agent) runLeaseReapers(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	isStarted := map[string]bool{}
	for _, m := range a.configuredMounts {
		if !a.canServeLeases(m) || isStarted[m.target] {
			continue
		}
		isStarted[m.target] = true
		goroutines.Go(func() {
			for ; ctx.Err() == nil; retry.SleepFor(ctx, reloadInterval) {
				if reaper, err := a.getLeaseReaper(m); err == nil {
					reaper.Run(ctx)
				}
			}
		})
	}
	for pruneTime := time.Now(); len(isStarted) > 0 && retry.SleepFor(ctx, reloadInterval); {
		for _, digest := range a.tokenLeases.listEndedTokens(time.Now()) {
			if a.endTokenLeases(ctx, digest) != nil { // The reapers log the cause.
				break
			}
		}
		if time.Since(pruneTime) >= tokenLeasePruneInterval {
			pruneTime = time.Now()
			a.tokenLeases.removeLeases(func(l tokenLease) bool {
				reaper, err := a.getLeaseReaper(l.mount)
				return err == nil && !reaper.HasLease(l.username, l.issueTime)
			})
		}
	}
}

// closeLeaseReapers closes the connections to the databases.
func (a *Agent) closeLeaseReapers() {
	a.leaseReapers.mutex.Lock()
	defer a.leaseReapers.mutex.Unlock()
	for _, reaper := range a.leaseReapers.byTarget {
		reaper.Close()
	}
}

// endTokenLeases saves the revocation of the leases that a token and its descendants have obtained. After an error,
// runLeaseReapers repeats it.
func (a *Agent) endTokenLeases(ctx context.Context, digest tokenDigest) (err error) {
	usernamesByMount := map[mount][]string{}
	ended := a.tokenLeases.markEnded(digest)
	for _, l := range ended {
		usernamesByMount[l.mount] = append(usernamesByMount[l.mount], l.username)
	}
	for m, usernames := range usernamesByMount {
		reaper, endErr := a.getLeaseReaper(m)
		if endErr == nil {
			_, endErr = reaper.MarkEnded(ctx, usernames...)
		}
		err = errors.Join(err, endErr)
	}
	if err == nil && len(ended) > 0 {
		a.tokenLeases.removeToken(digest)
	}
	return err
}

type tokenDigest = [sha256.Size]byte

// tokenLeases holds the leases that end with a token, as in Vault. Like tokens it exists only in memory, so the leases
// of an agent that has stopped end at their own expiry.
type tokenLeases struct {
	mutex    sync.Mutex
	byDigest map[tokenDigest]*leaseOwner
}

// leaseOwner is a token, with the leases that it and its descendants have obtained.
type leaseOwner struct {
	token   *token
	isEnded bool
	leases  []tokenLease
}

type tokenLease struct {
	mount     mount
	username  string
	issueTime time.Time
}

func (s *tokenLeases) addLease(t *token, m mount, lease *leases.Lease) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; t != nil && t.batch == nil; t = t.parent {
		if s.byDigest[t.digest] == nil {
			s.byDigest[t.digest] = &leaseOwner{token: t}
		}
		owner := s.byDigest[t.digest]
		owner.leases = append(owner.leases, tokenLease{mount: m, username: lease.Username, issueTime: lease.IssueTime})
	}
}

// listEndedTokens omits a token that the agent has only evicted, until it expires.
func (s *tokenLeases) listEndedTokens(now time.Time) (digests []tokenDigest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for digest, owner := range s.byDigest {
		if expiryTime := owner.token.expiryTime.Load(); owner.isEnded || (expiryTime != nil && !now.Before(*expiryTime)) {
			digests = append(digests, digest)
		}
	}
	return digests
}

// markEnded returns the token's leases.
func (s *tokenLeases) markEnded(digest tokenDigest) []tokenLease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner := s.byDigest[digest]
	if owner == nil {
		return nil
	}
	owner.isEnded = true
	return slices.Clone(owner.leases)
}

func (s *tokenLeases) removeToken(digest tokenDigest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.byDigest, digest)
}

func (s *tokenLeases) removeLeases(isRemoved func(tokenLease) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.byDigest, func(_ tokenDigest, owner *leaseOwner) bool {
		owner.leases = slices.DeleteFunc(owner.leases, isRemoved)
		return len(owner.leases) == 0
	})
}
