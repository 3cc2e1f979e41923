package secretfile

import (
	"os/exec"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterpretedNameIsRefusedUnlessAllowedOrPrefixed(t *testing.T) {
	for _, name := range []string{"BASH_ENV", "ld-preload", "ld/audit", "RANDOM", "ENV", "PS4", "PATH", "DYLD_INSERT_LIBRARIES", "node.options", "GIT_CONFIG_COUNT"} {
		entries := []Entry{{Name: name, Value: []byte("hunter2")}}
		_, err := EncodeEnv(entries, VariableOptions{})
		require.ErrorIs(t, err, ErrInterpretedName, name)
		require.NotContains(t, err.Error(), "hunter2")
		for _, options := range []VariableOptions{{NamePrefix: "APP_"}, {AllowedNames: []string{ConvertToVariableName(name)}}} {
			_, err = EncodeEnv(entries, options)
			require.NoError(t, err, name)
		}
	}
	_, err := EncodeEnv([]Entry{{Name: "PRELOAD"}}, VariableOptions{NamePrefix: "LD_"})
	require.ErrorIs(t, err, ErrInterpretedName)
	_, err = EncodeEnv([]Entry{{Name: "ld", Value: []byte(`{"preload":"x"}`)}}, VariableOptions{SplitsFields: true})
	require.ErrorIs(t, err, ErrInterpretedName)
	_, err = EncodeEnv([]Entry{{Name: "LDAP_PASSWORD"}, {Name: "USER"}, {Name: "ENVIRONMENT"}, {Name: "GIT_TOKEN"}}, VariableOptions{})
	require.NoError(t, err)
}

// bash evaluates whatever is assigned to an integer variable, and a read-only one ends a sourced file.
func TestEveryIntegerOrReadOnlyVariableOfBashIsRefused(t *testing.T) {
	command := exec.Command("bash", "--norc", "-i", "-c", "declare -p")
	command.Env, command.SysProcAttr = []string{}, &syscall.SysProcAttr{Setsid: true}
	output, err := command.Output()
	require.NoError(t, err)
	matches := regexp.MustCompile(`(?m)^declare -\w*[ir]\w* (\w+)`).FindAllSubmatch(output, -1)
	require.NotEmpty(t, matches)
	for _, match := range matches {
		require.True(t, isInterpretedName(string(match[1])), "%s", match[1])
	}
}

func TestEachFieldBecomesAVariable(t *testing.T) {
	entries := []Entry{{Name: "db", Value: []byte(`{"user":"a\nb","port":1.10,"tls":{"on":true}}`)}, {Name: "token", Value: []byte("plain")}}
	content, err := EncodeEnv(entries, VariableOptions{SplitsFields: true})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"DB_USER": "a\nb", "DB_PORT": "1.10", "DB_TLS": `{"on":true}`, "token": "plain"}, parseValues(t, string(content)))
	_, err = EncodeEnv(append(entries, Entry{Name: "db-user"}), VariableOptions{SplitsFields: true})
	require.ErrorContains(t, err, "both map to the variable DB_USER")
}

func TestMaySelectCoversTheFieldsOfAnEntry(t *testing.T) {
	options := VariableOptions{NamePrefix: "APP_", SelectedNames: []string{"APP_DB_USER"}}
	require.True(t, options.MaySelect("db/user"))
	require.False(t, options.MaySelect("db"))
	options.SplitsFields = true
	require.True(t, options.MaySelect("db"))
	require.False(t, options.MaySelect("d"))
}
