package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	maxCachedDataKeyCount = 1 << 14
	// sharedFetchTimeout is how long a request waits for another's call to an issuer, or for its install of a key.
	sharedFetchTimeout = 250 * time.Millisecond
	// sameIssuerFetchTimeout replaces it for another session's background fetch from the same issuers.
	sameIssuerFetchTimeout = time.Second
	// A company's wraps follow its first grant (S3), so a read waits for a missing one. After a timeout the grant
	// is taken to be interrupted, and for missingWrapBackoff no read waits for that wrap.
	missingWrapTimeout    = 3 * time.Second
	missingWrapRetryDelay = 50 * time.Millisecond
	missingWrapBackoff    = time.Minute
)

var errUnusableWrappingKey = fmt.Errorf("%w: a company must publish a valid wrapping key", ErrDataKey)

type cachedKey struct {
	key envelope.DataKey
	// isVerified reports that every recipient can unwrap the key. Otherwise only author, if set, may write under it.
	isVerified bool
	author     string
}

// wrapName identifies the wraps of a data key to one company.
type wrapName struct {
	issuerapi.DataKeyName
	company string
}

// dataKeyCache is shared by a host's sessions, so a key there says nothing about the caller's access. Each use follows
// a verified read that authorizes the key's scope, or authorizeValue. No method reveals a key.
type dataKeyCache struct {
	mutex   sync.RWMutex
	keys    map[issuerapi.DataKeyName]cachedKey
	fetches map[issuerapi.DataKeyName]*fetch
	// heldKeys has the scopes that have had a key or a prefetch. With hasInnerScopes, not all are namespaces. A version
	// stays in it after its eviction from keys.
	heldKeys       map[string]exchange.HeldKeys
	hasInnerScopes atomic.Bool
	prefetches     map[string]*fetch
	// falseReportTime is when a gateway's report of a missing key has last led to no key (D1).
	falseReportTime time.Time
	// writeVersions holds, by namespace, the highest version under which a session may encrypt.
	writeVersions map[string]uint64
	// missingWrapTimes holds the last expiry of missingWrapTimeout for each wrap.
	missingWrapTimes map[wrapName]time.Time
}

func newDataKeyCache() *dataKeyCache {
	return &dataKeyCache{
		keys: map[issuerapi.DataKeyName]cachedKey{}, fetches: map[issuerapi.DataKeyName]*fetch{},
		heldKeys: map[string]exchange.HeldKeys{}, prefetches: map[string]*fetch{},
		writeVersions: map[string]uint64{}, missingWrapTimes: map[wrapName]time.Time{},
	}
}

func (c *dataKeyCache) findKey(name issuerapi.DataKeyName) (key envelope.DataKey, isCached bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry, isCached := c.keys[name]
	return entry.key, isCached
}

// findWriteKey returns a key under which the identity writerID may encrypt.
func (c *dataKeyCache) findWriteKey(name issuerapi.DataKeyName, writerID string) (key envelope.DataKey, isUsable bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.keys[name]
	return entry.key, entry.isVerified || entry.author == writerID
}

// getWriteVersion returns the highest version that findWriteKey may find, or 0.
func (c *dataKeyCache) getWriteVersion(namespace string) uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.writeVersions[namespace]
}

// addKey adds a key that every recipient can unwrap, such as one that this process has installed.
func (c *dataKeyCache) addKey(name issuerapi.DataKeyName, key envelope.DataKey) {
	c.addEntry(name, cachedKey{key: key, isVerified: true})
}

func (c *dataKeyCache) addEntry(name issuerapi.DataKeyName, entry cachedKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys[name].isVerified {
		return
	}
	evictIfFull(c.keys)
	c.keys[name] = entry
	c.markNamespace(name.Namespace)
	held := c.heldKeys[name.Namespace]
	held.AddVersion(name.Version)
	c.heldKeys[name.Namespace] = held
	if entry.isVerified || entry.author != "" {
		evictIfFull(c.writeVersions)
		c.writeVersions[name.Namespace] = max(c.writeVersions[name.Namespace], name.Version)
	}
}

// evictIfFull deletes a random one of maxCachedDataKeyCount entries.
func evictIfFull[Key comparable, Value any](entries map[Key]Value) {
	if len(entries) >= maxCachedDataKeyCount {
		for evicted := range entries { // Iteration starts at a random entry.
			delete(entries, evicted)
			break
		}
	}
}

// fetch is a call to an issuer or an install of a data key, in progress.
type fetch struct {
	// session is set if the fetch runs in the background for a request of that session.
	session *Session
	done    chan struct{}
}

// startFetch registers the caller as the one that asks the issuer for name or installs it, and returns nil. If
// another has registered, it returns that fetch, which endFetch ends. backgroundSession is fetch.session.
func (c *dataKeyCache) startFetch(name issuerapi.DataKeyName, backgroundSession *Session) *fetch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if running := c.fetches[name]; running != nil {
		return running
	}
	c.fetches[name] = &fetch{session: backgroundSession, done: make(chan struct{})}
	return nil
}

func (c *dataKeyCache) endFetch(name issuerapi.DataKeyName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.fetches[name].done)
	delete(c.fetches, name)
}

func waitForFetch(ctx context.Context, done <-chan struct{}, timeout time.Duration) {
	select {
	case <-done:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// waitForEnd waits for all of a background fetch of session, since a second call would only load a slow issuer.
// It waits for a limited time for any other, which may be held up by its own session.
func (f *fetch) waitForEnd(ctx context.Context, session *Session) error {
	if f.session != session {
		timeout := sharedFetchTimeout
		if f.session != nil && f.session.issuer == session.issuer {
			timeout = sameIssuerFetchTimeout
		}
		waitForFetch(ctx, f.done, timeout)
		return nil
	}
	select {
	case <-f.done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: %w: %w", ErrDataKey, connpool.DescribeContextEnd(ctx), issuerapi.ErrUnavailable)
	}
}

// getDataKey lets concurrent requests for a new key share one call to the issuer. They share no
// failure: another session may have another issuer, or a longer timeout.
func (s *Session) getDataKey(ctx context.Context, name issuerapi.DataKeyName) (envelope.DataKey, error) {
	if key, isCached := s.client.dataKeys.findKey(name); isCached {
		return key, nil
	}
	return s.fetchDataKey(ctx, name, time.Now())
}

// fetchDataKey is getDataKey that waits for a missing wrap until missingWrapTimeout after startTime.
func (s *Session) fetchDataKey(
	ctx context.Context, name issuerapi.DataKeyName, startTime time.Time,
) (envelope.DataKey, error) {
	cache := s.client.dataKeys
	if key, isCached := cache.findKey(name); isCached {
		return key, nil
	}
	if err := cache.waitForPrefetch(ctx, name.Namespace, s); err != nil {
		return envelope.DataKey{}, err
	}
	if running := cache.startFetch(name, nil); running == nil {
		defer cache.endFetch(name)
	} else if err := running.waitForEnd(ctx, s); err != nil {
		return envelope.DataKey{}, err
	}
	for {
		waitDuration := time.Since(startTime) // A late answer shows only that the wrap was missing after its call began.
		keys, err := s.getDataKeys(ctx, []issuerapi.DataKeyName{name})
		if err == nil {
			return keys[0], nil
		}
		if !errors.Is(err, issuerapi.ErrNotFound) || cache.updateMissingWrap(wrapName{name, s.company}, waitDuration) {
			return envelope.DataKey{}, err
		}
		select {
		case <-time.After(missingWrapRetryDelay):
		case <-ctx.Done(): // The wrap may still arrive, so the error must not match issuerapi.ErrNotFound.
			return envelope.DataKey{}, fmt.Errorf("%w: %w: no wrap yet of data_key_version=%d in namespace=%s",
				ErrDataKey, connpool.DescribeContextEnd(ctx), name.Version, name.Namespace)
		}
	}
}

// updateMissingWrap records the expiry of a wait for name that has lasted waitDuration, and reports whether one is
// recent.
func (c *dataKeyCache) updateMissingWrap(name wrapName, waitDuration time.Duration) (hasTimedOut bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.missingWrapTimes[name]) < missingWrapBackoff {
		return true
	}
	if waitDuration < missingWrapTimeout {
		return false
	}
	evictIfFull(c.missingWrapTimes)
	c.missingWrapTimes[name] = time.Now()
	return true
}

// isWrapUnusable reports an error that concerns one data key version, and not the issuer or the cluster.
func isWrapUnusable(err error) bool {
	return errors.Is(err, envelope.ErrInvalidWrap) || errors.Is(err, issuerapi.ErrNotFound)
}

// IsUndecryptable reports whether err says that the session cannot decrypt one value or data key, and is not an outage
// that a retry may outlast.
func IsUndecryptable(err error) bool {
	return errors.Is(err, issuerapi.ErrDenied) || isWrapUnusable(err) || errors.Is(err, envelope.ErrInvalidCiphertext)
}

// getDataKeys returns one key for each name, and asks the issuer once for those not in the cache.
func (s *Session) getDataKeys(ctx context.Context, names []issuerapi.DataKeyName) ([]envelope.DataKey, error) {
	var commitments commitmentSet
	keys, err := callIssuer(ctx, s.issuer, func() ([]envelope.DataKey, error) {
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
		return keys, s.renewer.runAdmitted(ctx, func() error {
			results, err := s.unwrapCommittedKeys(ctx, missingNames, &commitments)
			for index, result := range results {
				name := missingNames[index]
				if result.Err != nil {
					err = fmt.Errorf("namespace=%s data_key_version=%d: %w", name.Namespace, name.Version, result.Err)
					continue
				}
				keys[missingIndexes[index]] = result.Key
				s.client.dataKeys.addEntry(name, cachedKey{key: result.Key})
			}
			return err
		})
	})
	if err != nil && !errors.Is(err, ErrDenied) {
		return nil, fmt.Errorf("%w: %w", ErrDataKey, err)
	}
	return keys, err
}

// buildDataKeyID takes originID from a verified read. The trust file's copy could be wrong without any replica noticing.
func buildDataKeyID(originID []byte, name issuerapi.DataKeyName) (envelope.DataKeyID, error) {
	clusterID, err := wire.ParseDigest(originID)
	if err != nil {
		return envelope.DataKeyID{}, fmt.Errorf("origin_cluster_id in the quorum's result: %w", err)
	}
	return envelope.DataKeyID{ClusterID: clusterID, Namespace: name.Namespace, Version: name.Version}, nil
}

// buildInstall returns an install with one wrap for each of record.Recipients, in that order.
func (t *Trust) buildInstall(record *wire.Namespace, name issuerapi.DataKeyName, key envelope.DataKey) (*wire.InstallDataKey, error) {
	id, err := buildDataKeyID(record.OriginClusterId, name)
	if err != nil {
		return nil, err
	}
	commitment := envelope.ComputeCommitment(id, key)
	install := &wire.InstallDataKey{Namespace: name.Namespace, AccessVersion: record.AccessVersion, PreviousVersion: name.Version - 1, Commitment: commitment[:]}
	owner, _ := operation.ParseScope(name.Namespace)
	members, isDecryptable := t.getMembers(), false
	ownerIndex := members.FindMember(owner.Company)
	isOwnerRemoved := ownerIndex >= 0 && members.IsRemoved(ownerIndex)
	for _, recipient := range record.Recipients {
		wraps, err := t.wrapDataKeys(recipient, []envelope.DataKeyID{id}, []envelope.DataKey{key})
		isUnusable := recipient.IsUnconfirmed || errors.Is(err, errUnusableWrappingKey)
		if isUnusable && recipient.Company != owner.Company {
			// A grantee without a usable key must not stop the owner's writes, and an install needs an entry for it.
			wraps = []*wire.KeyWrap{{DataKeyVersion: name.Version, Company: recipient.Company, Ciphertext: []byte{0}}}
		} else if err != nil {
			return nil, err
		}
		install.Wraps = append(install.Wraps, wraps...)
		isDecryptable = isDecryptable || recipient.Company == owner.Company || (isOwnerRemoved && !isUnusable)
	}
	if !isDecryptable {
		return nil, fmt.Errorf("%w: %s would get no wrap of a new data key, because it is removed or has yet to run "+
			"`heptad company publish-keys` after a restore", ErrDenied, owner.Company)
	}
	return install, nil
}

// wrapDataKeys encrypts keys to a recipient that comes from a verified read (S3).
func (t *Trust) wrapDataKeys(recipient *wire.Recipient, ids []envelope.DataKeyID, keys []envelope.DataKey) ([]*wire.KeyWrap, error) {
	holder := envelope.Recipient{Company: recipient.GetCompany(), Role: pki.RoleIssuer}
	if recipient.GetIsRecovery() {
		holder.Role = pki.RoleRecovery
	}
	if err := t.verifyWrappingKey(holder, recipient.GetKey()); err != nil {
		return nil, fmt.Errorf("%w: company=%s role=%s: %w", errUnusableWrappingKey, holder.Company, holder.Role, err)
	}
	wraps := make([]*wire.KeyWrap, len(keys))
	for index, key := range keys {
		ciphertext, err := envelope.WrapDataKey(ids[index], key, holder, recipient.Key.PublicKey)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDataKey, err)
		}
		wraps[index] = &wire.KeyWrap{DataKeyVersion: ids[index].Version, Company: holder.Company, IsRecovery: recipient.IsRecovery, Ciphertext: ciphertext}
	}
	return wraps, nil
}

// verifiedWrappingKey identifies the inputs of a successful verifyWrappingKey.
type verifiedWrappingKey struct {
	members   *membership.MemberList
	keyDigest [sha256.Size]byte
}

// verifyWrappingKey verifies the certificate as of its issuance. The log decides which key is
// current; otherwise a grantee could stop an owner's writes by letting its certificate expire.
func (t *Trust) verifyWrappingKey(holder envelope.Recipient, key *wire.WrappingKey) error {
	members := t.getMembers()
	verified := verifiedWrappingKey{members: members, keyDigest: sha256.Sum256(wire.Encode(key))}
	if previous, _ := t.verifiedKeys.Load(holder); previous == verified {
		return nil
	}
	chain, err := pki.ParseChain(key.GetChain())
	if err != nil {
		return err
	}
	member := members.FindMember(holder.Company)
	if _, err = envelope.VerifyWrappingKey(members, member, holder.Role, key, chain.GetNotBefore()); err != nil {
		// The log may have accepted the key under the original rules.
		_, err = envelope.VerifyWrappingKey(members.WithOriginalRules(), member, holder.Role, key, chain.GetNotBefore())
	}
	if err == nil {
		t.verifiedKeys.Store(envelope.Recipient{Company: strings.Clone(holder.Company), Role: holder.Role}, verified)
	}
	return err
}
