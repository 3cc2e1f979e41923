// Package audit defines the formats of the two audit logs: each company's hash chain of changes,
// whose anchors are replicated state, and a replica's records of reads. docs/operations/audit.md describes both.
package audit

import (
	"bytes"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	chainDomain wire.Domain = "audit-chain"
	entryDomain wire.Domain = "audit-entry"

	// AnchorInterval is the number of entries between two stored anchors. It is a replicated rule.
	AnchorInterval = 1 << 14
)

// Batch holds the entries that one block appended to one company's chain.
type Batch struct {
	Company string
	Run     *wire.AuditRun
}

// ComputeInitialDigest returns the digest of a company's chain at index 0.
func ComputeInitialDigest(clusterID []byte, company string) wire.Digest {
	return wire.ComputeDigest(chainDomain, clusterID, []byte(company))
}

// ComputeNextDigest returns the digest of a chain after one more encoded entry.
func ComputeNextDigest(previous wire.Digest, entry []byte) wire.Digest {
	return wire.ComputeDigest(entryDomain, previous[:], entry)
}

// VerifyRun reports whether run holds the entry at anchor's index and leads to anchor's digest. It then
// returns the digest that precedes each entry up to that one.
func VerifyRun(run *wire.AuditRun, anchor *wire.AuditAnchor) (previousDigests []wire.Digest, isValid bool) {
	digest, err := wire.ParseDigest(run.PreviousDigest)
	if err != nil || run.FirstIndex == 0 || run.FirstIndex > anchor.Index || anchor.Index-run.FirstIndex >= uint64(len(run.Entries)) {
		return nil, false
	}
	previousDigests = make([]wire.Digest, anchor.Index-run.FirstIndex+1)
	for offset := range previousDigests {
		previousDigests[offset] = digest
		digest = ComputeNextDigest(digest, run.Entries[offset])
	}
	return previousDigests, bytes.Equal(digest[:], anchor.Digest)
}

// GetOwner returns the company of a key, prefix or namespace.
func GetOwner(name string) string {
	company, _, _ := strings.Cut(name, "/")
	return company
}
