package compatibility

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

const randomRequestCount = 1000

// request is "METHOD SECTION NAME[?QUERY] [BODY]", for a name under the test's own prefix.
type request string

func (r request) sendTo(t *testing.T, server agenttest.Caller) agenttest.Response {
	fields := append(strings.SplitN(string(r), " ", 4), "")
	response, err := server.Send(t.Context(), fields[0], fmt.Sprintf("%s/%s/default/differential/%s", mount, fields[1], fields[2]), fields[3])
	require.NoError(t, err, r)
	return response
}

// normalizeResponse keeps everything but request IDs, the values of times, the wording of errors, and
// Vault's attribution fields.
func normalizeResponse(t *testing.T, response agenttest.Response) map[string]any {
	body := map[string]any{}
	if len(response.Body) > 0 {
		decoder := json.NewDecoder(bytes.NewReader(response.Body))
		decoder.UseNumber()
		require.NoError(t, decoder.Decode(&body), "%s", response.Body)
	}
	if messages, _ := body["errors"].([]any); len(messages) > 0 {
		body["errors"] = "present"
	} else {
		delete(body, "errors") // Vault sends no body with the 404 of a PATCH.
	}
	normalizeObject(body)
	body["status"] = response.Status
	return body
}

func normalizeObject(object map[string]any) {
	for _, name := range []string{"request_id", "mount_type", "last_updated_by", "created_by", "deleted_by"} {
		delete(object, name)
	}
	// Vault changes this from 0 to 1 at the write that reaches max_versions. Both mean that nothing is pruned.
	if object["oldest_version"] == json.Number("1") {
		object["oldest_version"] = json.Number("0")
	}
	for name, value := range object {
		switch value := value.(type) {
		case map[string]any:
			normalizeObject(value)
		case string:
			if _, err := time.Parse(time.RFC3339, value); err == nil {
				object[name] = "time"
			}
		}
	}
}

var scriptedRequests = []request{
	`GET data s`, `GET metadata s`, `GET subkeys s`, `LIST metadata s`, `DELETE data s`, `DELETE metadata s`,
	`PATCH data s {"data":{}}`, `PATCH metadata s {"max_versions":1}`, `PUT destroy s {"versions":[1]}`,
	`PUT metadata s {}`, `GET metadata s`, `PUT data s {}`, `PUT data s {"data":"x"}`, `GET delete s`,
	`PUT metadata s {"custom_metadata":{"a":"b"},"unknown":1}`, `GET metadata s`, `GET data s`, `PATCH data s {"data":{}}`,
	`POST data s {"data":{"a":{"b":1,"c":{}},"d":[1,{"e":null}],"f":"<é>\n"},"options":{"cas":"0"},"cas":4}`,
	`GET data s?unknown=1`, `GET data s?version=-1`, `GET data s?version=x`, `GET subkeys s`, `GET subkeys s?depth=1`,
	`PUT data s {"data":{},"options":{"cas":-1}}`, `PUT data s {"data":{"value":"text"}}`, `GET data s`,
	`PUT data s {"data":{"value_base64":"/wA="}}`, `GET data s`, `PUT data s {"data":{"value":"{\"a\":1}"}}`, `GET data s`,
	`PUT delete s {}`, `PUT delete s {"versions":"1,2"}`, `POST undelete s {"versions":["1"]}`, `PUT destroy s {"versions":3}`, `GET metadata s`,
	`PUT metadata s {"delete_version_after":"7d"}`, `PUT data s {"data":{}}`, `GET data s`, `GET metadata s`,
	`PATCH metadata s {"delete_version_after":"0s","custom_metadata":null}`, `GET metadata s`,
	`PUT undelete s {"versions":[5]}`, `GET data s`, `GET metadata s`,
	`PUT data s/x%252Fy {"data":{}}`, `PUT data s/rate%205%251 {"data":{}}`, `PUT data s/q%3Fa%23b {"data":{}}`,
	`PUT data s {"data":{},"options":{"cas":""}}`, `PUT data s {"data":{},"options":{"cas":null}}`, `PATCH data s {"data":{},"options":{"cas":null}}`,
	`PUT metadata s {"max_versions":7,"cas_required":true}`, `PUT metadata s {"max_versions":null,"cas_required":""}`, `GET metadata s`,
	`LIST metadata s`, `GET metadata s/?list=true`, `LIST metadata `,
}

func generateRequest(random *rand.Rand) request {
	pickOne := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	name, version := pickOne("a", "a", "a/b", "a2/c/d"), random.IntN(8)
	data := fmt.Sprintf(`{"%s":%s}`, pickOne("value", "x", "y"), pickOne(`"text"`, `7`, `null`, `{"n":1}`, `{"n":null,"m":[]}`, `"{}"`))
	options := pickOne("", "", fmt.Sprintf(`,"options":{"cas":%d}`, version))
	switch percentile := random.IntN(100); {
	case percentile < 25:
		return request(fmt.Sprintf(`PUT data %s {"data":%s%s}`, name, data, options))
	case percentile < 35:
		return request(fmt.Sprintf(`PATCH data %s {"data":%s%s}`, name, data, options))
	case percentile < 58:
		return request(fmt.Sprintf("GET %s %s?version=%d", pickOne("data", "data", "subkeys"), name, version*random.IntN(2)))
	case percentile < 70:
		return request("GET metadata " + name)
	case percentile < 75:
		return request("LIST metadata " + pickOne("", "a", "a2/", "a2/c"))
	case percentile < 85:
		return request(fmt.Sprintf(`PUT %s %s {"versions":[%d,%d]}`, pickOne("delete", "undelete", "destroy"), name, version+1, random.IntN(8)+1))
	case percentile < 89:
		return request("DELETE data " + name)
	case percentile < 92:
		return request("DELETE metadata " + name)
	default:
		return request(fmt.Sprintf("%s metadata %s %s", pickOne("PUT", "PATCH"), name, pickOne(
			`{"max_versions":2}`, `{"max_versions":0}`, `{"cas_required":true}`, `{"cas_required":false}`, `{"custom_metadata":{"a":"1"}}`, `{"custom_metadata":{"b":"2"}}`,
			`{"delete_version_after":"1h"}`, `{"delete_version_after":0}`)))
	}
}

// intendedDifferences has a row in docs/guide/vault-compatibility.md for each entry.
var intendedDifferences = []struct {
	request                  request
	vaultStatus, agentStatus int
}{
	{`PUT data d/a {"data":`, 500, 400},
	{`PUT data d/%FF {"data":{}}`, 500, 400},
	{`PUT data d/a {"data":{"a":"\ud800"}}`, 500, 400},
	{request(`PUT data d/a {"data":{"a":"` + strings.Repeat("x", 600_000) + `","b":"` + strings.Repeat("x", 600_000) + `"}}`), 200, 400},
	{`PUT metadata d/a {"max_versions":1001}`, 204, 400},
	{`PUT metadata d/a {"max_versions":"010"}`, 204, 400},
	{`PUT destroy d/a {"versions":true}`, 204, 400},
	{`PUT data d/a {"data":null}`, 200, 400},
	{`DELETE data d/a?version=1`, 204, 400},
}

func (f *fixture) testDifferential(t *testing.T) {
	vault := f.startVault(t)
	requests, random := scriptedRequests, rand.New(rand.NewPCG(1, 2))
	for range randomRequestCount {
		requests = append(requests, generateRequest(random))
	}
	for index, next := range requests {
		require.Equal(t, normalizeResponse(t, next.sendTo(t, vault)), normalizeResponse(t, next.sendTo(t, f.Caller)),
			"request %d: %s; previous: %q", index, next, requests[max(0, index-10):index])
	}

	for _, difference := range intendedDifferences {
		require.Equal(t, difference.vaultStatus, difference.request.sendTo(t, vault).Status, "Vault: %.80s", difference.request)
		require.Equal(t, difference.agentStatus, difference.request.sendTo(t, f.Caller).Status, "agent: %.80s", difference.request)
	}
	const numbers = `{"a":9007199254740993,"b":1.10}`
	readNumbers := func(server agenttest.Caller) string {
		request(`PUT data d/numbers {"data":`+numbers+`}`).sendTo(t, server)
		return request(`GET data d/numbers`).sendTo(t, server).GetJSON(t, "data.data")
	}
	require.Equal(t, `{"a":9007199254740992,"b":1.1}`, readNumbers(vault))
	require.Equal(t, numbers, readNumbers(f.Caller))
	t.Run("ParameterValues", func(t *testing.T) { f.compareParameterValues(t, vault) })
}
