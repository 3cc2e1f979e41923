package agent

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxLineageFingerprintCount bounds the reads of one check. Each earlier leaf takes one fingerprint, and so does each CA.
	maxLineageFingerprintCount = 64
	// lineageCheckInterval is how long a verdict serves, so that a busy token causes few checks.
	lineageCheckInterval = time.Second
)

// lineage identifies the earlier certificates under which a token was valid. Whoever stole one of them
// may have the token too, so its revocation ends the token.
type lineage struct {
	// fingerprints is ordered from oldest to newest, and immutable.
	fingerprints [][]byte
	// checkTime is the start of a check that found no revocation, or nil.
	checkTime atomic.Pointer[time.Time]
}

// addToLineage needs the mutex of workloadSet.
func (t *token) addToLineage(certificate *heldCertificate) {
	var fingerprints [][]byte
	if previous := t.lineage.Load(); previous != nil {
		fingerprints = slices.Clone(previous.fingerprints)
	}
	for _, added := range certificate.identity.Fingerprints {
		fingerprints = append(slices.DeleteFunc(fingerprints, func(other []byte) bool { return bytes.Equal(other, added[:]) }), added[:])
	}
	t.lineage.Store(&lineage{fingerprints: fingerprints[max(0, len(fingerprints)-maxLineageFingerprintCount):]})
}

// checkLineage revokes the root of t, and so t, if an earlier certificate of that root is revoked.
func (a *Agent) checkLineage(ctx context.Context, t *token) error {
	for t.parent != nil {
		t = t.parent
	}
	earlier := t.lineage.Load()
	if earlier == nil {
		return nil
	}
	startTime := time.Now()
	if last := earlier.checkTime.Load(); last != nil && startTime.Sub(*last) < lineageCheckInterval {
		return nil
	}
	switch isRevoked, err := t.session.HasRevokedCertificate(ctx, earlier.fingerprints); {
	case err != nil:
		return err
	case isRevoked:
		a.tokens.revokeToken(t)
		return errInvalidToken
	}
	earlier.checkTime.Store(new(startTime))
	return nil
}

// startLineageChecks lets a reload replace a token that has ended before a client finds it in its file.
func (a *Agent) startLineageChecks(roots []*token) {
	for _, root := range roots {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), a.config.Timeout)
			defer cancel()
			_ = a.checkLineage(ctx, root) // The next request repeats a check that has failed.
		}()
	}
}
