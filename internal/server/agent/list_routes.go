package agent

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

// maxListBytes bounds one response, which is built whole so that a failure cannot truncate it.
const maxListBytes = 128 << 20

var errReservationTooSmall = errors.New("the response exceeds the reserved bytes")

func listKeys(c *call) error { return c.sendNames(false) }

func scanKeys(c *call) error { return c.sendNames(true) }

func (c *call) sendNames(isRecursive bool) error {
	after, limit := convertToText(c.parameters.takeRawValue("after")), getOrZero(c.parameters.takeInteger("limit"))
	excludesDeleted := getOrZero(c.parameters.takeBoolean("exclude_deleted"))
	if c.parameters.err != nil {
		return c.parameters.err
	}
	// By default, Vault lists a key for as long as it has metadata.
	options := client.ListOptions{IsRecursive: isRecursive, IncludesDeleted: !excludesDeleted, PageTimeout: c.agent.config.Timeout}
	if limit > 0 {
		options.Limit = int(min(limit, client.MaxPageNames))
	}
	prefix := c.key
	if !strings.HasSuffix(prefix, "/") {
		prefix += "/"
	}
	if after != "" {
		options.After = prefix + after
	}
	iterateNames := func() iter.Seq2[string, error] {
		if c.path == "" && !strings.Contains(c.mount.target, "/") {
			return c.iterateCompany(options)
		}
		return c.session.List(c.request.Context(), prefix, options)
	}
	body, err := c.buildNameList(iterateNames(), prefix, limit)
	if errors.Is(err, errReservationTooSmall) { // A list's size is unknown until its end, so it takes the whole budget.
		if err = c.reserveBytes(maxWorkloadBytes); err == nil {
			c.restartTimeout()
			body, err = c.buildNameList(iterateNames(), prefix, limit)
		}
	}
	if err != nil {
		return err
	}
	return c.sendEnvelope(http.StatusOK, body)
}

func (c *call) buildNameList(names iter.Seq2[string, error], prefix string, limit int64) ([]byte, error) {
	body, nameCount := append(startEnvelope(0, 0), `{"keys":[`...), int64(0)
	for name, err := range names {
		if err != nil {
			return nil, convertNotFound(err)
		}
		if len(body) > maxListBytes {
			return nil, newBadRequestError("the list exceeds the limit of %d bytes; read it in pages with the parameters after and limit", maxListBytes)
		}
		if int64(len(body)) > c.reservedBytes && !c.tryReserveBytes(cap(body)) {
			return nil, errReservationTooSmall
		}
		if len(body) > maxWorkloadBytes {
			if err := c.continueLargeList(); err != nil {
				return nil, err
			}
		}
		body, _ = jsontext.AppendQuote(body, name[len(prefix):]) // Names are valid UTF-8.
		body = append(body, ',')
		if nameCount++; nameCount == limit {
			break
		}
	}
	if nameCount == 0 {
		return nil, errNotFound
	}
	return append(body[:len(body)-1], "]}"...), nil
}

// iterateCompany yields the namespaces in which the session has access as prefixes, or the keys that it may read.
func (c *call) iterateCompany(options client.ListOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		targetsByNamespace, err := listTargets(c.ctx, c.session, c.mount.target)
		if err != nil {
			yield("", err)
			return
		}
		if !options.IsRecursive {
			c.iterateNamespaces(targetsByNamespace, options.After)(yield)
			return
		}
		// The slash changes the order: "a" < "a-b", but "a-b/" < "a/".
		targets := slices.Concat(slices.Collect(maps.Values(targetsByNamespace))...)
		slices.Sort(targets)
		targets = slices.Compact(targets)
		for listedTarget := ""; len(targets) > 0; {
			target := targets[0]
			targets = targets[1:]
			if isCovered(target, listedTarget) {
				continue
			}
			previousTarget, isFirst := listedTarget, true
			listedTarget = target
			for name, err := range c.iterateTarget(target, options) {
				if isFirst && errors.Is(err, client.ErrDenied) { // A grant inside it may still allow reads.
					listedTarget = previousTarget
					if targets, err = c.addInnerTargets(targets, target); err != nil {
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

// addInnerTargets adds to the sorted targets the scopes inside deniedTarget that the session may read now, because a
// narrower grant may have replaced the one on deniedTarget. It returns ErrDenied if the certificate is refused.
func (c *call) addInnerTargets(targets []string, deniedTarget string) ([]string, error) {
	c.restartTimeout()
	var grants []client.ScopedGrant
	err := connpool.NewRetryGate().RunRequest(c.ctx, 0, client.ErrRateLimited, func() (err error) {
		grants, err = c.session.ListGrants(c.ctx, client.GrantFilter{Scope: deniedTarget})
		return err
	})
	for _, grant := range grants {
		isInner := grant.Scope != deniedTarget && isCovered(grant.Scope, deniedTarget)
		index, isPresent := slices.BinarySearch(targets, grant.Scope)
		if isInner && !isPresent && grant.Permission&client.PermissionRead != 0 {
			targets = slices.Insert(targets, index, grant.Scope)
		}
	}
	return targets, err
}

// iterateNamespaces yields the prefixes of the usable namespaces that follow after.
func (c *call) iterateNamespaces(targetsByNamespace map[string][]string, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		comparePrefixes := func(first, second string) int { return cmp.Compare(first+"/", second+"/") }
		for _, namespace := range slices.SortedFunc(maps.Keys(targetsByNamespace), comparePrefixes) {
			prefix := namespace + "/"
			if prefix <= after {
				continue
			}
			isUsable, err := c.isNamespaceUsable(prefix, targetsByNamespace[namespace])
			if (isUsable || err != nil) && (!yield(prefix, err) || err != nil) {
				return
			}
		}
	}
}

// isNamespaceUsable reports whether targets has the namespace's prefix, or the session may read a scope inside it.
// A list of grants costs 64 requests, so it lists them again only after all known targets were denied.
func (c *call) isNamespaceUsable(prefix string, targets []string) (bool, error) {
	if slices.Contains(targets, prefix) {
		return true, nil
	}
	for isDenied := map[string]bool{}; len(targets) > 0; {
		for _, target := range targets {
			if isDenied[target] { // It has several grants.
				continue
			}
			c.restartTimeout()
			permissions, err := connpool.RetryRequest(c.ctx, client.ErrRateLimited, func() (client.Permission, error) {
				return c.session.GetPermissions(c.ctx, target)
			})
			if err != nil || permissions&client.PermissionRead != 0 {
				return err == nil, err
			}
			isDenied[target] = true
		}
		current, err := c.addInnerTargets(nil, prefix)
		if err != nil {
			return false, err
		}
		targets = slices.DeleteFunc(current, func(target string) bool { return isDenied[target] })
	}
	return false, nil
}

// iterateTarget yields the keys of a prefix, or one key, that follow options.After.
func (c *call) iterateTarget(target string, options client.ListOptions) iter.Seq2[string, error] {
	isPrefix := strings.HasSuffix(target, "/")
	if isPrefix && (target > options.After || strings.HasPrefix(options.After, target)) {
		options.After = max(options.After, target) // It skips no name, and lets the first page wait for the request quota.
		return c.session.List(c.request.Context(), target, options)
	}
	return func(yield func(string, error) bool) {
		if target <= options.After {
			return
		}
		c.restartTimeout()
		metadata, err := connpool.RetryRequest(c.ctx, client.ErrRateLimited, func() (client.KeyMetadata, error) {
			return c.session.GetMetadata(c.ctx, target)
		})
		count := len(metadata.Versions)
		hasValue := count > 0 && !metadata.Versions[count-1].IsDeleted && !metadata.Versions[count-1].IsDestroyed
		if err != nil || hasValue || options.IncludesDeleted {
			yield(target, err)
		}
	}
}
