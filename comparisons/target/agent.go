package target

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/rivenmoor/heptad/comparisons/localcluster"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/heptadtarget"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
)

// agentSystem is a Heptad cluster whose requests all pass through one agent, as the first company's operator.
type agentSystem struct {
	runner.System
	*kvClient
	process      *devcluster.Process
	releasePorts func()
}

// StartAgent starts a Heptad cluster and one agent. The agent shares the generator's cores.
func StartAgent(ctx context.Context, environment runner.Environment, launcher *heptadtarget.Launcher) (runner.System, error) {
	if environment.Share.IsSet() {
		return nil, errOneMachineOnly
	}
	if err := checkMix(environment, false); err != nil {
		return nil, err
	}
	basePort, releasePorts, err := devcluster.ReserveFreePorts(1)
	if err != nil {
		return nil, err
	}
	cluster, err := launcher.Start(ctx, environment)
	if err != nil {
		releasePorts()
		return nil, err
	}
	address, path := fmt.Sprintf("127.0.0.1:%d", basePort), filepath.Join(environment.Directory, "agent")
	system := &agentSystem{System: cluster, kvClient: newKVClient("http://"+address, nil), releasePorts: releasePorts, process: &devcluster.Process{
		Name: "agent", LogPath: path + ".log", PIDPath: path + ".pid", Command: []string{
			cmp.Or(launcher.Binary, filepath.Join(environment.Directory, "heptad")), "agent", "--listen", address, "--token-file", path + ".token",
			"--config", filepath.Join(environment.Directory, "cluster", cluster.GetCompanies()[0], "client.toml"),
		},
	}}
	if err = system.process.Start(); err == nil {
		err = localcluster.WaitForSuccess(ctx, system.process, func(context.Context) error {
			token, err := os.ReadFile(path + ".token")
			system.token = strings.TrimSpace(string(token))
			return err
		})
	}
	return closeAfterError(system, err)
}

func (s *agentSystem) Get(ctx context.Context, session int, key string) (generator.Answer, error) {
	return s.kvClient.Get(ctx, session, key)
}

func (s *agentSystem) Write(ctx context.Context, session int, writes []generator.Write) (generator.Answer, error) {
	return s.kvClient.Write(ctx, session, writes)
}

func (s *agentSystem) Close() (exits []error) {
	s.httpClient.CloseIdleConnections()
	if !s.process.IsRunning() {
		exits = append(exits, localcluster.DescribeExit(s.process))
	}
	s.process.Stop()
	s.releasePorts()
	return append(exits, s.System.Close()...)
}
