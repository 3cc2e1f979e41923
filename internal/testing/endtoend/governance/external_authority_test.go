package governance_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// subordinateScript builds a chain with two CAs, and the subjects and key type that SPIRE uses by default.
const subordinateScript = `
create_certificate() {
	name=$1 signer=$2; shift 2
	openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout $name.key -out $name.pem -CA $signer.pem -CAkey $signer.key -days 1 "$@"
}
create_certificate server ca -subj /C=US/O=SPIFFE/serialNumber=1 -addext keyUsage=critical,keyCertSign,cRLSign -addext subjectAltName=URI:spiffe://org1.example
create_certificate leaf server -subj /C=US/O=SPIRE -addext basicConstraints=critical,CA:FALSE -addext subjectAltName=URI:spiffe://org1.example/$ID_PATH
cat leaf.pem server.pem ca.pem leaf.key > nested.pem
`

// testExternalAuthority runs the commands of the documented recipe.
func testExternalAuthority(c *cluster) {
	const key = "org1/default/billing/key"
	c.RequireCommand(0, "kv", "put", key, "value")
	t, directory := c.t, c.t.TempDir()
	runScript := func(script string, environment ...string) {
		command := exec.CommandContext(t.Context(), "sh", "-ec", script)
		command.Dir, command.Env = directory, append(append(os.Environ(), environment...), "HEPTAD_CONFIG="+c.Companies[0].ClientConfigPath)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	openSession := func(name string) *client.Session {
		credential, err := client.LoadCredential(filepath.Join(directory, name))
		require.NoError(t, err)
		return c.openCredentialSession(0, credential, c.loadTrust(0), client.Options{})
	}
	page, err := os.ReadFile("../../../../docs/operations/identity.md")
	require.NoError(t, err)
	recipe := regexp.MustCompile("(?s)## An external CA.*?```sh\n(.*?)```").FindSubmatch(page)
	require.NotNil(t, recipe)
	require.NoError(t, os.Symlink(c.Companies[0].Directory, filepath.Join(directory, "org1")))
	runScript(string(recipe[1]))
	runScript(subordinateScript, "ID_PATH=billing")
	workloads := []*client.Session{openSession("credential.pem"), openSession("nested.pem")}
	for _, workload := range workloads {
		endtoend.RequireValue(t, workload, key, []byte("value"))
	}

	runScript(subordinateScript, "ID_PATH=heptad/operator/alice")
	_, err = openSession("nested.pem").Get(endtoend.NewContext(t), key)
	require.ErrorIs(t, err, client.ErrDenied)

	require.Contains(t, c.RequireCommand(0, "company", "revoke-certificate", filepath.Join(directory, "ca.pem")), "Revoked")
	for _, workload := range workloads {
		requireDenied(t, workload, key)
	}
}
