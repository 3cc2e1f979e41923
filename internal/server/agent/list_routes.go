package agent

import (
	"errors"
	"iter"
	"maps"
	"math"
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
// Unless it yields an error, it covers every key that is readable throughout, whatever happens to the grants.
func (c *call) iterateCompany(options client.ListOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		namespaces, list, err := c.listCompanyTargets()
		switch {
		case err != nil:
			yield("", err)
		case options.IsRecursive:
			for namespace := range namespaces {
				list.targets[namespace+"/"] = true
			}
			// The slash changes the order: "a" < "a-b", but "a-b/" < "a/".
			c.iterateTargets(slices.Sorted(maps.Keys(list.targets)), options)(yield)
		default:
			c.iterateNamespaces(namespaces, list, options.After)(yield)
		}
	}
}

// iterateTargets yields the readable keys of targets, which are sorted.
func (c *call) iterateTargets(targets []string, options client.ListOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		denialCounts := map[string]int{}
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
					denialCounts[target]++
					if targets, err = c.replaceDeniedTarget(target, denialCounts[target], targets); err != nil {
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
func (c *call) replaceDeniedTarget(deniedTarget string, denialCount int, laterTargets []string) ([]string, error) {
	if denialCount >= maxAccessCheckCount {
		return nil, newAccessChangedError(deniedTarget)
	}
	readable, err := c.findReadableTargets(deniedTarget, targetList{}, math.MaxInt)
	for len(laterTargets) > 0 && isCovered(laterTargets[0], deniedTarget) {
		laterTargets = laterTargets[1:]
	}
	return slices.Insert(laterTargets, 0, readable...), err
}

// iterateNamespaces yields the prefixes that follow after: those of namespaces, and of each namespace of list in which
// the session may read.
func (c *call) iterateNamespaces(namespaces map[string]bool, list targetList, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		listsByPrefix := list.splitByNamespace()
		for namespace := range namespaces {
			listsByPrefix[namespace+"/"] = targetList{}
		}
		for _, prefix := range slices.Sorted(maps.Keys(listsByPrefix)) {
			if prefix <= after {
				continue
			}
			if !namespaces[strings.TrimSuffix(prefix, "/")] {
				readable, err := c.findReadableTargets(prefix, listsByPrefix[prefix], 1)
				if err != nil {
					yield("", err)
					return
				}
				if len(readable) == 0 {
					continue
				}
			}
			if !yield(prefix, nil) {
				return
			}
		}
	}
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
