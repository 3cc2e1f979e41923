package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

var errUnverifiableWrap = errors.New("a wrap cannot be verified, which is normal if an earlier release wrote it, and otherwise means that its author is faulty")

func (s *Session) readDataKeyStatus(ctx context.Context, namespace string) (*wire.DataKeyStatus, error) {
	if _, err := operation.ParseScope(namespace); err != nil {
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

// writeKey is the data key with which one attempt at a transaction encrypts for one namespace.
type writeKey struct {
	name issuerapi.DataKeyName
	key  envelope.DataKey
	// status and record are the result of a keyCheck. record is nil if the cache had the current key.
	status *wire.DataKeyStatus
	record *wire.Namespace
	// install is set for a fresh key, which is valid only if the transaction succeeds.
	install *wire.InstallDataKey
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
	return isKnown && status.GetVersion() > initial && len(status.GetCommitment()) > 0
}

// prepareWriteKey returns the key that checked shows to be current, or a fresh one if that is stale or some
// recipient cannot unwrap it.
func (s *Session) prepareWriteKey(ctx context.Context, checked writeKey, initial initialVersions, attempt *encryptedTransaction) (writeKey, error) {
	namespace, status, record := checked.name.Namespace, checked.status, checked.record
	if key, isFound := s.findWriteKey(namespace, status, initial); isFound {
		return key, nil
	}
	// One check suffices and only one install can succeed, so the host's other writes wait for the first. One that
	// others wait for never waits.
	next := issuerapi.DataKeyName{Namespace: namespace, Version: status.GetVersion() + 1}
	if running := s.client.dataKeys.startFetch(next, nil); running == nil {
		attempt.awaitedKeys = append(attempt.awaitedKeys, next)
	} else if len(attempt.awaitedKeys) == 0 {
		waitForFetch(ctx, running.done, sharedFetchTimeout)
		if key, isFound := s.findWriteKey(namespace, status, initial); isFound {
			return key, nil
		}
		record = nil
	}
	if key, isFound := s.findInstalledKey(next); isFound { // It was installed after the check.
		return key, nil
	}
	if record == nil {
		var err error
		record, err = s.readNamespace(ctx, namespace)
		if errors.Is(err, ErrNotFound) {
			return writeKey{}, errStaleDataKey // The scope was deleted after the check.
		}
		if err != nil {
			return writeKey{}, err
		}
	}
	if err := s.checkUnconfirmedKeys(ctx, namespace, record); err != nil {
		return writeKey{}, err
	}
	status = record.GetDataKeyStatus()
	isFresh := initial.observeStatus(namespace, status)
	if status.GetIsStale() && !isFresh {
		key, err := s.generateWriteKey(namespace, record)
		// Imports and transactions over many scopes would compute and send three times as many wraps.
		if err == nil && status.Version > 0 && len(attempt.keys) == 1 {
			err = s.client.trust.addFallbacks(record, key)
		}
		return key, err
	}
	if status.GetVersion() >= next.Version {
		attempt.endFetches(s.client.dataKeys) // getDataKey would wait for this attempt itself.
	}
	key, err := s.verifyCurrentKey(ctx, namespace, record)
	if needsReplacement(err) && s.canReplaceKey(namespace, record) {
		return s.replaceWriteKey(namespace, record, initial[namespace], err)
	}
	attempt.endFetches(s.client.dataKeys)
	return writeKey{name: issuerapi.DataKeyName{Namespace: namespace, Version: status.GetVersion()}, key: key}, err
}

func (s *Session) findWriteKey(namespace string, status *wire.DataKeyStatus, initial initialVersions) (key writeKey, isFound bool) {
	key = writeKey{name: issuerapi.DataKeyName{Namespace: namespace, Version: status.GetVersion()}}
	isFresh := initial.observeStatus(namespace, status)
	if isFresh || !status.GetIsStale() {
		key.key, isFound = s.client.dataKeys.findWriteKey(key.name, s.id)
	}
	return key, isFound
}

// verifyCurrentKey returns the current key of record once it has computed each recipient's wrap again. Replicas
// cannot check a wrap, so the key's author could otherwise make this session's values unreadable (S3).
func (s *Session) verifyCurrentKey(ctx context.Context, namespace string, record *wire.Namespace) (envelope.DataKey, error) {
	name := issuerapi.DataKeyName{Namespace: namespace, Version: record.GetDataKeyStatus().GetVersion()}
	if key, isUsable := s.client.dataKeys.findWriteKey(name, s.id); isUsable {
		return key, nil
	}
	key, err := s.getDataKey(ctx, name)
	if err != nil {
		return envelope.DataKey{}, err
	}
	install, err := s.client.trust.buildInstall(record, name, key)
	if err != nil {
		return envelope.DataKey{}, err
	}
	for index, wrap := range install.Wraps {
		switch {
		case bytes.Equal(wrap.Ciphertext, record.Recipients[index].CurrentWrap):
		case record.DataKeyAuthor == s.id: // Earlier releases wrote random wraps, and an author cannot replace its own key.
			s.client.dataKeys.addEntry(name, cachedKey{key: key, author: s.id})
			return key, nil
		default:
			return envelope.DataKey{}, fmt.Errorf("%w: company=%s is_recovery=%t", errUnverifiableWrap, wrap.Company, wrap.IsRecovery)
		}
	}
	s.client.dataKeys.addKey(name, key)
	return key, nil
}

// needsReplacement reports an error of verifyCurrentKey that a new data key remedies.
func needsReplacement(err error) bool {
	return isWrapUnusable(err) || errors.Is(err, errUnverifiableWrap)
}

func (s *Session) canReplaceKey(namespace string, record *wire.Namespace) bool {
	return record.DataKeyAuthor != s.id || record.DataKeyStatus.IsStale || s.isOwnerOperator(namespace)
}

func (s *Session) isOwnerOperator(namespace string) bool {
	name, _ := operation.ParseGrantScope(namespace)
	return s.isOperator && name.Company == s.company
}

// replaceWriteKey prefers a key that was installed since initialVersion to a new one. A faulty writer could
// otherwise replace each key between its install and the large write that needs it.
func (s *Session) replaceWriteKey(namespace string, record *wire.Namespace, initialVersion uint64, cause error) (writeKey, error) {
	current := record.DataKeyStatus.Version
	for version := current - 1; version > initialVersion; version-- {
		name := issuerapi.DataKeyName{Namespace: namespace, Version: version}
		if key, isUsable := s.client.dataKeys.findWriteKey(name, s.id); isUsable {
			return writeKey{name: name, key: key}, nil
		}
	}
	s.client.logger.Warn("replacing a data key", "namespace", namespace, "data_key_version", current, "author", record.DataKeyAuthor, "error", cause)
	return s.generateWriteKey(namespace, record)
}

func (s *Session) generateWriteKey(namespace string, record *wire.Namespace) (writeKey, error) {
	key, err := envelope.NewDataKey(rand.Reader)
	if err != nil {
		return writeKey{}, err
	}
	name := issuerapi.DataKeyName{Namespace: namespace, Version: record.DataKeyStatus.Version + 1}
	install, err := s.client.trust.buildInstall(record, name, key)
	return writeKey{name: name, key: key, install: install}, err
}

// prefetchWriteKey spares the first write under a cached key its check. A write replaces a key that fails it.
func (s *Session) prefetchWriteKey(ctx context.Context, name issuerapi.DataKeyName) error {
	if _, isUsable := s.client.dataKeys.findWriteKey(name, s.id); isUsable {
		return nil
	}
	record, err := s.readNamespace(ctx, name.Namespace)
	if err != nil || record.GetDataKeyStatus().GetIsStale() {
		return err
	}
	if _, err := s.verifyCurrentKey(ctx, name.Namespace, record); !needsReplacement(err) {
		return err
	}
	return nil
}
