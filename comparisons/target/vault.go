package target

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/comparisons/localcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	defaultVaultCacheSize = 131_072
	statusTimeout         = time.Second
	leaderPollInterval    = 250 * time.Millisecond
)

type object = map[string]any

type vaultSystem struct {
	peer
	*kvClient
	// control has its own connections, so that status requests do not queue behind the load.
	control        *kvClient
	unsealKey      string
	stopLeaderPoll func()
}

// StartVault starts the `vault` executable on PATH once per replica, with integrated storage and TLS.
func StartVault(ctx context.Context, environment runner.Environment) (runner.System, error) {
	binary, err := exec.LookPath("vault")
	if err != nil {
		return nil, fmt.Errorf("--target vault: %w; `make bench-vault` installs it", err)
	}
	if environment.Share.IsSet() {
		return nil, errOneMachineOnly
	}
	base, err := newPeer(environment, "", false)
	if err != nil {
		return nil, err
	}
	firstURL, tlsConfig := "https://"+base.Nodes[0].ClientAddress, base.Credentials.ClientConfig
	system := &vaultSystem{peer: base, kvClient: newKVClient(firstURL, tlsConfig), control: newKVClient(firstURL, tlsConfig), stopLeaderPoll: func() {}}
	environment.Log.Printf("start %d Vault nodes in %s", len(system.Nodes), environment.Directory)
	for _, node := range system.Nodes {
		node.Command = []string{binary, "server", "-config", node.ConfigPath}
		err = errors.Join(err, system.writeConfig(node, environment.Workload))
	}
	if err == nil {
		err = system.startCluster(ctx)
	}
	return closeAfterError(system, err)
}

func (s *vaultSystem) writeConfig(node *localcluster.Node, definition *workload.Workload) error {
	// The multiplier scales only Raft's timeouts. Vault's manual recommends 1, which gives the fastest
	// failover, but a saturated leader then misses its 500 ms lease. Without faults, the default of 5 applies.
	performanceMultiplier := "5"
	if len(definition.Faults) > 0 {
		performanceMultiplier = "1"
	}
	content, err := json.Marshal(object{
		"api_addr": "https://" + node.ClientAddress, "cluster_addr": "https://" + node.PeerAddress, "log_level": "warn",
		// Vault's manual recommends disable_mlock with integrated storage.
		"disable_mlock": true,
		// The read cache holds the metadata and the current version of every key.
		"cache_size": max(defaultVaultCacheSize, 4*definition.KeyCount),
		"storage": object{"raft": object{
			"path": node.DataDirectory, "node_id": node.Name, "performance_multiplier": performanceMultiplier,
			// These intervals only shorten the promotion of new nodes to voters.
			"autopilot_reconcile_interval": "1s", "autopilot_update_interval": "500ms",
		}},
		"listener": []object{{"tcp": object{
			"address": node.ClientAddress, "cluster_address": node.PeerAddress,
			"tls_cert_file": s.Credentials.CertificatePath, "tls_key_file": s.Credentials.KeyPath,
		}}},
	})
	return errors.Join(err, os.WriteFile(node.ConfigPath, content, 0o600))
}

// callNode repeats a request to one node until it succeeds.
func (s *vaultSystem) callNode(ctx context.Context, node *localcluster.Node, method, path string, input, output any) error {
	return localcluster.WaitForSuccess(ctx, node.Process, func(ctx context.Context) error {
		return s.control.sendRequest(ctx, method, "https://"+node.ClientAddress+"/v1/"+path, input, output)
	})
}

func (s *vaultSystem) unsealNode(ctx context.Context, node *localcluster.Node) error {
	return s.callNode(ctx, node, http.MethodPut, "sys/unseal", object{"key": s.unsealKey}, nil)
}

func (s *vaultSystem) startCluster(ctx context.Context) error {
	if err := s.StartNodes(); err != nil {
		return err
	}
	first := s.Nodes[0]
	var secrets struct {
		Keys      []string
		RootToken string `json:"root_token"`
	}
	if err := s.callNode(ctx, first, http.MethodPut, "sys/init", object{"secret_shares": 1, "secret_threshold": 1}, &secrets); err != nil {
		return err
	}
	s.unsealKey, s.token, s.control.token = secrets.Keys[0], secrets.RootToken, secrets.RootToken
	if err := s.unsealNode(ctx, first); err != nil {
		return err
	}
	if err := s.callNode(ctx, first, http.MethodPut, "sys/storage/raft/autopilot/configuration", object{"server_stabilization_time": "1s"}, nil); err != nil {
		return err
	}
	var group errgroup.Group
	for _, node := range s.Nodes[1:] {
		group.Go(func() error {
			leader := object{"leader_api_addr": "https://" + first.ClientAddress, "leader_ca_cert": s.Credentials.CertificatePEM}
			if err := s.callNode(ctx, node, http.MethodPut, "sys/storage/raft/join", leader, nil); err != nil {
				return err
			}
			return s.unsealNode(ctx, node)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.startLeaderPoll(ctx)
	return s.WaitUntilReady(ctx)
}

// startLeaderPoll directs requests to the active node, as a load balancer's health check does. A
// standby would only forward them.
func (s *vaultSystem) startLeaderPoll(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(leaderPollInterval) {
			if leader, err := s.GetPrimary(ctx); err == nil {
				s.baseURL.Store(new("https://" + s.Nodes[leader].ClientAddress))
			}
		}
	})
	s.stopLeaderPoll = func() {
		cancel()
		group.Wait()
	}
}

func (s *vaultSystem) GetPrimary(ctx context.Context) (int, error) {
	for index, node := range s.Nodes {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		// Only the active node answers with status 200.
		err := s.control.sendRequest(ctx, http.MethodGet, "https://"+node.ClientAddress+"/v1/sys/health", nil, nil)
		cancel()
		if err == nil {
			return index, nil
		}
	}
	return 0, errors.New("no Vault node is active")
}

func (s *vaultSystem) StartReplica(replica int) error {
	if err := s.peer.StartReplica(replica); err != nil {
		return err
	}
	return s.unsealNode(context.Background(), s.Nodes[replica])
}

// WaitUntilReady returns when every node is a healthy voter.
func (s *vaultSystem) WaitUntilReady(ctx context.Context) error {
	return localcluster.WaitForSuccess(ctx, s.Nodes[0].Process, func(ctx context.Context) error {
		var state struct {
			Data struct {
				Healthy bool
				Voters  []string
			}
		}
		err := s.control.sendRequest(ctx, http.MethodGet, *s.baseURL.Load()+"/v1/sys/storage/raft/autopilot/state", nil, &state)
		if err == nil && (!state.Data.Healthy || len(state.Data.Voters) != len(s.Nodes)) {
			err = fmt.Errorf("healthy=%t voters=%v, expected %d healthy voters", state.Data.Healthy, state.Data.Voters, len(s.Nodes))
		}
		return err
	})
}

// Prepare mounts one KV version 2 engine per company.
func (s *vaultSystem) Prepare(ctx context.Context, _ []string) error {
	for _, mount := range s.GetCompanies() {
		if err := s.callNode(ctx, s.Nodes[0], http.MethodPost, "sys/mounts/"+mount, object{"type": "kv", "options": object{"version": "2"}}, nil); err != nil {
			return err
		}
		// The engine refuses requests while it initializes.
		if err := s.callNode(ctx, s.Nodes[0], http.MethodGet, mount+"/config", nil, nil); err != nil {
			return err
		}
	}
	return nil
}

// ReadCounters returns zeros: the harness collects no counter from Vault.
func (*vaultSystem) ReadCounters(context.Context) (report.Counters, error) {
	return report.Counters{}, nil
}

func (s *vaultSystem) Close() []error {
	s.stopLeaderPoll()
	s.httpClient.CloseIdleConnections()
	s.control.httpClient.CloseIdleConnections()
	return s.peer.Close()
}
