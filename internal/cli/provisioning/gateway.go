package provisioning

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
)

// Paths within a gateway's directory, beside TrustFile.
const (
	GatewayConfigFile     = "gateway.toml"
	GatewayCredentialFile = "credential.pem"
	// GatewayCertificateFile has no key. The company keeps a copy, with which it can revoke the gateway.
	GatewayCertificateFile = "certificate.pem"
)

// IssueGatewayKeyPair returns a new key pair for a gateway of the company in directory. The root signs it, so
// a gateway needs no issuer to start, and stays valid when the issuer's CA is revoked.
func IssueGatewayKeyPair(directory, rootPath string, now time.Time) (pair pki.KeyPair, company string, err error) {
	builder, description, err := openCompany(directory, rootPath, now)
	if err != nil {
		return pair, "", err
	}
	pair, err = builder.root.IssueKeyPair(pki.RoleGateway, "", signature.GenerateKey(rand.Reader), builder.getValidity(serviceLifetime))
	return pair, description.Member.Name, err
}

// CreateGateway writes to outputDirectory, which must not exist, all files of one gateway of the company in directory.
func CreateGateway(directory, rootPath, listenAddress, outputDirectory string, now time.Time) error {
	if err := config.CheckAddress(listenAddress); err != nil {
		return fmt.Errorf("%w: listen address: %w", ErrInvalidOptions, err)
	}
	pair, company, err := IssueGatewayKeyPair(directory, rootPath, now)
	if err != nil {
		return err
	}
	trust, err := config.LoadTrust(filepath.Join(directory, TrustFile))
	if err != nil {
		return fmt.Errorf("%w; run `heptad company join` or `enter` first", err)
	}
	if err := os.Mkdir(outputDirectory, config.PrivateDirectoryMode); err != nil {
		return err
	}
	return errors.Join(
		config.SaveKeyPair(filepath.Join(outputDirectory, GatewayCredentialFile), pair),
		config.WriteFile(filepath.Join(outputDirectory, GatewayCertificateFile), pki.EncodeChain(pair.Chain), config.PublicFileMode),
		config.SaveTrust(filepath.Join(outputDirectory, TrustFile), trust),
		config.Save(filepath.Join(outputDirectory, GatewayConfigFile), &config.Gateway{
			Company: company, ListenAddress: listenAddress, TrustFile: TrustFile, CredentialFile: GatewayCredentialFile,
		}),
	)
}
