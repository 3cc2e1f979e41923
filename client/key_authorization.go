package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// scopeAuthorizations holds, by scope, a sequence number after which a quorum has confirmed one session's access to
// the scope's data keys. The session could then read every value under them whose key had last changed by that block.
type scopeAuthorizations struct {
	mutex     sync.Mutex
	sequences map[string]uint64
}

func (a *scopeAuthorizations) getSequence(scope string) uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.sequences[scope]
}

func (a *scopeAuthorizations) addSequence(scope string, sequence uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.sequences == nil {
		a.sequences = map[string]uint64{}
	}
	evictIfFull(a.sequences)
	a.sequences[strings.Clone(scope)] = max(a.sequences[scope], sequence)
}

// deniedScopeError matches the error that the issuer's denial of the scope's data key has without the cache. It is no
// denial of the value's key, whose later values may be readable.
type deniedScopeError string

func (e deniedScopeError) Error() string {
	return fmt.Sprintf("%v: the value is under a data key of %s, on which the session has no grant", ErrDenied, string(e))
}

func (deniedScopeError) Unwrap() []error { return []error{ErrDenied, issuerapi.ErrDenied} }

// mayPredateGrant reports whether a value that the replicas have returned can be one that the reader's grant does not
// cover. A grant covers the values that are current when it is made, and all later puts, and the replicas check an
// earlier version themselves. That leaves a current version whose key has changed since its put, as by an undelete.
func mayPredateGrant(value *wire.KeyValue) bool {
	version := value.GetVersion()
	isUnchanged := version.GetSequence() == value.GetChangeSequence() && version.GetIndex() == value.GetChangeIndex()
	return version.GetVersion() == value.GetCurrentVersion() && !isUnchanged
}

// authorizeValue returns ErrDenied unless the session may decrypt value with a data key of scope. The cache of data
// keys is shared, so the issuer is not asked for each session (S6).
func (s *Session) authorizeValue(ctx context.Context, scope string, value *wire.KeyValue) error {
	if !s.needsAuthorization(scope, value) {
		return nil
	}
	return s.authorizeScope(ctx, scope, value.GetChangeSequence())
}

func (s *Session) needsAuthorization(scope string, value *wire.KeyValue) bool {
	return mayPredateGrant(value) && s.scopeAuthorizations.getSequence(scope) < value.GetChangeSequence()
}

// authorizeResults sets the Err of each result for which authorizeValue would fail, with one read per scope. timeout,
// if not 0, bounds each read. After one has timed out, the remaining scopes get its error without a read.
func (s *Session) authorizeResults(ctx context.Context, results []*encryptedResult, timeout time.Duration) {
	byScope, maxSequences := map[string][]*encryptedResult{}, map[string]uint64{}
	for _, result := range results {
		if result.Err != nil {
			continue
		}
		if scope := result.getDataKeyName().Namespace; s.needsAuthorization(scope, result.value) {
			byScope[scope] = append(byScope[scope], result)
			maxSequences[scope] = max(maxSequences[scope], result.value.GetChangeSequence())
		}
	}
	var timeoutErr atomic.Pointer[error]
	authorizeWithTimeout := func(scope string) error {
		if err := timeoutErr.Load(); err != nil {
			return *err
		}
		ctx, cancel := applyOptionalTimeout(ctx, timeout)
		defer cancel()
		err := s.authorizeScope(ctx, scope, maxSequences[scope])
		if errors.Is(err, ErrDataKey) && ctx.Err() != nil {
			timeoutErr.Store(&err)
		}
		return err
	}
	var reads errgroup.Group
	reads.SetLimit(decryptionConcurrency)
	for scope, scopeResults := range byScope {
		reads.Go(func() error {
			if err := authorizeWithTimeout(scope); err != nil {
				for _, result := range scopeResults {
					result.Err = fmt.Errorf("%s: %w", result.Key, err)
				}
			}
			return nil
		})
	}
	_ = reads.Wait() // The errors are in the results.
}

// authorizeScope checks and records the session's access to scope. A verified read must already have returned
// changeSequence, so that the check follows that block.
func (s *Session) authorizeScope(ctx context.Context, scope string, changeSequence uint64) error {
	switch err := s.checkScopeAccess(ctx, scope); {
	case errors.Is(err, ErrDenied):
		return deniedScopeError(scope)
	case errors.Is(err, ErrNotFound): // The scope was deleted after the read, which says nothing about the key.
		return fmt.Errorf("%w: %v", ErrDataKey, err)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrDataKey, err)
	}
	s.scopeAuthorizations.addSequence(scope, changeSequence)
	return nil
}

// checkScopeAccess follows an admitted read in scope, which may itself have spent the company's rate.
func (s *Session) checkScopeAccess(ctx context.Context, scope string) error {
	if s.isOwnerOperator(scope) {
		return nil
	}
	return connpool.NewRetryGate().RunRequest(ctx, 0, ErrRateLimited, func() error {
		_, err := s.readDataKeyStatus(ctx, scope)
		return err
	})
}

// CheckVersionAccess returns ErrDenied if the session's grants do not cover a retained version of key, such as one from
// before the first grant on its prefix. Unlike GetVersion, it also answers for a deleted version.
func (s *Session) CheckVersionAccess(ctx context.Context, key string, version uint64) error {
	parsed, err := operation.ParseKey(key)
	if err != nil {
		return newInvalidError(err)
	}
	answer, err := s.read(ctx, key, wire.NewGetQuery(key, version))
	metadata := answer.Result.GetValue().GetVersion()
	if metadata == nil || errors.Is(err, ErrDenied) {
		return err
	}
	return s.checkScopeAccess(ctx, getDataKeyName(key, parsed.Namespace, metadata).Namespace)
}
