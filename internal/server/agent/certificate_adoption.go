package agent

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

// maxBackgroundCheckCount is half of the bulk reads that a client sends per round trip. A request's lineage check is
// such a read too, and would otherwise wait behind the checks of all workloads that were renewed together.
const maxBackgroundCheckCount = 32

// adoption is the use of one certificate by a workload's session.
type adoption struct {
	certificate *heldCertificate
	// replacementErr is the last refusal of a later certificate. It stays reported between attempts.
	replacementErr error
	// startRevocationCheck sets these. hasVerdict lasts for one reload, and isRevoked for good.
	isChecking, hasVerdict, isRevoked atomic.Bool
}

// getAdoptedCertificate returns nil for a workload that logs in with a JWT.
func (w *workload) getAdoptedCertificate() *heldCertificate {
	if w.adoption == nil {
		return nil
	}
	return w.adoption.certificate
}

// adoptNewestCertificate lets the session, and so the token file, use the workload's newest certificate. It waits for
// a verdict on the previous one, because the tokens of a revoked certificate must not work under the next.
func (s *workloadSet) adoptNewestCertificate(w *workload) error {
	newest, current := w.certificates[len(w.certificates)-1], w.adoption
	remaining, hasVerdict, isRevoked := time.Until(w.session.GetExpiryTime()), current.hasVerdict.Swap(false), current.isRevoked.Load()
	if newest == current.certificate {
		return nil
	}
	if renewed := w.renewal.Load(); renewed != nil && bytes.Equal(renewed.Chain[0], newest.credential.Chain[0]) { // The session has it already.
		w.adoption = &adoption{certificate: newest}
		return nil
	}
	switch fingerprints, canInherit := s.agent.listInheritedFingerprints(current.certificate, newest); {
	case isRevoked || !canInherit: // Requests in progress must not continue under newest either.
		session, err := s.openRenewingSession(w, newest)
		if err != nil {
			return err
		}
		s.agent.tokens.revokeSessionTokens(w, w.session)
		go closeSession(w.session) // As in removeWorkload.
		w.session = session
		w.renewal.Store(nil)
	case remaining > 0 && !hasVerdict:
		s.startRevocationCheck(w)
		return current.replacementErr
	default:
		roots := s.agent.tokens.listRootTokens(w, w.session)
		for _, root := range roots { // Before any request can use newest.
			root.addToLineage(fingerprints, current.certificate.getFirstIssuanceTime())
		}
		if current.replacementErr = w.session.SetCredential(newest.credential); current.replacementErr != nil {
			return current.replacementErr
		}
		w.renewal.Store(nil)
		s.agent.startLineageChecks(roots)
	}
	w.adoption = &adoption{certificate: newest}
	return nil
}

// startRevocationCheck does not wait, so that an outage delays no reload.
func (s *workloadSet) startRevocationCheck(w *workload) {
	current, session := w.adoption, w.session
	if current.isRevoked.Load() || current.isChecking.Swap(true) {
		return
	}
	go func() {
		defer current.isChecking.Store(false)
		s.agent.runBackgroundCheck(func(ctx context.Context) error { // The next reload repeats a check without a verdict.
			err := session.CheckAdmission(ctx)
			if err == nil || errors.Is(err, client.ErrDenied) {
				// The replicas refuse the session of an expired or invalid chain, and in a shortage that of a revoked one,
				// which checkLineage then finds.
				current.isRevoked.Store(err != nil && !errors.Is(err, hostapi.ErrNotAdmitted))
				current.hasVerdict.Store(true)
			}
			return err
		})
	}()
}

// runBackgroundCheck calls check once fewer than maxBackgroundCheckCount are in progress, or never if the queue is full or
// stalled. A queued check holds no lock, so a request's own checkLineage does not wait for it.
func (a *Agent) runBackgroundCheck(check func(context.Context) error) {
	if a.backgroundChecks.acquire(context.Background(), 1, a.config.Timeout) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), a.config.Timeout)
	defer cancel()
	a.backgroundChecks.release(1, isAnswered(check(ctx)))
}
