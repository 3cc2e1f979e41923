// Package operations_test runs the commands of docs/operations/ and checks the files in deploy/.
package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	repositoryRoot = "../../../.."
	companyCount   = 7
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)\n```")

func TestMain(m *testing.M) { endtoend.RunTests(m) }

func readRepositoryFile(t *testing.T, name string) string {
	content, err := os.ReadFile(filepath.Join(repositoryRoot, name))
	require.NoError(t, err)
	return string(content)
}

// company is one company's machines. Its commands run in its own directory and name no other.
type company struct {
	t               *testing.T
	name, directory string
	variables       map[string]string
	// processes and metricsAddresses are indexed by role: replica, issuer or gateway.
	processes        map[string]*devcluster.Process
	metricsAddresses map[string]string
}

// runbook holds the blocks of commands that have not run yet, by heading.
type runbook struct {
	t         *testing.T
	blocks    map[string][]string
	companies []*company
}

func newRunbook(t *testing.T, pageNames ...string) *runbook {
	book := &runbook{t: t, blocks: map[string][]string{}}
	var pages strings.Builder
	for _, name := range pageNames {
		pages.WriteString(readRepositoryFile(t, "docs/operations/"+name+".md"))
	}
	for _, section := range regexp.MustCompile(`(?m)^##? `).Split(pages.String(), -1) {
		heading, _, _ := strings.Cut(section, "\n")
		for _, match := range shellBlockPattern.FindAllStringSubmatch(section, -1) {
			book.blocks[heading] = append(book.blocks[heading], match[1])
		}
	}
	basePort, releasePorts, err := devcluster.ReserveFreePorts(companyCount)
	require.NoError(t, err)
	t.Cleanup(releasePorts)
	for index := range companyCount {
		book.companies = append(book.companies, newCompany(t, fmt.Sprint("org", index+1), basePort+index*devcluster.PortsPerCompany))
	}
	return book
}

func newCompany(t *testing.T, name string, basePort int) *company {
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+offset) }
	deployDirectory, err := filepath.Abs(filepath.Join(repositoryRoot, "deploy"))
	require.NoError(t, err)
	c := &company{t: t, name: name, directory: t.TempDir(), processes: map[string]*devcluster.Process{}}
	c.metricsAddresses = map[string]string{"replica": formatAddress(3), "issuer": formatAddress(4)}
	c.variables = map[string]string{
		"PATH":    deployDirectory + string(os.PathListSeparator) + os.Getenv("PATH"),
		"COMPANY": name, "DIR": c.getPath("company"), "OFFLINE": c.getPath("offline"), "HEPTAD_CONFIG": c.getPath("company/client.toml"),
		"REPLICA_HOME": c.getPath("heptad-replica"), "ISSUER_HOME": c.getPath("heptad-issuer"),
		"CLIENT_ADDRESS": formatAddress(0), "PEER_ADDRESS": formatAddress(1), "ISSUER_ADDRESS": formatAddress(2),
		"GATEWAY_ADDRESS": formatAddress(5), "GATEWAY_HOME": c.getPath("heptad-gateway"),
	}
	require.NoError(t, os.Mkdir(c.variables["OFFLINE"], 0o700))
	for _, role := range []string{"replica", "issuer", "gateway"} {
		execStart := regexp.MustCompile(`(?m)^ExecStart=/usr/local/bin/(.*)$`).FindStringSubmatch(readRepositoryFile(t, "deploy/heptad-"+role+".service"))
		require.NotNil(t, execStart)
		process := &devcluster.Process{Name: name + "/" + role, LogPath: c.getPath(role + ".log"), PIDPath: c.getPath(role + ".pid")}
		for _, word := range strings.Fields(execStart[1]) {
			process.Command = append(process.Command, strings.Replace(word, "/var/lib", c.directory, 1))
		}
		c.processes[role] = process
		t.Cleanup(func() {
			process.Stop()
			log, _ := os.ReadFile(process.LogPath) // Absent if the process was never started.
			if t.Failed() {
				t.Logf("%s:\n%s", process.Name, process.ReadLogTail())
			}
			require.NotContains(t, string(log), "DATA RACE")
		})
	}
	return c
}

func (c *company) getPath(name string) string { return filepath.Join(c.directory, name) }

// runCommand returns the exit status, and the standard output followed by the standard error.
func (c *company) runCommand(line string) (exitStatus int, output string) {
	command := exec.Command("sh", "-euc", line)
	command.Dir, command.Env = c.directory, os.Environ()
	for name, value := range c.variables {
		command.Env = append(command.Env, name+"="+value)
	}
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	content, err := command.Output()
	require.NotNil(c.t, command.ProcessState, "%v", err)
	return command.ProcessState.ExitCode(), string(content) + errorOutput.String()
}

func (c *company) requireCommand(line string) string {
	c.t.Helper()
	exitStatus, output := c.runCommand(line)
	require.Zero(c.t, exitStatus, "%s: %s\n%s", c.name, line, output)
	return output
}

// runBlock returns the output of the last command. Like systemd, it does not wait until a server listens.
func (c *company) runBlock(block string) (output string) {
	c.t.Helper()
	for line := range strings.SplitSeq(strings.NewReplacer("\\\n", "", " && ", "\n").Replace(block), "\n") {
		match := regexp.MustCompile(`^systemctl (start|stop|restart) heptad-(replica|issuer|gateway)$`).FindStringSubmatch(line)
		if match == nil {
			require.NotContains(c.t, line, "systemctl")
			output = c.requireCommand(line)
			continue
		}
		verb, process := match[1], c.processes[match[2]]
		if verb != "start" {
			process.Stop()
		}
		if verb != "stop" {
			require.NoError(c.t, process.Start())
		}
	}
	return output
}

// runNextBlock runs a section's next block for each company in turn, and returns their outputs.
func (b *runbook) runNextBlock(heading string, companies ...*company) (outputs []string) {
	b.t.Helper()
	require.NotEmpty(b.t, b.blocks[heading], heading)
	block := b.blocks[heading][0]
	if b.blocks[heading] = b.blocks[heading][1:]; len(b.blocks[heading]) == 0 {
		delete(b.blocks, heading)
	}
	for _, c := range companies {
		outputs = append(outputs, c.runBlock(block))
	}
	return outputs
}

// sendFile is the only path between companies, and refuses private keys.
func (b *runbook) sendFile(sender *company, name string) {
	content, err := os.ReadFile(sender.getPath(name))
	require.NoError(b.t, err)
	require.NotRegexp(b.t, privateKeyPattern, string(content))
	for _, receiver := range b.companies {
		require.NoError(b.t, os.WriteFile(receiver.getPath(name), content, 0o600))
	}
}

func (c *company) openSession() *client.Session {
	session, err := client.Open(c.variables["HEPTAD_CONFIG"])
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, session.Close()) })
	return session
}

// waitForStatus polls as the first company, whose operator no scenario replaces.
func (b *runbook) waitForStatus(check func(status client.ClusterStatus) error) (status client.ClusterStatus) {
	b.t.Helper()
	session := b.companies[0].openSession()
	endtoend.WaitUntil(b.t, func() (err error) {
		if status, err = session.GetStatus(b.t.Context()); err != nil {
			return err
		}
		return check(status)
	})
	return status
}

func (b *runbook) waitUntilHealthy() client.ClusterStatus {
	b.t.Helper()
	return b.waitForStatus(func(status client.ClusterStatus) error {
		for _, member := range status.Members {
			if member.Standing == client.StandingRemoved {
				continue
			}
			if err := member.CheckHealthy(); err != nil || !member.IsIssuerReachable || len(member.ConnectedPeers) < len(b.companies)-1 {
				return fmt.Errorf("%s: error=%v is_issuer_reachable=%t connected_peers=%v", member.Company, err, member.IsIssuerReachable, member.ConnectedPeers)
			}
		}
		return nil
	})
}

func (c *company) requireSecret() {
	c.t.Helper()
	require.Equal(c.t, "hunter2", c.requireCommand(`heptad kv get "$COMPANY/default/database-password"`))
}
