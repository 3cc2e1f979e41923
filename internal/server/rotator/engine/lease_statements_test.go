package engine

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
)

func TestCreationStatementsMustCreateOnlyLeaseUser(t *testing.T) {
	for _, test := range []struct{ engine, statement, expectedError string }{
		{"postgresql", `CREATE ROLE "{{name}}" WITH LOGIN PASSWORD '{{password}}' VALID UNTIL '{{expiration}}';`, ""},
		{"postgresql", "create user {{username}};\r\nalter user {{username}} encrypted password '{{password}}'", ""},
		{"mysql", `CREATE USER '{{name}}'@'%' IDENTIFIED BY '{{password}}';GRANT SELECT ON *.* TO '{{name}}'@'%';`, ""},
		{"mysql", "CREATE USER `{{name}}` IDENTIFIED WITH caching_sha2_password BY '{{password}}'", ""},
		{"mysql", `CREATE USER '{{name}}_app' IDENTIFIED BY '{{password}}'`, "exactly {{name}}"},
		{"mysql", `CREATE USER {{name}} IDENTIFIED BY '{{password}}'; CREATE USER x_{{name}}`, "exactly {{name}}"},
		{"postgresql", `SELECT create_user('{{name}}', '{{password}}')`, "exactly {{name}}"},
		{"postgresql", `CREATE ROLE {{name}} LOGIN`, "PASSWORD '{{password}}'"},
		{"postgresql", `CREATE ROLE {{name}} PASSWORD '{{password}}'; SELECT '{{password}}'`, "no other use"},
		{"mysql", `CREATE USER {{name}} PASSWORD '{{password}}'`, "IDENTIFIED BY"},
		{"postgresql", `CREATE ROLE {{name}} PASSWORD '{{password}}' IN ROLE {{.RoleName}}`, "{{.RoleName}}"},
	} {
		if err := CheckCreationStatements(test.engine, []string{test.statement}); test.expectedError == "" {
			require.NoError(t, err, test.statement)
		} else {
			require.ErrorContains(t, err, test.expectedError, test.statement)
		}
	}
}

func TestStatementErrorOmitsTruncatedSecret(t *testing.T) {
	password := GeneratePassword()
	err := newStatementError(1, password, errors.New("syntax error near 'BY '"+password[:12]+"' at line 1"))
	require.EqualError(t, err, "creation_statements[1]: syntax error near 'BY '(redacted)")
}

// An accepted statement has no template after fillTemplates, and on MariaDB no plaintext clause.
func FuzzCreationStatements(f *testing.F) {
	f.Add(`CREATE USER '{{name}}'@'%' IDENTIFIED BY '{{password}}'; SELECT '{{expiration}}'`)
	f.Fuzz(func(t *testing.T, statement string) {
		if CheckCreationStatements(config.EngineMySQL, []string{statement}) != nil {
			return
		}
		converted := passwordPatterns[config.EngineMySQL].ReplaceAllStringFunc(statement, convertToMariaDBClause)
		require.Equal(t, strings.Count(statement, passwordTemplate), strings.Count(converted, passwordTemplate))
		require.NotContains(t, fillTemplates(converted, "name", "hash", time.Time{}), "{{")
	})
}
