// Package oidclogin obtains a person's ID token from an OIDC provider, with the authorization code flow and
// PKCE (RFC 8252), or with the device flow (RFC 8628).
package oidclogin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/providerhttp"
)

// ErrRefused reports that the provider or the person has refused the login.
var ErrRefused = errors.New("the OIDC provider refused the login")

// Flow is one login at a provider.
type Flow struct {
	httpClient *http.Client
	provider   *oidc.Provider
	oauth      oauth2.Config
}

// DiscoverProvider fetches the provider's endpoints. An error in settings matches config.ErrInvalid.
func DiscoverProvider(ctx context.Context, settings *config.OIDC) (*Flow, error) {
	flow, err := newFlow(settings)
	if err != nil {
		return nil, err
	}
	if flow.provider, err = oidc.NewProvider(oidc.ClientContext(ctx, flow.httpClient), settings.Issuer); err != nil {
		// The library's error can hold a whole response body.
		return nil, fmt.Errorf("OIDC discovery at %s: %.300s", settings.Issuer, err.Error())
	}
	flow.oauth.Endpoint = flow.provider.Endpoint()
	var metadata struct {
		AuthMethods []string `json:"token_endpoint_auth_methods_supported"`
	}
	if err := flow.provider.Claims(&metadata); err != nil {
		return nil, fmt.Errorf("OIDC discovery at %s: %w", settings.Issuer, err)
	}
	// The library's default sends each refused request again in the other style, so a device would poll too often.
	flow.oauth.Endpoint.AuthStyle = oauth2.AuthStyleInHeader
	if flow.oauth.ClientSecret == "" || slices.Contains(metadata.AuthMethods, "client_secret_post") {
		flow.oauth.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return flow, nil
}

func newFlow(settings *config.OIDC) (*Flow, error) {
	if err := providerhttp.CheckURL(settings.Issuer); err != nil {
		return nil, config.NewFieldError("oidc.issuer", err)
	}
	httpClient, err := providerhttp.NewClient(settings.CAFile)
	if err != nil {
		return nil, config.NewFieldError("oidc.ca_file", err)
	}
	scopes := settings.Scopes
	if scopes == nil {
		scopes = []string{"email", "profile"}
	}
	if !slices.Contains(scopes, oidc.ScopeOpenID) {
		scopes = append([]string{oidc.ScopeOpenID}, scopes...)
	}
	oauth := oauth2.Config{ClientID: settings.ClientID, Scopes: scopes, RedirectURL: settings.RedirectURL}
	if settings.ClientSecretFile != "" {
		secret, err := config.LoadFile(settings.ClientSecretFile, config.DecodeText)
		if err != nil {
			return nil, config.NewFieldError("oidc.client_secret_file", err)
		}
		oauth.ClientSecret = string(bytes.TrimSpace(secret))
	}
	return &Flow{httpClient: httpClient, oauth: oauth}, nil
}

// verifyIDToken returns the ID token of a token response. An empty nonce is not compared.
func (f *Flow) verifyIDToken(ctx context.Context, response *oauth2.Token, nonce string) (string, error) {
	encoded, _ := response.Extra("id_token").(string)
	if encoded == "" {
		return "", errors.New(`the OIDC provider returned no id_token; allow the scope "openid" for oidc.client_id`)
	}
	token, err := f.provider.Verifier(&oidc.Config{ClientID: f.oauth.ClientID}).Verify(ctx, encoded)
	if err != nil {
		return "", fmt.Errorf("the OIDC provider's id_token is invalid: %.300s", err.Error())
	}
	if nonce != "" && token.Nonce != nonce {
		return "", errors.New("the OIDC provider's id_token has the nonce of another login")
	}
	return encoded, nil
}

// describeRequestError omits the body of a response, which may hold a token.
func describeRequestError(action string, err error) error {
	failure, hasResponse := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case !hasResponse:
		return fmt.Errorf("%s: %w", action, err)
	case failure.ErrorCode == "" || failure.Response.StatusCode >= http.StatusInternalServerError:
		return fmt.Errorf("%s: the OIDC provider answered with status %d", action, failure.Response.StatusCode)
	default:
		return newRefusal(failure.ErrorCode, failure.ErrorDescription)
	}
}

func newRefusal(code, description string) error {
	return fmt.Errorf("%w: error=%.100q error_description=%.300q", ErrRefused, code, description)
}
