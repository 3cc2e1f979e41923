package migration

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

const (
	importTransitCommand = "heptad transit import-vault org1/transit-keys --mount transit"
	// payload is 32 bytes in base64, so that it can also be a digest.
	payload = "MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="
	tenant  = "dGVuYW50"
)

// transitCase is a call whose output the other system must accept. Its inverse has the same parameters.
type transitCase struct {
	operation, name string
	parameters      object
	// isDeterministic makes both systems give the same output.
	isDeterministic bool
}

var transitKeys = map[string]object{
	"orders": {}, "aes128": {"type": "aes128-gcm96"}, "chacha": {"type": "chacha20-poly1305"},
	"derived": {"derived": true}, "convergent": {"derived": true, "convergent_encryption": true},
	"convergent128":    {"type": "aes128-gcm96", "derived": true, "convergent_encryption": true},
	"convergentChacha": {"type": "chacha20-poly1305", "derived": true, "convergent_encryption": true},
	"ed25519":          {"type": "ed25519"}, "derivedEd25519": {"type": "ed25519", "derived": true},
	"p256": {"type": "ecdsa-p256"}, "p384": {"type": "ecdsa-p384"}, "p521": {"type": "ecdsa-p521"},
	"rsa": {"type": "rsa-2048"}, "mac": {"type": "hmac", "key_size": 48, "auto_rotate_period": "240h"},
}

var transitCases = []transitCase{
	{"encrypt", "orders", nil, false}, {"encrypt", "orders", object{"key_version": 1, "associated_data": tenant}, false},
	{"encrypt", "orders", object{"context": tenant}, false}, {"encrypt", "aes128", nil, false},
	{"encrypt", "chacha", object{"associated_data": tenant}, false}, {"encrypt", "rsa", nil, false},
	{"encrypt", "derived", object{"context": tenant, "associated_data": payload}, false},
	{"encrypt", "convergent", object{"context": tenant}, true},
	{"encrypt", "convergent128", object{"context": tenant, "key_version": "1"}, true},
	{"encrypt", "convergentChacha", object{"context": tenant}, true},
	{"sign", "ed25519", nil, true}, {"sign", "ed25519/sha2-256", object{"marshaling_algorithm": "jws"}, true},
	{"sign", "derivedEd25519", object{"context": tenant}, true},
	{"sign", "p256", object{"key_version": 1}, false},
	{"sign", "p256/sha2-256", object{"prehashed": true, "signature_algorithm": "pkcs1v15"}, false},
	{"sign", "p384/sha2-384", object{"hash_algorithm": "sha1"}, false},
	{"sign", "p521", object{"hash_algorithm": "sha3-512", "marshaling_algorithm": "jws"}, false},
	{"sign", "rsa", nil, false}, {"sign", "rsa/sha2-512", object{"salt_length": "hash"}, false},
	{"sign", "rsa", object{"salt_length": "20"}, false}, {"sign", "rsa", object{"signature_algorithm": "pkcs1v15"}, true},
	{"sign", "rsa/none", object{"signature_algorithm": "pkcs1v15", "prehashed": true}, true},
	{"hmac", "orders", nil, true}, {"hmac", "derived/sha1", nil, true}, {"hmac", "p256/sha2-224", nil, true},
	{"hmac", "mac", object{"algorithm": "sha3-384", "key_version": 1}, true},
}

// transitClient is an AppRole that may use every transit route, with the outputs that it has from Vault.
type transitClient struct {
	appRoleClient
	outputs []string
}

func provisionTransit(vault *vaultServer) *transitClient {
	vault.write("sys/mounts/transit", object{"type": "transit"})
	for name, settings := range transitKeys {
		vault.write("transit/keys/"+name, settings)
		vault.write("transit/keys/"+name+"/config", object{"exportable": true})
		vault.write("transit/keys/"+name+"/rotate", nil)
	}
	vault.writePolicy("transit", `path "transit/*" { capabilities = ["read", "update", "list"] }`)
	vault.write("auth/approle/role/transit", object{"token_policies": "transit"})
	return &transitClient{appRoleClient: vault.createSecretID("transit", nil)}
}

func (c transitCase) send(t *testing.T, server agenttest.Caller, operation string, body object) agenttest.Response {
	for name, value := range c.parameters {
		if name != "key_version" || operation == c.operation {
			body[name] = value
		}
	}
	return server.Require(t, 200, "POST", "transit/"+operation+"/"+c.name, encodeJSON(t, body))
}

func (c transitCase) getOutputName() string {
	return map[string]string{"encrypt": "ciphertext", "sign": "signature", "hmac": "hmac"}[c.operation]
}

func (c transitCase) computeOutput(t *testing.T, server agenttest.Caller) string {
	body := object{"input": payload}
	if c.operation == "encrypt" {
		body = object{"plaintext": payload}
	}
	return c.send(t, server, c.operation, body).GetString(t, "data."+c.getOutputName())
}

func (c transitCase) checkOutput(t *testing.T, server agenttest.Caller, output string) {
	if c.operation == "encrypt" {
		response := c.send(t, server, "decrypt", object{"ciphertext": output})
		require.Equal(t, payload, response.GetString(t, "data.plaintext"), c)
		return
	}
	for input, expected := range map[string]string{payload: "true", "A" + payload[1:]: "false"} {
		response := c.send(t, server, "verify", object{"input": input, c.getOutputName(): output})
		require.Equal(t, expected, response.GetJSON(t, "data.valid"), c)
	}
}

// checkWithVault compares the agent with the Vault whose keys it has imported.
func (c *transitClient) checkWithVault(t *testing.T, m migration, vault *vaultServer, server agenttest.Caller) {
	m.t = t
	agent := c.logIn(t, server)
	for _, test := range transitCases {
		vaultOutput, agentOutput := test.computeOutput(t, vault.Caller), test.computeOutput(t, agent)
		require.Equal(t, test.isDeterministic, vaultOutput == agentOutput, test)
		require.Equal(t, vaultOutput[:len("vault:v1:")], agentOutput[:len("vault:v1:")], test)
		test.checkOutput(t, vault.Caller, agentOutput)
		c.outputs = append(c.outputs, vaultOutput)
	}
	for name := range transitKeys {
		var expected, actual struct{ Data object }
		path := "transit/keys/" + name + "?context=" + tenant
		require.NoError(t, json.Unmarshal(vault.Require(t, 200, "GET", path, "").Body, &expected))
		require.NoError(t, json.Unmarshal(agent.Require(t, 200, "GET", path, "").Body, &actual))
		if expected.Data["exportable"] = false; name == "mac" { // Vault omits the versions of this type.
			delete(actual.Data, "keys")
		}
		require.Equal(t, expected.Data, actual.Data)
	}
	dataKey := agent.Require(t, 200, "POST", "transit/datakey/plaintext/orders", `{"bits":512}`)
	decrypted := vault.write("transit/decrypt/orders", object{"ciphertext": dataKey.GetString(t, "data.ciphertext")})
	require.Equal(t, dataKey.GetString(t, "data.plaintext"), decrypted.GetString(t, "data.plaintext"))
	require.Len(t, dataKey.GetString(t, "data.plaintext"), base64.StdEncoding.EncodedLen(64))
	checkTransitPolicy(t, vault, server)
	checkTransitImport(t, m, vault, agent)
}

// checkTransitPolicy requires that the policy billing allows the same calls in both systems.
func checkTransitPolicy(t *testing.T, vault *vaultServer, server agenttest.Caller) {
	billing := vault.createSecretID("billing", nil)
	expected, actual := billing.logIn(t, vault.Caller), billing.logIn(t, server)
	allowedCount := 0
	for _, route := range []string{
		"POST encrypt/orders", "POST encrypt/aes128", "POST decrypt/orders", "GET keys/orders", "LIST keys",
		"POST keys/new", "POST keys/orders/config", "POST sign/p384", "POST sign/p384/sha2-384", "POST sign/p384/sha1",
		"POST hmac/orders", "POST hmac/orders/sha1", "POST hmac/mac", "GET export/hmac-key/mac",
		"POST datakey/wrapped/orders",
	} {
		method, path, _ := strings.Cut(route, " ")
		isDenied := map[bool]bool{}
		for _, caller := range []agenttest.Caller{expected, actual} {
			response, err := caller.Send(t.Context(), method, "transit/"+path, "")
			require.NoError(t, err)
			isDenied[response.Status == 403] = true
		}
		require.Len(t, isDenied, 1, route)
		if isDenied[false] {
			allowedCount++
		}
	}
	require.Equal(t, 5, allowedCount)
}

// checkTransitImport changes one key in each system, and repeats the import.
func checkTransitImport(t *testing.T, m migration, vault *vaultServer, agent agenttest.Caller) {
	late := transitCase{operation: "encrypt", name: "late"}
	vault.write("transit/keys/late", nil)
	firstOutput := late.computeOutput(t, vault.Caller)
	require.Contains(t, m.requireStatus(1, importTransitCommand), `Skipped "late": it is not exportable`)
	require.Equal(t, "false", vault.Require(t, 200, "GET", "transit/keys/late", "").GetJSON(t, "data.exportable"))
	require.Contains(t, m.requireStatus(4, "heptad access verify-vault --mount transit=org1/transit"),
		`MISSING "org1/transit-keys/late"`)

	vault.write("transit/keys/late/rotate", nil)
	vault.write("transit/keys/late/config", object{"exportable": true, "min_decryption_version": 2})
	require.Contains(t, m.requireStatus(0, importTransitCommand), `"late": Vault does not export the versions up to 1`)
	agent.Require(t, 400, "POST", "transit/decrypt/late", encodeJSON(t, object{"ciphertext": firstOutput}))
	vault.write("transit/keys/late/rotate", nil)
	vault.write("transit/keys/late/config", object{"min_decryption_version": 1})
	require.Equal(t, "Transit keys: 1 saved, 14 unchanged, 0 skipped\n", m.requireStatus(0, importTransitCommand))
	late.checkOutput(t, agent, firstOutput)
	late.checkOutput(t, agent, late.computeOutput(t, vault.Caller))

	agent.Require(t, 200, "POST", "transit/keys/late/rotate", "")
	ownOutput := late.computeOutput(t, agent)
	require.Contains(t, m.requireStatus(0, importTransitCommand), "0 saved")
	vault.write("transit/keys/late/rotate", nil)
	require.Contains(t, m.requireStatus(1, importTransitCommand), "version 4 differs")
	late.checkOutput(t, agent, ownOutput)
}

// checkWithoutVault requires that the agent accepts all outputs from Vault.
func (c *transitClient) checkWithoutVault(t *testing.T, server agenttest.Caller) {
	agent := c.logIn(t, server)
	require.Len(t, c.outputs, len(transitCases))
	for index, test := range transitCases {
		test.checkOutput(t, agent, c.outputs[index])
	}
	rewrapped := runVault(t, agent, "write", "-field=ciphertext", "transit/rewrap/orders", "ciphertext="+c.outputs[0])
	require.NotEqual(t, c.outputs[0], rewrapped)
	transitCases[0].checkOutput(t, agent, rewrapped)
}
