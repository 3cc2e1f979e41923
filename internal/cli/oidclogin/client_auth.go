package oidclogin

import (
	"errors"
	"net/http"
	"net/url"
	"slices"

	"golang.org/x/oauth2"
)

// clientRefusalCodes are the errors with which providers answer a client secret in the wrong part of a request.
var clientRefusalCodes = []string{"invalid_client", "unauthorized_client", "invalid_request"}

// tryAuthStyles calls send again with the other style if the provider refuses the client. Discovery lists the methods
// that the provider supports, but not the one for which this client is registered. settings keeps the last style.
func tryAuthStyles[Response any](settings *oauth2.Config, send func() (Response, error)) (Response, error) {
	response, err := send()
	failure, hasResponse := errors.AsType[*oauth2.RetrieveError](err)
	if !hasResponse || settings.ClientSecret == "" {
		return response, err
	}
	if failure.Response.StatusCode != http.StatusUnauthorized && !slices.Contains(clientRefusalCodes, failure.ErrorCode) {
		return response, err
	}
	if settings.Endpoint.AuthStyle == oauth2.AuthStyleInHeader {
		settings.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	} else {
		settings.Endpoint.AuthStyle = oauth2.AuthStyleInHeader
	}
	return send()
}

// basicAuthTransport adds client_secret_basic (RFC 6749, section 2.3.1) to a request, but not to its redirects.
type basicAuthTransport struct {
	http.RoundTripper
	settings *oauth2.Config
}

func (t basicAuthTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Response == nil {
		request = request.Clone(request.Context())
		request.SetBasicAuth(url.QueryEscape(t.settings.ClientID), url.QueryEscape(t.settings.ClientSecret))
	}
	return t.RoundTripper.RoundTrip(request)
}
