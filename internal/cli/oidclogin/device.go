package oidclogin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/rivenmoor/heptad/internal/network/providerhttp"
)

const maxPollIntervalSeconds = 60

// RunDeviceFlow returns an ID token once the person has entered the code that showCode receives.
func (f *Flow) RunDeviceFlow(ctx context.Context, showCode func(verificationURL, userCode string)) (string, error) {
	if f.oauth.Endpoint.DeviceAuthURL == "" {
		return "", errors.New("the OIDC provider has no device_authorization_endpoint")
	}
	ctx = oidc.ClientContext(ctx, f.httpClient)
	// RFC 8628 has no PKCE, but Keycloak can require it. Other providers must ignore unknown parameters (section 3.1).
	verifier := oauth2.GenerateVerifier()
	authorization, err := tryAuthStyles(&f.oauth, func() (*oauth2.DeviceAuthResponse, error) {
		return f.requestDeviceCode(ctx, oauth2.S256ChallengeOption(verifier))
	})
	if err != nil {
		return "", describeRequestError("request a device code", err)
	}
	verificationURL := cmp.Or(authorization.VerificationURIComplete, authorization.VerificationURI)
	if err := providerhttp.CheckURL(verificationURL); err != nil {
		return "", fmt.Errorf("the OIDC provider's verification_uri: %w", err)
	}
	showCode(verificationURL, authorization.UserCode)
	authorization.Interval = min(max(authorization.Interval, 0), maxPollIntervalSeconds) // The library panics below 0.
	response, err := tryAuthStyles(&f.oauth, func() (*oauth2.Token, error) {
		return f.oauth.DeviceAccessToken(ctx, authorization, oauth2.VerifierOption(verifier))
	})
	if err != nil {
		return "", describeRequestError("wait for the device code's approval", err)
	}
	return f.verifyIDToken(ctx, response, "")
}

func (f *Flow) requestDeviceCode(
	ctx context.Context, options ...oauth2.AuthCodeOption,
) (authorization *oauth2.DeviceAuthResponse, err error) {
	defer func() {
		if cause := recover(); cause != nil { // oauth2 v0.37.0 dereferences nil if the response is JSON's null.
			err = fmt.Errorf("the response is malformed: %v", cause)
		}
	}()
	// The library omits the client's secret from this request.
	if f.oauth.Endpoint.AuthStyle == oauth2.AuthStyleInHeader {
		ctx = oidc.ClientContext(ctx, &http.Client{Transport: basicAuthTransport{f.httpClient.Transport, &f.oauth}})
	} else if f.oauth.ClientSecret != "" {
		options = append(options, oauth2.SetAuthURLParam("client_secret", f.oauth.ClientSecret))
	}
	return f.oauth.DeviceAuth(ctx, options...)
}
