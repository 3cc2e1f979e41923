package agent_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) requireEmptyNotFound(t *testing.T, method, path string) {
	t.Helper()
	require.JSONEq(t, `{"errors":[]}`, string(f.Require(t, 404, method, path, "").Body))
}

func (f *fixture) readObject(t *testing.T, name string) string {
	t.Helper()
	return f.Require(t, 200, "GET", dataPath+name, "").GetJSON(t, "data.data")
}

func (f *fixture) requireTombstone(t *testing.T, name string) agenttest.Response {
	t.Helper()
	response := f.Require(t, 404, "GET", dataPath+name, "")
	require.Equal(t, "null", response.GetJSON(t, "data.data"))
	_, err := time.Parse(time.RFC3339, response.GetString(t, "data.metadata.created_time"))
	require.NoError(t, err)
	return response
}

func (f *fixture) testVersions(t *testing.T) {
	f.requireEmptyNotFound(t, "GET", dataPath+"versions")
	f.Require(t, 204, "DELETE", dataPath+"versions", "")
	f.Require(t, 204, "PUT", "org1/destroy/default/versions", `{"versions":[1]}`)
	f.Require(t, 204, "DELETE", metadataPath+"versions", "")
	for version := 1; version <= 12; version++ {
		response := f.Require(t, 200, []string{"PUT", "POST"}[version%2], dataPath+"versions", fmt.Sprintf(`{"data":{"n":%d}}`, version))
		require.Equal(t, strconv.Itoa(version), response.GetJSON(t, "data.version"))
		require.Empty(t, response.GetString(t, "data.deletion_time"))
	}
	f.requireEmptyNotFound(t, "GET", dataPath+"versions?version=2")
	require.Equal(t, `{"n":3}`, f.readObject(t, "versions?version=3"))
	require.Equal(t, "3", f.Require(t, 200, "GET", metadataPath+"versions", "").GetJSON(t, "data.oldest_version"))

	for _, versions := range []string{`[4,5]`, `["4","5"]`, `"4,5"`} {
		f.Require(t, 204, "POST", "org1/delete/default/versions", `{"versions":`+versions+`}`)
		require.NotEmpty(t, f.requireTombstone(t, "versions?version=5").GetString(t, "data.metadata.deletion_time"))
		f.Require(t, 204, "PUT", "org1/undelete/default/versions", `{"versions":`+versions+`}`)
		require.Equal(t, `{"n":5}`, f.readObject(t, "versions?version=5"))
	}
	f.Require(t, 204, "PUT", "org1/destroy/default/versions", `{"versions":[0,99]}`)
	require.Equal(t, `{"n":12}`, f.readObject(t, "versions"), "an empty selection must not select the current version")
	f.Require(t, 204, "PUT", "org1/destroy/default/versions", `{"versions":6}`)
	require.Equal(t, "true", f.requireTombstone(t, "versions?version=6").GetJSON(t, "data.metadata.destroyed"))
	f.Require(t, 204, "DELETE", dataPath+"versions", "")
	require.Equal(t, "12", f.requireTombstone(t, "versions").GetJSON(t, "data.metadata.version"))
}

func buildCASWrite(expectedVersion int) string {
	return fmt.Sprintf(`{"data":{"expected":%d},"options":{"cas":%[1]d}}`, expectedVersion)
}

func (f *fixture) testCompareAndSwap(t *testing.T) {
	f.Require(t, 400, "PUT", dataPath+"cas", buildCASWrite(1))
	f.Require(t, 204, "POST", metadataPath+"cas", `{"cas_required":true}`)
	require.Equal(t, "0", f.Require(t, 200, "GET", metadataPath+"cas", "").GetJSON(t, "data.current_version"))
	require.Contains(t, string(f.Require(t, 400, "PUT", dataPath+"cas", smallWrite).Body), "required")
	f.Require(t, 200, "PUT", dataPath+"cas", buildCASWrite(0))
	require.Contains(t, string(f.Require(t, 400, "PUT", dataPath+"cas", buildCASWrite(2)).Body), "did not match")
	f.Require(t, 400, "PATCH", dataPath+"cas", smallWrite)
	f.Require(t, 400, "PATCH", dataPath+"cas", buildCASWrite(2))
	f.Require(t, 200, "PATCH", dataPath+"cas", buildCASWrite(1))
	f.Require(t, 204, "DELETE", dataPath+"cas", "")
	f.Require(t, 400, "PUT", dataPath+"cas", buildCASWrite(0))
	f.Require(t, 200, "PUT", dataPath+"cas", buildCASWrite(2))
}

func (f *fixture) testAmbiguousParameters(t *testing.T) {
	f.Require(t, 200, "PUT", dataPath+"ambiguous", smallWrite)
	f.Require(t, 204, "PUT", metadataPath+"ambiguous", `{"max_versions":3,"delete_version_after":"1h","custom_metadata":{"a":"b"}}`)
	readMetadata := func() string { return f.Require(t, 200, "GET", metadataPath+"ambiguous", "").GetJSON(t, "data") }
	expectedMetadata := readMetadata()
	for _, example := range []struct{ method, section, query, body string }{
		{"PUT", "data", "", `{"data":{},"options":{"cas":""}}`}, {"PUT", "data", "", `{"data":{},"options":{"cas":null}}`},
		{"PATCH", "data", "", `{"data":{},"options":{"cas":""}}`}, {"PATCH", "data", "", `{"data":{},"options":{"cas":null}}`},
		{"PUT", "destroy", "", `{"versions":"01"}`}, {"PUT", "destroy", "", `{"versions":"1 2"}`},
		{"PUT", "metadata", "", `{"custom_metadata":{"a":null}}`}, {"PUT", "metadata", "", `{"custom_metadata":{"a":true}}`},
		{"DELETE", "data", "?version=2", ""}, {"DELETE", "metadata", "", `{"versions":[2]}`},
		{"GET", "data", "?version=1&version=2", ""}, {"GET", "subkeys", "?depth=-1", ""},
	} {
		f.Require(t, 400, example.method, "org1/"+example.section+"/default/ambiguous"+example.query, example.body)
	}
	require.Equal(t, expectedMetadata, readMetadata())

	f.Require(t, 204, "PUT", metadataPath+"ambiguous", `{"max_versions":null,"delete_version_after":"","custom_metadata":null}`)
	for _, expected := range []string{`"max_versions":0`, `"delete_version_after":"0s"`, `"custom_metadata":null`} {
		require.Contains(t, readMetadata(), expected)
	}
}

func (f *fixture) testPurge(t *testing.T) {
	f.Require(t, 200, "PUT", dataPath+"purge", smallWrite)
	f.Require(t, 204, "DELETE", metadataPath+"purge", "")
	f.requireEmptyNotFound(t, "GET", metadataPath+"purge")
	f.requireEmptyNotFound(t, "GET", dataPath+"purge?version=1")
	require.Equal(t, "1", f.Require(t, 200, "PUT", dataPath+"purge", buildCASWrite(0)).GetJSON(t, "data.version"))
	_, err := f.session.CompareAndSwap(endtoend.NewContext(t), nativePrefix+"purge", 1, nil)
	require.ErrorIs(t, err, client.ErrConflict)
	require.Equal(t, "2", f.Require(t, 200, "PUT", dataPath+"purge", buildCASWrite(1)).GetJSON(t, "data.version"))
	require.Equal(t, `{"expected":0}`, f.readObject(t, "purge?version=1"))
	require.Equal(t, `{"expected":1}`, f.readObject(t, "purge?version=2"))
	f.requireEmptyNotFound(t, "GET", dataPath+"purge?version=3")
	f.Require(t, 204, "PUT", "org1/destroy/default/purge", `{"versions":[2]}`)
	metadata := f.Require(t, 200, "GET", metadataPath+"purge", "")
	require.Equal(t, "false", metadata.GetJSON(t, "data.versions.1.destroyed"))
	require.Equal(t, "true", metadata.GetJSON(t, "data.versions.2.destroyed"))
}

func (f *fixture) testMetadata(t *testing.T) {
	f.Require(t, 404, "PATCH", metadataPath+"metadata", `{"max_versions":2}`)
	f.Require(t, 204, "PUT", metadataPath+"metadata", `{"max_versions":"2","delete_version_after":"7d","custom_metadata":{"a":"1","b":"2"}}`)
	f.Require(t, 204, "PATCH", metadataPath+"metadata", `{"max_versions":null,"custom_metadata":{"a":null,"c":"3"}}`)
	metadata := f.Require(t, 200, "GET", metadataPath+"metadata", "")
	require.Equal(t, `{"b":"2","c":"3"}`, metadata.GetJSON(t, "data.custom_metadata"))
	require.Equal(t, "0", metadata.GetJSON(t, "data.max_versions"))
	require.Equal(t, "168h0m0s", metadata.GetString(t, "data.delete_version_after"))
	f.Require(t, 204, "PUT", metadataPath+"metadata", `{"custom_metadata":{"d":"4"}}`)
	written := f.Require(t, 200, "PUT", dataPath+"metadata", `{"data":{"a":{"b":1,"c":{}},"d":[{"e":1}]},"cas":7}`)
	require.Equal(t, `{"d":"4"}`, written.GetJSON(t, "data.custom_metadata"))
	require.Contains(t, written.GetJSON(t, "warnings"), "[cas]")
	require.Contains(t, f.Require(t, 200, "GET", dataPath+"metadata?unknown=1", "").GetJSON(t, "warnings"), "[unknown]")
	require.Equal(t, `{"a":{"b":null,"c":null},"d":null}`, f.Require(t, 200, "GET", "org1/subkeys/default/metadata", "").GetJSON(t, "data.subkeys"))
	require.Equal(t, `{"a":null,"d":null}`, f.Require(t, 200, "GET", "org1/subkeys/default/metadata?depth=1", "").GetJSON(t, "data.subkeys"))
}

func (f *fixture) testExpiry(t *testing.T) {
	f.Require(t, 204, "PUT", metadataPath+"expiry", `{"delete_version_after":1}`)
	require.NotEmpty(t, f.Require(t, 200, "PUT", dataPath+"expiry", smallWrite).GetString(t, "data.deletion_time"))
	waitForStatus(t, f.Caller, 404, dataPath+"expiry")
	f.requireTombstone(t, "expiry")

	// An undelete after the setting is cleared cancels a pending deletion.
	f.Require(t, 204, "PUT", metadataPath+"expiry", `{"delete_version_after":"1h"}`)
	f.Require(t, 200, "PUT", dataPath+"expiry", smallWrite)
	f.Require(t, 204, "PUT", metadataPath+"expiry", `{"delete_version_after":0}`)
	f.Require(t, 204, "PUT", "org1/undelete/default/expiry", `{"versions":[2]}`)
	require.Empty(t, f.Require(t, 200, "GET", dataPath+"expiry", "").GetString(t, "data.metadata.deletion_time"))

	// A patch republishes the value, so it keeps an explicit expiry.
	expiryTime := time.Now().Add(time.Hour).UTC()
	_, err := f.session.Commit(endtoend.NewContext(t), client.NewPut(nativePrefix+"expiry", []byte("{}")).WithExpiry(expiryTime))
	require.NoError(t, err)
	require.Equal(t, expiryTime.Format(time.RFC3339Nano), f.Require(t, 200, "PATCH", dataPath+"expiry", smallWrite).GetString(t, "data.deletion_time"))
}

func (f *fixture) testPatch(t *testing.T) {
	f.Require(t, 404, "PATCH", dataPath+"patch", smallWrite)
	const object = `{"big":9007199254740993,"decimal":1.10,"nested":{"kept":1e400,"removed":1}}`
	f.Require(t, 200, "PUT", dataPath+"patch", `{"data":`+object+`}`)
	require.Equal(t, object, f.readObject(t, "patch"))
	f.WithHeader("Content-Type", "application/json").Require(t, 415, "PATCH", dataPath+"patch", smallWrite)
	f.Require(t, 200, "PATCH", dataPath+"patch", `{"data":{"nested":{"removed":null},"new":{"a":null,"b":0.50}}}`)
	const patched = `{"big":9007199254740993,"decimal":1.10,"nested":{"kept":1e400},"new":{"b":0.50}}`
	require.Equal(t, patched, f.readObject(t, "patch"))
	endtoend.RequireValue(t, f.session, nativePrefix+"patch", []byte(patched))
	f.Require(t, 400, "PATCH", dataPath+"patch", `{"data":`+strings.Repeat(`{"a":`, 100)+"1"+strings.Repeat("}", 101))
	f.Require(t, 204, "DELETE", dataPath+"patch", "")
	require.Equal(t, "2", f.Require(t, 404, "PATCH", dataPath+"patch", smallWrite).GetJSON(t, "data.version"))
}

func (f *fixture) testMounts(t *testing.T) {
	agentConfig := f.config
	agentConfig.Mounts = []string{"secret=org1/default/mounted", "kv/team/=org1/default/", "all=org1", "org2=org1/default/mounted"}
	caller := agenttest.StartAgent(t, agentConfig)
	caller.Require(t, 200, "PUT", "secret/data/app/key", smallWrite)
	endtoend.RequireValue(t, f.session, nativePrefix+"mounted/app/key", []byte(`{"a":"b"}`))
	for _, path := range []string{"secret/data/app/key", "org2/data/app/key", "kv/team/data/mounted/app/key", "all/data/default/mounted/app/key", dataPath + "mounted/app/key"} {
		require.Equal(t, `{"a":"b"}`, caller.Require(t, 200, "GET", path, "").GetJSON(t, "data.data"))
	}
	require.Equal(t, `["app/"]`, caller.Require(t, 200, "LIST", "secret/metadata", "").GetJSON(t, "data.keys"))
	require.Equal(t, `["app/key"]`, caller.Require(t, 200, "SCAN", "secret/metadata/", "").GetJSON(t, "data.keys"))
	require.Contains(t, caller.Require(t, 200, "LIST", "kv/team/metadata", "").GetJSON(t, "data.keys"), `"mounted/"`)
	require.Contains(t, caller.Require(t, 200, "LIST", "all/metadata", "").GetJSON(t, "data.keys"), `"default/"`)
	require.Equal(t, "kv/team/", caller.Require(t, 200, "GET", "sys/internal/ui/mounts/kv/team/a/b", "").GetString(t, "data.path"))
	require.Equal(t, "kv", caller.Require(t, 200, "GET", "sys/mounts", "").GetString(t, "data.secret/.type"))
	caller.Require(t, 400, "GET", "secret2/data/app/key", "")
	for _, path := range []string{"secret/data/../key", "secret/data/", "secret/data"} {
		caller.Require(t, 400, "PUT", path, smallWrite)
	}

	agentConfig.ListenAddress, agentConfig.TokenPath = "127.0.0.1:0", filepath.Join(t.TempDir(), "token")
	for _, mounts := range [][]string{
		{"secret"}, {"=org1"}, {"secret="}, {"secret=org9/a"}, {"secret=org1//a"}, {"secret=org1/../a"}, {"a/../b=org1"},
		{"sys=org1"}, {"auth/a=org1"}, {"a=org1", "a=org2"}, {"a/b=org1", "a=org2"},
	} {
		agentConfig.Mounts = mounts
		_, err := agent.Listen(agentConfig, slog.New(slog.DiscardHandler))
		require.ErrorIs(t, err, config.ErrInvalid, "mounts=%q", mounts)
	}
}

func (f *fixture) testValues(t *testing.T) {
	allBytes := make([]byte, 256)
	for index := range allBytes {
		allBytes[index] = byte(index)
	}
	const certificate = "-----BEGIN CERTIFICATE-----\nQQ==\n-----END CERTIFICATE-----\n"
	for _, example := range []struct{ value, object string }{
		{string(allBytes), `{"value_base64":"` + base64.StdEncoding.EncodeToString(allBytes) + `"}`},
		{"", `{"value":""}`}, {"pw", `{"value":"pw"}`}, {"pw\n", `{"value":"pw\n"}`}, {"pw\r\n", `{"value":"pw\r\n"}`},
		{certificate, `{"value":` + strconv.Quote(certificate) + `}`},
		{`{"z": 1.10, "a": "<é>"}`, `{"z": 1.10, "a": "<é>"}`},
		{strings.Repeat("\x00", client.MaxValueBytes), `{"value":"` + strings.Repeat(`\u0000`, client.MaxValueBytes) + `"}`},
	} {
		endtoend.PutValue(t, f.session, nativePrefix+"from-native", []byte(example.value))
		require.True(t, example.object == f.readObject(t, "from-native"), "expected %.100s", example.object)
		f.Require(t, 200, "PUT", dataPath+"from-agent", `{"data":`+example.object+`}`)
		secret, err := f.session.Get(endtoend.NewContext(t), nativePrefix+"from-agent")
		require.NoError(t, err)
		require.True(t, bytes.Equal([]byte(example.value), secret.Value), "expected %.100q", example.value)
	}
}

func (f *fixture) testInvalidInput(t *testing.T) {
	for _, body := range []string{
		``, `{}`, `null`, `[]`, `{"data":{"a":"hunter2"`, `{"data":"hunter2"}`, "{\"data\":{\"a\":\"hunter2\xff\"}}", `{"data":{"hunter2":1,"hunter2":2}}`,
		`{"data":{},"options":"hunter2"}`, `{"data":{},"options":{"cas":"hunter2"}}`, `{"data":{},"options":{"cas":-1}}`,
		`{"data":{"value":"` + strings.Repeat("x", client.MaxValueBytes+1) + `"}}`,
	} {
		require.NotContains(t, string(f.Require(t, 400, "PUT", dataPath+"invalid", body).Body), "hunter2")
	}
	for _, body := range []string{`{"max_versions":-1}`, `{"max_versions":1001}`, `{"delete_version_after":"-1s"}`, `{"cas_required":"x"}`, `{"custom_metadata":{"a":{}}}`, `{"custom_metadata":{"":"a"}}`} {
		f.Require(t, 400, "PUT", metadataPath+"invalid", body)
	}
	for _, body := range []string{`{}`, `{"versions":[]}`, `{"versions":["x"]}`, `{"versions":{}}`} {
		f.Require(t, 400, "PUT", "org1/destroy/default/invalid", body)
	}
	f.Require(t, 413, "PUT", dataPath+"invalid", strings.Repeat(" ", 6*client.MaxValueBytes+65<<10))
	f.WithToken("").Require(t, 413, "PUT", "auth/cert/login", strings.Repeat(" ", 2*client.MaxJWTBytes))
	f.Require(t, 400, "GET", dataPath+"invalid?version=x", "")
	f.Require(t, 405, "GET", "org1/delete/default/invalid", "")
	f.Require(t, 400, "GET", "secret/data/invalid", "")
	f.Require(t, 404, "GET", "org1/default/invalid", "")
	require.Contains(t, string(f.Require(t, 404, "PUT", "org1/data/absent/invalid", smallWrite).Body), "namespace")
	f.WithHeader("X-Vault-Wrap-Ttl", "60").Require(t, 400, "GET", dataPath+"invalid", "")
	f.requireEmptyNotFound(t, "GET", metadataPath+"invalid")
}

func (f *fixture) listNames(t *testing.T, method, path string) (names []string) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(f.Require(t, 200, method, path, "").GetJSON(t, "data.keys")), &names))
	return names
}

func (f *fixture) testNames(t *testing.T) {
	for _, name := range []string{"a%09b", "a%0Ab", "a%00b", "a//b", "a/../b", "a/%2E%2E/b", "a/", "a%FFb", strings.Repeat("a", client.MaxKeyBytes)} {
		for _, route := range []string{"GET data", "PUT data", "PATCH data", "DELETE data", "GET metadata", "PUT metadata", "PATCH metadata", "DELETE metadata", "GET subkeys", "PUT delete", "PUT undelete", "PUT destroy"} {
			method, section, _ := strings.Cut(route, " ")
			f.Require(t, 400, method, "org1/"+section+"/default/names/"+name, `{"data":{},"versions":[1],"max_versions":1}`)
		}
		f.Require(t, 400, "LIST", metadataPath+"names/"+name+"/", "")
	}
	for _, name := range []string{"x%2Fy", "rate 5%1", "q?a#b", `é"+\`} {
		path := "names/" + url.PathEscape(name)
		f.Require(t, 200, "PUT", dataPath+path, `{"data":{"value":"v"}}`)
		require.Equal(t, "v", f.cluster.RequireCommand(0, "kv", "get", nativePrefix+"names/"+name))
		require.Equal(t, `{"value":"v"}`, f.readObject(t, path))
		require.Equal(t, []string{name}, f.listNames(t, "LIST", metadataPath+"names"))
		f.Require(t, 204, "DELETE", metadataPath+path, "")
		f.requireEmptyNotFound(t, "LIST", metadataPath+"names")
	}
}

func (f *fixture) testLists(t *testing.T) {
	session := f.cluster.OpenSession(1)
	_, err := session.CreateNamespace(endtoend.NewContext(t), "org2/default-b")
	require.NoError(t, err)
	endtoend.PutValue(t, session, "org2/default-b/key", nil)
	agentConfig := f.config
	agentConfig.ClientConfigPath = f.cluster.Companies[1].ClientConfigPath
	other := &fixture{Caller: agenttest.StartAgent(t, agentConfig)}
	for _, name := range []string{"pay", "pay/a", "pay2/a"} {
		other.Require(t, 200, "PUT", "org2/data/default/"+name, smallWrite)
	}
	other.Require(t, 204, "DELETE", "org2/data/default/pay2/a", "")
	for request, expected := range map[string][]string{
		"LIST org2/metadata":                             {"default-b/", "default/"},
		"GET org2/metadata/?list=true&after=default-b/":  {"default/"},
		"GET org2/metadata/default?list=true":            {"pay", "pay/", "pay2/"},
		"LIST org2/metadata/default/pay/":                {"a"},
		"LIST org2/metadata/default/pay":                 {"a"},
		"LIST org2/metadata/default?after=pay&limit=1":   {"pay/"},
		"GET org2/metadata/default?scan=true":            {"pay", "pay/a", "pay2/a"},
		"SCAN org2/metadata?limit=2":                     {"default-b/key", "default/pay"},
		"SCAN org2/metadata?after=default/pay/a&limit=0": {"default/pay2/a"},
	} {
		method, path, _ := strings.Cut(request, " ")
		require.Equal(t, expected, other.listNames(t, method, path), request)
	}
	other.requireEmptyNotFound(t, "LIST", "org2/metadata/default/empty")
	other.Require(t, 204, "DELETE", "org2/metadata/default/pay", "")
	require.Equal(t, []string{"pay/a", "pay2/a"}, other.listNames(t, "SCAN", "org2/metadata/default"))
	f.Require(t, 403, "LIST", "org2/metadata/default", "")
}

func (f *fixture) testPagingDuringWrites(t *testing.T) {
	const pageLength = 400
	var expected, listed []string
	for range 3 {
		var puts []client.Operation
		for range pageLength {
			expected = append(expected, fmt.Sprintf("%04d", len(expected)))
			puts = append(puts, client.NewPut(nativePrefix+"paged/"+expected[len(expected)-1], nil))
		}
		_, err := f.session.Commit(endtoend.NewContext(t), puts...)
		require.NoError(t, err)
	}
	require.Equal(t, expected, f.listNames(t, "LIST", metadataPath+"paged"), "a list must continue past one page of the replicas")
	for after := ""; len(listed) < len(expected); after = listed[len(listed)-1] {
		listed = append(listed, f.listNames(t, "LIST", fmt.Sprintf("%spaged?limit=%d&after=%s", metadataPath, pageLength, after))...)
		f.Require(t, 200, "PUT", dataPath+"paged/0000-"+after, smallWrite)
		f.Require(t, 204, "DELETE", metadataPath+"paged/"+listed[len(listed)-1], "")
	}
	require.Equal(t, expected, listed)
}
