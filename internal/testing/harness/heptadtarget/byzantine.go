package heptadtarget

import (
	"cmp"
	"context"
	"net"
	"os"
	"path/filepath"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (s *system) editParameters(parameters *wire.Parameters) {
	parameters.CheckpointIntervalBlocks = cmp.Or(s.Workload.CheckpointIntervalBlocks, parameters.CheckpointIntervalBlocks)
	parameters.CheckpointIntervalBytes = cmp.Or(s.Workload.CheckpointIntervalBytes, parameters.CheckpointIntervalBytes)
}

// configureReplica applies the workload's replica settings. If the workload needs Byzantine replicas,
// all run as `heptad-harness replica`, because a target is resolved only when its fault fires.
func (s *system) configureReplica(replica int) error {
	harnessBinary, err := os.Executable()
	if err != nil {
		return err
	}
	company := s.cluster.Companies[replica]
	if s.Workload.HasWrappedReplicas() {
		company.Replica.Command = []string{harnessBinary, "replica", "--config", company.Replica.ConfigPath, "--control-file", s.getControlPath(replica)}
	}
	return company.EditReplicaConfig(func(settings *config.Replica) { settings.RetainedLogBytes = int64(s.Workload.RetainedLogBytes) })
}

func (s *system) getControlPath(replica int) string {
	return filepath.Join(s.cluster.Companies[replica].Directory, "replica.control")
}

func (s *system) SetReplicaMode(ctx context.Context, replica int, mode string) (int, map[string]int, error) {
	outcome, err := s.getRemote(replica).SetMode(ctx, mode)
	return outcome.EffectCount, outcome.Details, err
}

func (s *system) SetSlowDisk(ctx context.Context, replica int, isSlow bool) (int, error) {
	outcome, err := s.getRemote(replica).SetSlowDisk(ctx, isSlow)
	return outcome.EffectCount, err
}

func (s *system) getRemote(replica int) byzantine.Remote {
	remote := byzantine.Remote{ControlPath: s.getControlPath(replica)}
	if s.dialFromReplica != nil {
		remote.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return s.dialFromReplica(ctx, replica, address)
		}
	}
	return remote
}

// SetClientMode is called by one goroutine. A client also stops sending when ctx ends.
func (s *system) SetClientMode(ctx context.Context, replica int, mode string) (int, map[string]int, error) {
	var outcome byzantine.Outcome
	var err error
	if previous := s.byzantineClients[replica]; previous != nil {
		delete(s.byzantineClients, replica)
		outcome, err = previous.Stop()
	}
	if err == nil && mode != "" {
		err = s.startByzantineClient(ctx, replica, mode)
	}
	return outcome.EffectCount, outcome.Details, err
}

func (s *system) startByzantineClient(ctx context.Context, company int, mode string) error {
	operator, err := config.LoadCredential(s.cluster.Companies[company].OperatorPath)
	if err != nil {
		return err
	}
	primary, err := s.GetPrimary(ctx)
	if err != nil {
		return err
	}
	if s.byzantineClients == nil {
		s.byzantineClients = map[int]*byzantine.Client{}
	}
	s.byzantineClients[company], err = byzantine.StartClient(ctx, byzantine.ClientConfig{Mode: mode, Genesis: s.cluster.Genesis, Company: company, Credential: operator, Primary: primary})
	return err
}

func (s *system) KillIssuer(replica int) error  { return s.cluster.Companies[replica].Issuer.Kill() }
func (s *system) StartIssuer(replica int) error { return s.cluster.Companies[replica].Issuer.Start() }
