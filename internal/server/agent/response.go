package agent

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/keylist"
)

// statusOutcomeUnknown answers a write that may have been applied. It is no 5xx, 412 or 429, which
// Vault's Go client would retry as a new write.
const statusOutcomeUnknown = http.StatusFailedDependency

// envelopeBytes is enough for an envelope and one version's metadata.
const envelopeBytes = 512

var (
	// errNotFound has an empty error list, by which clients tell a missing key from a missing route.
	errNotFound = newStatusError(http.StatusNotFound, "")
	// Vault Agent logs in again when it sees both phrases.
	errInvalidToken = newStatusError(http.StatusForbidden, "permission denied: invalid token")
	errShuttingDown = newStatusError(http.StatusServiceUnavailable, "nothing was changed: the agent is shutting down")
	errCASMismatch  = newBadRequestError("check-and-set parameter did not match the current version")
	errCASRequired  = newBadRequestError("check-and-set parameter required for this call")
)

// statusError is an error response.
type statusError struct {
	status  int
	message string
}

func (e *statusError) Error() string { return e.message }

func newStatusError(status int, format string, arguments ...any) *statusError {
	return &statusError{status: status, message: fmt.Sprintf(format, arguments...)}
}

func newBadRequestError(format string, arguments ...any) *statusError {
	return newStatusError(http.StatusBadRequest, format, arguments...)
}

// classifyError tests for an unknown outcome first, because that error may wrap any other.
func classifyError(err error) *statusError {
	if response, isResponse := errors.AsType[*statusError](err); isResponse {
		return response
	}
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return newStatusError(statusOutcomeUnknown, "the write may have been applied; read the key before you retry: %v", err)
	case errors.Is(err, client.ErrDenied):
		return newStatusError(http.StatusForbidden, "permission denied: %v", err)
	case errors.Is(err, client.ErrClosed): // The token's credential is no longer held.
		return errInvalidToken
	case errors.Is(err, client.ErrCASRequired):
		return errCASRequired
	case errors.Is(err, client.ErrConflict):
		return errCASMismatch
	case errors.Is(err, client.ErrNotFound):
		return newStatusError(http.StatusNotFound, "%v", err)
	case errors.Is(err, client.ErrRateLimited):
		return newStatusError(http.StatusTooManyRequests, "%v", err)
	case errors.Is(err, keylist.ErrAccessChanged):
		return newStatusError(http.StatusServiceUnavailable, "%v", err)
	case errors.Is(err, client.ErrRejected):
		return newBadRequestError("%v", err)
	default:
		return newStatusError(http.StatusServiceUnavailable, "nothing was changed: %v", err)
	}
}

// convertNotFound gives a read's ErrNotFound the form that clients expect.
func convertNotFound(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return errNotFound
	}
	return err
}

func (c *call) sendError(err error) {
	response, messages := classifyError(err), []string{}
	if response.message != "" {
		messages = append(messages, response.message)
	}
	if (response.status == statusOutcomeUnknown || response.status >= http.StatusInternalServerError) && c.request.Context().Err() == nil {
		c.agent.logger.Warn("request failed", "method", c.request.Method, "status", response.status, "error", err)
	}
	_ = c.sendBody(response.status, appendJSON(nil, map[string]any{"errors": messages}))
}

var encodingOptions = json.JoinOptions(json.Deterministic(true), json.FormatNilMapAsNull(true), json.FormatNilSliceAsNull(true), jsontext.AllowInvalidUTF8(true))

// appendJSON is for values that this package builds, all of which can be encoded.
func appendJSON(destination []byte, value any) []byte {
	encoded, err := json.Marshal(value, encodingOptions)
	if err != nil {
		panic(fmt.Sprintf("cannot encode a response of type %T", value))
	}
	return append(destination, encoded...)
}

// startEnvelope returns a response up to the value of "data", with room for dataBytes more.
// Responses are appended rather than marshaled, so that a stored object is copied once and unchanged.
func startEnvelope(dataBytes int, leaseSeconds int64) []byte {
	return startLeaseEnvelope(dataBytes, "", leaseSeconds)
}

// startLeaseEnvelope is startEnvelope for a renewable lease, unless leaseID is empty.
func startLeaseEnvelope(dataBytes int, leaseID string, leaseSeconds int64) []byte {
	high, low := rand.Uint64(), rand.Uint64()
	body := fmt.Appendf(make([]byte, 0, envelopeBytes+dataBytes), `{"request_id":"%08x-%04x-%04x-%04x-%012x","lease_id":`,
		high>>32, uint16(high>>16), uint16(high), low>>48, low<<16>>16)
	body, _ = jsontext.AppendQuote(body, leaseID) // It replaces invalid UTF-8.
	body = strconv.AppendBool(append(body, `,"renewable":`...), leaseID != "")
	return append(strconv.AppendInt(append(body, `,"lease_duration":`...), leaseSeconds, 10), `,"data":`...)
}

func (c *call) finishEnvelope(body, auth []byte) []byte {
	if p := &c.parameters; len(p.fields)+len(p.ignoredNames) > 0 {
		names := slices.AppendSeq(p.ignoredNames, maps.Keys(p.fields))
		slices.Sort(names)
		c.warnings = append(c.warnings, fmt.Sprintf("Endpoint ignored these unrecognized parameters: %v", names))
	}
	if c.wrapInfo == nil {
		body = append(body, `,"wrap_info":null,"warnings":`...)
	} else {
		body = append(appendJSON(append(body, `,"wrap_info":`...), c.wrapInfo), `,"warnings":`...)
	}
	if c.warnings == nil {
		body = append(body, jsonNull...)
	} else {
		body = appendJSON(body, c.warnings)
	}
	return append(append(append(body, `,"auth":`...), auth...), '}')
}

// sendEnvelope completes and sends what startEnvelope began.
func (c *call) sendEnvelope(status int, body []byte) error {
	return c.sendBody(status, c.finishEnvelope(body, []byte(jsonNull)))
}

func (c *call) sendData(data any) error {
	return c.sendEnvelope(http.StatusOK, appendJSON(startEnvelope(0, 0), data))
}

func (c *call) sendBareJSON(value any) error {
	return c.sendBody(http.StatusOK, appendJSON(nil, value))
}

func (c *call) sendNoContent() error {
	c.writer.WriteHeader(http.StatusNoContent)
	return nil
}

// sendBody always returns nil, since a client that stopped reading cannot be told of an error.
func (c *call) sendBody(status int, body []byte) error {
	body = append(body, '\n')
	header := c.writer.Header()
	header["Content-Type"], header["Cache-Control"] = []string{"application/json"}, []string{"no-store"}
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	c.writer.WriteHeader(status)
	_, _ = c.writer.Write(body)
	return nil
}
