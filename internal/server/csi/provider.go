// Package csi is a provider for the Secrets Store CSI driver. It runs on each Kubernetes node and has no identity
// of its own: it logs in with the token of the pod whose volume is mounted, and verifies a quorum for each value.
package csi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"sigs.k8s.io/secrets-store-csi-driver/provider/v1alpha1"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/buildinfo"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
)

const (
	// maxConcurrentMountCount bounds the memory for values, at maxVolumeBytes each.
	maxConcurrentMountCount = 32
	sessionSweepInterval    = 10 * time.Second
)

type provider struct {
	v1alpha1.UnimplementedCSIDriverProviderServer
	settings       *config.CSIProvider
	logger         *slog.Logger
	host           *client.Client
	sessions       *lru.Cache[sessionKey, cachedSession]
	mountPermits   *semaphore.Weighted
	mountDurations *prometheus.HistogramVec
}

// Run serves the driver until ctx ends, and then finishes the mounts in progress. It closes listener.
func Run(ctx context.Context, settings *config.CSIProvider, listener net.Listener, logger *slog.Logger) error {
	defer listener.Close()
	trust, err := client.LoadTrust(settings.TrustFile)
	if err != nil {
		return config.NewFieldError("trust_file", err)
	}
	p := &provider{settings: settings, logger: logger, mountPermits: semaphore.NewWeighted(maxConcurrentMountCount)}
	if p.sessions, err = lru.NewWithEvict(maxSessionCount, closeSession); err != nil {
		return err
	}
	if p.host, err = client.New(trust, client.Options{
		ReplicaAddresses: settings.DialAddresses, GatewayAddresses: settings.GatewayAddress, Logger: logger,
		OnTrustChange: func(changed *client.Trust) error { return changed.Save(settings.TrustFile) },
	}); err != nil {
		return fmt.Errorf("%w: %w", config.ErrInvalid, err)
	}
	defer p.host.Close()
	stopMonitoring, err := p.startMonitoring()
	if err != nil {
		return err
	}
	defer stopMonitoring()

	server := grpc.NewServer()
	v1alpha1.RegisterCSIDriverProviderServer(server, p)
	defer server.GracefulStop()
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.Serve(listener) }()
	logger.Info("CSI provider is listening", "socket", listener.Addr().String(), "cluster_id", trust.GetClusterID())
	for sweeps := time.Tick(sessionSweepInterval); ; {
		select {
		case now := <-sweeps:
			p.removeExpiredSessions(now)
		case err := <-serveErrors:
			return err
		case <-ctx.Done():
			return nil
		}
	}
}

// startMonitoring reports readiness whenever the provider listens. It has no identity with which to read, and an
// outage of the cluster must not stall the rollout of a DaemonSet.
func (p *provider) startMonitoring() (stop func(), err error) {
	p.mountDurations = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "heptad_csi_mount_duration_seconds", Help: "Mounts and rotation polls, by gRPC status code.",
	}, []string{"code"})
	p.mountDurations.WithLabelValues(codes.OK.String())
	reportSuccess := func(context.Context) error { return nil }
	return monitoring.Start(p.settings.Monitoring, monitoring.Process{
		Collectors: []prometheus.Collector{p.mountDurations}, CheckLiveness: reportSuccess, CheckReadiness: reportSuccess,
	}, p.logger)
}

// Version answers the driver's health check.
func (p *provider) Version(context.Context, *v1alpha1.VersionRequest) (*v1alpha1.VersionResponse, error) {
	return &v1alpha1.VersionResponse{Version: "v1alpha1", RuntimeName: "heptad", RuntimeVersion: buildinfo.GetVersion()}, nil
}

// Mount returns all files of a volume, for its first mount and for each rotation poll. The driver writes them.
func (p *provider) Mount(ctx context.Context, request *v1alpha1.MountRequest) (response *v1alpha1.MountResponse, err error) {
	startTime := time.Now()
	v, err := parseVolume(request, p.settings.Audience)
	if err != nil {
		err = fmt.Errorf("%w: %w", client.ErrInvalid, err)
	} else {
		response, err = p.readVolume(ctx, v)
	}
	code := classifyError(err)
	p.mountDurations.WithLabelValues(code.String()).Observe(time.Since(startTime).Seconds())
	if err != nil {
		p.logger.Warn("cannot mount a volume", "pod", v.pod, "error", err)
		return nil, status.Error(code, err.Error())
	}
	p.logger.Debug("mounted a volume", "pod", v.pod, "file_count", len(response.Files))
	return response, nil
}

func (p *provider) readVolume(ctx context.Context, v volume) (response *v1alpha1.MountResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, p.settings.Timeout.Duration)
	defer cancel()
	// A mount that waits for its login holds no permit, so it delays none that has a session.
	err = p.runWithSession(ctx, v, func(session *client.Session) (err error) {
		if err := p.mountPermits.Acquire(ctx, 1); err != nil {
			return fmt.Errorf("wait behind %d other mounts: %w", maxConcurrentMountCount, err)
		}
		defer p.mountPermits.Release(1)
		response, err = readFiles(ctx, session, v.objects)
		return err
	})
	return response, err
}

func classifyError(err error) codes.Code {
	switch {
	case err == nil:
		return codes.OK
	case errors.Is(err, client.ErrDenied):
		return codes.PermissionDenied
	case errors.Is(err, client.ErrNotFound):
		return codes.NotFound
	case errors.Is(err, client.ErrInvalid):
		return codes.InvalidArgument
	case errors.Is(err, client.ErrRateLimited):
		return codes.ResourceExhausted
	default:
		return codes.Unavailable
	}
}
