package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/oidclogin"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const defaultProviderTimeout = 5 * time.Minute

// loginOptions holds the flags of `heptad login`.
type loginOptions struct {
	role                           string
	usesDeviceFlow, opensNoBrowser bool
	providerTimeout                time.Duration
}

// loginRecord is the JSON form of a login.
type loginRecord struct {
	ID         string    `json:"id"`
	Groups     []string  `json:"groups"`
	ExpiryTime time.Time `json:"expiry_time"`
}

func newLoginCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "login",
		Short: "Log in as a person, at your company's OIDC provider",
		Long: `Log in at the provider in the table [oidc] of the configuration file, and write a short-lived
certificate to its credential_file. Other commands then use that configuration as usual. The issuer's
jwt_login rules decide your name, your groups and the lifetime. No token of the provider is stored.

  [oidc]
  issuer = "https://login.org1.example"
  client_id = "heptad"`,
		Example: "  heptad login\n  heptad login --device --role on-call",
		Args:    cobra.NoArgs,
	}
	var options loginOptions
	flags := command.Flags()
	flags.StringVar(&options.role, "role", "", "use the issuer's rules with this `ROLE` (default jwt_role of the configuration)")
	flags.BoolVar(&options.usesDeviceFlow, "device", false, "print a code to enter on another device, as over SSH")
	flags.BoolVar(&options.opensNoBrowser, "no-browser", false, "print the URL without starting $BROWSER or the default browser")
	flags.DurationVar(&options.providerTimeout, "provider-timeout", defaultProviderTimeout, "how long to wait for your login at the provider")
	return newClientCommand(command, options.logIn)
}

func newLogoutCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:     "logout",
		Short:   "Delete the credential that login has written",
		Long:    "Delete the credential that `heptad login` has written. A copy of it stays valid until it expires.",
		Example: "  heptad logout",
		Args:    cobra.NoArgs,
	}, func(call *invocation) error {
		file, err := loadLoginConfig(call.configPath)
		if err != nil {
			return err
		}
		path, err := filepath.EvalSymlinks(file.CredentialFile)
		if err == nil {
			err = os.Remove(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return call.printResult(map[string]string{"credential_file": file.CredentialFile}, "Logged out")
	})
}

// loadLoginConfig requires a configuration with a provider, whose credential file is absent or from a login.
// Any other file may hold the only copy of an operator's key.
func loadLoginConfig(path string) (*config.Client, error) {
	file, err := config.LoadClient(path)
	if err != nil {
		return nil, newConfigError(err)
	}
	if file.OIDC == nil {
		return nil, newUsageError("%s has no table [oidc]", path)
	}
	chain, err := loadCredentialChain(file.CredentialFile)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && chain.IsLogin()) {
		return file, nil
	}
	return nil, addHint(newUsageError("credential_file %s is not from `heptad login`", file.CredentialFile),
		"Nothing was changed. Set credential_file to another path, or move that file away.")
}

func loadCredentialChain(path string) (*pki.Chain, error) {
	credential, err := client.LoadCredential(path)
	if err != nil {
		return nil, err
	}
	return pki.ParseChain(&wire.CertificateChain{Certificates: credential.Chain})
}

// checkLoggedIn returns ErrDenied if the configuration at path has a provider, and a missing or expired credential.
func checkLoggedIn(path string) error {
	file, err := config.LoadClient(path)
	if hasProvider := err == nil && file.OIDC != nil; !hasProvider {
		return nil
	}
	const hint = "Run `heptad login`."
	switch chain, err := loadCredentialChain(file.CredentialFile); {
	case errors.Is(err, fs.ErrNotExist):
		return addHint(fmt.Errorf("%w: not logged in", client.ErrDenied), hint)
	case err == nil && time.Now().After(chain.GetUnverifiedIdentity().NotAfter):
		return addHint(fmt.Errorf("%w: the login has expired", client.ErrDenied), hint)
	default:
		return nil
	}
}

func (o *loginOptions) logIn(call *invocation) error {
	if o.providerTimeout <= 0 {
		return newUsageError("--provider-timeout is %s, expected a positive duration such as 5m", o.providerTimeout)
	}
	file, err := loadLoginConfig(call.configPath)
	if err != nil {
		return err
	}
	trust, err := client.LoadTrust(file.TrustFile)
	if err != nil {
		return newConfigError(err)
	}
	if err := os.MkdirAll(filepath.Dir(file.CredentialFile), config.PrivateDirectoryMode); err != nil {
		return newConfigError(err)
	}
	token, err := o.obtainIDToken(call, file.OIDC)
	switch {
	case errors.Is(err, config.ErrInvalid):
		return newConfigError(err)
	case errors.Is(err, oidclogin.ErrRefused):
		return addHint(fmt.Errorf("%w: %w", client.ErrDenied, err), "Try again, or compare [oidc] with the application at the provider.")
	case err != nil:
		return err
	}
	if err := o.saveCredential(call, file, trust, token); err != nil {
		return err
	}
	return printLogin(call, file.CredentialFile)
}

func (o *loginOptions) obtainIDToken(call *invocation, settings *config.OIDC) (string, error) {
	ctx, cancel := context.WithTimeout(call.command.Context(), o.providerTimeout)
	defer cancel()
	discoveryContext, cancelDiscovery := context.WithTimeout(ctx, call.timeout)
	defer cancelDiscovery()
	flow, err := oidclogin.DiscoverProvider(discoveryContext, settings)
	if err != nil {
		return "", err
	}
	output := call.command.ErrOrStderr()
	if o.usesDeviceFlow {
		return flow.RunDeviceFlow(ctx, func(verificationURL, userCode string) {
			fmt.Fprintf(output, "On any device, open this URL and confirm the code %s:\n  %s\n", userCode, verificationURL)
		})
	}
	return flow.RunBrowserFlow(ctx, func(authorizationURL string) {
		fmt.Fprintf(output, "Log in at this URL with a browser on this machine, or use --device:\n  %s\n", authorizationURL)
		if !o.opensNoBrowser {
			startBrowser(authorizationURL)
		}
	})
}

// startBrowser ignores a failure, because the person can open the printed URL.
func startBrowser(location string) {
	program := "xdg-open"
	if runtime.GOOS == "darwin" {
		program = "open"
	}
	browser := exec.Command(cmp.Or(os.Getenv("BROWSER"), program), location)
	go func() { _ = browser.Run() }()
}

// saveCredential exchanges token for a certificate at the company's issuer.
func (o *loginOptions) saveCredential(call *invocation, file *config.Client, trust *client.Trust, token string) error {
	host, err := client.New(trust, client.Options{ReplicaAddresses: file.DialAddresses, GatewayAddresses: file.GatewayAddress})
	if err != nil {
		return newConfigError(err)
	}
	defer host.Close()
	ctx, cancel := context.WithTimeout(call.command.Context(), call.timeout)
	defer cancel()
	credential, err := host.ObtainCredential(ctx, client.LoginConfig{
		Company: file.Company, IssuerAddress: file.IssuerAddress.String(), Role: cmp.Or(o.role, file.JWTRole),
		GetJWT: func() (string, error) { return token, nil },
	})
	if err != nil {
		return describeOpenError(err)
	}
	return credential.Save(file.CredentialFile)
}

func printLogin(call *invocation, credentialPath string) error {
	chain, err := loadCredentialChain(credentialPath)
	if err != nil {
		return err
	}
	identity := chain.GetUnverifiedIdentity()
	record := loginRecord{ID: identity.ID, Groups: append([]string{}, identity.Groups...), ExpiryTime: identity.NotAfter}
	return call.printResult(record, "Logged in as %s until %s\nGroups: %s",
		record.ID, record.ExpiryTime.Format(time.RFC3339), cmp.Or(strings.Join(record.Groups, ", "), "none"))
}
