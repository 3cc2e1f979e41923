package byzantine

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/gateway"
	"github.com/rivenmoor/heptad/internal/server/replica"
)

const controlTimeout = 10 * time.Second

// RunReplica runs a replica whose mode SetRemoteMode can switch.
func RunReplica(ctx context.Context, settings *config.Replica, logger *slog.Logger, controlPath string) error {
	controller, disk := &Controller{}, &slowDisk{}
	mux := newModeMux(controller.SetMode, logger)
	mux.HandleFunc("PUT /disk", func(response http.ResponseWriter, request *http.Request) {
		outcome := disk.setSlow(request.URL.Query().Get("is_slow") == "true")
		_ = json.NewEncoder(response).Encode(outcome) // The caller reports a truncated response.
	})
	dependencies := controller.WrapDependencies(replica.NewDependencies())
	dependencies.FileSystem = disk.wrapFileSystem(dependencies.FileSystem)
	return runWithControlServer(controlPath, mux, func() error { return replica.RunWith(ctx, settings, logger, dependencies) })
}

// RunGateway runs a gateway whose mode SetRemoteMode can switch.
func RunGateway(ctx context.Context, settings *config.Gateway, logger *slog.Logger, controlPath string) error {
	controller := &GatewayController{}
	return runWithControlServer(controlPath, newModeMux(controller.SetMode, logger), func() error {
		return gateway.RunWith(ctx, settings, logger, controller.WrapItemSink)
	})
}

func newModeMux(setMode func(mode string) (Outcome, error), logger *slog.Logger) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /mode", func(response http.ResponseWriter, request *http.Request) {
		mode := request.URL.Query().Get("name")
		outcome, err := setMode(mode)
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		logger.Info("Byzantine mode switched", "mode", mode, "previous_effect_count", outcome.EffectCount)
		_ = json.NewEncoder(response).Encode(outcome) // The caller reports a truncated response.
	})
	return mux
}

// runWithControlServer serves handler during runServer. It listens on a free loopback port, without
// authentication, and writes the address to controlPath.
func runWithControlServer(controlPath string, handler http.Handler, runServer func() error) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := config.WriteFile(controlPath, []byte(listener.Addr().String()), config.PrivateFileMode); err != nil {
		return err
	}
	defer func() { _ = os.Remove(controlPath) }() // The next start replaces a file that remains.
	server := &http.Server{Handler: handler, ReadHeaderTimeout: controlTimeout}
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // It ends with server.Close.
	return runServer()
}

// SetRemoteMode is Controller.SetMode for the process that RunReplica or RunGateway runs with controlPath.
func SetRemoteMode(ctx context.Context, controlPath, mode string) (Outcome, error) {
	return Remote{ControlPath: controlPath}.SetMode(ctx, mode)
}

// Remote is the process that RunReplica or RunGateway runs with ControlPath.
type Remote struct {
	ControlPath string
	// DialContext, if set, reaches the loopback device of that process's network namespace.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// SetMode is Controller.SetMode.
func (r Remote) SetMode(ctx context.Context, mode string) (Outcome, error) {
	return r.sendRequest(ctx, "/mode?name="+url.QueryEscape(mode))
}

// SetSlowDisk switches a delay of 100 ms in each sync. It returns the syncs that were delayed since its previous call.
func (r Remote) SetSlowDisk(ctx context.Context, isSlow bool) (Outcome, error) {
	return r.sendRequest(ctx, fmt.Sprintf("/disk?is_slow=%t", isSlow))
}

func (r Remote) sendRequest(ctx context.Context, path string) (outcome Outcome, err error) {
	address, err := os.ReadFile(r.ControlPath)
	if err != nil {
		return Outcome{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+string(address)+path, nil)
	if err != nil {
		return Outcome{}, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true, DialContext: r.DialContext}).RoundTrip(request)
	if err != nil {
		return Outcome{}, fmt.Errorf("PUT %s: %w", path, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body) // The status alone is an error.
		return Outcome{}, fmt.Errorf("PUT %s: %s: %s", path, response.Status, reason)
	}
	err = json.NewDecoder(response.Body).Decode(&outcome)
	return outcome, err
}
