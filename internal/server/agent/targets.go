package agent

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

// listTargets returns the prefixes and keys of company that session may be able to read, each before those inside it.
func listTargets(
	ctx context.Context, session *client.Session, company string,
) (targetsByNamespace map[string][]string, err error) {
	namespaces, err := collectNamespaces(ctx, session, company)
	if err != nil {
		return nil, err
	}
	grants, err := session.ListGrants(ctx, client.GrantFilter{Scope: company + "/"})
	if err != nil {
		return nil, err
	}
	// A grant on a namespace may have replaced one inside it between the two lists. But it may also be blocked, or
	// name another identity, which only a list of namespaces shows.
	if slices.ContainsFunc(grants, func(grant client.ScopedGrant) bool {
		return strings.Count(grant.Scope, "/") == 1 && !strings.HasSuffix(grant.Scope, "/") && !namespaces[grant.Scope]
	}) {
		later, err := connpool.RetryRequest(ctx, client.ErrRateLimited, func() (map[string]bool, error) {
			return collectNamespaces(ctx, session, company)
		})
		if err != nil {
			return nil, err
		}
		maps.Copy(namespaces, later)
	}
	targetsByNamespace = map[string][]string{}
	for namespace := range namespaces {
		targetsByNamespace[namespace] = []string{namespace + "/"}
	}
	for _, grant := range grants {
		segments := strings.SplitN(grant.Scope, "/", 3)
		if isInsideNamespace := len(segments) == 3; isInsideNamespace && grant.Permission&client.PermissionRead != 0 {
			namespace := company + "/" + segments[1]
			targetsByNamespace[namespace] = append(targetsByNamespace[namespace], grant.Scope)
		}
	}
	return targetsByNamespace, nil
}

func collectNamespaces(ctx context.Context, session *client.Session, company string) (map[string]bool, error) {
	isListed := map[string]bool{}
	for namespace, err := range session.ListNamespaces(ctx, company) {
		if err != nil {
			return nil, err
		}
		isListed[namespace] = true
	}
	return isListed, nil
}
