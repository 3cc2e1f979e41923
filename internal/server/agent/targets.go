package agent

import (
	"context"
	"strings"

	"github.com/rivenmoor/heptad/client"
)

// listTargets returns the prefixes and keys of company that session may be able to read, each before those inside it.
func listTargets(
	ctx context.Context, session *client.Session, company string,
) (targetsByNamespace map[string][]string, err error) {
	targetsByNamespace = map[string][]string{}
	for namespace, err := range session.ListNamespaces(ctx, company) {
		if err != nil {
			return nil, err
		}
		targetsByNamespace[namespace] = []string{namespace + "/"}
	}
	grants, err := session.ListGrants(ctx, client.GrantFilter{Scope: company + "/"})
	for _, grant := range grants {
		segments := strings.SplitN(grant.Scope, "/", 3)
		if isInsideNamespace := len(segments) == 3; isInsideNamespace && grant.Permission&client.PermissionRead != 0 {
			namespace := company + "/" + segments[1]
			targetsByNamespace[namespace] = append(targetsByNamespace[namespace], grant.Scope)
		}
	}
	return targetsByNamespace, err
}
