package keylist

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// maxAccessCheckCount bounds how often one request checks a target whose access keeps changing.
const maxAccessCheckCount = 8

// ErrAccessChanged reports grants that have changed during each of several checks.
var ErrAccessChanged = errors.New("repeat the request")

func newAccessChangedError(target string) error {
	return fmt.Errorf("the access to %s has changed during each of %d checks; %w",
		target, maxAccessCheckCount, ErrAccessChanged)
}

// targetList is the result of listGrantedTargets.
type targetList struct {
	// targets maps a prefix or key to true if it contains the end of a page, and to false if it only has a listed grant.
	targets map[string]bool
	// ownTargets has those with a grant that covers the session's ID. Another target's grants name groups, if it has any.
	ownTargets map[string]bool
	// lastChange is a block since which no listed grant has changed.
	lastChange uint64
}

// splitByChild returns the parts of l by the prefixes and keys that are directly under outer.
func (l targetList) splitByChild(outer string) map[string]targetList {
	lists := map[string]targetList{}
	for target, containsPageEnd := range l.targets {
		prefix := outer + strings.SplitAfterN(target[len(outer):], "/", 2)[0]
		if lists[prefix].targets == nil {
			lists[prefix] = targetList{targets: map[string]bool{}, ownTargets: l.ownTargets, lastChange: l.lastChange}
		}
		lists[prefix].targets[target] = containsPageEnd
	}
	return lists
}

// listCompanyTargets returns the namespaces in which the session has access, and the targets of the company's grants.
func (l Lister) listCompanyTargets(
	ctx context.Context, company string,
) (namespaces map[string]bool, list targetList, err error) {
	pages, err := l.listNamespacePages(ctx, company)
	if err != nil {
		return nil, list, err
	}
	if list, err = l.listGrantedTargets(ctx, company+"/"); err != nil {
		return nil, list, err
	}
	namespaces = map[string]bool{}
	for _, page := range pages {
		for _, namespace := range page.Names {
			namespaces[namespace] = true
		}
	}
	// A grant on another namespace is new, blocked or another identity's. One list can rule out the first for all.
	isOtherNamespace := func(target string, _ bool) bool {
		namespace, isPrefix := strings.CutSuffix(target, "/")
		return isPrefix && strings.Count(namespace, "/") == 1 && !namespaces[namespace]
	}
	remaining := maps.Clone(list.targets)
	if maps.DeleteFunc(remaining, isOtherNamespace); len(remaining) < len(list.targets) {
		laterPages, err := l.listNamespacePages(ctx, company)
		if err != nil {
			return nil, list, err
		}
		if reflect.DeepEqual(laterPages, pages) {
			list.targets = remaining
		}
	}
	return namespaces, list, nil
}

func (l Lister) listNamespacePages(ctx context.Context, company string) (pages []client.Page, _ error) {
	for after := ""; ; {
		page, err := runRead(ctx, l.Timeout, func(ctx context.Context) (client.Page, error) {
			return l.Session.ListNamespacePage(ctx, company, after)
		})
		if pages, after = append(pages, page), page.NextAfter; err != nil || after == "" {
			return pages, err
		}
	}
}

// listGrantedTargets returns the prefixes and keys inside outer that the session may be able to read. A key's grant can
// move to an earlier page meanwhile, but only to a scope that contains the end of a page, so it includes those.
func (l Lister) listGrantedTargets(ctx context.Context, outer string) (targetList, error) {
	list := targetList{targets: map[string]bool{}, ownTargets: map[string]bool{}}
	id := l.Session.GetID()
	trustDomain, _, _ := strings.Cut(strings.TrimPrefix(id, "spiffe://"), "/")
	groupPrefix := pki.BuildGroupID(trustDomain, "") // A renewal of the certificate can change the session's groups.
	addScope := func(scope string, containsPageEnd bool) {
		target := operation.ConvertToKeyOrPrefix(scope)
		if target != outer && IsCovered(target, outer) {
			list.targets[target] = list.targets[target] || containsPageEnd
		}
	}
	for after := ""; ; {
		page, err := runRead(ctx, l.Timeout, func(ctx context.Context) (client.GrantPage, error) {
			return l.Session.ListGrantPage(ctx, findEnclosingScope(outer), after)
		})
		if err != nil {
			return targetList{}, err
		}
		for _, grant := range page.Grants {
			switch {
			case grant.Permission&namePermissions == 0:
			case operation.CoversPrincipal(grant.Grantee, id):
				addScope(grant.Scope, false)
				list.ownTargets[operation.ConvertToKeyOrPrefix(grant.Scope)] = true
			case strings.HasPrefix(grant.Grantee, groupPrefix):
				addScope(grant.Scope, false)
			}
		}
		list.lastChange = max(list.lastChange, page.LastChange)
		if after = page.NextAfter; after == "" {
			return list, nil
		}
		for _, scope := range listScopesAround(after) {
			addScope(scope, true)
		}
	}
}

// findEnclosingScope returns target, or the longest prefix of it that is within the limits of a scope.
func findEnclosingScope(target string) (scope string) {
	for candidate := range IterateCoveringTargets(target) {
		if _, err := client.NormalizeScope(candidate); err == nil {
			scope = candidate
		}
	}
	return scope
}

// listScopesAround returns each possible scope that sorts at or before pageEnd, and has keys that sort after it.
func listScopesAround(pageEnd string) (scopes []string) {
	company, path, _ := strings.Cut(pageEnd, "/")
	namespace, _, _ := strings.Cut(path, "/")
	for length := 1; length <= len(namespace); length++ { // "org1/a" < "org1/a-b" < "org1/a/key".
		scope := company + "/" + namespace[:length]
		if _, err := operation.ParseNamespace(scope); err == nil && (length == len(namespace) || namespace[length] < '/') {
			scopes = append(scopes, scope)
		}
	}
	for target := range IterateCoveringTargets(pageEnd) {
		if strings.HasSuffix(target, "/") {
			scopes = append(scopes, target)
		}
	}
	return scopes
}

// findReadableTargets returns up to maxCount sorted prefixes and keys that the session may read, which are outer or
// inside it. If there are fewer, they contain every key of outer that is readable throughout the call. list is empty,
// or an earlier result of listGrantedTargets.
//
// A denial alone proves nothing, because a grant can be replaced and restored. So it lists the grants again until each
// denial is known to have held during the last list. It returns ErrDenied if the certificate is refused.
func (l Lister) findReadableTargets(
	ctx context.Context, outer string, list targetList, maxCount int,
) ([]string, error) {
	check := accessCheck{outer: outer, list: list, maxCount: maxCount}
	for range maxAccessCheckCount {
		readable, isComplete, err := l.checkTargets(ctx, &check)
		if err != nil || isComplete {
			return readable, err
		}
		next, err := l.listGrantedTargets(ctx, outer)
		if err != nil {
			return nil, err
		}
		check.list, check.isListUnchanged = next, next.lastChange <= check.list.lastChange
	}
	return nil, newAccessChangedError(outer)
}

// accessCheck is the state of findReadableTargets between its calls of checkTargets.
type accessCheck struct {
	outer    string
	maxCount int
	list     targetList
	// denials were read before list. If isListUnchanged, the grants of list were in effect at each of them.
	denials         map[string]client.PermissionState
	isListUnchanged bool
}

// checkTargets reads the permissions on check.outer and the targets of check.list, and replaces check.denials.
func (l Lister) checkTargets(ctx context.Context, check *accessCheck) (readable []string, isComplete bool, _ error) {
	list, earlierDenials := check.list, check.denials
	check.denials, isComplete = map[string]client.PermissionState{}, true
	for _, target := range slices.Compact(append([]string{check.outer}, slices.Sorted(maps.Keys(list.targets))...)) {
		if len(readable) > 0 && IsCovered(target, readable[len(readable)-1]) {
			continue
		}
		earlier, wasDenied := earlierDenials[target]
		// A denial despite the session's own grant is a block, which applies to the whole namespace.
		mayBeBlocked := wasDenied && list.ownTargets[target]
		if mayBeBlocked && check.isListUnchanged {
			return readable, true, nil
		}
		// Its grants were in effect at the denial, so they are blocked or name other groups.
		if wasDenied && check.isListUnchanged && target != check.outer && !list.targets[target] {
			check.denials[target] = earlier
			continue
		}
		state, err := runRead(ctx, l.Timeout, func(ctx context.Context) (client.PermissionState, error) {
			return l.Session.GetPermissionState(ctx, target)
		})
		if err != nil {
			return nil, false, err
		}
		if state.Permissions&namePermissions == 0 {
			check.denials[target], isComplete = state, isComplete && wasDenied && state == earlier
			if mayBeBlocked { // Reads of the other targets would only lengthen the interval that must be free of changes.
				return readable, state == earlier, nil
			}
		} else if readable = append(readable, target); len(readable) == check.maxCount {
			return readable, true, nil
		}
	}
	return readable, isComplete, nil
}
