package issuer

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	storeFormatVersion = 1
	tokenSecretSize    = 32
	// spentTokenRetention keeps a token spent even if the clock is set back to before its expiry.
	spentTokenRetention = 7 * 24 * time.Hour
)

// Keys of the store.
const (
	ownerKey         = "owner"          // Format version, cluster ID and company.
	inodesKey        = "inodes"         // See encodeInodes.
	authorityKey     = "authority"      // The fingerprint of the CA under which the token secret is valid.
	summaryKey       = "summary"        // A big-endian storeSummary.
	tokenSecretKey   = "token-secret"   // The HMAC key of enrollment tokens.
	positionKey      = "position"       // An encoded wire.WalPosition.
	recoveryWrapsKey = "recovery-wraps" // Present once repairRecoveryWraps has finished.
	spentTokenPrefix = "spent/"         // Followed by a tokenID. The value is the enrolled public key.
	spendTimeSuffix  = "/time"          // Follows such a key. The value is the first NotBefore, in big-endian seconds.
	creatorPrefix    = "creator/"       // See buildCreatorKey. The value is the operator's encoded wire.Subject.
	createTimeSuffix = "/time"          // Follows such a key. The value is the earliest NotBefore, in big-endian seconds.
)

// storeSummary is part of every commit, so that the next start can detect lost records.
type storeSummary struct{ CommitCount, TokenRecordCount uint64 }

// store is the issuer's durable state. It is safe for concurrent use.
type store struct {
	database *pebble.DB
	seal     *seal
	// tokenSecret is stored with the spent tokens, so that losing them invalidates every token. No
	// other issuer has it, so a token is spent in one store only.
	tokenSecret []byte

	// mutex orders the commits, and is not held during a sync.
	mutex         sync.Mutex
	summary       storeSummary
	positionMutex sync.Mutex
}

func (s *store) close() (err error) {
	if s.seal != nil {
		err = s.seal.file.Close()
	}
	if s.database != nil {
		err = errors.Join(err, s.database.Close())
	}
	return err
}

// getValue returns nil for an absent key.
func (s *store) getValue(key []byte) ([]byte, error) {
	value, closer, err := s.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

// commitBatch commits without a sync. fillBatch changes the number of token records by
// tokenRecordDelta. The caller holds the mutex.
func (s *store) commitBatch(tokenRecordDelta int64, fillBatch func(*pebble.Batch) error) error {
	summary := storeSummary{CommitCount: s.summary.CommitCount + 1, TokenRecordCount: s.summary.TokenRecordCount + uint64(tokenRecordDelta)}
	batch := s.database.NewBatch()
	defer batch.Close()
	encoded, err := binary.Append(nil, binary.BigEndian, summary)
	if err = errors.Join(err, fillBatch(batch), batch.Set([]byte(summaryKey), encoded, nil)); err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		s.summary = summary
	}
	return err
}

// setValue is commitBatch for one key.
func (s *store) setValue(key, value []byte, tokenRecordDelta int64) error {
	return s.commitBatch(tokenRecordDelta, func(batch *pebble.Batch) error { return batch.Set(key, value, nil) })
}

// syncWrites makes all earlier writes durable, and their loss detectable. Concurrent calls share one sync.
func (s *store) syncWrites() error { return s.syncAndSeal(true) }

func (s *store) syncAndSeal(mustSyncSeal bool) error {
	s.mutex.Lock()
	commitCount := s.summary.CommitCount
	s.mutex.Unlock()
	if err := s.database.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	return s.seal.raiseCount(commitCount, mustSyncSeal)
}

// raisePosition returns the higher of the stored position and reported, once that is durable.
func (s *store) raisePosition(reported *wire.WalPosition) (*wire.WalPosition, error) {
	s.positionMutex.Lock()
	defer s.positionMutex.Unlock()
	encoded, err := s.getValue([]byte(positionKey))
	if err != nil {
		return nil, err
	}
	stored := &wire.WalPosition{}
	if err := stored.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if issuerapi.ComparePositions(reported, stored) <= 0 {
		return stored, nil
	}
	raised := &wire.WalPosition{KeyGeneration: reported.KeyGeneration, RecordIndex: reported.RecordIndex}
	s.mutex.Lock()
	err = s.setValue([]byte(positionKey), wire.Encode(raised), 0)
	s.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	// The kernel writes the seal back within seconds. A sync would double those of ten reports a second.
	return raised, s.syncAndSeal(false)
}

// buildCreatorKey names a token by its expiry and its digest. The store thus yields no token, and its
// secret cannot give one another workload name.
func buildCreatorKey(id tokenID, workloadName string) []byte {
	digest := sha256.Sum256(append(id[:], workloadName...))
	return slices.Concat([]byte(creatorPrefix), id[:expirySize], digest[:])
}

// saveTokenCreator records which operator created a new token. The caller calls syncWrites before it
// reveals the token.
func (s *store) saveTokenCreator(id tokenID, workloadName string, encodedSubject []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.setValue(buildCreatorKey(id, workloadName), encodedSubject, 1)
}

// saveEarliestIssuance records the NotBefore of a certificate that is issued when the token is created.
func (s *store) saveEarliestIssuance(id tokenID, workloadName string, notBeforeUnix int64) error {
	key := append(buildCreatorKey(id, workloadName), createTimeSuffix...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.setValue(key, binary.BigEndian.AppendUint64(nil, uint64(notBeforeUnix)), 1)
}

// loadEarliestIssuance returns 0 for a token of an earlier release.
func (s *store) loadEarliestIssuance(id tokenID, workloadName string) (notBeforeUnix int64, err error) {
	return s.loadTime(append(buildCreatorKey(id, workloadName), createTimeSuffix...))
}

// loadTime returns 0 for an absent key.
func (s *store) loadTime(key []byte) (timeUnix int64, err error) {
	encoded, err := s.getValue(key)
	if encoded != nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &timeUnix)
	}
	return timeUnix, err
}

// loadTokenCreator returns nil if the token has no record.
func (s *store) loadTokenCreator(id tokenID, workloadName string) (encodedSubject []byte, err error) {
	if encodedSubject, err = s.getValue(buildCreatorKey(id, workloadName)); encodedSubject != nil || err != nil {
		return encodedSubject, err
	}
	return s.getValue(append([]byte(creatorPrefix), id[:]...)) // The key of earlier releases, which is shorter.
}

// loadEnrolledKey returns nil if the token is not spent.
func (s *store) loadEnrolledKey(id tokenID) ([]byte, error) {
	return s.getValue(append([]byte(spentTokenPrefix), id[:]...))
}

// spendToken ties a token to publicKey, unless it is tied to another key. It returns notBeforeUnix of the first call,
// or 0 if an earlier release made that call. The caller calls syncWrites before it reveals a certificate.
func (s *store) spendToken(id tokenID, publicKey []byte, notBeforeUnix int64) (firstIssuedUnix int64, err error) {
	key := append([]byte(spentTokenPrefix), id[:]...)
	timeKey := slices.Concat(key, []byte(spendTimeSuffix))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch enrolledKey, err := s.getValue(key); {
	case err != nil:
		return 0, err
	case enrolledKey == nil:
		return notBeforeUnix, s.commitBatch(2, func(batch *pebble.Batch) error {
			encodedTime := binary.BigEndian.AppendUint64(nil, uint64(notBeforeUnix))
			return errors.Join(batch.Set(key, publicKey, nil), batch.Set(timeKey, encodedTime, nil))
		})
	case !bytes.Equal(enrolledKey, publicKey):
		return 0, errSpentToken
	}
	return s.loadTime(timeKey)
}

// countTokenRecords reads all records from startKey to before endKey. Nil is unbounded.
func (s *store) countTokenRecords(startKey, endKey []byte) (count uint64, err error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: startKey, UpperBound: endKey})
	if err != nil {
		return 0, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if bytes.HasPrefix(iterator.Key(), []byte(creatorPrefix)) || bytes.HasPrefix(iterator.Key(), []byte(spentTokenPrefix)) {
			count++
		}
	}
	return count, iterator.Close()
}

// purgeSpentTokens forgets the tokens that expired long before now.
func (s *store) purgeSpentTokens(now time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, prefix := range []string{creatorPrefix, spentTokenPrefix} {
		endKey := binary.BigEndian.AppendUint64([]byte(prefix), uint64(max(0, now.Add(-spentTokenRetention).UnixNano())))
		count, err := s.countTokenRecords([]byte(prefix), endKey)
		if err == nil && count > 0 {
			err = s.commitBatch(-int64(count), func(batch *pebble.Batch) error { return batch.DeleteRange([]byte(prefix), endKey, nil) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}
