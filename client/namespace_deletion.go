package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// DeleteNamespace deletes a namespace, or a scope inside one, with all its grants and blocks. Its data keys
// follow after 15 minutes. It returns ErrConflict if a key there has not been purged.
// A company's namespace "default" cannot be deleted.
func (s *Session) DeleteNamespace(ctx context.Context, namespace string) (WriteResult, error) {
	return s.DeleteNamespaceWithTimeout(ctx, namespace, 0)
}

// DeleteNamespaceWithTimeout is DeleteNamespace for a namespace whose total time is unknown: batchTimeout, if not 0,
// bounds the listing of its content, and each write.
func (s *Session) DeleteNamespaceWithTimeout(
	ctx context.Context, namespace string, batchTimeout time.Duration,
) (WriteResult, error) {
	scope, err := NormalizeScope(namespace)
	if err != nil {
		return WriteResult{}, err
	}
	return runWrites(ctx, func(ctx context.Context) (WriteResult, error) {
		result, err := s.deleteScope(ctx, scope, batchTimeout)
		if errors.Is(err, ErrTooMuchWork) { // Execution visits each purged key's tombstone.
			if err = s.checkTombstones(ctx, scope, batchTimeout); err == nil {
				result, err = s.deleteScope(ctx, scope, batchTimeout)
			}
		}
		if errors.Is(err, ErrTooMuchWork) {
			err = fmt.Errorf("%s: %w: too many of its keys were purged recently; repeat the deletion in 10 minutes",
				scope, ErrRateLimited)
		}
		return result, err
	})
}

// checkTombstones has the cluster visit the tombstones of scope in several writes, which no read shows, so that its
// deletion need not.
func (s *Session) checkTombstones(ctx context.Context, scope string, batchTimeout time.Duration) error {
	finder := s.newGapFinder(batchTimeout)
	// Under protocol version 1, the check would be a deletion.
	if err := s.requireProtocolVersion(ctx, "the deletion", rules.MinServingProtocolVersion, batchTimeout); err != nil {
		return err
	}
	check := buildScopeDeletion(scope)
	check.GetDeleteScope().ChecksKeysOnly = true
	payload := connpool.Payload{Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{check}})}
	for count := uint64(0); ; {
		previousCount := count
		err := finder.runBatch(ctx, func(ctx context.Context) error {
			_, recorded, err := s.submitUntrackedRequest(ctx, payload)
			for _, result := range recorded.GetOperations() {
				count = result.Version
			}
			return cmp.Or(err, convertCode(recorded.GetCode(), scope))
		})
		// The count also stops rising if another deletion in the company has replaced the range.
		if err != nil || count <= previousCount {
			return err
		}
	}
}

// deleteScope is one attempt of DeleteNamespaceWithTimeout for a canonical scope.
func (s *Session) deleteScope(ctx context.Context, scope string, batchTimeout time.Duration) (WriteResult, error) {
	listContext, cancel := applyOptionalTimeout(ctx, batchTimeout)
	defer cancel()
	name, err := operation.ParseScope(scope)
	switch {
	case err != nil:
		return WriteResult{}, newInvalidError(err)
	case scope == name.Company+"/"+operation.DefaultNamespace:
		return WriteResult{}, fmt.Errorf("%s: %w: a company's default namespace cannot be deleted", scope, ErrInvalid)
	case !isInnerScope(scope) && !s.isOwnerOperator(scope):
		err := fmt.Errorf("%s: %w: only an operator of %s can delete it", scope, ErrDenied, name.Company)
		return WriteResult{}, s.recordDenial(listContext, err, scope, buildScopeDeletion(scope))
	}
	operations, err := s.buildDeletionSteps(listContext, scope)
	if err != nil {
		return WriteResult{}, s.recordDenial(listContext, err, scope, buildScopeDeletion(scope))
	}
	// The last transaction is never split, so a refusal of the deletion keeps as much as possible.
	lastIndex := max(0, len(operations)-accessBatchSize)
	if _, err := s.writeAccessBatches(ctx, operations[:lastIndex], batchTimeout, ignoreSteps); err != nil {
		return WriteResult{}, err
	}
	return s.writeAccessBatch(ctx, operations[lastIndex:], batchTimeout)
}

// buildDeletionSteps returns the removals of all grants in scope, and last its deletion. If it has more inner scopes
// than that one operation should cover, their deletions precede the removals of its own grants.
func (s *Session) buildDeletionSteps(ctx context.Context, scope string) ([]*wire.Operation, error) {
	// Execution checks this too, but many grants are removed in earlier writes.
	if err := s.checkScopeEmpty(ctx, scope); err != nil {
		return nil, err
	}
	grants, err := s.ListGrants(ctx, GrantFilter{Scope: scope})
	if err != nil {
		return nil, err
	}
	var innerRemovals, innerDeletions, ownRemovals []*wire.Operation
	for _, grant := range grants {
		removal, err := s.client.trust.buildGrantRemoval(grant.Scope, grant.Grantee)
		switch {
		case err != nil:
			return nil, err
		case grant.Scope == scope:
			ownRemovals = append(ownRemovals, removal)
		default:
			innerRemovals = append(innerRemovals, removal)
		}
	}
	for inner, err := range s.ListScopes(ctx, scope) {
		if err != nil {
			return nil, err
		}
		if inner != scope {
			innerDeletions = append(innerDeletions, buildScopeDeletion(inner))
		}
	}
	if len(innerDeletions) <= accessBatchSize {
		innerDeletions = nil
	}
	slices.Reverse(innerDeletions) // A scope follows those inside it.
	return slices.Concat(innerRemovals, innerDeletions, ownRemovals, []*wire.Operation{buildScopeDeletion(scope)}), nil
}

func buildScopeDeletion(scope string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_DeleteScope{DeleteScope: &wire.DeleteScope{Scope: scope}}}
}

func (s *Session) checkScopeEmpty(ctx context.Context, scope string) error {
	prefix := operation.ConvertToKeyOrPrefix(scope)
	if !strings.HasSuffix(prefix, "/") {
		if _, err := s.GetMetadata(ctx, scope); !errors.Is(err, ErrNotFound) {
			return cmp.Or(err, fmt.Errorf("%s: %w: the key exists; purge it first", scope, ErrConflict))
		}
		return nil
	}
	for key, err := range s.List(ctx, prefix, ListOptions{IsRecursive: true, IncludesDeleted: true, Limit: 1}) {
		return cmp.Or(err, fmt.Errorf("%s: %w: it is not empty; purge %s and its other keys first", scope, ErrConflict, key))
	}
	return nil
}

// GetScopeDeletionSequence returns a sequence number that rises with each deletion of a namespace or another scope of
// the session's company. It can also rise with a change of the session's own access.
func (s *Session) GetScopeDeletionSequence(ctx context.Context) (uint64, error) {
	// The last change of a list covers the deletions and the scopes that it visits, and this page follows all of those.
	namespace := s.company + "/" + operation.DefaultNamespace
	query := &wire.NamespaceListQuery{Company: s.company, Prefix: namespace, After: namespace + "0"}
	page, err := s.readPage(ctx, s.company, &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: query}})
	return page.LastChange, err
}
