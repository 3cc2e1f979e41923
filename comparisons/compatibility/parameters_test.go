package compatibility

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

// parameterValues holds a JSON value of each type, and the strings that Vault converts to another type.
var parameterValues = []string{
	`null`, `""`, `" "`, `"x"`, `true`, `false`, `"true"`, `0`, `1`, `2`, `-1`, `1.5`, `2.0`, `"2"`, `"010"`, `"0x2"`, `"1,2"`, `"1,,2"`, `"1 2"`,
	`"1.5h"`, `"500ms"`, `"1500ms"`, `[]`, `[2]`, `[null]`, `[""]`, `["1,2"]`, `[[2]]`, `{}`, `{"":"a"}`, `{"a":""}`, `{"a":null}`, `{"a":true}`, `{"a":1}`, `{"a":"\n"}`, `{"a":{}}`,
}

// parameterTemplates have KEY for a key with two versions and non-default settings, and VALUE for a parameter value.
var parameterTemplates = []string{
	`PUT data KEY {"data":{},"options":{"cas":VALUE}}`, `PATCH data KEY {"data":{},"options":{"cas":VALUE}}`,
	`PUT data KEY {"data":{},"options":VALUE}`, `PUT data KEY {"data":VALUE}`, `PATCH data KEY {"data":VALUE}`, `PUT data KEY VALUE`,
	`PUT metadata KEY {"max_versions":VALUE}`, `PATCH metadata KEY {"max_versions":VALUE}`,
	`PUT metadata KEY {"cas_required":VALUE}`, `PATCH metadata KEY {"cas_required":VALUE}`,
	`PUT metadata KEY {"delete_version_after":VALUE}`, `PATCH metadata KEY {"delete_version_after":VALUE}`,
	`PUT metadata KEY {"custom_metadata":VALUE}`, `PATCH metadata KEY {"custom_metadata":VALUE}`,
	`PUT destroy KEY {"versions":VALUE}`, `PUT delete KEY {"versions":VALUE}`,
	`GET data KEY?version=VALUE`, `GET subkeys KEY?depth=VALUE`, `GET data KEY?version=3&version=VALUE`,
	`DELETE data KEY?version=VALUE`, `DELETE data KEY {"versions":VALUE}`,
}

// divergentRequests are the requests that the agent accepts with another result than Vault's, by the
// end of their text. docs/guide/vault-compatibility.md has a row for each.
var divergentRequests = []string{
	`{"custom_metadata":{"a":""}}`, `{"custom_metadata":{"a":"\n"}}`, `PATCH metadata KEY {"custom_metadata":{"a":1}}`,
	`{"delete_version_after":"500ms"}`, `{"delete_version_after":"1500ms"}`, `PATCH metadata KEY {"delete_version_after":null}`,
}

// keyObservation is one request's response, between two reads of its key's metadata.
type keyObservation struct{ before, response, after map[string]any }

func observeRequest(t *testing.T, server agenttest.Caller, key, text string) keyObservation {
	sendRequest := func(text string) map[string]any {
		return normalizeResponse(t, request(strings.Replace(text, "KEY", key, 1)).sendTo(t, server))
	}
	sendRequest(`PUT data KEY {"data":{"a":{"b":1}}}`)
	sendRequest(`PUT data KEY {"data":{"a":{"b":2}}}`)
	sendRequest(fmt.Sprintf(`PUT metadata KEY {"max_versions":5,"delete_version_after":"1h","custom_metadata":{"a":"1","b":"2"},"cas_required":%t}`,
		strings.Contains(text, "cas_required")))
	return keyObservation{sendRequest(`GET metadata KEY`), sendRequest(text), sendRequest(`GET metadata KEY`)}
}

// compareParameterValues requires that no parameter is silently ignored or converted in another way than
// Vault does: each request has Vault's response and effect, or gets 400 and changes nothing.
func (f *fixture) compareParameterValues(t *testing.T, vault agenttest.Caller) {
	for templateIndex, template := range parameterTemplates {
		t.Run(strconv.Itoa(templateIndex), func(t *testing.T) {
			t.Parallel()
			for valueIndex, value := range parameterValues {
				if strings.Contains(template, "=VALUE") {
					value = url.QueryEscape(strings.Trim(value, `"`))
				}
				key, text := fmt.Sprintf("p/%d-%d", templateIndex, valueIndex), strings.Replace(template, "VALUE", value, 1)
				expected, actual := observeRequest(t, vault, key, text), observeRequest(t, f.Caller, key, text)
				switch {
				case actual.response["status"] == http.StatusBadRequest:
					assert.Equal(t, actual.before, actual.after, text)
				case slices.ContainsFunc(divergentRequests, func(suffix string) bool { return strings.HasSuffix(text, suffix) }):
					assert.NotEqual(t, expected, actual, text)
				default:
					assert.Equal(t, expected, actual, text)
				}
			}
		})
	}
}
