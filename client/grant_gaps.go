package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A grantee can decrypt a live value if the value is under a data key of a scope inside its grant, and its company has
// a wrap of that key (S3, S6). This file derives both from the stored values and wraps. A value or data key that the
// owner cannot decrypt either is no gap: any writer can store one, and no grant can repair it.

// digestBatchSize limits the rate cost of a wrap digest query to that of a list page, for which maxRateWait suffices.
const digestBatchSize = 64

// FindIncompleteGrants returns those of grants, a result of ListGrants, whose grantees cannot decrypt every live value
// that they may read. It reads the current ciphertext of each key under a grant on a prefix or key, and the digests of
// other companies' wraps. In a namespace that the session does not administer, it relies on ScopedGrant.IsIncomplete,
// and logs a warning if a grant there can have other gaps.
// batchTimeout, if not 0, bounds each batch of reads, excluding its wait for the company's request rate.
func (s *Session) FindIncompleteGrants(
	ctx context.Context, grants []ScopedGrant, batchTimeout time.Duration,
) ([]ScopedGrant, error) {
	var mutex sync.Mutex
	var incomplete []ScopedGrant
	var uncheckedScopes []string
	grantsByScope, finder := groupByScope(grants), s.newGapFinder(batchTimeout)
	err := runForScopes(ctx, slices.Collect(maps.Keys(grantsByScope)), func(ctx context.Context, scope string) error {
		found, isUnchecked, err := finder.findInScope(ctx, scope, grantsByScope[scope])
		if errors.Is(err, ErrNotFound) { // The scope was deleted with its grants.
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		if incomplete = append(incomplete, found...); isUnchecked {
			uncheckedScopes = append(uncheckedScopes, scope)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(uncheckedScopes) > 0 {
		s.client.logger.Warn("only an operator or administrator can check that the grantees can decrypt every value",
			"unchecked_scope_count", len(uncheckedScopes), "first_scope", slices.Min(uncheckedScopes))
	}
	return sortByScope(incomplete), nil
}

func groupByScope(grants []ScopedGrant) map[string][]ScopedGrant {
	grantsByScope := map[string][]ScopedGrant{}
	for _, grant := range grants {
		grantsByScope[grant.Scope] = append(grantsByScope[grant.Scope], grant)
	}
	return grantsByScope
}

// gapFinder makes the reads of one call, which wait in turn for the company's request rate.
type gapFinder struct {
	session      *Session
	batchTimeout time.Duration
	retries      connpool.RetryGate
}

func (s *Session) newGapFinder(batchTimeout time.Duration) gapFinder {
	return gapFinder{session: s, batchTimeout: batchTimeout, retries: connpool.NewRetryGate()}
}

func (f gapFinder) runBatch(ctx context.Context, run func(ctx context.Context) error) error {
	return runBatchWithinRate(ctx, f.retries, f.batchTimeout, run)
}

// collectScopes returns all results of ListScopes.
func (f gapFinder) collectScopes(ctx context.Context, scope string) ([]string, error) {
	return f.collectPages(ctx, func(ctx context.Context, after string) (Page, error) {
		return f.session.readScopePage(ctx, scope, after)
	})
}

// collectPages returns the scopes of all pages. Each page is one batch.
func (f gapFinder) collectPages(
	ctx context.Context, readPage func(ctx context.Context, after string) (Page, error),
) (scopes []string, _ error) {
	for inner, err := range iteratePages("", func(after string) (page Page, _ error) {
		err := f.runBatch(ctx, func(ctx context.Context) (err error) {
			page, err = readPage(ctx, after)
			return err
		})
		return page, err
	}) {
		if err != nil {
			return nil, fmt.Errorf("list the scopes: %w", err)
		}
		scopes = append(scopes, inner)
	}
	return scopes, nil
}

func (f gapFinder) readQuery(ctx context.Context, scope string, query *wire.Query) (result *wire.QueryResult, _ error) {
	err := f.runBatch(ctx, func(ctx context.Context) error {
		answer, err := f.session.read(ctx, scope, query)
		result = answer.Result
		return err
	})
	return result, err
}

func (f gapFinder) readScope(ctx context.Context, scope string) (record *wire.Namespace, _ error) {
	err := f.runBatch(ctx, func(ctx context.Context) (err error) {
		record, err = f.session.readNamespace(ctx, scope)
		return err
	})
	return record, err
}

// findInScope returns the incomplete ones of grants, which are all on scope. isUnchecked reports that they can have
// gaps which the session may not search for.
func (f gapFinder) findInScope(
	ctx context.Context, scope string, grants []ScopedGrant,
) (incomplete []ScopedGrant, isUnchecked bool, _ error) {
	isGap := func(ScopedGrant) bool { return false }
	if !operation.IsCompanyScope(scope) {
		err := f.runBatch(ctx, func(ctx context.Context) error {
			return f.session.requirePermission(ctx, scope, PermissionAdmin, "compare wraps")
		})
		if err == nil {
			isGap, err = f.buildGapTest(ctx, scope, grants)
		} else if errors.Is(err, ErrDenied) {
			isUnchecked, err = isInnerScope(scope) || len(f.session.listOtherCompanies(grants)) > 0, nil
		}
		if err != nil {
			return nil, false, err
		}
	}
	isComplete := func(grant ScopedGrant) bool { return !grant.IsIncomplete && !isGap(grant) }
	return slices.DeleteFunc(grants, isComplete), isUnchecked, nil
}

// buildGapTest returns the function that reports whether one of grants, which are all on scope, is incomplete.
func (f gapFinder) buildGapTest(
	ctx context.Context, scope string, grants []ScopedGrant,
) (isGap func(ScopedGrant) bool, err error) {
	hasOuterValue, err := f.hasOuterValue(ctx, scope)
	if err != nil {
		return nil, err
	}
	trust, companies := f.session.client.trust, f.session.listOtherCompanies(grants)
	var record *wire.Namespace
	var unwrapped []string
	if len(companies) > 0 {
		if record, err = f.readScope(ctx, scope); err != nil {
			return nil, err
		}
		if unwrapped, err = f.listCompaniesWithGap(ctx, scope, companies); err != nil {
			return nil, err
		}
	}
	return func(grant ScopedGrant) bool {
		company, _ := trust.findPrincipalCompany(grant.Grantee)
		isWithheld := company != f.session.company && findWithholdingBlock(record, company, grant.Grantee) != ""
		return (hasOuterValue && grant.Permission&PermissionRead != 0) || slices.Contains(unwrapped, company) || isWithheld
	}, nil
}

// listOtherCompanies returns the companies of the grantees, except the session's own.
func (s *Session) listOtherCompanies(grants []ScopedGrant) (companies []string) {
	for _, grant := range grants {
		company, err := s.client.trust.findPrincipalCompany(grant.Grantee)
		if err == nil && company != s.company && !slices.Contains(companies, company) {
			companies = append(companies, company)
		}
	}
	return companies
}

// hasOuterValue reports whether a live value in scope is under an outer scope's data key. It assumes that the owner can
// decrypt one if its issuer gives no answer.
func (f gapFinder) hasOuterValue(ctx context.Context, scope string) (bool, error) {
	if !isInnerScope(scope) {
		return false, nil
	}
	search := &reencryption{
		session: f.session, scope: scope, batchTimeout: f.batchTimeout, retries: f.retries, failsAtFirstCopy: true,
	}
	if err := search.saveValues(ctx); !errors.Is(err, ErrDataKey) {
		return false, err
	}
	return true, nil
}

// listCompaniesWithGap returns those of companies that lack a wrap in scope, or in a scope inside it.
func (f gapFinder) listCompaniesWithGap(ctx context.Context, scope string, companies []string) ([]string, error) {
	scopes, err := f.collectScopes(ctx, scope)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var found []string
	err = runForScopes(ctx, scopes, func(ctx context.Context, inner string) error {
		var unwrapped []string
		record, err := f.readScope(ctx, inner)
		if err == nil {
			unwrapped, err = f.listUnwrappedCompanies(ctx, inner, record, companies)
		}
		if errors.Is(err, ErrNotFound) { // The scope was deleted.
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		found = append(found, unwrapped...)
		return err
	})
	return found, err
}

// listUnwrappedCompanies returns those of companies that are recipients of scope, and lack a wrap of one of its stored
// data keys. So does a company whose first grant on a namespace is unfinished: its wraps may be to a lost key.
func (f gapFinder) listUnwrappedCompanies(
	ctx context.Context, scope string, record *wire.Namespace, companies []string,
) ([]string, error) {
	listVersions := sync.OnceValues(func() ([]uint64, error) {
		return operation.ListDataKeyVersions(scope, func(query *wire.Query) (*wire.QueryResult, error) {
			return f.readQuery(ctx, scope, query)
		})
	})
	var unwrapped []string
	for _, recipient := range record.Recipients {
		if recipient.Company == f.session.company || !slices.Contains(companies, recipient.Company) {
			continue
		}
		lacksWrap := recipient.IsIncomplete && !isInnerScope(scope)
		if !lacksWrap && record.DataKeyStatus.GetVersion() > 0 {
			versions, err := listVersions()
			if err == nil {
				lacksWrap, err = f.lacksWrap(ctx, scope, recipient.Company, versions)
			}
			if err != nil {
				return nil, err
			}
		}
		if lacksWrap {
			unwrapped = append(unwrapped, recipient.Company)
		}
	}
	return unwrapped, nil
}

// lacksWrap reports whether company has no wrap of one of versions. It assumes that the owner can unwrap that one if
// its issuer gives no answer.
func (f gapFinder) lacksWrap(ctx context.Context, scope, company string, versions []uint64) (bool, error) {
	for batch := range slices.Chunk(versions, digestBatchSize) {
		query := &wire.WrapDigestsQuery{Namespace: scope, Company: company, Versions: batch}
		result, err := f.readQuery(ctx, scope, &wire.Query{Kind: &wire.Query_WrapDigests{WrapDigests: query}})
		if err != nil {
			return false, err
		}
		for index, digest := range result.WrapDigests[:min(len(batch), len(result.WrapDigests))] {
			if len(digest) == 0 && !isWrapUnusable(f.fetchDataKey(ctx, scope, batch[index])) {
				return true, nil
			}
		}
	}
	return false, nil
}

func (f gapFinder) fetchDataKey(ctx context.Context, scope string, version uint64) error {
	return f.runBatch(ctx, func(ctx context.Context) error {
		_, err := f.session.getDataKeys(ctx, []issuerapi.DataKeyName{{Namespace: scope, Version: version}})
		return err
	})
}

// coversGroups reports an ID prefix, other than a whole trust domain, that covers the names of groups. As a block, it
// denies no member of a group, and yet keeps the group's grant from making its company a recipient.
func coversGroups(principal string) bool {
	trustDomain, _ := operation.ParsePrincipal(principal)
	isWholeDomain := principal == "spiffe://"+trustDomain+"/"
	coversAll := operation.CoversPrincipal(principal, pki.BuildGroupID(trustDomain, ""))
	return isPrefixOfGroups(principal) || (coversAll && !isWholeDomain)
}

// findWithholdingBlock returns the block, if any, that leaves grantee its access and withholds the data keys from its
// company. Earlier releases accepted such blocks.
func findWithholdingBlock(record *wire.Namespace, company, grantee string) (withholding string) {
	trustDomain, _ := operation.ParsePrincipal(grantee)
	isCompany := func(recipient *wire.Recipient) bool { return recipient.Company == company }
	isGroup := strings.HasPrefix(grantee, pki.BuildGroupID(trustDomain, ""))
	if !isGroup || slices.ContainsFunc(record.GetRecipients(), isCompany) {
		return ""
	}
	for _, blocked := range record.GetBlockedPrincipals() {
		switch {
		case !operation.CoversPrincipal(blocked, grantee):
		case coversGroups(blocked):
			withholding = blocked
		default:
			return "" // The group is denied.
		}
	}
	return withholding
}

// completeGrants closes the gaps of saved grants. One scope that fails leaves no other incomplete.
func (s *Session) completeGrants(ctx context.Context, grants []ScopedGrant, batchTimeout time.Duration) error {
	var mutex sync.Mutex
	var firstErr error
	grantsByScope, finder := groupByScope(grants), s.newGapFinder(batchTimeout)
	unblockedByNamespace := map[string][]string{}
	_ = runForScopes(ctx, slices.Collect(maps.Keys(grantsByScope)), func(ctx context.Context, scope string) error {
		record, err := finder.readScope(ctx, scope)
		if err == nil {
			err = finder.completeScope(ctx, scope, record, grantsByScope[scope])
		}
		mutex.Lock()
		defer mutex.Unlock()
		if name, _ := operation.ParseScope(scope); isInnerScope(scope) {
			for _, company := range s.listOtherCompanies(grantsByScope[scope]) {
				if slices.Contains(record.GetUnblockedCompanies(), company) {
					unblockedByNamespace[name.Namespace] = append(unblockedByNamespace[name.Namespace], company)
				}
			}
		}
		firstErr = cmp.Or(firstErr, err)
		return nil // An error would cancel the other scopes.
	})
	// Only a pass over its whole namespace completes an unblock.
	return cmp.Or(firstErr, s.completeRecipients(ctx, unblockedByNamespace, batchTimeout))
}

// completeScope is completeGrants for grants that are all on scope.
func (f gapFinder) completeScope(
	ctx context.Context, scope string, record *wire.Namespace, grants []ScopedGrant,
) error {
	s := f.session
	var errs []error
	for _, grant := range grants {
		company, _ := s.client.trust.findPrincipalCompany(grant.Grantee)
		if blocked := findWithholdingBlock(record, company, grant.Grantee); blocked != "" {
			errs = append(errs, fmt.Errorf("%s: %w: the block of %s withholds the data keys from %s; unblock it, and block "+
				"single groups or the prefix heptad/operator/", scope, ErrInvalid, blocked, grant.Grantee))
		}
	}
	if isInnerScope(scope) {
		copies := &reencryption{session: s, scope: scope, batchTimeout: f.batchTimeout, retries: f.retries}
		errs = append(errs, copies.saveValues(ctx))
	}
	if companies := s.listOtherCompanies(grants); len(companies) > 0 {
		errs = append(errs, s.completeRecipients(ctx, map[string][]string{scope: companies}, f.batchTimeout))
	}
	return errors.Join(errs...)
}
