package oidclogin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"
)

// The provider accepts only client_secret_basic at its token endpoint.
func TestBothFlowsFindTheRegisteredAuthMethod(t *testing.T) {
	f := newFixture(t)
	f.ClientSecret = "s&cret"
	startFlow := func() *Flow {
		flow := f.startFlow()
		flow.oauth.ClientSecret, flow.oauth.Endpoint.AuthStyle = f.ClientSecret, oauth2.AuthStyleInParams
		return flow
	}
	_, err := startFlow().RunBrowserFlow(t.Context(), func(location string) { f.openPage(location) })
	require.NoError(t, err)
	_, err = startFlow().RunDeviceFlow(t.Context(), func(location, _ string) { f.openPage(location) })
	require.NoError(t, err)

	deviceEndpoint := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, secret, _ := request.BasicAuth(); secret != "s%26cret" || request.FormValue("client_secret") != "" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		_, _ = writer.Write([]byte(`{"verification_uri": "accepted"}`))
	}))
	defer deviceEndpoint.Close()
	flow := startFlow()
	flow.oauth.Endpoint.DeviceAuthURL = deviceEndpoint.URL
	_, err = flow.RunDeviceFlow(t.Context(), nil)
	require.ErrorContains(t, err, `verification_uri: got "accepted"`)
}
