package oidclogin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/providerhttp"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

type fixture struct {
	*jwtlogintest.Provider
	t        *testing.T
	settings config.OIDC
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	provider := jwtlogintest.NewTLSProvider(t)
	provider.SetPerson(map[string]any{"email": "ann@org1.example"})
	return &fixture{provider, t, config.OIDC{Issuer: provider.URL, ClientID: jwtlogintest.Audience, CAFile: provider.CAFile}}
}

func (f *fixture) startFlow() *Flow {
	flow, err := DiscoverProvider(f.t.Context(), &f.settings)
	require.NoError(f.t, err)
	return flow
}

// openPage follows redirects as a browser does, and returns the last body.
func (f *fixture) openPage(location string) string {
	browser, err := providerhttp.NewClient(f.CAFile)
	require.NoError(f.t, err)
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, location, nil)
	require.NoError(f.t, err)
	response, err := browser.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return string(body)
}

// runBrowserFlow lets editQuery change the authorization request before the browser sends it.
func (f *fixture) runBrowserFlow(editQuery func(url.Values)) (string, error) {
	return f.startFlow().RunBrowserFlow(f.t.Context(), func(text string) {
		location, err := url.Parse(text)
		require.NoError(f.t, err)
		query := location.Query()
		editQuery(query)
		location.RawQuery = query.Encode()
		require.Equal(f.t, redirectPage, f.openPage(location.String()))
	})
}

func TestBrowserFlowIgnoresRedirectWithOtherState(t *testing.T) {
	f := newFixture(t)
	token, err := f.runBrowserFlow(func(query url.Values) {
		page := f.openPage(query.Get("redirect_uri") + "?state=%3Cb%3E&error=access_denied")
		require.Contains(t, page, "does not belong")
		require.NotContains(t, page, "<b>")
	})
	require.NoError(t, err)
	require.NotEmpty(t, token)
	require.EqualValues(t, 1, f.TokenRequestCount.Load())
}

func TestBrowserFlowRefusesCodeOfAnotherLogin(t *testing.T) {
	f := newFixture(t)
	_, err := f.runBrowserFlow(func(query url.Values) { query.Set("code_challenge", "other") })
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "invalid_grant")
	_, err = f.runBrowserFlow(func(query url.Values) { query.Set("nonce", "other") })
	require.ErrorContains(t, err, "nonce of another login")
}

func TestBothFlowsReportDenial(t *testing.T) {
	f := newFixture(t)
	f.SetPerson(nil)
	_, browserErr := f.runBrowserFlow(func(url.Values) {})
	_, deviceErr := f.startFlow().RunDeviceFlow(t.Context(), func(location, _ string) { f.openPage(location) })
	for _, err := range []error{browserErr, deviceErr} {
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorContains(t, err, "access_denied")
	}
}

func TestBothFlowsEndWithTheirContext(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	_, err := f.startFlow().RunBrowserFlow(ctx, func(string) { cancel() })
	require.ErrorIs(t, err, context.Canceled)
	ctx, cancel = context.WithCancel(t.Context())
	_, err = f.startFlow().RunDeviceFlow(ctx, func(string, string) { cancel() })
	require.ErrorIs(t, err, context.Canceled)
}

func TestDeviceFlowPollsWithClientSecretUntilApproval(t *testing.T) {
	f := newFixture(t)
	f.ClientSecret, f.settings.ClientSecretFile = "s&cret", filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(f.settings.ClientSecretFile, []byte("s&cret\r\n"), config.PrivateFileMode))
	flow, locations, results := f.startFlow(), make(chan string, 1), make(chan error, 1)
	go func() {
		_, err := flow.RunDeviceFlow(t.Context(), func(location, _ string) { locations <- location })
		results <- err
	}()
	require.Eventually(t, func() bool { return f.TokenRequestCount.Load() > 0 }, time.Minute, 10*time.Millisecond)
	f.openPage(<-locations)
	require.NoError(t, <-results)
	require.Greater(t, f.TokenRequestCount.Load(), int64(1))
}

func TestInvalidSettingsNameTheirField(t *testing.T) {
	f := newFixture(t)
	missingPath := filepath.Join(t.TempDir(), "missing")
	for field, settings := range map[string]config.OIDC{
		"oidc.issuer":             {Issuer: "no-scheme"},
		"oidc.ca_file":            {Issuer: f.URL, CAFile: missingPath},
		"oidc.client_secret_file": {Issuer: f.URL, ClientSecretFile: missingPath},
	} {
		_, err := DiscoverProvider(t.Context(), &settings)
		require.ErrorIs(t, err, config.ErrInvalid)
		require.ErrorContains(t, err, field)
	}
	_, err := DiscoverProvider(t.Context(), &config.OIDC{Issuer: f.URL})
	require.ErrorContains(t, err, "x509")
	f.settings.RedirectURL = "http://:0/callback"
	_, err = f.startFlow().RunBrowserFlow(t.Context(), nil)
	require.ErrorContains(t, err, "oidc.redirect_url")
}

func TestMalformedProviderResponsesAreErrors(t *testing.T) {
	t.Parallel()
	for _, deviceResponse := range []string{`null`, `{}`, `<html>`, `{"verification_uri": "file:///missing"}`} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				fmt.Fprint(writer, deviceResponse)
				return
			}
			fmt.Fprintf(writer, `{"issuer": %[1]q, "device_authorization_endpoint": %[1]q, "authorization_endpoint": "file:///missing"}`,
				"http://"+request.Host)
		}))
		t.Cleanup(server.Close)
		flow, err := DiscoverProvider(t.Context(), &config.OIDC{Issuer: server.URL})
		require.NoError(t, err)
		_, err = flow.RunDeviceFlow(t.Context(), func(string, string) { assert.Fail(t, "an invalid URL was shown") })
		require.Error(t, err)
		_, err = flow.RunBrowserFlow(t.Context(), func(string) { assert.Fail(t, "an invalid URL was shown") })
		require.ErrorContains(t, err, "authorization_endpoint")
	}
}
