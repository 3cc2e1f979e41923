package cli

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func listCommands(command *cobra.Command) []*cobra.Command {
	commands := []*cobra.Command{command}
	for _, subcommand := range command.Commands() {
		commands = append(commands, listCommands(subcommand)...)
	}
	return commands
}

func TestEveryCommandFollowsTheConventions(t *testing.T) {
	// Servers print logs, and the offline company commands print only the next step.
	printsNoRecord := regexp.MustCompile(`^heptad (dev|replica|issuer|gateway|csi-provider|company .*|volume .*)$`)
	for _, command := range listCommands(newRootCommand()) {
		path := command.CommandPath()
		require.NotEmpty(t, command.Short, path)
		require.Contains(t, command.Example, path)
		require.NotNil(t, command.ValidArgsFunction, path)
		if !command.HasSubCommands() && !printsNoRecord.MatchString(path) {
			require.NotNil(t, command.Flags().Lookup("json"), "%s has no --json", path)
		}
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			require.NotEmpty(t, flag.Usage, "%s --%s", path, flag.Name)
			_, hasCompletion := command.GetFlagCompletionFunc(flag.Name)
			require.True(t, hasCompletion || flag.NoOptDefVal != "", "%s --%s has no completion", path, flag.Name)
		})
		_, hint := classifyError(errors.New("unclassified"), command)
		require.Contains(t, hint, path)
	}
}

func TestEveryExampleUsesDefinedFlags(t *testing.T) {
	root := newRootCommand()
	examplePattern := regexp.MustCompile(`(?m)^ *heptad ([^|<>#\n]*)`)
	for _, command := range listCommands(root) {
		for _, match := range examplePattern.FindAllStringSubmatch(command.Example, -1) {
			line, _, _ := strings.Cut(match[1], " -- ")
			target, words, err := root.Find(strings.Fields(line))
			require.NoError(t, err, line)
			for _, word := range words {
				if name, isFlag := strings.CutPrefix(word, "--"); isFlag {
					name, _, _ = strings.Cut(name, "=")
					require.NotNil(t, target.Flags().Lookup(name), "%s: --%s", line, name)
				}
			}
		}
	}
}

func TestCompletionFollowsPlaceholders(t *testing.T) {
	for line, expected := range map[string]string{
		"kv export p --format":         "env\njson\n:4\n",
		"namespace grant --permission": "read\nwrite\nread-write\n:4\n",
		"kv import org1/default":       ":0\n",
		"kv import org1/default file":  ":4\n",
		"sync org1/default":            ":16\n",
		"receipt verify":               ":0\n",
		"dev --dir":                    ":16\n",
		"status --config":              ":0\n",
		"status --timeout":             ":4\n",
	} {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(&bytes.Buffer{})
		root.SetArgs(slices.Concat([]string{cobra.ShellCompRequestCmd}, strings.Fields(line), []string{""}))
		require.NoError(t, root.Execute())
		require.Equal(t, expected, output.String(), line)
	}
}
