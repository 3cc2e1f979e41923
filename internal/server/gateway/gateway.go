// Package gateway is the process of `heptad gateway`: its files, its listener and its monitoring.
// Package gatewayloop serves the hosts.
package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/gatewayloop"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
	"github.com/rivenmoor/heptad/internal/server/reload"
)

const (
	hostAuthenticationTimeout = 10 * time.Second
	maxUnauthenticatedHosts   = 4096
	// reservedFileCount is kept from hosts, for the connections of the links and for monitoring.
	reservedFileCount = 4096
)

type server struct {
	files     *fileSet
	logger    *slog.Logger
	network   *gatewayloop.Gateway
	tlsConfig *tls.Config
	limiter   transport.HandshakeLimiter
	hosts     *acceptor.Acceptor

	warningLimiter                       rate.Sometimes
	handshakeCount, failedHandshakeCount atomic.Uint64
	handshakeDurations, quorumWaits      prometheus.Histogram
}

// RunWith serves until ctx ends, and then returns nil. wrapSink replaces the sending half of every connection.
func RunWith(
	ctx context.Context, settings *config.Gateway, logger *slog.Logger, wrapSink gatewayloop.SinkWrapper,
) error {
	files, err := loadFileSet(settings, logger)
	if err != nil {
		return err
	}
	return serveFiles(ctx, files, wrapSink)
}

// Prepare is a reload.PrepareFunc. Its result keeps the last valid content of the trust and credential files.
func Prepare(settings *config.Gateway, logger *slog.Logger) (reload.RunFunc, error) {
	files, err := loadFileSet(settings, logger)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) error { return serveFiles(ctx, files, nil) }, nil
}

func (s *server) newEventLoops(wrapSink gatewayloop.SinkWrapper) (*gatewayloop.Gateway, error) {
	files := s.files
	links := gatewaylink.Config{
		ClusterID: files.clusterID, OwnMember: files.member, GetMembers: files.members.Load,
		GetCredential: files.getCredential, OnMembersChange: files.saveMembers, Addresses: files.settings.DialAddresses,
		Logger: files.logger,
	}
	return gatewayloop.New(gatewayloop.Config{
		Config: links, CoreCount: runtime.GOMAXPROCS(0), WrapSink: wrapSink,
		ObserveQuorumWait: func(wait time.Duration) { s.quorumWaits.Observe(wait.Seconds()) },
	})
}

func serveFiles(ctx context.Context, files *fileSet, wrapSink gatewayloop.SinkWrapper) error {
	settings, logger := files.settings, files.logger
	s := &server{
		files: files, logger: logger, handshakeDurations: newHandshakeDurations(), quorumWaits: newQuorumWaits(),
		tlsConfig:      transport.NewServerConfig(transport.GatewayProtocol, files.getCertificate),
		limiter:        transport.NewHandshakeLimiter(runtime.GOMAXPROCS(0) / 2),
		warningLimiter: rate.Sometimes{Interval: 10 * time.Second},
	}
	listener, err := net.Listen("tcp", settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	defer listener.Close()
	fileLimit := transport.GetFileLimit()
	s.hosts = &acceptor.Acceptor{
		Listener: listener, MaxUnauthenticated: maxUnauthenticatedHosts, MaxOpen: max(fileLimit/2, fileLimit-reservedFileCount),
		Timeout: hostAuthenticationTimeout, LogWarning: s.logWarning,
	}
	if s.network, err = s.newEventLoops(wrapSink); err != nil {
		return err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { s.network.Run(ctx) })
	stopMonitoring, err := monitoring.Start(settings.Monitoring, s.buildMonitoredProcess(), logger)
	if err != nil {
		return err
	}
	defer stopMonitoring()
	logger.Info("gateway is listening", "company", settings.Company, "address", listener.Addr().String(),
		"cluster_id", files.clusterID.String())
	workers.Go(func() { s.hosts.Run(ctx, s.serveHost) })
	return files.pollFiles(ctx)
}

func (s *server) serveHost(_ context.Context, accepted *acceptor.Conn) {
	startTime := time.Now()
	options := accepted.AddAdmission(transport.Options{}) // The request path sets the limits.
	conn, err := transport.Accept(accepted.HandshakeContext, accepted.TCP, s.tlsConfig, s.limiter, options)
	if err != nil {
		s.failedHandshakeCount.Add(1)
		s.logger.Debug("a host's handshake failed", "error", err)
		return
	}
	defer conn.Close()
	s.handshakeCount.Add(1)
	s.handshakeDurations.Observe(time.Since(startTime).Seconds())
	s.network.AdoptHost(conn, accepted, func() {})
}

func (s *server) logWarning(message string, attributes ...any) {
	s.warningLimiter.Do(func() { s.logger.Warn(message, attributes...) })
}
