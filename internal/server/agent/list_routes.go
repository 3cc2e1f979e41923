package agent

import (
	"errors"
	"iter"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/keylist"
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
	if c.mount.engine == engineKV1 { // It has no metadata.
		options.IncludesDeleted = false
	}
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
		return keylist.Lister{Session: c.session, Timeout: c.agent.config.Timeout}.List(c.request.Context(), prefix, options)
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
