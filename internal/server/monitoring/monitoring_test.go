package monitoring

import (
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
)

func TestProfilesAreServedOnlyOnTheirAddress(t *testing.T) {
	addresses := []string{porttest.ReserveAddress(t), porttest.ReserveAddress(t)}
	listener, err := net.Listen("tcp", addresses[1])
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	_, err = Start(config.Monitoring{MetricsAddress: addresses[0], PprofAddress: addresses[1]}, Process{}, logger)
	require.ErrorContains(t, err, "pprof_address: ")
	require.NoError(t, listener.Close())

	getStatusCode := func(address, path string) int {
		response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + address + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for pprofAddress, expectedCode := range map[string]int{addresses[0]: http.StatusOK, addresses[1]: http.StatusNotFound} {
		stop, err := Start(config.Monitoring{MetricsAddress: addresses[0], PprofAddress: pprofAddress}, Process{}, logger)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, getStatusCode(addresses[0], "/metrics"))
		require.Equal(t, http.StatusOK, getStatusCode(pprofAddress, "/debug/pprof/heap"))
		require.Equal(t, expectedCode, getStatusCode(addresses[0], "/debug/pprof/heap"))
		stop()
	}
}
