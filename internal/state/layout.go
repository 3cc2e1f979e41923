package state

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/escrowtable"
)

// The first byte of a stored key names its table. Names contain no NUL, so a NUL ends them, and
// numbers are big-endian, so they sort.
const (
	tableAudit         = 'A' // company, and optionally an index: AuditAnchor
	tableGrantee       = 'G' // term, NUL, scope: no value
	tableHold          = 'H' // restore.BuildKey: Hold
	tableSpentToken    = 'S' // company, token ID: the digest of the enrolled key
	tableDeferredTimer = 'T' // running time, kind, subject: TimerRecord of a timer that is due by log time
	tableUsage         = 'U' // company: UsageRecord
	tableWorkload      = 'W' // SPIFFE ID: WorkloadRecord
	tableBlob          = 'b' // key, version: a ciphertext above maxInlineBytes
	tableChange        = 'c' // sequence, part: a packed record with a ChangeRecord per namespace
	tableDataKey       = 'd' // namespace, version: DataKey
	tableEpoch         = 'e' // number: Epoch
	tableListStep      = 'g' // version: the MemberListStep that leads to it
	tableHead          = 'h' // HeadRecord
	tableSigningKey    = 'i' // public key: SigningKeyRecord
	tableKey           = 'k' // key: KeyRecord
	tableMemberList    = 'l' // digest: MemberList
	tableMembership    = 'm' // MembershipRecord
	tableNamespace     = 'n' // namespace: NamespaceRecord
	tableOutcome       = 'o' // number: a packed record of outcomes
	tablePurge         = 'p' // namespace, and optionally a hash bucket: PurgeRecord
	tableRevocation    = 'r' // company, kind, fingerprint or ID: RevocationRecord
	tableSigner        = 's' // public key: SignerRecord
	tableTimer         = 't' // time, kind, subject: TimerRecord
	tableDataKeyUse    = 'u' // namespace, version: DataKeyUseRecord
	tableVersion       = 'v' // key, version: VersionRecord of a version that is not current
	tableWraps         = 'w' // namespace, version, is_recovery, company: WrapsRecord
	tableDiscard       = 'x' // key, last version: DiscardRecord
	tableCompany       = 'y' // company: CompanyRecord
	tableExpired       = 'z' // as tableTimer: an expiry timer that has fired, while its version stays expired

	// Package escrowtable defines the keys of these.
	tableEscrowSecret  = escrowtable.SecretPrefix  // 'E'
	tableEscrowRequest = escrowtable.RequestPrefix // 'Q'

	// firstCompanyTimerTable plus a member's index is as tableTimer, for that company's keys and scopes.
	firstCompanyTimerTable = 0x80
)

const (
	numberSize       = 8
	purgeBucketCount = 1 << 16
)

// Kinds of revocation.
const (
	revokedFingerprint = 'f'
	revokedID          = 'i'
	replacedRoot       = 'r' // Beside the fingerprint's revocation: that root can never return.
	revokedUnderPrefix = 'p' // Revokes nothing: a copy of the latest revocation of a workload under an ID prefix.
	workloadCutoff     = 'w'
	operatorCutoff     = 'o'
)

func buildKey[T string | []byte](table byte, name T) []byte {
	return append(append(make([]byte, 0, 2+len(name)+numberSize), table), name...)
}

func buildNumberedKey(table byte, name string, number uint64) []byte {
	return appendKeyNumber(buildKey(table, name), number)
}

// parseNumberedKey is the inverse of buildNumberedKey.
func parseNumberedKey(key []byte) (name string, number uint64) {
	numberOffset := len(key) - numberSize
	return string(key[1 : numberOffset-1]), binary.BigEndian.Uint64(key[numberOffset:])
}

func appendKeyNumber(key []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(key, 0), number)
}

func buildHeadKey() []byte               { return []byte{tableHead} }
func buildMembershipKey() []byte         { return []byte{tableMembership} }
func buildEpochKey(number uint64) []byte { return buildNumberedKey(tableEpoch, "", number) }

func buildPurgeBucketKey(key operation.Key) []byte {
	return buildNumberedKey(tablePurge, key.Namespace, uint64(crc32.ChecksumIEEE([]byte(key.Name))%purgeBucketCount))
}

func buildRevocationKey[T string | []byte](company string, kind byte, target T) []byte {
	key := append(make([]byte, 0, 3+len(company)+len(target)), tableRevocation)
	return append(append(append(key, company...), 0, kind), target...)
}

func buildWrapsKey(namespace string, version uint64, company string, isRecovery bool) []byte {
	kind := byte(0)
	if isRecovery {
		kind = 1
	}
	return append(append(buildNumberedKey(tableWraps, namespace, version), kind), company...)
}

// buildPrefixEnd returns the lowest key above all that start with prefix, whose last byte is not 0xff.
func buildPrefixEnd(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	end[len(end)-1]++
	return end
}
