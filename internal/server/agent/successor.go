package agent

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"
)

var errAwaitingLogin = newStatusError(http.StatusServiceUnavailable, "nothing was changed: the agent has not yet logged in to the cluster")

// keepPreviousCredentials adds each workload of previous whose files are invalid, with the credential that previous used instead.
func (s *workloadSet) keepPreviousCredentials(previous *Agent) {
	isUsable := func(certificate *heldCertificate, err error) bool {
		if err == nil {
			_, err = s.agent.host.ListFingerprints(certificate.credential)
		}
		return err == nil && certificate.identity.CheckValidity(time.Now()) == nil
	}
	for name, w := range previous.workloads.byName {
		used := w.getAdoptedCertificate()
		hasOtherSource := name == ownWorkloadName &&
			(s.clientConfig.GetLoginFile() != "" || s.clientConfig.CredentialFile != w.files.certificateName)
		if used == nil || hasOtherSource || w.directory.isReplaced() || isUsable(w.files.loadCertificate(nil)) {
			continue
		}
		kept, err := newHeldCertificate(used.credential, used.encoded)
		if renewed := w.renewal.Load(); renewed != nil && !bytes.Equal(renewed.Chain[0], used.credential.Chain[0]) { // It could not be saved.
			kept, err = newHeldCertificate(*renewed, nil)
		}
		if _, chainErr := s.agent.host.ListFingerprints(used.credential); err == nil && chainErr == nil {
			kept.isInherited = true
			_, _ = s.addWorkload(name, w.files, kept) // The reload reports what is wrong with the files.
		}
	}
}

// inheritTokens keeps valid the tokens that previous wrote to the token file of name, and their descendants,
// since many Vault clients read theirs only once. A client that logged in does so again. It needs the mutex.
func (s *workloadSet) inheritTokens(previous *Agent, name string) {
	w, previousWorkload, tokens := s.byName[name], previous.workloads.byName[name], s.agent.tokens
	if w == nil || previousWorkload == nil || w.session.GetID() != previousWorkload.session.GetID() || previousWorkload.directory.isReplaced() {
		return
	}
	var fingerprints [][]byte
	if used, next := previousWorkload.getAdoptedCertificate(), w.getAdoptedCertificate(); used != nil && (next == nil || !bytes.Equal(used.encoded, next.encoded)) {
		var canInherit bool
		if fingerprints, canInherit = s.agent.listInheritedFingerprints(used, next); !canInherit {
			return
		}
	}
	tokens.mutex.Lock()
	defer tokens.mutex.Unlock()
	copies := map[*token]*token{}
	for _, original := range previous.tokens.listTokens(previousWorkload, previousWorkload.session) { // A parent precedes its children.
		// A child can be stored after its parent has left the store, and its copy must not become a root.
		if original.isRevoked.Load() || original.parent != nil && copies[original.parent] == nil {
			continue
		}
		t := &token{
			workload: w, session: w.session, parent: copies[original.parent], depth: original.depth, maxExpiryTime: original.maxExpiryTime,
			isRenewable: original.isRenewable, digest: original.digest, accessor: original.accessor, creationTime: original.creationTime, lifetime: original.lifetime,
		}
		t.expiryTime.Store(original.expiryTime.Load())
		if earlier := original.lineage.Load(); earlier != nil { // Its verdicts are those of the previous cluster.
			t.lineage.Store(newLineage(earlier.fingerprints, earlier.firstIssuanceTime))
		}
		if original.parent == nil && fingerprints != nil {
			t.addToLineage(fingerprints, previousWorkload.getAdoptedCertificate().getFirstIssuanceTime())
		}
		copies[original], tokens.byDigest[t.digest], tokens.byWorkload[w] = t, t, append(tokens.byWorkload[w], t)
	}
}

// succeedAgent takes over from previous, which has stopped serving. A login needs the issuer and a quorum, which
// may start long after the new trust file arrives, so it is left to logInAsSuccessor.
func (s *workloadSet) succeedAgent(previous *Agent) error {
	if s.agent.config.TokenPath != "" {
		if s.clientConfig.GetLoginFile() != "" {
			s.agent.predecessor.Store(cmp.Or(previous.predecessor.Load(), previous))
		} else if err := s.reloadOwnWorkload(); err != nil && s.byName[ownWorkloadName] == nil { // Otherwise each reload reports it.
			return err
		}
	}
	for name, previousWorkload := range previous.workloads.byName {
		s.inheritTokens(previous, name)
		previousWorkload.directory.close()
	}
	return nil
}

// logInAsSuccessor repeats the login with the configuration's JWT until it succeeds or ctx ends.
func (a *Agent) logInAsSuccessor(ctx context.Context) {
	for previous := a.predecessor.Load(); previous != nil; {
		w, err := a.workloads.logInOwnWorkload(ctx)
		if err == nil {
			a.workloads.mutex.Lock()
			defer a.workloads.mutex.Unlock()
			a.workloads.byName[ownWorkloadName] = w // The next reload writes its token file.
			a.workloads.inheritTokens(previous, ownWorkloadName)
			a.predecessor.Store(nil)
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadInterval):
			a.logger.Warn("cannot log in yet; retrying", "error", err)
		}
	}
}

// authenticateToken does not call a token invalid that logInAsSuccessor is yet to inherit. The caller must release
// the session of a batch token.
func (a *Agent) authenticateToken(secret string) (*token, error) {
	if a.batchTokens != nil && strings.HasPrefix(secret, batchTokenPrefix) {
		return a.batchTokens.openToken(secret)
	}
	previous := a.predecessor.Load()
	if t := a.tokens.findToken(secret); t != nil {
		return t, nil
	}
	if previous != nil {
		if t := previous.tokens.findToken(secret); t != nil && t.workload == previous.workloads.byName[ownWorkloadName] {
			return nil, errAwaitingLogin
		}
	}
	return nil, errInvalidToken
}
