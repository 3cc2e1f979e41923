package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/envelope"
	"github.com/rivenmoor/heptad/internal/issuerapi"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	maxCachedDataKeyCount = 1 << 14
	// sharedFetchTimeout is how long a request waits for another's call to an issuer, or for its install of a key.
	sharedFetchTimeout = 250 * time.Millisecond
)

// dataKeyCache is shared by a host's sessions. That grants nothing: the replicas authorize each
// read and write, and no method reveals a key.
type dataKeyCache struct {
	mutex   sync.RWMutex
	keys    map[issuerapi.DataKeyName]envelope.DataKey
	fetches map[issuerapi.DataKeyName]chan struct{}
}

func newDataKeyCache() *dataKeyCache {
	return &dataKeyCache{keys: map[issuerapi.DataKeyName]envelope.DataKey{}, fetches: map[issuerapi.DataKeyName]chan struct{}{}}
}

func (c *dataKeyCache) findKey(name issuerapi.DataKeyName) (key envelope.DataKey, isCached bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	key, isCached = c.keys[name]
	return key, isCached
}

func (c *dataKeyCache) addKey(name issuerapi.DataKeyName, key envelope.DataKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.keys) >= maxCachedDataKeyCount {
		for evicted := range c.keys { // Iteration starts at a random entry.
			delete(c.keys, evicted)
			break
		}
	}
	c.keys[name] = key
}

// startFetch registers the caller as the one that asks the issuer for name or installs it, and returns nil. If
// another has registered, it returns a channel that endFetch closes.
func (c *dataKeyCache) startFetch(name issuerapi.DataKeyName) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if done, isFetching := c.fetches[name]; isFetching {
		return done
	}
	c.fetches[name] = make(chan struct{})
	return nil
}

func (c *dataKeyCache) endFetch(name issuerapi.DataKeyName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.fetches[name])
	delete(c.fetches, name)
}

func waitForFetch(ctx context.Context, done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(sharedFetchTimeout):
	case <-ctx.Done():
	}
}

// getDataKey lets concurrent requests for a new key share one call to the issuer. They share no
// failure: another session may have another issuer, or a longer timeout.
func (s *Session) getDataKey(ctx context.Context, name issuerapi.DataKeyName) (envelope.DataKey, error) {
	cache := s.client.dataKeys
	if key, isCached := cache.findKey(name); isCached {
		return key, nil
	}
	if done := cache.startFetch(name); done == nil {
		defer cache.endFetch(name)
	} else {
		waitForFetch(ctx, done)
	}
	keys, err := s.getDataKeys(ctx, []issuerapi.DataKeyName{name})
	if err != nil {
		return envelope.DataKey{}, err
	}
	return keys[0], nil
}

// getDataKeys returns one key for each name, and asks the issuer once for those not in the cache.
func (s *Session) getDataKeys(ctx context.Context, names []issuerapi.DataKeyName) ([]envelope.DataKey, error) {
	keys, err := callIssuer(ctx, func() ([]envelope.DataKey, error) {
		keys := make([]envelope.DataKey, len(names))
		var missingNames []issuerapi.DataKeyName
		var missingIndexes []int
		for index, name := range names {
			var isCached bool
			if keys[index], isCached = s.client.dataKeys.findKey(name); !isCached {
				missingNames, missingIndexes = append(missingNames, name), append(missingIndexes, index)
			}
		}
		if len(missingNames) == 0 {
			return keys, nil
		}
		if err := s.replicas.CheckOpen(); err != nil {
			return nil, err
		}
		results, err := s.unwrapCommittedKeys(ctx, missingNames)
		for index, result := range results {
			name := missingNames[index]
			if result.Err != nil {
				err = fmt.Errorf("namespace=%s data_key_version=%d: %w", name.Namespace, name.Version, result.Err)
				continue
			}
			keys[missingIndexes[index]] = result.Key
			s.client.dataKeys.addKey(name, result.Key)
		}
		return keys, err
	})
	if err != nil && !errors.Is(err, ErrDenied) {
		return nil, fmt.Errorf("%w: %w", ErrDataKey, err)
	}
	return keys, err
}

func (s *Session) readDataKeyStatus(ctx context.Context, namespace string) (*wire.DataKeyStatus, error) {
	if _, err := operation.ParseNamespace(namespace); err != nil {
		return nil, newInvalidError(err)
	}
	answer, err := s.read(ctx, namespace, buildDataKeyStatusQuery(namespace))
	return answer.Result.GetDataKeyStatus(), err
}

func buildDataKeyStatusQuery(namespace string) *wire.Query {
	parts := &struct { // One allocation for all.
		query  wire.Query
		kind   wire.Query_DataKeyStatus
		status wire.DataKeyStatusQuery
	}{status: wire.DataKeyStatusQuery{Namespace: namespace}}
	parts.query.Kind, parts.kind.DataKeyStatus = &parts.kind, &parts.status
	return &parts.query
}

// checkWriteKeys sets the status of each key, all in one round trip. Even a rejected write shows its ciphertext to
// every replica, so every attempt reads (S4).
func (s *Session) checkWriteKeys(ctx context.Context, keys []writeKey) error {
	if len(keys) == 0 {
		return nil
	}
	if err := s.renewer.logInIfExpired(ctx); err != nil {
		return err
	}
	queries := make([]*wire.Query, len(keys))
	for index := range keys {
		queries[index] = buildDataKeyStatusQuery(keys[index].name.Namespace)
	}
	answers, err := s.replicas.ReadAll(ctx, queries)
	if err != nil {
		return convertReadError(err, keys[0].name.Namespace)
	}
	for index, answer := range answers {
		if err := convertCode(answer.Result.Code, keys[index].name.Namespace); err != nil {
			return err
		}
		keys[index].status = answer.Result.GetDataKeyStatus()
	}
	return nil
}

// writeKey is the data key with which one attempt at a transaction encrypts for one namespace.
type writeKey struct {
	name issuerapi.DataKeyName
	key  envelope.DataKey
	// status is the result of checkWriteKeys.
	status *wire.DataKeyStatus
	// install is set for a fresh key, which is valid only if the transaction succeeds.
	install *wire.InstallDataKey
	// isFresh reports that the key was installed after the write began.
	isFresh bool
}

// initialVersions holds, for one write, the data key version that its first read showed in each namespace.
type initialVersions map[string]uint64

// observeStatus reports whether the current key was installed after the write began. No revocation that
// preceded the write affects such a key, so the write may use it although it is stale (S4).
func (v initialVersions) observeStatus(namespace string, status *wire.DataKeyStatus) (isFresh bool) {
	initial, isKnown := v[namespace]
	if !isKnown {
		v[namespace] = status.GetVersion()
	}
	return isKnown && status.GetVersion() > initial
}

// prepareWriteKey returns the key that status shows to be current, or a fresh one if that is stale.
func (s *Session) prepareWriteKey(ctx context.Context, namespace string, status *wire.DataKeyStatus, initial initialVersions, attempt *encryptedTransaction) (writeKey, error) {
	isFresh := initial.observeStatus(namespace, status)
	if status.GetIsStale() && !isFresh {
		// Only one install can succeed, so the host's other writes wait for the first. One that others wait for never waits.
		next := issuerapi.DataKeyName{Namespace: namespace, Version: status.GetVersion() + 1}
		if done := s.client.dataKeys.startFetch(next); done == nil {
			attempt.awaitedKeys = append(attempt.awaitedKeys, next)
		} else if len(attempt.awaitedKeys) == 0 {
			waitForFetch(ctx, done)
		}
		record, err := s.readNamespace(ctx, namespace)
		if err != nil {
			return writeKey{}, err
		}
		status = record.GetDataKeyStatus()
		if isFresh = initial.observeStatus(namespace, status); status.GetIsStale() && !isFresh {
			return s.generateWriteKey(namespace, record)
		}
		attempt.endFetches(s.client.dataKeys) // getDataKey would wait for this attempt itself.
	}
	name := issuerapi.DataKeyName{Namespace: namespace, Version: status.GetVersion()}
	key, err := s.getDataKey(ctx, name)
	if err != nil {
		return writeKey{}, err
	}
	return writeKey{name: name, key: key, isFresh: isFresh}, nil
}

func (s *Session) generateWriteKey(namespace string, record *wire.Namespace) (writeKey, error) {
	key, err := envelope.NewDataKey(rand.Reader)
	if err != nil {
		return writeKey{}, err
	}
	name := issuerapi.DataKeyName{Namespace: namespace, Version: record.DataKeyStatus.Version + 1}
	commitment := envelope.ComputeCommitment(s.client.trust.buildDataKeyID(name), key)
	install := &wire.InstallDataKey{Namespace: namespace, AccessVersion: record.AccessVersion, PreviousVersion: name.Version - 1, Commitment: commitment[:]}
	for _, recipient := range record.Recipients {
		wraps, err := s.client.trust.wrapDataKeys(recipient, []issuerapi.DataKeyName{name}, []envelope.DataKey{key})
		if err != nil {
			return writeKey{}, err
		}
		install.Wraps = append(install.Wraps, wraps...)
	}
	return writeKey{name: name, key: key, install: install}, nil
}

func (t *Trust) buildDataKeyID(name issuerapi.DataKeyName) envelope.DataKeyID {
	return envelope.DataKeyID{ClusterID: cmp.Or(t.originID, t.clusterID), Namespace: name.Namespace, Version: name.Version}
}

// wrapDataKeys encrypts keys to a recipient that comes from a verified read (S3).
func (t *Trust) wrapDataKeys(recipient *wire.Recipient, names []issuerapi.DataKeyName, keys []envelope.DataKey) ([]*wire.KeyWrap, error) {
	holder := envelope.Recipient{Company: recipient.GetCompany(), Role: pki.RoleIssuer}
	if recipient.GetIsRecovery() {
		holder.Role = pki.RoleRecovery
	}
	if err := t.verifyWrappingKey(holder, recipient.GetKey()); err != nil {
		return nil, fmt.Errorf("%w: wrapping key of company=%s role=%s: %w", ErrDataKey, holder.Company, holder.Role, err)
	}
	wraps := make([]*wire.KeyWrap, len(keys))
	for index, key := range keys {
		ciphertext, err := envelope.WrapDataKey(t.buildDataKeyID(names[index]), key, holder, recipient.Key.PublicKey)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDataKey, err)
		}
		wraps[index] = &wire.KeyWrap{DataKeyVersion: names[index].Version, Company: holder.Company, IsRecovery: recipient.IsRecovery, Ciphertext: ciphertext}
	}
	return wraps, nil
}

// verifyWrappingKey verifies the certificate as of its issuance. The log decides which key is
// current; otherwise a grantee could stop an owner's writes by letting its certificate expire.
func (t *Trust) verifyWrappingKey(holder envelope.Recipient, key *wire.WrappingKey) error {
	chain, err := pki.ParseChain(key.GetChain())
	if err != nil {
		return err
	}
	_, err = envelope.VerifyWrappingKey(t.getMembers(), t.getMembers().FindMember(holder.Company), holder.Role, key, chain.GetNotBefore())
	return err
}
