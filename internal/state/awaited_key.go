package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// revokeInterimKeys ends every interim key that names barrierDigest. Those of an earlier barrier have ended already.
func (e *executor) revokeInterimKeys(record *wire.MembershipRecord, member int, barrierDigest []byte) wire.Code {
	if len(barrierDigest) != len(wire.Digest{}) {
		return wire.Code_CODE_INVALID
	}
	if !bytes.Equal(barrierDigest, e.keys[member].AwaitedKey.GetBarrierDigest()) {
		return wire.Code_CODE_OK
	}
	return e.revokeLastKey(record, member)
}

// revokeLastKey leaves a member only the interim keys that its issuer certifies after this block (M7).
func (e *executor) revokeLastKey(record *wire.MembershipRecord, member int) wire.Code {
	if !e.takeEpochToken(record) {
		return wire.Code_CODE_RATE_LIMITED
	}
	record.Members[member].HasDeferredRevocation = false
	e.keys[member] = &wire.MemberKeys{Generation: e.keys[member].Generation, AwaitedKey: &wire.AwaitedKey{
		BarrierDigest:       e.head.BlockDigest,
		FirstEpoch:          e.epoch.Number + 1,
		BarrierTimeNs:       e.head.TimeNs,
		RevokedFingerprints: e.listRevokedAuthorities(e.getCompanyName(member)),
	}}
	e.limitInterimKeys(e.getCompanyName(member), e.keys[member].AwaitedKey)
	return wire.Code_CODE_OK
}

// listRevokedAuthorities returns the company's revoked fingerprints that may be those of a CA or an enrollment key:
// verified ones first, unproven ones last, and otherwise the latest. Clients and offline verifiers have no state, so
// the epoch must tell them.
func (e *executor) listRevokedAuthorities(company string) (fingerprints [][]byte) {
	type revocation struct {
		fingerprint []byte
		sequence    uint64
		priority    int
	}
	var revocations []revocation
	start := buildRevocationKey(company, revokedFingerprint, "")
	e.scanRange(start, buildPrefixEnd(start), func(key, value []byte) bool {
		var record wire.RevocationRecord
		if e.decodeRecord(key, value, &record) && !record.IsLeaf {
			entry := revocation{fingerprint: bytes.Clone(key[len(start):]), sequence: record.Sequence}
			if record.IsVerifiedAuthority {
				entry.priority = 1
			} else if record.IsUnproven {
				entry.priority = -1
			}
			revocations = append(revocations, entry)
		}
		return true
	})
	slices.SortStableFunc(revocations, func(first, second revocation) int {
		return cmp.Or(cmp.Compare(second.priority, first.priority), cmp.Compare(second.sequence, first.sequence))
	})
	for _, entry := range revocations[:min(len(revocations), wire.MaxListedRevocationCount)] {
		fingerprints = append(fingerprints, entry.fingerprint)
	}
	return fingerprints
}
