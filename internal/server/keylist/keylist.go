// Package keylist lists the names that a session may see, also above the scopes of its grants. There, it shows the
// paths that lead to them. "Readable" and "read" refer to names here, so they include the permission list.
package keylist

import (
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// namePermissions is the set of which one shows names.
const namePermissions = client.PermissionRead | client.PermissionList

// Lister lists names for one session.
type Lister struct {
	Session *client.Session
	// Timeout bounds each read of grants, permissions or metadata, with its wait for the request quota.
	Timeout time.Duration
}

func runRead[Result any](
	ctx context.Context, timeout time.Duration, read func(context.Context) (Result, error),
) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return connpool.RetryRequest(ctx, client.ErrRateLimited, func() (Result, error) { return read(ctx) })
}

// List is client.Session.List for a prefix that ends with a slash, which may be a company's or lie above the session's
// grants. It yields client.ErrDenied only if a prefix inside a company has nothing readable. Unless it yields an error,
// it covers every key that is readable throughout, whatever happens to the grants.
func (l Lister) List(ctx context.Context, prefix string, options client.ListOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if operation.IsCompanyScope(prefix) {
			l.iterateCompany(ctx, prefix, options)(yield)
			return
		}
		isFirst := true
		for name, err := range l.Session.List(ctx, prefix, options) {
			if isFirst && errors.Is(err, client.ErrDenied) {
				l.iterateInnerGrants(ctx, prefix, options, err)(yield)
				return
			}
			if isFirst = false; !yield(name, err) {
				return
			}
		}
	}
}

// iterateCompany yields the namespaces in which the session has access as prefixes, or the keys that it may read.
func (l Lister) iterateCompany(
	ctx context.Context, prefix string, options client.ListOptions,
) iter.Seq2[string, error] {
	namespaces, list, err := l.listCompanyTargets(ctx, strings.TrimSuffix(prefix, "/"))
	if err != nil {
		return iterateError(err)
	}
	knownPrefixes := map[string]bool{}
	for namespace := range namespaces {
		knownPrefixes[namespace+"/"], list.targets[namespace+"/"] = true, true
	}
	if options.IsRecursive {
		return l.iterateTargets(ctx, slices.Sorted(maps.Keys(list.targets)), options)
	}
	return l.iterateChildren(ctx, list.splitByChild(prefix), knownPrefixes, options)
}

// iterateInnerGrants yields the names that the grants inside prefix show, or denial if there is no such grant.
func (l Lister) iterateInnerGrants(
	ctx context.Context, prefix string, options client.ListOptions, denial error,
) iter.Seq2[string, error] {
	list, err := l.listGrantedTargets(ctx, prefix)
	if err != nil {
		return iterateError(err)
	}
	readable, err := l.findReadableTargets(ctx, prefix, list, 1)
	switch {
	case err != nil:
		return iterateError(err)
	case len(readable) == 0:
		return iterateError(denial)
	case readable[0] == prefix: // It was granted meanwhile.
		return l.Session.List(ctx, prefix, options)
	}
	list.targets[readable[0]] = true // The grants may have changed since list.
	if options.IsRecursive {
		return l.iterateTargets(ctx, slices.Sorted(maps.Keys(list.targets)), options)
	}
	return l.iterateChildren(ctx, list.splitByChild(prefix), nil, options)
}

func iterateError(err error) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { yield("", err) }
}

// iterateChildren yields the keys of listsByChild that follow options.After: the prefixes that are in knownPrefixes or
// have something readable, and the readable keys that exist.
func (l Lister) iterateChildren(
	ctx context.Context, listsByChild map[string]targetList, knownPrefixes map[string]bool, options client.ListOptions,
) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, child := range slices.Sorted(maps.Keys(listsByChild)) {
			if child <= options.After {
				continue
			}
			isShown, err := knownPrefixes[child], error(nil)
			if !isShown {
				isShown, err = l.isChildShown(ctx, child, listsByChild[child], options)
			}
			if err != nil {
				yield("", err)
				return
			}
			if isShown && !yield(child, nil) {
				return
			}
		}
	}
}

func (l Lister) isChildShown(
	ctx context.Context, child string, list targetList, options client.ListOptions,
) (bool, error) {
	if strings.HasSuffix(child, "/") {
		readable, err := l.findReadableTargets(ctx, child, list, 1)
		return len(readable) > 0, err
	}
	for _, err := range l.iterateTargets(ctx, []string{child}, options) {
		return err == nil, err
	}
	return false, nil
}

// iterateTargets yields the readable keys of targets, which are sorted.
func (l Lister) iterateTargets(
	ctx context.Context, targets []string, options client.ListOptions,
) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		denialCounts := map[string]int{}
		for listedTarget := ""; len(targets) > 0; {
			target := targets[0]
			targets = targets[1:]
			if IsCovered(target, listedTarget) {
				continue
			}
			previousTarget, isFirst := listedTarget, true
			listedTarget = target
			for name, err := range l.iterateTarget(ctx, target, options) {
				if isFirst && errors.Is(err, client.ErrDenied) { // A grant inside it may still allow reads.
					listedTarget = previousTarget
					denialCounts[target]++
					if targets, err = l.replaceDeniedTarget(ctx, target, denialCounts[target], targets); err != nil {
						yield("", err)
						return
					}
					break
				}
				if errors.Is(err, client.ErrNotFound) { // The key is absent, or the namespace was deleted meanwhile.
					break
				}
				if isFirst = false; !yield(name, err) || err != nil {
					return
				}
			}
		}
	}
}

// replaceDeniedTarget replaces the elements of laterTargets inside deniedTarget with those that are readable now.
func (l Lister) replaceDeniedTarget(
	ctx context.Context, deniedTarget string, denialCount int, laterTargets []string,
) ([]string, error) {
	if denialCount >= maxAccessCheckCount {
		return nil, newAccessChangedError(deniedTarget)
	}
	readable, err := l.findReadableTargets(ctx, deniedTarget, targetList{}, math.MaxInt)
	for len(laterTargets) > 0 && IsCovered(laterTargets[0], deniedTarget) {
		laterTargets = laterTargets[1:]
	}
	return slices.Insert(laterTargets, 0, readable...), err
}

// iterateTarget yields the keys of a prefix, or one key, that follow options.After.
func (l Lister) iterateTarget(ctx context.Context, target string, options client.ListOptions) iter.Seq2[string, error] {
	isPrefix := strings.HasSuffix(target, "/")
	if isPrefix && (target > options.After || strings.HasPrefix(options.After, target)) {
		options.After = max(options.After, target) // It skips no name, and lets the first page wait for the request quota.
		return l.Session.List(ctx, target, options)
	}
	return func(yield func(string, error) bool) {
		if target <= options.After {
			return
		}
		metadata, err := runRead(ctx, l.Timeout, func(ctx context.Context) (client.KeyMetadata, error) {
			return l.Session.GetMetadata(ctx, target)
		})
		count := len(metadata.Versions)
		hasValue := count > 0 && !metadata.Versions[count-1].IsDeleted && !metadata.Versions[count-1].IsDestroyed
		if err != nil || hasValue || options.IncludesDeleted {
			yield(target, err)
		}
	}
}

// IsCovered reports whether inner, a prefix or key, is outer or inside it.
func IsCovered(inner, outer string) bool {
	return inner == outer || (strings.HasSuffix(outer, "/") && strings.HasPrefix(inner, outer))
}

// IterateCoveringTargets yields each prefix of target that ends with a slash, and target itself.
func IterateCoveringTargets(target string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range len(target) {
			if isEnd := target[index] == '/' || index == len(target)-1; isEnd && !yield(target[:index+1]) {
				return
			}
		}
	}
}
