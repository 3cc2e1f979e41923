package client

import (
	"context"
	"errors"
	"iter"
	"strings"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A grantee of a prefix or key can undelete a value from before its grant, which it cannot decrypt. No grant or repair
// copies such a value, because the grantee would then have obtained it by its own write (S6).

// removeWithheldValues takes results that are under the data keys of scopes outside r.scope, and logs each removal.
func (r *reencryption) removeWithheldValues(
	ctx context.Context, results []*encryptedResult,
) (remaining []*encryptedResult, _ error) {
	if r.followsUndelete {
		return results, nil
	}
	for _, result := range results {
		switch isWithheld, err := r.isWithheld(ctx, result); {
		case err != nil:
			return nil, err
		case !isWithheld:
			remaining = append(remaining, result)
		case !r.isDryRun:
			r.session.client.logger.Warn("a value from before the grant stays unreadable for the grantees, because one of "+
				"them may have undeleted it; undelete it again to share it, or delete it", "key", result.Key, "scope", r.scope)
		}
	}
	return remaining, nil
}

// isWithheld reports whether an identity that cannot decrypt result may have undeleted it. Protocol version 1 does not
// record that, so every change of the key since the put counts if such an identity has had a grant.
func (r *reencryption) isWithheld(ctx context.Context, result *encryptedResult) (bool, error) {
	version := result.value.GetVersion()
	if access := version.GetUndeleteAccess(); access != wire.UndeleteAccess_UNDELETE_ACCESS_UNSPECIFIED {
		return access != wire.UndeleteAccess_UNDELETE_ACCESS_ALLOWED, nil
	}
	if result.Err != nil || !mayPredateGrant(result.value) {
		return false, nil
	}
	return r.hasInnerScope(ctx, result.Key, version.GetScopeLength(), func(history scopeHistory) bool {
		return history.hasChangedAccess && !history.recordsUndeletes
	})
}

// scopeHistory describes the past of a prefix or key scope.
type scopeHistory struct {
	// hasChangedAccess reports a change since its creation: a grant, also an expired or removed one, or an invalidation.
	hasChangedAccess bool
	// recordsUndeletes is false if it predates protocol version 2.
	recordsUndeletes bool
}

// hasInnerScope reports whether isMatch holds for a scope that contains key and is longer than scopeLength.
func (r *reencryption) hasInnerScope(
	ctx context.Context, key string, scopeLength uint32, isMatch func(scopeHistory) bool,
) (bool, error) {
	if r.scopes == nil {
		if err := r.listScopes(ctx); err != nil {
			return false, err
		}
	}
	name, _ := operation.ParseScope(r.scope)
	outer := name.Namespace
	for scope := range iterateInnerScopes(key) {
		if !r.scopes[scope] {
			continue
		}
		if len(scope) > int(scopeLength) {
			if history, err := r.readScopeHistory(ctx, scope, outer); err != nil || isMatch(history) {
				return err == nil, err
			}
		}
		outer = scope
	}
	return false, nil
}

func (r *reencryption) readScope(ctx context.Context, scope string) (*wire.Namespace, error) {
	return connpool.RetryRequest(ctx, ErrRateLimited, func() (*wire.Namespace, error) {
		return r.session.readNamespace(ctx, scope)
	})
}

// listScopes sets r.scopes to the existing prefixes and keys that are r.scope, inside it or around it.
func (r *reencryption) listScopes(ctx context.Context) error {
	isPresent := map[string]bool{}
	for scope := range iterateInnerScopes(r.scope) {
		_, err := r.readScope(ctx, scope)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		isPresent[scope] = err == nil
	}
	if strings.HasSuffix(r.scope, "/") {
		// The calling batch may hold r.retries, and ctx has its timeout.
		scopes, err := r.session.newGapFinder(0).collectScopes(ctx, r.scope)
		if err != nil {
			return err
		}
		for _, scope := range scopes {
			isPresent[scope] = true
		}
	}
	r.scopes, r.histories = isPresent, map[string]scopeHistory{}
	return nil
}

// readScopeHistory takes outer, the next scope around scope. A scope's AccessVersion is that of outer plus its own,
// which starts at 1.
func (r *reencryption) readScopeHistory(ctx context.Context, scope, outer string) (scopeHistory, error) {
	if history, isCached := r.histories[scope]; isCached {
		return history, nil
	}
	var record *wire.Namespace
	for previousOuterVersion := uint64(0); ; {
		outerRecord, err := r.readScope(ctx, outer)
		if err != nil {
			return scopeHistory{}, err
		}
		if record != nil && outerRecord.AccessVersion == previousOuterVersion { // outer did not change during that read.
			r.histories[scope] = scopeHistory{
				hasChangedAccess: record.AccessVersion > previousOuterVersion+1, recordsUndeletes: record.RecordsUndeletes,
			}
			return r.histories[scope], nil
		}
		previousOuterVersion = outerRecord.AccessVersion
		if record, err = r.readScope(ctx, scope); errors.Is(err, ErrNotFound) { // A dry run precedes its creation.
			return scopeHistory{}, nil
		} else if err != nil {
			return scopeHistory{}, err
		}
	}
}

// iterateInnerScopes yields each valid prefix or key scope that contains name or equals it, from the outermost.
func iterateInnerScopes(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for length := 1; length <= len(name); length++ {
			if name[length-1] != '/' && length < len(name) {
				continue
			}
			scope := name[:length]
			if parsed, err := operation.ParseScope(scope); err == nil && parsed.Name != "" && !yield(scope) {
				return
			}
		}
	}
}
