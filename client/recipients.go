package client

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// accessOpening is an operation that makes company a recipient of a namespace's data keys, if that has
// one of grantees that is not blocked.
type accessOpening struct {
	company string
	// grantees is sorted.
	grantees   []string
	isNewGrant bool
}

// writeAccessChange commits operations, and then the wraps for each company that has become a recipient. Even a
// rejected write shows its wraps to every replica, so none is sent before its grant is saved (S3). prepareOpenings
// leaves in record the blocks that hold afterwards.
func (s *Session) writeAccessChange(ctx context.Context, namespace string, batchTimeout time.Duration, operations []*wire.Operation, prepareOpenings func(record *wire.Namespace) []accessOpening) (WriteResult, error) {
	finder := s.newGapFinder(batchTimeout) // The copies of a first grant may have exhausted the company's request rate.
	record, err := finder.readScope(ctx, namespace)
	if err == nil {
		err = finder.runBatch(ctx, func(ctx context.Context) error {
			return s.requirePermission(ctx, namespace, PermissionAdmin, "grant access")
		})
	}
	if err != nil {
		ctx, cancel := applyOptionalTimeout(ctx, batchTimeout)
		defer cancel()
		return WriteResult{}, s.recordDenial(ctx, err, namespace, operations...)
	}
	openings := prepareOpenings(record)
	if err := finder.runBatch(ctx, func(ctx context.Context) error {
		return s.checkOpenings(ctx, namespace, record, openings)
	}); err != nil {
		return WriteResult{}, err
	}
	var result WriteResult
	err = finder.runBatch(ctx, func(ctx context.Context) (err error) {
		result, err = s.writeOperations(ctx, namespace, operations...)
		return err
	})
	if err != nil {
		return result, err
	}
	companiesByScope := map[string][]string{}
	for _, opening := range openings {
		companiesByScope[namespace] = append(companiesByScope[namespace], opening.company)
	}
	return result, s.completeRecipients(ctx, companiesByScope, batchTimeout)
}

// completeRecipients follows saved grants. It sends the grantees' companies the wraps that they lack, in each of the
// scopes and in those inside it.
func (s *Session) completeRecipients(ctx context.Context, companiesByScope map[string][]string, batchTimeout time.Duration) error {
	var mutex sync.Mutex
	inherited, finder := map[string][]string{}, s.newGapFinder(batchTimeout)
	err := runForScopes(ctx, slices.Collect(maps.Keys(companiesByScope)), func(ctx context.Context, scope string) error {
		companies := slices.Compact(slices.Sorted(slices.Values(companiesByScope[scope])))
		if slices.Equal(companies, []string{s.company}) { // The owner has every wrap.
			return nil
		}
		scopes, err := finder.collectScopes(ctx, scope)
		mutex.Lock()
		defer mutex.Unlock()
		for _, inner := range scopes {
			inherited[inner] = append(inherited[inner], companies...)
		}
		return err
	})
	// A scope's recipient must stay incomplete until the scopes inside it have their wraps.
	for _, scopes := range groupInnermostFirst(maps.Keys(inherited)) {
		if err != nil {
			break
		}
		err = runForScopes(ctx, scopes, func(ctx context.Context, scope string) error {
			if isInnerScope(scope) {
				return s.saveMissingWraps(ctx, scope, inherited[scope], batchTimeout)
			}
			return finder.completeNamespace(ctx, scope, inherited[scope])
		})
	}
	if err != nil {
		return fmt.Errorf("%w: the change is saved, but earlier values may be unreadable for the grantee; repeat it, or rewrap the namespace: %v", ErrOutcomeUnknown, err)
	}
	return nil
}

// completeUnblocks clears the flags of a namespace's unblocks, after it has saved their wraps in every inner scope.
func (s *Session) completeUnblocks(ctx context.Context, namespace string, batchTimeout time.Duration) error {
	record, err := s.newGapFinder(batchTimeout).readScope(ctx, namespace)
	if err != nil || len(record.UnblockedCompanies) == 0 {
		return err
	}
	return s.completeRecipients(ctx, map[string][]string{namespace: record.UnblockedCompanies}, batchTimeout)
}

// groupInnermostFirst puts each scope in a later group than all scopes inside it.
func groupInnermostFirst(scopes iter.Seq[string]) (groups [wire.MaxScopeDepth + 2][]string) {
	for scope := range scopes {
		index := 0 // A key has no scope inside it.
		if prefix := operation.ConvertToKeyOrPrefix(scope); strings.HasSuffix(prefix, "/") {
			depth := strings.Count(prefix, "/") - 2
			index = len(groups) - 1 - depth
		}
		groups[index] = append(groups[index], scope)
	}
	return groups
}

// completeNamespace follows the wraps for companies in all scopes inside namespace. A namespace's record shows that a
// company has become a recipient again, so it skips the others that have every wrap. It also completes their unblocks.
func (f gapFinder) completeNamespace(ctx context.Context, namespace string, companies []string) error {
	_, err := retryWhileStale(func() (WriteResult, error) {
		record, err := f.readScope(ctx, namespace)
		if err != nil {
			return WriteResult{}, err
		}
		unwrapped, err := f.listUnwrappedCompanies(ctx, namespace, record, companies)
		if err == nil {
			err = f.session.saveMissingWraps(ctx, namespace, unwrapped, f.batchTimeout)
		}
		isOther := func(company string) bool { return !slices.Contains(companies, company) }
		unblocked := slices.DeleteFunc(record.UnblockedCompanies, isOther)
		if err != nil || len(unblocked) == 0 {
			return WriteResult{}, err
		}
		repair := &wire.RepairWraps{Namespace: namespace, AccessVersion: record.AccessVersion, CompletedCompanies: unblocked}
		step := &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: repair}}
		return f.session.writeAccessBatch(ctx, []*wire.Operation{step}, f.batchTimeout)
	})
	return err
}

// saveMissingWraps compares the stored wraps of companies with those to their present keys. An inner scope's record
// does not show that a company has become a recipient again, and its wraps from its earlier time may be to a lost key.
func (s *Session) saveMissingWraps(ctx context.Context, scope string, companies []string, batchTimeout time.Duration) error {
	if len(companies) == 0 {
		return nil
	}
	wrapper := &versionWrapper{session: s, namespace: scope, isGrant: true, batchTimeout: batchTimeout, isSelected: func(recipient *wire.Recipient) bool {
		return recipient.Company != s.company && slices.Contains(companies, recipient.Company)
	}}
	if err := wrapper.saveWraps(ctx); err != nil {
		return fmt.Errorf("%s: %w", scope, err)
	}
	if wrapper.skippedCount > 0 {
		s.client.logger.Warn("the grant omits data key versions without a valid wrap", "namespace", scope, "version_count", wrapper.skippedCount, "error", wrapper.firstSkipErr)
	}
	return nil
}

func newNonVoterError(scope, company string) error {
	return fmt.Errorf("%s: %w: company %s is not a voting member", scope, ErrInvalid, company)
}

// checkOpenings fails before anything has changed if a grantee's company cannot have a grant, or if wraps
// will be needed and the issuer unwraps no key.
func (s *Session) checkOpenings(ctx context.Context, namespace string, record *wire.Namespace, openings []accessOpening) error {
	members, hasNewRecipient := s.client.trust.getMembers(), false
	for _, opening := range openings {
		member := members.FindMember(opening.company)
		if opening.isNewGrant && !members.IsVoter(member) {
			return newNonVoterError(namespace, opening.company)
		}
		isCompany := func(recipient *wire.Recipient) bool { return recipient.Company == opening.company }
		hasNewRecipient = hasNewRecipient || members.IsVoter(member) && !slices.ContainsFunc(record.Recipients, isCompany) &&
			operation.HasUnblockedPrincipal(members.Members[member].TrustDomain, slices.Values(opening.grantees), record.BlockedPrincipals)
	}
	if current := record.GetDataKeyStatus().GetVersion(); hasNewRecipient && len(record.GetDataKeyStatus().GetCommitment()) > 0 {
		if _, err := s.getDataKeys(ctx, []issuerapi.DataKeyName{{Namespace: namespace, Version: current}}); !isWrapUnusable(err) {
			return err
		}
	}
	return nil
}
