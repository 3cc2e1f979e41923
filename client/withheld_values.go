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
// record that, so every change of the key since the put counts if such an identity has a grant.
func (r *reencryption) isWithheld(ctx context.Context, result *encryptedResult) (bool, error) {
	version := result.value.GetVersion()
	if access := version.GetUndeleteAccess(); access != wire.UndeleteAccess_UNDELETE_ACCESS_UNSPECIFIED {
		return access != wire.UndeleteAccess_UNDELETE_ACCESS_ALLOWED, nil
	}
	if result.Err != nil || !mayPredateGrant(result.value) {
		return false, nil
	}
	if r.grantedScopes == nil {
		var err error
		if r.grantedScopes, err = r.readGrantedScopes(ctx); err != nil {
			return false, err
		}
	}
	for scope := range iterateInnerScopes(result.Key) {
		if r.grantedScopes[scope] && len(scope) > int(version.GetScopeLength()) {
			return true, nil
		}
	}
	return false, nil
}

// readGrantedScopes returns the prefixes and keys that have a grant, and are r.scope, inside it or around it. The list
// comes last, because it can exhaust the company's request rate.
func (r *reencryption) readGrantedScopes(ctx context.Context) (map[string]bool, error) {
	isGranted := map[string]bool{}
	for scope := range iterateInnerScopes(r.scope) {
		record, err := connpool.RetryRequest(ctx, ErrRateLimited, func() (*wire.Namespace, error) {
			return r.session.readNamespace(ctx, scope)
		})
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		isGranted[scope] = len(record.GetGrants()) > 0
	}
	if !strings.HasSuffix(r.scope, "/") {
		return isGranted, nil
	}
	grants, err := connpool.RetryRequest(ctx, ErrRateLimited, func() ([]ScopedGrant, error) {
		return r.session.ListGrants(ctx, GrantFilter{Scope: r.scope})
	})
	if err != nil {
		return nil, err
	}
	for _, grant := range grants {
		isGranted[grant.Scope] = true
	}
	return isGranted, nil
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
