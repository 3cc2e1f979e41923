package agent

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

// feedReader runs the reads of one poll of a changeFeed. Those that the request quota refuses wait in turn.
type feedReader struct {
	retries connpool.RetryGate
	// timeout bounds each attempt and each read's retries, because a whole poll can take longer under a low quota.
	timeout time.Duration
}

func (r feedReader) runRead(ctx context.Context, read func(context.Context) error) error {
	return r.retries.RunRequest(ctx, r.timeout, hostapi.ErrRateLimited, func() error {
		ctx, cancel := context.WithTimeout(ctx, r.timeout)
		defer cancel()
		return read(ctx)
	})
}

// listTargets returns the prefixes and keys of company that session may be able to read, each before those inside it.
func (r feedReader) listTargets(
	ctx context.Context, session *client.Session, company string,
) (targetsByNamespace map[string][]string, err error) {
	namespaces, err := r.collectNamespaces(ctx, session, company)
	if err != nil {
		return nil, err
	}
	var grants []client.ScopedGrant
	err = r.runRead(ctx, func(ctx context.Context) (err error) {
		grants, err = session.ListGrants(ctx, client.GrantFilter{Scope: company + "/"})
		return err
	})
	if err != nil {
		return nil, err
	}
	// A grant on a namespace may have replaced one inside it between the two lists. But it may also be blocked, or
	// name another identity, which only a list of namespaces shows.
	if slices.ContainsFunc(grants, func(grant client.ScopedGrant) bool {
		return strings.Count(grant.Scope, "/") == 1 && !strings.HasSuffix(grant.Scope, "/") && !namespaces[grant.Scope]
	}) {
		later, err := r.collectNamespaces(ctx, session, company)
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

func (r feedReader) collectNamespaces(
	ctx context.Context, session *client.Session, company string,
) (map[string]bool, error) {
	isListed := map[string]bool{}
	err := r.runRead(ctx, func(ctx context.Context) error {
		clear(isListed)
		for namespace, err := range session.ListNamespaces(ctx, company) {
			if err != nil {
				return err
			}
			isListed[namespace] = true
		}
		return nil
	})
	return isListed, err
}
