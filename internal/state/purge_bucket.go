package state

import (
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// minPurgeQuota holds about 3,000 hash buckets. It is part of the replicated rules.
const minPurgeQuota = 1 << 20

// buildOverflowBucketKey names the record that stands for every absent hash bucket of a namespace.
func buildOverflowBucketKey(namespace string) []byte {
	return buildNumberedKey(tablePurge, namespace, purgeBucketCount)
}

// loadPurgeBucket is loadPurgeRecord for the hash bucket of key.
func (r *recordReader) loadPurgeBucket(key operation.Key) *wire.PurgeRecord {
	record := r.loadPurgeRecord(key.Namespace, buildPurgeBucketKey(key))
	if record != nil && record.Sequence == 0 && r.rules.Has(rules.BoundedRevocations) {
		r.loadRecord(buildOverflowBucketKey(key.Namespace), record)
	}
	return record
}

// reservePurgeBucket returns the key of the record that summarizes the tombstone of key. Hash buckets are permanent, so
// they have a quota of their own, beyond which no new one is created.
func (e *executor) reservePurgeBucket(key operation.Key) []byte {
	bucketKey := buildPurgeBucketKey(key)
	if !e.rules.Has(rules.BoundedRevocations) || e.getBytes(bucketKey) != nil {
		return bucketKey
	}
	if !e.reservePurgeBytes(key.Company, computeRecordBytes(string(bucketKey))) {
		return buildOverflowBucketKey(key.Namespace)
	}
	return bucketKey
}

func (e *executor) reservePurgeBytes(company string, byteCount int) (isReserved bool) {
	usage := e.openAccount(company).record
	if usage.PurgeByteCount+int64(byteCount) > max(int64(getMaxBytes(usage.Quota)), minPurgeQuota) {
		return false
	}
	usage.PurgeByteCount += int64(byteCount)
	usage.ChangeSequence = e.head.Sequence
	return true
}
