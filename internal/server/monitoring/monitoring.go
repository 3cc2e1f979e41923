// Package monitoring serves a process's Prometheus metrics, liveness, readiness and Go profiles over
// HTTP. There is no authentication, and no secret appears in any response.
package monitoring

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rivenmoor/heptad/internal/config"
)

const (
	// CheckTimeout bounds a health check or a scrape.
	CheckTimeout = 5 * time.Second
	// maxConnectionCount keeps callers from using up the file descriptors of the process.
	maxConnectionCount = 32
	maxHeaderBytes     = 16 << 10
)

// Process is what a server exposes. Each check returns nil, or why it fails.
type Process struct {
	Collectors []prometheus.Collector
	// CheckLiveness fails only if a restart would help.
	CheckLiveness  func(context.Context) error
	CheckReadiness func(context.Context) error
}

// Start listens on the addresses in settings. stop closes the listeners and their connections.
func Start(settings config.Monitoring, process Process, logger *slog.Logger) (stop func(), err error) {
	var servers []*http.Server
	var workers sync.WaitGroup
	stop = func() {
		for _, server := range servers {
			_ = server.Close() // Fails only if the listener has.
		}
		workers.Wait()
	}
	muxes := map[string]*http.ServeMux{}
	for _, endpoint := range []struct {
		field, address string
		addRoutes      func(*http.ServeMux)
	}{
		{"metrics_address", settings.MetricsAddress, process.addRoutes},
		{"pprof_address", settings.PprofAddress, addProfileRoutes},
	} {
		if endpoint.address == "" {
			continue
		}
		if mux := muxes[endpoint.address]; mux != nil {
			endpoint.addRoutes(mux)
			continue
		}
		listener, err := net.Listen("tcp", endpoint.address)
		if err != nil {
			stop()
			return nil, fmt.Errorf("%s: %w", endpoint.field, err)
		}
		mux := http.NewServeMux()
		endpoint.addRoutes(mux)
		// pprof extends the write timeout by the duration of a profile.
		server := &http.Server{
			Handler: mux, MaxHeaderBytes: maxHeaderBytes, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
			ReadTimeout: CheckTimeout, WriteTimeout: 2 * CheckTimeout, IdleTimeout: CheckTimeout,
		}
		muxes[endpoint.address], servers = mux, append(servers, server)
		workers.Go(func() { _ = server.Serve(newEvictingListener(listener)) })
	}
	return stop, nil
}

func (p Process) addRoutes(mux *http.ServeMux) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(p.Collectors...)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /livez", newCheckHandler(p.CheckLiveness))
	mux.Handle("GET /readyz", newCheckHandler(p.CheckReadiness))
}

func newCheckHandler(check func(context.Context) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), CheckTimeout)
		defer cancel()
		if err := check(ctx); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}

func addProfileRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}
