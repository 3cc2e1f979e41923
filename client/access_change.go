package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// accessBatchSize keeps a transaction that changes as many scopes at a third of its limit of work.
const accessBatchSize = 256

// AccessChange is the argument of ChangeAccess. Its lists apply in this order, so that an identity whose grant is
// replaced by one on another scope keeps its access throughout.
type AccessChange struct {
	// CreateNamespaces may name existing ones.
	CreateNamespaces []string
	SetGrants        []ScopedGrant
	// CompleteGrants, a result of FindIncompleteGrants, stay as they are. Their grantees get the values and data keys
	// that they lack.
	CompleteGrants []ScopedGrant
	// RemoveGrants needs only scopes and grantees, and may name absent grants.
	RemoveGrants []ScopedGrant
	// BatchTimeout, if not 0, bounds each batch of the change.
	BatchTimeout time.Duration
	// OnProgress, if not nil, is called as steps finish, and never concurrently. A step is a grant, a removal, or the
	// preparation of a prefix or key.
	OnProgress func(finishedCount, totalCount int)
}

// trackProgress returns the function that reports stepCount more of totalCount steps to c.OnProgress.
func (c AccessChange) trackProgress(totalCount int) (addSteps func(stepCount int)) {
	var mutex sync.Mutex
	finishedCount := 0
	return func(stepCount int) {
		mutex.Lock()
		defer mutex.Unlock()
		if finishedCount += stepCount; c.OnProgress != nil {
			c.OnProgress(finishedCount, totalCount)
		}
	}
}

func ignoreSteps(int) {}

// ChangeAccess is CreateNamespace, Grant and RevokeGrant for any number of scopes, in few writes. It validates the whole
// change before the first. It is not atomic: after an error, repeat the call.
func (s *Session) ChangeAccess(ctx context.Context, change AccessChange) error {
	_, err := runWrites(ctx, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, s.changeAccess(ctx, change)
	})
	return err
}

func (s *Session) changeAccess(ctx context.Context, change AccessChange) error {
	var grants, removals []*wire.Operation
	var innerScopes []string
	companiesByScope, members := map[string][]string{}, s.client.trust.getMembers()
	for _, grant := range sortByScope(change.SetGrants) {
		scope, err := NormalizeScope(grant.Scope)
		if err != nil {
			return err
		}
		operations, companies, err := s.client.trust.buildGrantOperations(scope, []Grant{grant.Grant})
		if err != nil {
			return err
		}
		if !members.IsVoter(members.FindMember(companies[0])) {
			return newNonVoterError(scope, companies[0])
		}
		grants, companiesByScope[scope] = append(grants, operations...), append(companiesByScope[scope], companies...)
		if isInnerScope(scope) {
			innerScopes = append(innerScopes, scope)
		}
	}
	for _, grant := range sortByScope(change.RemoveGrants) {
		removal, err := s.client.trust.buildGrantRemoval(grant.Scope, grant.Grantee)
		if err != nil {
			return err
		}
		removals = append(removals, removal)
	}
	if err := s.checkGrantSupport(ctx, grants, change.BatchTimeout); err != nil {
		return err
	}
	if err := s.createMissingNamespaces(ctx, change.CreateNamespaces, change.BatchTimeout); err != nil {
		return err
	}
	innerScopes = slices.Compact(innerScopes)
	addSteps := change.trackProgress(len(innerScopes) + len(grants) + len(removals))
	if err := s.prepareScopes(ctx, innerScopes, change.BatchTimeout, addSteps); err != nil {
		return err
	}
	if _, err := s.writeAccessBatches(ctx, grants, change.BatchTimeout, addSteps); err != nil {
		return err
	}
	// Neither a company without a usable wrapping key, nor a value that cannot be copied, must prevent the removals.
	wrapErr := s.completeRecipients(ctx, companiesByScope, change.BatchTimeout)
	completionErr := s.completeGrants(ctx, change.CompleteGrants, change.BatchTimeout)
	_, err := s.writeAccessBatches(ctx, removals, change.BatchTimeout, addSteps)
	return errors.Join(wrapErr, completionErr, err)
}

// sortByScope returns a copy in which the changes of a scope are consecutive, so that execution saves it once.
func sortByScope(grants []ScopedGrant) []ScopedGrant {
	return slices.SortedStableFunc(slices.Values(grants), func(first, second ScopedGrant) int {
		return strings.Compare(first.Scope, second.Scope)
	})
}

func (s *Session) createMissingNamespaces(ctx context.Context, namespaces []string, batchTimeout time.Duration) error {
	for _, namespace := range namespaces {
		if _, err := operation.ParseNamespace(namespace); err != nil {
			return newInvalidError(err)
		}
	}
	if len(namespaces) == 0 {
		return nil
	}
	present, err := s.newGapFinder(batchTimeout).collectPages(ctx, func(ctx context.Context, after string) (Page, error) {
		query := &wire.NamespaceListQuery{Company: s.company, After: after}
		return s.readPage(ctx, s.company, &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: query}})
	})
	if err != nil {
		return err
	}
	isPresent := map[string]bool{}
	for _, namespace := range present {
		isPresent[namespace] = true
	}
	var operations []*wire.Operation
	for _, namespace := range namespaces {
		if !isPresent[namespace] {
			operations, isPresent[namespace] = append(operations, buildNamespaceCreation(namespace)), true
		}
	}
	_, err = s.writeAccessBatches(ctx, operations, batchTimeout, ignoreSteps)
	return err
}

// writeAccessBatches commits operations in order, in as many transactions as they need, and returns the last result.
func (s *Session) writeAccessBatches(
	ctx context.Context, operations []*wire.Operation, batchTimeout time.Duration, addSteps func(stepCount int),
) (result WriteResult, err error) {
	for batchSize := accessBatchSize; len(operations) > 0; {
		batch := operations[:min(len(operations), batchSize)]
		switch result, err = s.writeAccessBatch(ctx, batch, batchTimeout); {
		case err == nil:
			operations = operations[len(batch):]
			addSteps(len(batch))
		case errors.Is(err, ErrTooMuchWork) && len(batch) > 1:
			batchSize = len(batch) / 2
		default:
			return result, err
		}
	}
	return result, nil
}

// writeAccessBatch commits operations atomically. It skips the creation of an existing namespace and the removal of an
// absent grant, and waits for the company's rates. batchTimeout bounds each attempt with its waits.
func (s *Session) writeAccessBatch(
	ctx context.Context, operations []*wire.Operation, batchTimeout time.Duration,
) (result WriteResult, err error) {
	for batch, retries := slices.Clone(operations), connpool.NewRetryGate(); len(batch) > 0; {
		batchContext, cancel := applyOptionalTimeout(ctx, batchTimeout)
		err = retries.RunRequest(batchContext, 0, ErrRateLimited, func() (err error) {
			result, err = s.writeDescribedOperations(batchContext, describeAccessOperation, batch)
			return err
		})
		cancel()
		failed := batch[result.FailedOperationIndex]
		isRedundant := (failed.GetCreateNamespace() != nil && errors.Is(err, ErrConflict)) ||
			(failed.GetRemoveGrant() != nil && errors.Is(err, ErrNotFound))
		if !isRedundant {
			return result, err
		}
		batch = slices.Delete(batch, result.FailedOperationIndex, result.FailedOperationIndex+1)
	}
	return result, nil
}

// describeAccessOperation returns the subject of an operation's error.
func describeAccessOperation(step *wire.Operation) string {
	if set := step.GetSetGrant(); set != nil {
		return fmt.Sprintf("grant of %s to %s", set.Namespace, set.Grant.GetPrincipal())
	}
	if remove := step.GetRemoveGrant(); remove != nil {
		return fmt.Sprintf("grant of %s to %s", remove.Namespace, remove.Principal)
	}
	return step.GetCreateNamespace().GetNamespace() + step.GetCreateScope().GetScope() +
		step.GetDeleteScope().GetScope() + step.GetRepairWraps().GetNamespace()
}
