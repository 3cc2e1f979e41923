package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/wire"
)

// GrantFilter selects the grants of ListGrants.
type GrantFilter struct {
	// Scope, if not empty, selects the grants on that scope and on those inside it. "org1/" selects a whole company.
	Scope string
	// Grantee, if not empty, selects the grants to that grantee or to an ID prefix that covers it. The cluster does not
	// know an identity's groups, so ask for each of them separately.
	Grantee string
}

// ListGrants returns the selected grants that the session may see, sorted by scope and grantee. Operators and auditors
// see all grants by and to their company, a namespace's administrators those of a Scope in it, and anyone their own.
func (s *Session) ListGrants(ctx context.Context, filter GrantFilter) ([]ScopedGrant, error) {
	scopes := []string{filter.Scope}
	if filter.Scope == "" {
		scopes = nil
		for _, member := range s.client.trust.getMembers().Members { // A removed company's grants stay in effect.
			scopes = append(scopes, member.Name)
		}
	}
	if filter.Grantee != "" {
		if _, err := s.client.trust.findPrincipalCompany(filter.Grantee); err != nil {
			return nil, err
		}
	}
	lists := make([][]ScopedGrant, len(scopes))
	reads, ctx := errgroup.WithContext(ctx)
	for index, scope := range scopes {
		reads.Go(func() (err error) {
			lists[index], err = s.listScopeGrants(ctx, scope, filter.Grantee)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return sortByScope(slices.Concat(lists...)), nil
}

func (s *Session) listScopeGrants(ctx context.Context, scope, grantee string) (grants []ScopedGrant, err error) {
	for after := ""; ; {
		page, err := retryLaterPage(ctx, after, 0, func() (GrantPage, error) {
			return s.readGrantPage(ctx, scope, grantee, after)
		})
		if err != nil {
			return nil, err
		}
		grants = append(grants, page.Grants...)
		if after = page.NextAfter; after == "" {
			return grants, nil
		}
	}
}

// GrantPage is part of a list of grants, as of one sequence number.
type GrantPage struct {
	Grants []ScopedGrant
	// NextAfter is the last scope that the page covers, or empty on the last page.
	NextAfter string
	// LastChange is a block since which the scope of each of Grants has not changed.
	LastChange uint64
}

// ListGrantPage returns one page of ListGrants for scope, with the grants on the scopes that follow after.
func (s *Session) ListGrantPage(ctx context.Context, scope, after string) (GrantPage, error) {
	return s.readGrantPage(ctx, scope, "", after)
}

func (s *Session) readGrantPage(ctx context.Context, scope, grantee, after string) (GrantPage, error) {
	scope, err := NormalizeScope(scope)
	if err != nil {
		return GrantPage{}, err
	}
	query := &wire.GrantListQuery{Scope: scope, Principal: grantee, After: after}
	answer, err := s.read(ctx, scope, &wire.Query{Kind: &wire.Query_GrantList{GrantList: query}})
	if err != nil {
		return GrantPage{}, err
	}
	page := GrantPage{NextAfter: answer.Result.List.GetNextAfter(), LastChange: answer.LastChange}
	for _, entry := range answer.Result.ScopeGrants {
		incomplete := slices.Concat(entry.IncompleteRecipients, entry.UnblockedRecipients)
		for _, grant := range entry.Grants {
			listed := ScopedGrant{Scope: entry.Scope, Grant: decodeGrant(grant)}
			if len(incomplete) > 0 {
				company, _ := s.client.trust.findPrincipalCompany(grant.Principal) // Execution validated it.
				listed.IsIncomplete = slices.Contains(incomplete, company)
			}
			page.Grants = append(page.Grants, listed)
		}
	}
	return page, nil
}
