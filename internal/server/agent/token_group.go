package agent

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// tokenGroup is one token, or several whose lineages fit into one query together. They usually share their CAs.
type tokenGroup struct {
	roots    []*token
	lineages []*lineage
	// fingerprints is the union of those in lineages, and firstIssuanceTime the earliest of theirs.
	fingerprints      [][]byte
	firstIssuanceTime time.Time
}

// groupUncheckedTokens returns the roots whose scans are not complete for sequence. The tokens of a group have the same
// role, because a cutoff covers one role.
func groupUncheckedTokens(roots []*token, sequence uint64, getReader func(*token) revocationReader) []*tokenGroup {
	var groups []*tokenGroup
	lastGroups := map[pki.Role]*tokenGroup{}
	for _, root := range roots {
		earlier := root.lineage.Load()
		if earlier.isChecked(sequence) {
			continue
		}
		_, path, _ := strings.Cut(strings.TrimPrefix(getReader(root).GetID(), "spiffe://"), "/")
		role, _ := pki.ParseRole("/" + path)
		if last := lastGroups[role]; last == nil || !last.addToken(root, earlier) {
			lastGroups[role] = &tokenGroup{
				roots: []*token{root}, lineages: []*lineage{earlier},
				fingerprints: earlier.fingerprints, firstIssuanceTime: earlier.firstIssuanceTime,
			}
			groups = append(groups, lastGroups[role])
		}
	}
	return groups
}

// addToken returns false, and changes nothing, if the group would need more than one query.
func (g *tokenGroup) addToken(root *token, earlier *lineage) bool {
	if max(len(g.fingerprints), len(earlier.fingerprints)) > pki.MaxFingerprintCount {
		return false
	}
	union := mergeFingerprints(g.fingerprints, earlier.fingerprints)
	if len(union) > pki.MaxFingerprintCount {
		return false
	}
	g.roots, g.lineages, g.fingerprints = append(g.roots, root), append(g.lineages, earlier), union
	if earlier.firstIssuanceTime.Before(g.firstIssuanceTime) {
		g.firstIssuanceTime = earlier.firstIssuanceTime
	}
	return true
}

// mergeFingerprints returns present, followed by those of added that it lacks. It does not modify present.
func mergeFingerprints(present, added [][]byte) [][]byte {
	merged := slices.Clip(present)
	for _, fingerprint := range added {
		if !slices.ContainsFunc(merged, func(other []byte) bool { return bytes.Equal(other, fingerprint) }) {
			merged = append(merged, fingerprint)
		}
	}
	return merged
}

// isChecked reports whether the scan is complete for sequence or a later one. It returns false while a check runs.
func (l *lineage) isChecked(sequence uint64) bool {
	scan := l.scan
	if !scan.lock.semaphore.TryAcquire(1) {
		return false
	}
	defer scan.lock.release(1, false)
	return scan.revocationSequence >= sequence && scan.checkedCount >= len(l.fingerprints)
}

// markChecked records that none of the fingerprints was revoked up to sequence. It does nothing while a check runs.
func (l *lineage) markChecked(sequence uint64) {
	scan := l.scan
	if !scan.lock.semaphore.TryAcquire(1) {
		return
	}
	defer scan.lock.release(1, true)
	if scan.revocationSequence <= sequence {
		scan.revocationSequence, scan.checkedCount = sequence, len(l.fingerprints)
	}
}
