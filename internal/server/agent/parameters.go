package agent

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/client"
)

const (
	// maxAuthenticatedBodyBytes fits the largest value with every byte escaped as \u00XX.
	maxAuthenticatedBodyBytes = 6*client.MaxValueBytes + 64<<10
	maxAnonymousBodyBytes     = client.MaxJWTBytes + 4<<10
	// maxParameterBytes bounds the fields other than "data", which become maps and slices many times their
	// size. It fits full custom metadata with every byte escaped.
	maxParameterBytes = 256 << 10

	jsonNull = "null"
)

// jsonObject holds members undecoded, so that no number passes through a float.
type jsonObject = map[string]jsontext.Value

// parameters holds the fields of a query or a body that no handler has taken yet. Its methods return
// nil for an absent field. As in Vault, a string converts to a scalar, and null or "" to its zero value.
type parameters struct {
	fields jsonObject
	// ignoredNames are the query fields of a request that has its parameters in the body.
	ignoredNames []string
	// err is the first conversion error. It names the field and never quotes its value.
	err error
}

// parseQuery returns the method's name in a methodTable.
func (c *call) parseQuery() (string, error) {
	p := &c.parameters
	if query := c.request.URL.RawQuery; query != "" {
		values, err := url.ParseQuery(query)
		if err != nil {
			return "", newBadRequestError("failed to parse the query: %v", err)
		}
		p.fields = jsonObject{}
		for name := range values {
			if len(slices.Compact(values[name])) > 1 {
				return "", newBadRequestError("query field %.80q has several values", name)
			}
			if p.fields[name], err = jsontext.AppendQuote(nil, values.Get(name)); err != nil {
				return "", newBadRequestError("query field %.80q is not UTF-8", name)
			}
		}
	}
	switch method := c.request.Method; method {
	case http.MethodPost:
		return http.MethodPut, nil
	case http.MethodGet, http.MethodHead, methodList, methodScan:
		isList, isScan := getOrZero(p.takeBoolean("list")), getOrZero(p.takeBoolean("scan"))
		if isScan || method == methodScan {
			return methodScan, p.err
		}
		if isList || method == methodList {
			return methodList, p.err
		}
		return http.MethodGet, p.err
	default:
		return method, nil
	}
}

// parseBody ignores the Content-Type, which many clients omit.
func (c *call) parseBody(maxBytes int) error {
	var body bytes.Buffer
	body.Grow(int(min(max(c.request.ContentLength, 0), int64(maxBytes))) + bytes.MinRead)
	_, err := body.ReadFrom(http.MaxBytesReader(c.writer, c.body, int64(maxBytes)))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newStatusError(http.StatusRequestEntityTooLarge, "the request body exceeds the limit of %d bytes", maxBytes)
	}
	if err != nil {
		return newBadRequestError("failed to read the request body: %v", err)
	}
	if c.mount.engine == engineKV1 && c.request.Method != http.MethodDelete { // The whole body is the secret.
		c.parameters = parameters{fields: jsonObject{"data": body.Bytes()}}
		return nil
	}
	bulkNames := []string{"data"}
	if c.mount.engine == engineTransit {
		bulkNames = transitBulkNames
	}
	if body.Len() > maxParameterBytes && countParameterBytes(body.Bytes(), bulkNames) > maxParameterBytes {
		return newStatusError(http.StatusRequestEntityTooLarge, `the fields other than "%s" exceed the limit of %d bytes`,
			strings.Join(bulkNames, `", "`), maxParameterBytes)
	}
	c.parameters = parameters{ignoredNames: slices.Collect(maps.Keys(c.parameters.fields))}
	if body.Len() > 0 && json.Unmarshal(body.Bytes(), &c.parameters.fields) != nil {
		return newBadRequestError("failed to parse JSON input: expected one object in UTF-8, without duplicate names")
	}
	return nil
}

// countParameterBytes omits the values of bulkNames. It stops at the first syntax error, which the caller's decoder
// reports.
func countParameterBytes(body []byte, bulkNames []string) (byteCount int) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true)) // Finding duplicates allocates.
	_, err := decoder.ReadToken()
	for err == nil && byteCount <= maxParameterBytes && decoder.PeekKind() == '"' {
		name, _ := decoder.ReadValue() // The next read returns the same error.
		isBulk := slices.Contains(bulkNames, convertToText(name))
		byteCount += len(name)
		var value jsontext.Value
		if value, err = decoder.ReadValue(); !isBulk {
			byteCount += len(value)
		}
	}
	return byteCount
}

func (p *parameters) takeRawValue(name string) jsontext.Value {
	value := p.fields[name]
	delete(p.fields, name)
	if value.Kind() == 'n' {
		return nil
	}
	return value
}

func (p *parameters) ignoreNames(names ...string) {
	for _, name := range names {
		delete(p.fields, name)
	}
}

// checkAllTaken refuses the parameters that no handler has taken, because ignoring a restriction would give more access
// than the caller intended. Clients send null or an empty value for those that they leave at their defaults.
func (p *parameters) checkAllTaken() error {
	maps.DeleteFunc(p.fields, func(name string, value jsontext.Value) bool {
		return p.isBlank(name) || string(value) == "[]"
	})
	if names := slices.AppendSeq(p.ignoredNames, maps.Keys(p.fields)); p.err == nil && len(names) > 0 {
		slices.Sort(names)
		return newBadRequestError("these parameters are not supported, or must be in the body: %.200q", names)
	}
	return p.err
}

// isBlank reports that the field is present, and null or "".
func (p *parameters) isBlank(name string) bool {
	value := p.fields[name]
	return value.Kind() == 'n' || string(value) == `""`
}

func (p *parameters) rejectField(name, expected string) {
	if p.err == nil {
		p.err = newBadRequestError("field validation failed: %q must be %s", name, expected)
	}
}

func (p *parameters) takeValue(name string, destination any, expected string) {
	if value := p.takeRawValue(name); value != nil && json.Unmarshal(value, destination) != nil {
		p.rejectField(name, expected)
	}
}

// convertToText returns the content of a string, or the JSON text of any other value.
func convertToText(value jsontext.Value) string {
	if text, err := jsontext.AppendUnquote(nil, value); err == nil {
		return string(text)
	}
	return string(value)
}

func takeScalar[T any](p *parameters, name, expected string, parse func(string) (T, error)) *T {
	if p.fields[name] == nil {
		return nil
	}
	text := convertToText(p.takeRawValue(name))
	if text == "" {
		return new(T)
	}
	value, err := parse(text)
	if err != nil {
		p.rejectField(name, expected)
		return nil
	}
	return &value
}

func (p *parameters) takeInteger(name string) *int64 {
	return takeScalar(p, name, "a decimal integer without a leading zero", parseInteger)
}

func (p *parameters) takeBoolean(name string) *bool {
	return takeScalar(p, name, "true or false", strconv.ParseBool)
}

func (p *parameters) takeDuration(name string) *time.Duration {
	return takeScalar(p, name, `a duration such as "1h30m", "7d" or a number of seconds`, parseDuration)
}

// parseInteger refuses a leading zero, which Vault reads as octal and most callers mean as decimal.
func parseInteger(text string) (int64, error) {
	if digits := strings.TrimLeft(text, "+-"); len(digits) > 1 && digits[0] == '0' {
		return 0, strconv.ErrSyntax
	}
	return strconv.ParseInt(text, 10, 64)
}

func parseDuration(text string) (time.Duration, error) {
	digits, isDays := strings.CutSuffix(text, "d")
	unit := time.Second
	if isDays {
		unit = 24 * time.Hour
	}
	if count, err := strconv.ParseInt(digits, 10, 64); err == nil && count >= 0 && count <= math.MaxInt64/int64(unit) {
		return time.Duration(count) * unit, nil
	}
	duration, err := time.ParseDuration(text)
	if duration < 0 {
		return 0, strconv.ErrRange
	}
	return duration, err
}

// takeVersions accepts 2, "2", "2,3", [2, 3] and ["2", "3"].
func (p *parameters) takeVersions(name string) (versions []int64) {
	value := p.takeRawValue(name)
	var texts []string
	if value.Kind() == '[' {
		var elements []jsontext.Value
		_ = json.Unmarshal(value, &elements) // The body is valid JSON.
		for _, element := range elements {
			texts = append(texts, convertToText(element))
		}
	} else {
		texts = strings.FieldsFunc(convertToText(value), func(character rune) bool { return character == ',' })
	}
	for _, text := range texts {
		version, err := parseInteger(strings.TrimSpace(text))
		if err != nil {
			p.rejectField(name, "a list of decimal integers without leading zeros")
			return nil
		}
		versions = append(versions, version)
	}
	return versions
}

func getOrZero[T any](pointer *T) (value T) {
	if pointer != nil {
		return *pointer
	}
	return value
}
