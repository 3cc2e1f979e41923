package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
)

const defaultLoginTimeout = 30 * time.Second

// Open is OpenContext with 30 seconds for a login.
func Open(configPath string) (*Session, error) {
	ctx, cancel := context.WithTimeout(context.Background(), defaultLoginTimeout)
	defer cancel()
	return OpenContext(ctx, configPath)
}

// OpenContext returns the session that a client configuration file describes, on a Client of its own.
// ctx bounds only the first login with a jwt_file or secret_id_file. A renewed certificate replaces the credential file
// atomically while that holds the same enrollment, and a new member list replaces the trust file.
// A failure of either is logged to slog.Default.
func OpenContext(ctx context.Context, configPath string) (*Session, error) {
	file, err := config.ResolveClient(ctx, configPath)
	if err != nil {
		return nil, err
	}
	trust, err := LoadTrust(file.TrustFile)
	if err != nil {
		return nil, err
	}
	client, err := New(trust, Options{
		ReplicaAddresses: file.DialAddresses, GatewayAddresses: file.GatewayAddress, Logger: slog.Default(),
		OnTrustChange: func(changed *Trust) error { return changed.Save(file.TrustFile) },
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", configPath, err)
	}
	session, err := client.openConfiguredSession(ctx, file)
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	session.ownsClient = true
	return session, nil
}

// OpenSession returns a session on the client's connections, for the identity and the issuer of a client
// configuration file. It logs in and renews as OpenContext does.
func (c *Client) OpenSession(ctx context.Context, configPath string) (*Session, error) {
	file, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	return c.openConfiguredSession(ctx, file)
}

func (c *Client) openConfiguredSession(ctx context.Context, file *config.Client) (*Session, error) {
	if path := file.GetLoginFile(); path != "" {
		loginConfig := LoginConfig{
			Company: file.Company, IssuerAddress: file.IssuerAddress.String(), GetJWT: NewJWTFileReader(path),
			Role: file.JWTRole,
		}
		if file.SecretIDFile != "" {
			loginConfig.AppRole = &AppRoleLogin{RoleID: file.RoleID, Mount: file.AppRoleMount, GetSecretID: loginConfig.GetJWT}
		}
		session, err := c.LogIn(ctx, loginConfig)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return session, nil
	}
	pair, err := config.ResolveKeyPair(ctx, file.CredentialFile)
	if err != nil {
		return nil, err
	}
	credential := Credential{PrivateKey: pair.PrivateKey, Chain: pair.Chain.GetCertificates()}
	var session *Session
	isAssigned := make(chan struct{})
	defer close(isAssigned)
	session, err = c.NewSession(SessionConfig{Credential: credential, IssuerAddress: file.IssuerAddress.String(), OnRenew: func(renewed Credential) error {
		<-isAssigned
		return session.saveRenewedCredential(renewed, file.CredentialFile)
	}})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.CredentialFile, err)
	}
	return session, nil
}

// saveRenewedCredential instead adopts a new enrollment that it finds at path, which then needs the renewals.
func (s *Session) saveRenewedCredential(renewed Credential, path string) error {
	stored, err := LoadCredential(path)
	err = config.CheckRenewalTarget(renewed.Chain, func() ([][]byte, error) { return stored.Chain, err })
	switch {
	case err == nil:
		return renewed.Save(path)
	case errors.Is(err, config.ErrEnrolledAgain) && s.SetCredential(stored) == nil:
		return nil
	case errors.Is(err, config.ErrCredentialWithdrawn):
		s.client.logger.Warn("the renewed credential stays in memory", "path", path, "error", err)
		return nil
	}
	return err
}
