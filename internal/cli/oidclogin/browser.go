package oidclogin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/providerhttp"
)

const (
	defaultRedirectURL = "http://127.0.0.1/callback"
	requestTimeout     = 10 * time.Second
	redirectPage       = "You can close this page. The terminal shows the result of `heptad login`.\n"
)

// RunBrowserFlow returns an ID token once the person has logged in at the URL that showURL receives.
func (f *Flow) RunBrowserFlow(ctx context.Context, showURL func(authorizationURL string)) (string, error) {
	// The operating system would open any other scheme with another program.
	if err := providerhttp.CheckURL(f.oauth.Endpoint.AuthURL); err != nil {
		return "", fmt.Errorf("the OIDC provider's authorization_endpoint: %w", err)
	}
	listener, redirectURL, err := listenForRedirect(cmp.Or(f.oauth.RedirectURL, defaultRedirectURL))
	if err != nil {
		return "", config.NewFieldError("oidc.redirect_url", err)
	}
	handler := redirectHandler{state: rand.Text(), queries: make(chan url.Values, 1)}
	server := &http.Server{Handler: handler, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()

	oauth, nonce, verifier := f.oauth, rand.Text(), oauth2.GenerateVerifier()
	oauth.RedirectURL = redirectURL
	showURL(oauth.AuthCodeURL(handler.state, oidc.Nonce(nonce), oauth2.S256ChallengeOption(verifier)))
	var query url.Values
	select {
	case query = <-handler.queries:
	case <-ctx.Done():
		return "", fmt.Errorf("wait for the browser's redirect to %s: %w", redirectURL, ctx.Err())
	}
	if query.Get("code") == "" {
		return "", newRefusal(query.Get("error"), query.Get("error_description"))
	}
	ctx = oidc.ClientContext(ctx, f.httpClient)
	response, err := tryAuthStyles(&oauth, func() (*oauth2.Token, error) {
		return oauth.Exchange(ctx, query.Get("code"), oauth2.VerifierOption(verifier))
	})
	if err != nil {
		return "", describeRequestError("redeem the authorization code", err)
	}
	return f.verifyIDToken(ctx, response, nonce)
}

// listenForRedirect returns a listener for configuredURL, and that URL with the listener's port.
func listenForRedirect(configuredURL string) (listener net.Listener, redirectURL string, err error) {
	location, err := url.Parse(configuredURL)
	if err != nil || location.Scheme != "http" || !providerhttp.IsLoopback(location) {
		return nil, "", fmt.Errorf("got %q, expected an http URL on loopback", configuredURL)
	}
	listener, err = net.Listen("tcp", net.JoinHostPort(location.Hostname(), cmp.Or(location.Port(), "0")))
	if err != nil {
		return nil, "", err
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String()) // A TCP address has a port.
	location.Host = net.JoinHostPort(location.Hostname(), port)
	return listener, location.String(), nil
}

// redirectHandler passes on the first request with the login's state. Any page or local process can send others.
type redirectHandler struct {
	state   string
	queries chan url.Values
}

func (h redirectHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	if subtle.ConstantTimeCompare([]byte(query.Get("state")), []byte(h.state)) != 1 {
		http.Error(writer, "The parameter state does not belong to the running `heptad login`.", http.StatusBadRequest)
		return
	}
	// The response must be complete before the flow continues and closes the server.
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	writer.Header().Set("Content-Length", fmt.Sprint(len(redirectPage)))
	fmt.Fprint(writer, redirectPage)
	_ = http.NewResponseController(writer).Flush()
	select {
	case h.queries <- query:
	default:
	}
}
