package target

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/rivenmoor/heptad/comparisons/localcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
)

// EtcdSubcommand is the subcommand of the running executable that passes its arguments to etcd's main function.
const EtcdSubcommand = "etcd"

type etcdSystem struct {
	peer
	// Each of clients has one connection per member, and distributes its requests round-robin.
	clients []*clientv3.Client
}

// StartEtcd starts one etcd process per replica, with mutual TLS. All sessions share clientCount clients.
// If clusterDirectory is not empty, other machines run the processes.
func StartEtcd(ctx context.Context, environment runner.Environment, clusterDirectory string, clientCount int) (runner.System, error) {
	if clientCount < 1 {
		return nil, fmt.Errorf("--etcd-clients is %d, expected a positive number", clientCount)
	}
	base, err := newPeer(environment, clusterDirectory, true)
	if err != nil {
		return nil, err
	}
	system := &etcdSystem{peer: base}
	environment.Log.Printf("wait for %d etcd members", len(system.Nodes))
	return closeAfterError(system, system.startCluster(ctx, clientCount))
}

// BuildEtcdCommand implements localcluster.BuildCommand.
func BuildEtcdCommand(cluster *localcluster.Cluster, node *localcluster.Node) []string {
	var members []string
	for _, member := range cluster.Nodes {
		members = append(members, member.Name+"=https://"+member.PeerAddress)
	}
	getListenURL := func(address string) string { return "https://" + cluster.GetListenAddress(address) }
	certificate, key := cluster.Credentials.CertificatePath, cluster.Credentials.KeyPath
	return []string{
		EtcdSubcommand, "--name", node.Name, "--data-dir", node.DataDirectory, "--initial-cluster", strings.Join(members, ","),
		// With a separate HTTP listener, gRPC serves its port directly instead of through net/http.
		"--listen-client-urls", getListenURL(node.ClientAddress), "--advertise-client-urls", "https://" + node.ClientAddress, "--listen-client-http-urls", getListenURL(node.HTTPAddress),
		"--listen-peer-urls", getListenURL(node.PeerAddress), "--initial-advertise-peer-urls", "https://" + node.PeerAddress,
		"--client-cert-auth", "--cert-file", certificate, "--key-file", key, "--trusted-ca-file", certificate,
		"--peer-client-cert-auth", "--peer-cert-file", certificate, "--peer-key-file", key, "--peer-trusted-ca-file", certificate,
		"--quota-backend-bytes=8589934592", "--auto-compaction-retention=1h", "--log-level=error",
		// The set-up writes up to 256 keys or 1 MiB per transaction.
		"--max-txn-ops=256", "--max-request-bytes=2097152",
	}
}

func (s *etcdSystem) startCluster(ctx context.Context, clientCount int) error {
	if err := s.StartServers(BuildEtcdCommand); err != nil {
		return err
	}
	var endpoints []string
	for _, node := range s.Nodes {
		endpoints = append(endpoints, "https://"+node.ClientAddress)
	}
	for range clientCount {
		client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: s.Credentials.ClientConfig, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		s.clients = append(s.clients, client)
	}
	return s.WaitUntilReady(ctx)
}

func (s *etcdSystem) getStatus(ctx context.Context, node *localcluster.Node) (*clientv3.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return s.clients[0].Status(ctx, "https://"+node.ClientAddress)
}

func (s *etcdSystem) WaitUntilReady(ctx context.Context) error {
	for _, node := range s.Nodes {
		if err := localcluster.WaitForSuccess(ctx, node.Process, func(ctx context.Context) error {
			status, err := s.getStatus(ctx, node)
			if err == nil && status.Leader == 0 {
				err = errors.New("the member has no leader")
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (s *etcdSystem) findLeader(ctx context.Context) (leader int, term uint64, err error) {
	for index, node := range s.Nodes {
		if localcluster.IsStopped(node.Process) {
			continue
		}
		if status, err := s.getStatus(ctx, node); err == nil && status.Leader == status.Header.MemberId {
			return index, status.RaftTerm, nil
		}
	}
	return 0, 0, errors.New("no etcd member is the leader")
}

func (s *etcdSystem) GetPrimary(ctx context.Context) (int, error) {
	leader, _, err := s.findLeader(ctx)
	return leader, err
}

// ReadCounters reports the Raft term as the view.
func (s *etcdSystem) ReadCounters(ctx context.Context) (report.Counters, error) {
	_, term, err := s.findLeader(ctx)
	return report.Counters{ViewChangeCount: term}, err
}

func (*etcdSystem) Prepare(context.Context, []string) error { return nil }

// WarmSessions opens the connections of every client.
func (s *etcdSystem) WarmSessions(ctx context.Context, namespaces []string) error {
	for session := range len(s.clients) * len(s.Nodes) {
		if _, err := s.Get(ctx, session, namespaces[0]); err != nil {
			return err
		}
	}
	return nil
}

// Get is a linearizable read, which is the client's default.
func (s *etcdSystem) Get(ctx context.Context, session int, key string) (generator.Answer, error) {
	response, err := s.clients[session%len(s.clients)].Get(ctx, key)
	if err != nil {
		return generator.Answer{}, err
	}
	if len(response.Kvs) == 0 {
		return generator.Answer{Outcome: history.NotFound}, nil
	}
	revision := uint64(response.Kvs[0].ModRevision)
	return generator.Answer{Outcome: history.OK, Value: response.Kvs[0].Value, Position: history.Position{Sequence: revision}, LastChange: revision}, nil
}

func (s *etcdSystem) Write(ctx context.Context, session int, writes []generator.Write) (generator.Answer, error) {
	puts := make([]clientv3.Op, len(writes))
	for index, write := range writes {
		puts[index] = clientv3.OpPut(write.Key, string(write.Value))
	}
	operation := puts[0]
	if len(puts) > 1 {
		operation = clientv3.OpTxn(nil, puts, nil)
	}
	response, err := s.clients[session%len(s.clients)].Do(ctx, operation)
	var revision int64
	switch {
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		return generator.Answer{}, fmt.Errorf("%w: %w", generator.ErrRefused, err)
	case err != nil:
		return generator.Answer{}, err
	case len(puts) > 1:
		revision = response.Txn().Header.Revision
	default:
		revision = response.Put().Header.Revision
	}
	return generator.Answer{Outcome: history.OK, Position: history.Position{Sequence: uint64(revision)}}, nil
}

// CheckHistory implements runner.HistoryChecker.
func (*etcdSystem) CheckHistory(operations []history.Operation) checker.Result {
	return CheckRevisions(operations, checker.Options{})
}

func (s *etcdSystem) Close() []error {
	for _, client := range s.clients {
		_ = client.Close() // It returns the cancellation of the client's own context.
	}
	return s.peer.Close()
}
