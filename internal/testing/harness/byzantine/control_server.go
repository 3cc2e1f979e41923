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
	"github.com/rivenmoor/heptad/internal/server/replica"
)

const controlTimeout = 10 * time.Second

// RunReplica runs a replica whose mode SetRemoteMode can switch. It listens for that on a free
// loopback port, without authentication, and writes the address to controlPath.
func RunReplica(ctx context.Context, settings *config.Replica, logger *slog.Logger, controlPath string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := config.WriteFile(controlPath, []byte(listener.Addr().String()), config.PrivateFileMode); err != nil {
		return err
	}
	defer func() { _ = os.Remove(controlPath) }() // The next start replaces a file that remains.
	controller, mux := &Controller{}, http.NewServeMux()
	mux.HandleFunc("PUT /mode", func(response http.ResponseWriter, request *http.Request) {
		mode := request.URL.Query().Get("name")
		outcome, err := controller.SetMode(mode)
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		logger.Info("Byzantine mode switched", "mode", mode, "previous_effect_count", outcome.EffectCount)
		_ = json.NewEncoder(response).Encode(outcome) // The caller reports a truncated response.
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: controlTimeout}
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // It ends with server.Close.
	return replica.RunWith(ctx, settings, logger, controller.WrapDependencies(replica.NewDependencies()))
}

// SetRemoteMode is Controller.SetMode for the process that RunReplica runs with controlPath.
func SetRemoteMode(ctx context.Context, controlPath, mode string) (outcome Outcome, err error) {
	address, err := os.ReadFile(controlPath)
	if err != nil {
		return Outcome{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+string(address)+"/mode?name="+url.QueryEscape(mode), nil)
	if err != nil {
		return Outcome{}, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return Outcome{}, fmt.Errorf("set mode %q: %w", mode, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body) // The status alone is an error.
		return Outcome{}, fmt.Errorf("set mode %q: %s: %s", mode, response.Status, reason)
	}
	err = json.NewDecoder(response.Body).Decode(&outcome)
	return outcome, err
}
