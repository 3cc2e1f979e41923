package importexport

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendListPage answers with at most pageSize names that follow the name after.
func sendListPage(writer http.ResponseWriter, request *http.Request, after string, pageSize int) {
	namesByPrefix := map[string][]string{"": {"a", "b &+", "c/", "d", "e"}, "c/": {"x", "y", "z"}}
	names := namesByPrefix[strings.TrimPrefix(request.URL.Path, "/v1/secret/metadata/")]
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after })
	if len(names) == 0 {
		http.Error(writer, `{"errors":[]}`, http.StatusNotFound)
		return
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"data": map[string]any{"keys": names[:min(pageSize, len(names))]}})
}

func requireCompleteList(t *testing.T, handler http.HandlerFunc) {
	t.Helper()
	server := httptest.NewServer(handler)
	defer server.Close()
	address, err := url.Parse(server.URL)
	require.NoError(t, err)
	vault := &VaultClient{Transport: server.Client().Transport, Address: address, Timeout: time.Minute}
	source := &VaultSource{VaultClient: vault, Mount: "secret"}
	names, err := source.ListNames(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b &+", "c/x", "c/y", "c/z", "d", "e"}, names)
}

func TestPagedListIsComplete(t *testing.T) {
	for pageSize := 1; pageSize <= 6; pageSize++ {
		requireCompleteList(t, func(writer http.ResponseWriter, request *http.Request) {
			sendListPage(writer, request, request.URL.Query().Get("after"), pageSize)
		})
	}
}

func TestRequestHasHeaderThatVaultProxyRequires(t *testing.T) {
	requireCompleteList(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Vault-Request") != "true" {
			writer.WriteHeader(http.StatusPreconditionFailed)
			return
		}
		sendListPage(writer, request, "", 100)
	})
}

func TestRateLimitedRequestIsRepeatedBeyondAttemptLimit(t *testing.T) {
	var requestCount atomic.Int32
	requireCompleteList(t, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= maxVaultAttemptCount {
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		sendListPage(writer, request, "", 100)
	})
}
