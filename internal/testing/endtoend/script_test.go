package endtoend

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/rivenmoor/heptad/client"
)

func TestMain(m *testing.M) { RunTests(m) }

// TestScripts runs testdata/script/*.txtar in parallel on one cluster, so each script uses its own keys.
func TestScripts(t *testing.T) {
	cluster := StartCluster(t, Options{})
	const longKeyPrefix = "org1/default/"
	variables := []string{
		"HEPTAD_CONFIG=" + cluster.Companies[0].ClientConfigPath,
		"TRUST_FILE=" + cluster.Companies[0].TrustPath,
		"KEY_OF_1024_BYTES=" + longKeyPrefix + strings.Repeat("k", client.MaxKeyBytes-len(longKeyPrefix)),
	}
	for _, company := range cluster.Companies {
		name := strings.ToUpper(company.Name)
		variables = append(variables, name+"="+company.ClientConfigPath, name+"_ISSUER="+company.IssuerAddress)
	}
	testscript.Run(t, testscript.Params{
		Dir:  "testdata/script",
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": requireExitStatus, "generate": generateFile},
		Setup: func(environment *testscript.Env) error {
			environment.Vars = append(environment.Vars, variables...)
			return nil
		},
	})
}

// requireExitStatus implements `exits STATUS COMMAND ARGUMENT...`.
func requireExitStatus(script *testscript.TestScript, isNegated bool, arguments []string) {
	if isNegated || len(arguments) < 2 {
		script.Fatalf("usage: exits STATUS COMMAND ARGUMENT...")
	}
	status, err := getExitStatus(script.Exec(arguments[1], arguments[2:]...))
	script.Check(err)
	if strconv.Itoa(status) != arguments[0] {
		script.Fatalf("exit status %d, expected %s", status, arguments[0])
	}
}

// generateFile implements `generate FILE LENGTH`: the byte values 0 to 255, then random bytes.
func generateFile(script *testscript.TestScript, isNegated bool, arguments []string) {
	if isNegated || len(arguments) != 2 {
		script.Fatalf("usage: generate FILE LENGTH")
	}
	length, err := strconv.Atoi(arguments[1])
	script.Check(err)
	content := generateRandomBytes(length)
	for index := range min(length, 256) {
		content[index] = byte(index)
	}
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), content, 0o600))
}
