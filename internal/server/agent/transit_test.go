package agent_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/crypto/transit"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/transitstore"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const smallPlaintext = `{"plaintext":"YQ=="}`

func buildBatch(item string, itemCount int) string {
	return `{"batch_input":[` + strings.Repeat(item+",", itemCount-1) + item + `]}`
}

func (f *fixture) testTransit(t *testing.T) {
	var secondConfig agent.Config
	operator := f.startEngineAgent(t, "transit", func(agentConfig *agent.Config) {
		agentConfig.TransitMounts = []string{"transit=org1/transit"}
		secondConfig = *agentConfig
	})
	operator.Require(t, 404, "LIST", "transit/keys", "")
	create := []string{"transit", "create", "org1/transit-keys/orders"}
	f.cluster.RequireCommand(0, create...)
	require.Equal(t, 4, f.cluster.RunCommand(0, create...).ExitStatus)
	require.Equal(t, 2, f.cluster.RunCommand(0, "transit", "create", "org1/transit/orders").ExitStatus)
	t.Run("Grants", func(t *testing.T) { f.checkTransitGrants(t, operator) })
	t.Run("Deletion", func(t *testing.T) { f.checkTransitDeletion(t, operator) })
	t.Run("Batches", func(t *testing.T) { checkTransitBatches(t, operator) })
	t.Run("InvalidCalls", func(t *testing.T) { checkInvalidTransitCalls(t, operator) })
	t.Run("HashParameters", func(t *testing.T) { checkTransitHashParameters(t, operator) })
	t.Run("Versions", func(t *testing.T) { f.checkTransitVersions(t, operator, agenttest.StartAgent(t, secondConfig)) })
	t.Run("AutomaticRotation", func(t *testing.T) { f.checkAutomaticRotation(t, operator) })
}

func (f *fixture) checkTransitGrants(t *testing.T, operator agenttest.Caller) {
	caller, _ := f.logInEngineCaller(t, operator, "transit-caller", "org1/transit/encrypt/orders", "org1/transit/keys/")
	ciphertext := caller.Require(t, 200, "POST", "transit/encrypt/orders", `{"name":"orders","plaintext":"YQ=="}`).
		GetJSON(t, "data.ciphertext")
	body := `{"ciphertext":` + ciphertext + `}`
	decrypted := operator.Require(t, 200, "POST", "transit/decrypt/orders", body)
	require.Equal(t, "YQ==", decrypted.GetString(t, "data.plaintext"))
	caller.Require(t, 403, "POST", "transit/decrypt/orders", body)
	for _, path := range []string{
		"rewrap/orders", "encrypt/absent", "datakey/plaintext/orders", "hmac/orders", "keys/new", "keys/orders/rotate",
		"keys/orders/config",
	} {
		caller.Require(t, 403, "POST", "transit/"+path, "")
	}
	caller.Require(t, 403, "LIST", "transit/keys", "")
	caller.Require(t, 404, "GET", "transit/keys/absent", "")
	operator.Require(t, 403, "GET", "transit/export/encryption-key/orders", "")
	require.Equal(t, `["orders"]`, operator.Require(t, 200, "LIST", "transit/keys", "").GetJSON(t, "data.keys"))
	require.Equal(t, "transit", caller.Require(t, 200, "GET", "sys/mounts/transit", "").GetString(t, "data.type"))
	for path, expected := range map[string]string{"keys/orders": `["read"]`, "data/orders": `["deny"]`} {
		response := caller.Require(t, 200, "PUT", "sys/capabilities-self", `{"path":"transit/`+path+`"}`)
		require.Equal(t, expected, response.GetJSON(t, "data.capabilities"))
	}
	wrapped := operator.Require(t, 200, "POST", "transit/datakey/wrapped/orders", "")
	require.NotContains(t, string(wrapped.Body), "plaintext")
}

// checkTransitDeletion requires both deletion_allowed and the caller's own access to the key's value.
func (f *fixture) checkTransitDeletion(t *testing.T, operator agenttest.Caller) {
	const path = "transit/keys/temporary"
	caller, _ := f.logInEngineCaller(t, operator, "transit-deleter", "org1/transit")
	operator.Require(t, 200, "POST", path, "")
	require.Contains(t, string(operator.Require(t, 400, "DELETE", path, "").Body), "deletion_allowed")
	//nolint:misspell // OpenTofu's provider sends this name.
	caller.Require(t, 200, "POST", path+"/config", `{"deletion_allowed":true,"min_encryption_versoin":0}`)
	caller.Require(t, 403, "DELETE", path, "")
	operator.Require(t, 400, "DELETE", path+"/config", "")
	require.Equal(t, "true", operator.Require(t, 200, "GET", path, "").GetJSON(t, "data.deletion_allowed"))
	operator.Require(t, 204, "DELETE", path, "")
	operator.Require(t, 404, "GET", path, "")
	require.Contains(t, string(operator.Require(t, 400, "DELETE", path, "").Body), "not found")
	require.Equal(t, "false", operator.Require(t, 200, "POST", path, "").GetJSON(t, "data.deletion_allowed"))
}

func checkTransitBatches(t *testing.T, operator agenttest.Caller) {
	large := strings.Repeat("AAAA", 100_000)
	results := operator.Require(t, 200, "POST", "transit/encrypt/orders",
		`{"plaintext":"","batch_input":[{"plaintext":"","reference":"\"a"},{"plaintext":"`+large+`"}]}`)
	results = operator.Require(t, 200, "POST", "transit/decrypt/orders",
		`{"batch_input":`+results.GetJSON(t, "data.batch_results")+`}`)
	require.Equal(t, `[{"plaintext":"","reference":"\"a"},{"plaintext":"`+large+`","reference":""}]`,
		results.GetJSON(t, "data.batch_results"))
	const partial = `{"batch_input":[{},{"plaintext":"YQ=="}]`
	for suffix, status := range map[string]int{"}": 400, `,"partial_failure_response_code":207}`: 207} {
		response := operator.Require(t, status, "POST", "transit/encrypt/orders", partial+suffix)
		require.Regexp(t, `^\[{"error":"missing plaintext","reference":""},{"ciphertext":"vault:v1:`,
			response.GetJSON(t, "data.batch_results"))
	}
	operator.Require(t, 400, "POST", "transit/encrypt/orders", `{"batch_input":[{}],"partial_failure_response_code":207}`)
}

func checkInvalidTransitCalls(t *testing.T, operator agenttest.Caller) {
	for _, test := range []struct{ path, body, expected string }{
		{"encrypt/absent", smallPlaintext, "org1/transit-keys/absent"}, {"keys/absent/rotate", "", "not found"},
		{"encrypt/orders/", smallPlaintext, "invalid key name"}, {"encrypt/orders", `{"name":"other"}`, "name"},
		{"encrypt/orders", `{"plaintext":"secret!"}`, "base64"}, {"encrypt/orders", `{"plaintext":1}`, "plaintext"},
		{"encrypt/orders", `{"plaintext":"","nonce":"YQ=="}`, "nonce"},
		{"encrypt/orders", `{"plaintext":"","key_version":2}`, "key_version=2"},
		{"encrypt/orders", `{"plaintext":"","padding_scheme":"pkcs1v15"}`, "padding_scheme"},
		{"encrypt/orders", `{"batch_input":[{"plaintext":""}],"associated_data":"YQ=="}`, "associated_data"},
		{"encrypt/orders", `{"batch_input":[{"plaintext":"","iv":"YQ=="}]}`, "iv"},
		{"encrypt/orders", buildBatch("{}", 10_001), "10000 items"},
		{"decrypt/orders", `{"ciphertext":"vault:v2:YQ=="}`, "too new"}, {"sign/orders", `{"input":""}`, "aes256-gcm96"},
		{"hmac/orders/md5", `{"input":""}`, "md5"}, {"verify/orders", `{"input":""}`, "signature and hmac"},
		{"datakey/other/orders", "", "other"}, {"datakey/wrapped/orders", `{"bits":64}`, "bits"},
		{"keys/new", `{"exportable":true}`, "exportable"}, {"keys/new", `{"type":"ml-dsa"}`, "ml-dsa"},
		{"keys/orders/config", `{"min_decryption_version":2}`, "min_decryption_version=2"},
		{"keys/orders/trim", "", "keys/orders/trim"}, {"random", "", "random"},
		{"encrypt/orders", `{"batch_input":[{"plaintext":null}]}`, "missing plaintext"},
		// The body is within its limit, and the ciphertext would not be.
		{"encrypt/orders", `{"plaintext":"` + strings.Repeat("A", 6208<<10-20) + `"}`, "expected at most 6291456"},
	} {
		response := string(operator.Require(t, 400, "POST", "transit/"+test.path, test.body).Body)
		require.Contains(t, response, test.expected)
		require.NotContains(t, response, "secret!")
	}
}

// checkTransitHashParameters requires a 400 for each hash parameter that Vault ignores, unless it changes no result.
func checkTransitHashParameters(t *testing.T, operator agenttest.Caller) {
	operator.Require(t, 200, "POST", "transit/keys/signer", `{"type":"ecdsa-p256"}`)
	send := func(status int, operation, members string) agenttest.Response {
		t.Helper()
		return operator.Require(t, status, "POST", "transit/"+operation+"/signer", `{"input":"YQ==",`+members+`}`)
	}
	const algorithm, hashAlgorithm = `"algorithm":"sha2-512"`, `"hash_algorithm":"sha2-512"`
	tag := `,"hmac":` + send(200, "hmac", algorithm+","+hashAlgorithm).GetJSON(t, "data.hmac")
	signature := `,"signature":` + send(200, "sign", algorithm+","+hashAlgorithm).GetJSON(t, "data.signature")
	for _, members := range []string{algorithm + tag, hashAlgorithm + tag, hashAlgorithm + signature} {
		require.Equal(t, "true", send(200, "verify", members).GetJSON(t, "data.valid"), members)
	}
	require.Contains(t, string(send(400, "hmac", hashAlgorithm).Body), "Vault ignores hash_algorithm")
	require.Contains(t, string(send(400, "sign", algorithm).Body), "Vault ignores algorithm")
	require.Contains(t, string(send(400, "verify", algorithm+signature).Body), "Vault ignores algorithm")
}

// checkTransitVersions rotates one key at two agents, more often than the store keeps versions of a value.
func (f *fixture) checkTransitVersions(t *testing.T, first, second agenttest.Caller) {
	const rotationCount = 12
	first.Require(t, 200, "POST", "transit/keys/rotated", `{"exportable":false}`)
	body := `{"ciphertext":` +
		second.Require(t, 200, "POST", "transit/encrypt/rotated", smallPlaintext).GetJSON(t, "data.ciphertext") + `}`
	var rotations errgroup.Group
	for index := range rotationCount {
		rotations.Go(func() error {
			caller := []agenttest.Caller{first, second}[index%2]
			response, err := caller.Send(t.Context(), "POST", "transit/keys/rotated/rotate", "")
			if err == nil && response.Status != 200 {
				err = fmt.Errorf("status=%d body=%s", response.Status, response.Body)
			}
			return err
		})
	}
	require.NoError(t, rotations.Wait())
	require.Contains(t, second.Require(t, 200, "POST", "transit/keys/rotated", "").GetJSON(t, "warnings"), "existed")
	require.Equal(t, "13", second.Require(t, 200, "POST", "transit/rewrap/rotated", body).GetJSON(t, "data.key_version"))
	trim := []string{"transit", "trim", "org1/transit-keys/rotated", "--min-version", "2"}
	require.Equal(t, 2, f.cluster.RunCommand(0, trim...).ExitStatus)
	first.Require(t, 200, "POST", "transit/keys/rotated/config", `{"min_decryption_version":2}`)
	require.Contains(t, string(second.Require(t, 400, "POST", "transit/decrypt/rotated", body).Body), "too old")
	require.Contains(t, f.cluster.RequireCommand(0, trim...), "versions 2 to 13")
	first.Require(t, 400, "POST", "transit/keys/rotated/config", `{"min_decryption_version":1}`)

	f.Require(t, 204, "DELETE", "org1/data/transit-keys/rotated", "")
	second.Require(t, 400, "POST", "transit/encrypt/rotated", smallPlaintext)
	require.Contains(t, string(second.Require(t, 400, "POST", "transit/keys/rotated", "").Body), "is deleted")
}

func (f *fixture) checkAutomaticRotation(t *testing.T, operator agenttest.Caller) {
	requireVersion := func(expected string) {
		t.Helper()
		response := operator.Require(t, 200, "POST", "transit/encrypt/aged", smallPlaintext)
		require.Equal(t, expected, response.GetJSON(t, "data.key_version"))
	}
	key, err := transit.Generate(transit.Spec{Type: transit.DefaultType}, 3600, time.Now().Add(-2*time.Hour))
	require.NoError(t, err)
	require.NoError(t, transitstore.Create(endtoend.NewContext(t), f.session, "org1/transit-keys/aged", key))
	requireVersion("2")

	sampledBatch := buildBatch(smallPlaintext, agent.SampledBatchSize)
	for _, expected := range []string{"2", "3"} {
		operator.Require(t, 200, "POST", "transit/encrypt/aged", sampledBatch)
		requireVersion(expected)
	}
	operator.Require(t, 400, "POST", "transit/encrypt/aged", `{"plaintext":"","key_version":2}`)

	engineID := idPrefix + "lasting/transit-engine"
	f.cluster.RequireCommand(0, "namespace", "grant", "org1/transit-keys", engineID, "--permission", "read")
	operator.Require(t, 503, "POST", "transit/keys/aged/rotate", "")
	operator.Require(t, 200, "POST", "transit/encrypt/aged", sampledBatch)
	for _, body := range []string{sampledBatch, smallPlaintext} {
		require.Contains(t, string(operator.Require(t, 400, "POST", "transit/encrypt/aged", body).Body), "limit")
	}
}
