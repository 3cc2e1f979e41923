package state

import (
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// distrustUnknownOrigins is part of the upgrade. Where an earlier release did not record the origin of a certificate
// or wrapping key, it assumes the origin that withdraws access.
func (e *executor) distrustUnknownOrigins() {
	untraced := pki.ComputeAllUntracedFingerprint()
	for member, entry := range e.members.Members {
		key := buildRevocationKey(entry.Name, revokedFingerprint, untraced[:])
		// A fingerprint does not show whether it is that of a CA, from which any untraced series may descend.
		if e.members.HasFirstReleaseRoot(member) && e.getBytes(key) == nil && e.hasRevokedAnyCertificate(entry.Name) {
			e.saveAccessRecord(key, &wire.RevocationRecord{Sequence: e.head.Sequence})
			e.markCompanyDataKeysStale(entry.Name)
			e.hasAdmissionChanged = true
		}
		if e.loadCompany(entry.Name).GetIsIssuerKeyUnconfirmed() {
			e.invalidateDataKeys(entry.Name, nil, nil) // Earlier writers wrapped the current data keys to that key.
		}
	}
}

// hasRevokedAnyCertificate ignores replaced roots, across which no certificate was renewed.
func (r *recordReader) hasRevokedAnyCertificate(company string) (isFound bool) {
	prefix := buildRevocationKey(company, revokedFingerprint, "")
	r.scanRange(prefix, buildPrefixEnd(prefix), func(key, _ []byte) bool {
		isFound = r.getBytes(buildRevocationKey(company, replacedRoot, key[len(prefix):])) == nil
		return !isFound
	})
	return isFound
}
