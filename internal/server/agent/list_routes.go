package agent

import (
	"errors"
	"iter"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/client"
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
	body, err := c.buildNameList(prefix, options, limit)
	if errors.Is(err, errReservationTooSmall) { // A list's size is unknown until its end, so it takes the whole budget.
		if err = c.reserveBytes(maxWorkloadBytes); err == nil {
			c.restartTimeout()
			body, err = c.buildNameList(prefix, options, limit)
		}
	}
	if err != nil {
		return err
	}
	return c.sendEnvelope(http.StatusOK, body)
}

func (c *call) buildNameList(prefix string, options client.ListOptions, limit int64) ([]byte, error) {
	names := c.session.List(c.request.Context(), prefix, options)
	if c.path == "" && !strings.Contains(c.mount.target, "/") {
		names = c.iterateCompany(options)
	}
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

// iterateCompany yields the company's namespaces as prefixes, or the keys of the readable ones.
func (c *call) iterateCompany(options client.ListOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var prefixes []string
		for namespace, err := range c.session.ListNamespaces(c.ctx, c.mount.target) {
			if err != nil {
				yield("", err)
				return
			}
			prefixes = append(prefixes, namespace+"/")
		}
		slices.Sort(prefixes) // The slash changes the order: "a" < "a-b", but "a-b/" < "a/".
		for _, prefix := range prefixes {
			namespaceOptions := options
			if prefix > options.After {
				namespaceOptions.After = prefix // It skips no name, and lets the first page wait for the request quota.
			} else if !options.IsRecursive || !strings.HasPrefix(options.After, prefix) {
				continue
			}
			if !options.IsRecursive {
				if !yield(prefix, nil) {
					return
				}
				continue
			}
			isFirst := true
			for name, err := range c.session.List(c.request.Context(), prefix, namespaceOptions) {
				if isFirst && errors.Is(err, client.ErrDenied) { // The identity may only write there.
					break
				}
				if isFirst = false; !yield(name, err) || err != nil {
					return
				}
			}
		}
	}
}
