package operations_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
)

var privateKeyPattern = regexp.MustCompile(`BEGIN (PRIVATE|HEPTAD WRAPPING) KEY`)

// checkFileModes finds key files by their content, so it covers any that a later version adds.
func checkFileModes(t *testing.T, book *runbook) {
	c := book.companies[0]
	var keyFiles []string
	require.NoError(t, filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, readErr := os.ReadFile(path)
		info, statErr := entry.Info()
		if readErr != nil || statErr != nil {
			return nil // A running server has deleted it.
		}
		name := strings.TrimPrefix(path, c.directory+"/")
		switch {
		case strings.HasPrefix(name, "heptad-replica/replica/current/keys/"):
			name = "signing key"
		case !privateKeyPattern.Match(content):
			return nil
		}
		require.Equal(t, config.PrivateFileMode, info.Mode().Perm(), path)
		keyFiles = append(keyFiles, name)
		return nil
	}))
	require.ElementsMatch(t, []string{
		"offline/root.pem", "offline/recovery-wrapping-key.pem",
		"company/keys/operator.pem", "company/keys/enrollment.pem", "company/keys/issuer-authority.pem", "company/keys/issuer-wrapping-key.pem",
		"heptad-issuer/keys/issuer-authority.pem", "heptad-issuer/keys/issuer-wrapping-key.pem",
		"heptad-replica/keys/enrollment.pem", "signing key", "signing key",
		"signing key", "signing key", // Their mirrors.
	}, keyFiles)
	for _, name := range []string{"company", "heptad-replica", "heptad-issuer"} {
		info, err := os.Stat(c.getPath(name))
		require.NoError(t, err)
		require.Equal(t, config.PrivateDirectoryMode, info.Mode().Perm(), name)
	}
}

func listUnits(t *testing.T) []string {
	names, err := fs.Glob(os.DirFS(filepath.Join(repositoryRoot, "deploy")), "*.service")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	return names
}

// A command line that parses fails only at its missing configuration file.
func TestUnitsHaveValidCommandLines(t *testing.T) {
	for _, name := range listUnits(t) {
		unit := readRepositoryFile(t, "deploy/"+name)
		variables := map[string]string{"PREFIX": "org1/default/billing"}
		for _, match := range regexp.MustCompile(`(?m)^Environment="(\w+)=(.*)"`).FindAllStringSubmatch(unit, -1) {
			variables[match[1]] = match[2]
		}
		line := regexp.MustCompile(`(?m)^ExecStart=/usr/local/bin/heptad(.*)`).FindStringSubmatch(unit)[1]
		line = strings.NewReplacer(" /", " "+t.TempDir()+"/", "%i", "0").Replace(line)
		line = os.Expand(line, func(name string) string { return variables[name] })
		output, err := exec.CommandContext(t.Context(), "heptad", strings.Fields(line)...).CombinedOutput()
		require.Error(t, err, name)
		require.Contains(t, string(output), ".toml: no such file", name)
		require.Equal(t, name != "heptad-sync@.service", strings.Contains(unit, "ExecReload="), name)
	}
}

// The Go runtime reports a panic and an exhausted heap with status 2, and the kernel's OOM killer sends SIGKILL.
func TestUnitsRestartAfterEveryFailure(t *testing.T) {
	for _, name := range listUnits(t) {
		settings := regexp.MustCompile(`(?m)^(Restart|RestartPreventExitStatus|SuccessExitStatus|StartLimitIntervalSec)=.*`).FindAllString(readRepositoryFile(t, "deploy/"+name), -1)
		require.ElementsMatch(t, []string{"Restart=on-failure", "StartLimitIntervalSec=0"}, settings, name)
	}
}

func TestExampleConfigurationsLoad(t *testing.T) {
	_, clientErr := config.LoadClient(filepath.Join(repositoryRoot, "deploy/client.toml"))
	require.NoError(t, clientErr)
	for name, load := range map[string]func(path string) (config.Monitoring, error){
		"replica.toml": func(path string) (config.Monitoring, error) {
			settings, err := config.LoadReplica(path)
			if err != nil {
				return config.Monitoring{}, err
			}
			return settings.Monitoring, nil
		},
		"gateway.toml": func(path string) (config.Monitoring, error) {
			settings, err := config.LoadGateway(path)
			if err != nil {
				return config.Monitoring{}, err
			}
			return settings.Monitoring, nil
		},
		"issuer.toml": func(path string) (config.Monitoring, error) {
			settings, err := config.LoadIssuer(path)
			if err != nil {
				return config.Monitoring{}, err
			}
			return settings.Monitoring, nil
		},
	} {
		loadEdited := func(pprofPrefix string) (config.Monitoring, error) {
			path := filepath.Join(t.TempDir(), name)
			content := strings.Replace(readRepositoryFile(t, "deploy/"+name), `# pprof_address = "127.0.0.1`, pprofPrefix, 1)
			require.NoError(t, os.WriteFile(path, []byte(content), config.PublicFileMode))
			return load(path)
		}
		monitoring, err := load(filepath.Join(repositoryRoot, "deploy", name))
		require.NoError(t, err)
		require.NotEmpty(t, monitoring.MetricsAddress)
		require.Empty(t, monitoring.PprofAddress)
		monitoring, err = loadEdited(`pprof_address = "127.0.0.1`)
		require.NoError(t, err)
		require.NotEmpty(t, monitoring.PprofAddress)
		for _, host := range []string{"", "0.0.0.0", "org1.example"} {
			_, err = loadEdited(`pprof_address = "` + host)
			require.ErrorContains(t, err, "pprof_address: must be a loopback")
		}
	}
}

func TestAlertRangesHoldSeveralSamplesAtTheDefaultScrapeInterval(t *testing.T) {
	ranges := regexp.MustCompile(`\[(\d+[smh])\]`).FindAllStringSubmatch(readRepositoryFile(t, "deploy/alerts.yml"), -1)
	require.NotEmpty(t, ranges)
	for _, match := range ranges {
		duration, err := time.ParseDuration(match[1])
		require.NoError(t, err)
		require.Greater(t, duration, 2*time.Minute)
	}
}
