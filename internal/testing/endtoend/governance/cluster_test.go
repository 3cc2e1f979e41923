// Package governance_test changes the member list and the keys of companies on real clusters.
package governance_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
)

const (
	byzantineCommand = "byzantine-replica"

	exitUsage    = 2
	exitNotFound = 3
	exitConflict = 4
	exitDenied   = 5
)

// TestMain also lets the test binary run as: byzantine-replica CONFIG_FILE CONTROL_FILE.
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != byzantineCommand {
		endtoend.RunTests(m)
	} else if err := runByzantineReplica(os.Args[2], os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runByzantineReplica(configPath, controlPath string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	settings, err := config.LoadReplica(configPath)
	if err != nil {
		return err
	}
	return byzantine.RunReplica(ctx, settings, slog.New(slog.NewTextHandler(os.Stderr, nil)), controlPath)
}

type cluster struct {
	*endtoend.Cluster
	t *testing.T
}

func startCluster(t *testing.T, options endtoend.Options) *cluster {
	return &cluster{Cluster: endtoend.StartCluster(t, options), t: t}
}

func (c *cluster) getPath(member int, name string) string {
	return filepath.Join(c.Companies[member].Directory, name)
}

// runJSON runs a command that must succeed as a member's operator, and decodes its output.
func (c *cluster) runJSON(member int, result any, arguments ...string) {
	c.t.Helper()
	output := c.RequireCommand(member, append(arguments, "--json", "--timeout", endtoend.OperationTimeout.String())...)
	require.NoError(c.t, json.Unmarshal([]byte(output), result))
}

func (c *cluster) requireExitStatus(expected, member int, arguments ...string) (stderr string) {
	c.t.Helper()
	result := c.RunCommand(member, arguments...)
	require.Equal(c.t, expected, result.ExitStatus, "heptad %s: %s", strings.Join(arguments, " "), result.Stderr)
	return result.Stderr
}

func (c *cluster) getGovernance() (governance client.Governance) {
	c.t.Helper()
	c.runJSON(0, &governance, "member", "list")
	return governance
}

func (c *cluster) listVoters() (voters []int) {
	c.t.Helper()
	for member, entry := range c.getGovernance().Members {
		if entry.Standing == client.StandingVoter {
			voters = append(voters, member)
		}
	}
	return voters
}

type approval struct {
	ID        string `json:"id"`
	IsDecided bool   `json:"is_decided"`
}

// decide has the first voter propose a change and the next ones approve it. Exactly the q-th must decide.
func (c *cluster) decide(arguments ...string) {
	c.t.Helper()
	quorumSize := c.getGovernance().QuorumSize
	for index, member := range c.listVoters()[:quorumSize] {
		var result approval
		c.runJSON(member, &result, arguments...)
		require.Equal(c.t, index == quorumSize-1, result.IsDecided, "approval %d of %q", index+1, arguments)
		arguments = []string{"proposal", "approve", result.ID}
	}
}

func (c *cluster) approveAddition(member int) {
	c.t.Helper()
	c.decide("member", "add", c.getPath(member, provisioning.DescriptionFile))
}

// addNewCompany returns the member index of a company that has just started to vote.
func (c *cluster) addNewCompany() int {
	c.t.Helper()
	company, err := c.AddCompany()
	require.NoError(c.t, err)
	c.approveAddition(company.Index)
	require.Equal(c.t, client.StandingCandidate, c.getGovernance().Members[company.Index].Standing)
	c.enterCluster(company)
	return company.Index
}

func (c *cluster) enterCluster(company *devcluster.Company) {
	c.t.Helper()
	c.RequireCommand(0, "member", "list") // It updates the trust file, which the servers may not have done yet.
	c.RequireCommand(0, "company", "enter", "--dir", company.Directory, "--genesis", c.getPath(0, provisioning.GenesisFile), "--trust", c.Companies[0].TrustPath)
	c.StartIssuers(company.Index)
	c.StartReplicas(company.Index)
	c.waitUntilVoting(company.Index)
}

func (c *cluster) waitUntilVoting(member int) {
	c.t.Helper()
	endtoend.WaitUntil(c.t, func() error {
		if statuses := c.GetStatus().Members; member >= len(statuses) || statuses[member].Standing != client.StandingVoter || !statuses[member].IsServing {
			return fmt.Errorf("member %d does not vote: %+v", member, statuses[min(member, len(statuses)-1)])
		}
		return nil
	})
}

func (c *cluster) restartCompany(member int) {
	c.t.Helper()
	c.KillReplicas(member)
	c.KillIssuers(member)
	c.StartIssuers(member)
	c.StartReplicas(member)
}

func copyFile(t *testing.T, source, destination string) {
	t.Helper()
	content, err := os.ReadFile(source)
	require.NoError(t, err)
	require.NoError(t, config.WriteFile(destination, content, config.PrivateFileMode))
}

// openSessionWith returns a session of a member's operator on a client that starts from trust.
func (c *cluster) openSessionWith(member int, trust *client.Trust, options client.Options) *client.Session {
	c.t.Helper()
	credential, err := client.LoadCredential(c.Companies[member].OperatorPath)
	require.NoError(c.t, err)
	return c.openCredentialSession(member, credential, trust, options)
}

func (c *cluster) openCredentialSession(member int, credential client.Credential, trust *client.Trust, options client.Options) *client.Session {
	c.t.Helper()
	host, err := client.New(trust, options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, host.Close()) })
	session, err := host.NewSession(client.SessionConfig{Credential: credential, IssuerAddress: c.Companies[member].IssuerAddress})
	require.NoError(c.t, err)
	return session
}

func (c *cluster) loadTrust(member int) *client.Trust {
	c.t.Helper()
	trust, err := client.LoadTrust(c.Companies[member].TrustPath)
	require.NoError(c.t, err)
	return trust
}

func (c *cluster) enrollWorkload(member int, name string) *client.Session {
	c.t.Helper()
	token, err := c.OpenSession(member).CreateEnrollmentToken(endtoend.NewContext(c.t), name, endtoend.OperationTimeout)
	require.NoError(c.t, err)
	credential, err := client.Enroll(endtoend.NewContext(c.t), c.loadTrust(member), c.Companies[member].IssuerAddress, token)
	require.NoError(c.t, err)
	return c.openCredentialSession(member, credential, c.loadTrust(member), client.Options{})
}

// requireDenied requires that a session can neither read nor delete key.
func requireDenied(t *testing.T, session *client.Session, key string) {
	t.Helper()
	_, err := session.Get(endtoend.NewContext(t), key)
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = session.Delete(endtoend.NewContext(t), key)
	require.Error(t, err)
}
