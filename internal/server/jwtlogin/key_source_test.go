package jwtlogin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestLoadAfterUnansweredOneUsesNewConnection(t *testing.T) {
	firstContext, cancelFirst := context.WithCancel(t.Context())
	defer cancelFirst()
	var silentAddresses sync.Map
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if firstContext.Err() == nil {
			silentAddresses.Store(request.RemoteAddr, nil)
			cancelFirst()
			<-request.Context().Done()
			return
		}
		_, isSilent := silentAddresses.Load(request.RemoteAddr)
		assert.False(t, isSilent, "the connection of the unanswered request was used again")
		_, _ = fmt.Fprintf(writer, `{"issuer": %[1]q, "jwks_uri": %[1]q, "keys": []}`, "https://"+request.Host)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	caFile := jwtlogintest.SaveCAFile(t, server)
	_, err := discoverKeys(firstContext, server.URL, caFile)
	require.Error(t, err)
	_, err = discoverKeys(t.Context(), server.URL, caFile)
	require.NoError(t, err)
}

func TestKeyIsUsedOnlyForItsStatedPurpose(t *testing.T) {
	keySet := string(jwtlogintest.NewProvider(t).EncodeKeySet())
	for purpose, expectedCount := range map[string]int{
		`"use":"jwt-svid"`: 1, `"key_ops":["verify"]`: 1, `"use":"x509-svid"`: 0, `"use":"enc"`: 0,
		`"key_ops":["encrypt","wrapKey"]`: 0, `"use":"sig","key_ops":["encrypt"]`: 0,
	} {
		keys, _ := decodeKeySet([]byte(strings.Replace(keySet, `"use":"sig"`, purpose, 1)))
		require.Len(t, keys, expectedCount, purpose)
	}
}
