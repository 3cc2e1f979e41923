package agent

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// credentialFiles locates a workload's certificate chain and private key.
type credentialFiles struct {
	// directory is empty for the client configuration's credential, whose names are paths that no workload controls.
	directory, certificateName, keyName string
}

// credentialLayouts lists the file names that a workload's directory may use, in order of precedence.
var credentialLayouts = []credentialFiles{
	{certificateName: "credential.pem", keyName: "credential.pem"}, // heptad workload enroll
	{certificateName: "svid.pem", keyName: "svid_key.pem"},
	{certificateName: "tls.crt", keyName: "tls.key"},
}

func findCredentialFiles(directory string) (files credentialFiles, err error) {
	for _, files = range credentialLayouts {
		files.directory = directory
		if _, err = os.Lstat(files.getCertificatePath()); err == nil {
			return files, nil
		}
	}
	return credentialFiles{}, err
}

func (f credentialFiles) getCertificatePath() string {
	return filepath.Join(f.directory, f.certificateName)
}

// isExternal reports that another PKI renews the files. Renewing them at the issuer would keep an
// identity alive after that PKI has stopped vouching for it.
func (f credentialFiles) isExternal() bool { return f.certificateName != f.keyName }

func (f credentialFiles) readFile(name string) ([]byte, error) {
	if f.directory == "" {
		return config.ReadFile(name)
	}
	directory, err := openCredentialDirectory(f.directory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.readFile(name)
}

// saveCredential replaces only a file that holds an earlier credential of the same enrollment.
func (f credentialFiles) saveCredential(credential client.Credential) error {
	if err := config.CheckRenewalTarget(credential.Chain, func() ([][]byte, error) {
		stored, err := f.loadCertificate(nil)
		if err != nil {
			return nil, err
		}
		return stored.credential.Chain, nil
	}); err != nil {
		return err
	}
	if f.directory == "" {
		return credential.Save(f.certificateName)
	}
	content, err := credential.EncodePEM()
	if err != nil {
		return err
	}
	directory, err := openCredentialDirectory(f.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.replaceFile(f.certificateName, content)
}

// heldCertificate is one credential of a workload.
type heldCertificate struct {
	credential client.Credential
	identity   pki.Identity
	encoded    []byte
	// isInherited is set for the credential of the previous agent, which keeps its tokens even if it has expired.
	isInherited bool
	// session is opened by the first login, and never signs with another certificate. The replicas
	// therefore refuse its tokens as soon as exactly this certificate is revoked or expires.
	session *client.Session
}

// loadCertificate returns previous, which may be nil, if the chain's file is unchanged.
func (f credentialFiles) loadCertificate(previous *heldCertificate) (*heldCertificate, error) {
	encoded, err := f.readFile(f.certificateName)
	if err != nil {
		return nil, err
	}
	if previous != nil && previous.encoded != nil && bytes.Equal(encoded, previous.encoded) {
		return previous, nil
	}
	encodedKey, err := f.readFile(f.keyName)
	if err != nil {
		return nil, err
	}
	// This also accepts the SEC 1 keys that other PKIs write, and detects a half-replaced pair.
	pair, err := tls.X509KeyPair(encoded, encodedKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", config.ErrInvalid, f.getCertificatePath(), err)
	}
	privateKey, _ := pair.PrivateKey.(crypto.Signer) // The client refuses nil.
	certificate, err := newHeldCertificate(client.Credential{PrivateKey: privateKey, Chain: pair.Certificate}, encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", config.ErrInvalid, f.getCertificatePath(), err)
	}
	return certificate, nil
}

// newHeldCertificate takes the content of the chain's file, or nil if no file holds it.
func newHeldCertificate(credential client.Credential, encoded []byte) (*heldCertificate, error) {
	chain, err := pki.ParseChain(&wire.CertificateChain{Certificates: credential.Chain})
	if err != nil {
		return nil, err
	}
	return &heldCertificate{credential: credential, identity: chain.GetUnverifiedIdentity(), encoded: encoded}, nil
}

// closeSession accepts nil.
func closeSession(session *client.Session) {
	if session != nil {
		_ = session.Close() // Fails only for a session that owns its client.
	}
}
