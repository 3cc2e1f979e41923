package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const rotationTable = `
[[rotation]]
key = "org1/default/db"
engine = "postgresql"
connection_key = "org1/admin/postgres"
usernames = ["a", "b"]
period = "24h"
`

func TestSampleRotatorConfiguration(t *testing.T) {
	settings, err := LoadRotator("../../deploy/rotator.toml")
	require.NoError(t, err)
	require.Equal(t, "org1/admin/rotator-state/org1/default/billing-db", settings.GetStateKey(&settings.Rotations[0]))
	require.Equal(t, 30*time.Second, settings.Rotations[0].GetTimeout())
	require.True(t, settings.Rotations[1].IsAdministrator())
}

func TestRotatorErrorsNameTheField(t *testing.T) {
	editTable := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(rotationTable) }
	for expectedError, content := range map[string]string{
		"rotation: expected at least one":        "",
		"max_connections: got 0":                 "max_connections = 0" + rotationTable,
		"state_prefix:":                          `state_prefix = "org1"` + rotationTable,
		"unknown field rotation.users":           editTable("usernames", "users"),
		"rotation[0].key: expected":              editTable("org1/default/db", "db"),
		`rotation[0].engine: got "oracle"`:       editTable("postgresql", "oracle"),
		"rotation[0].command: is required":       editTable("postgresql", "command"),
		"rotation[0].command: requires":          rotationTable + `command = ["true"]`,
		"rotation[0].database: requires":         editTable("postgresql", "redis") + `database = "a"`,
		"rotation[0].connection_key: expected":   editTable("org1/admin/postgres", "postgresql://admin:hunter2@db/"),
		"rotation[0].period:":                    editTable("24h", "999ms"),
		"rotation[0].timeout:":                   rotationTable + "timeout = 30",
		`rotation[0].usernames: got ["a"]`:       editTable(`, "b"`, ""),
		`rotation[0].usernames: got ["a" "a"]`:   editTable(`"b"`, `"a"`),
		`rotation[0].usernames: "b\x00"`:         editTable(`"b"`, `"b\u0000"`),
		"exceeds 63 bytes":                       editTable(`"b"`, `"`+strings.Repeat("b", 64)+`"`),
		"rotation[1].key: is also":               rotationTable + editTable(`"a", "b"`, `"c", "d"`),
		`rotation[1].usernames: "b" is also`:     rotationTable + editTable("/db", "/other", `"a"`, `"c"`),
		"rotation[1].engine: differs":            rotationTable + editTable("/db", "/other", "postgresql", "mysql"),
		"rotation[1].key: is the connection_key": rotationTable + editTable("admin/postgres", "admin/root", "default/db", "admin/postgres"),
	} {
		path := filepath.Join(t.TempDir(), "rotator.toml")
		require.NoError(t, os.WriteFile(path, []byte("client_config = \"client.toml\"\n"+content), 0o600))
		_, err := LoadRotator(path)
		require.ErrorIs(t, err, ErrInvalid, expectedError)
		require.ErrorContains(t, err, expectedError)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
