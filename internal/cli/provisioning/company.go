package provisioning

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/rivenmoor/heptad/internal/base/atomicfile"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// MaxCreationSpread is how far apart the companies may run CreateCompany. Their first certificates
	// are backdated by as much, so that all are valid at the earliest creation time, the genesis time.
	MaxCreationSpread = restore.RootBackdating
	// MinRotationInterval follows from the one-second resolution of X.509 times.
	MinRotationInterval = time.Second

	year            = 365 * 24 * time.Hour
	rootLifetime    = 20 * year
	serviceLifetime = 5 * year // The issuer's CA and the enrollment credential.

	firstOperatorName = "admin"
)

// ErrInvalidOptions reports options from which no company can be created.
var ErrInvalidOptions = errors.New("invalid company options")

// CompanyOptions describes a founding company.
type CompanyOptions struct {
	Name        string
	TrustDomain string
	// ClientAddress and PeerAddress enter the member list. IssuerAddress stays within the company.
	// The processes listen on these addresses unless their configuration files are edited.
	ClientAddress, PeerAddress, IssuerAddress string
	// These are optional, and are checked when the server starts.
	ReplicaMonitoring, IssuerMonitoring config.Monitoring
	// Parameters must be the same for all companies; see membership.NewParameters.
	Parameters *wire.Parameters
	// KeyEncrypter, unless nil, encrypts the root, the CA and the wrapping keys before they reach the disk.
	KeyEncrypter *keyfile.Encrypter
}

// CheckMemberAddresses refuses addresses that must not enter a member list, whose correction needs a quorum.
func CheckMemberAddresses(clientAddress, peerAddress string) error {
	if err := config.CheckAdvertisedAddress(clientAddress); err != nil {
		return fmt.Errorf("client address: %w", err)
	}
	if err := config.CheckAdvertisedAddress(peerAddress); err != nil {
		return fmt.Errorf("peer address: %w", err)
	}
	return nil
}

func (o CompanyOptions) validate() error {
	if err := membership.CheckMemberName(o.Name); err != nil {
		return err
	}
	if err := CheckMemberAddresses(o.ClientAddress, o.PeerAddress); err != nil {
		return err
	}
	if err := config.CheckAdvertisedAddress(o.IssuerAddress); err != nil {
		return fmt.Errorf("issuer address: %w", err)
	}
	if interval := time.Duration(o.Parameters.GetRotationIntervalNs()); interval < MinRotationInterval || interval > year {
		return fmt.Errorf("rotation interval is %s, expected %s to %s", interval, MinRotationInterval, year)
	}
	return nil
}

// CreateCompany creates directory, which must not exist or be empty, with all of a company's keys,
// its configuration files and its public DescriptionFile. A failure leaves no partial directory.
func CreateCompany(directory string, options CompanyOptions, now time.Time) error {
	if err := options.validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(directory), config.PrivateDirectoryMode); err != nil {
		return err
	}
	// Remove fails on a directory that is not empty, so existing keys are never overwritten.
	if info, err := os.Lstat(directory); err == nil && (!info.IsDir() || os.Remove(directory) != nil) {
		return fmt.Errorf("%w: %s is not an empty directory", fs.ErrExist, directory)
	}
	err = atomicfile.UseStagingDirectory(directory, "create", func(staging string) error {
		builder := &companyBuilder{directory: staging, options: options, now: now}
		if err := builder.writeFiles(); err != nil {
			return err
		}
		return os.Rename(staging, directory)
	})
	if err != nil {
		return err
	}
	return config.SyncDirectory(filepath.Dir(directory))
}

type companyBuilder struct {
	isNewRoot bool
	directory string
	options   CompanyOptions
	now       time.Time
	root      *pki.Authority
}

func (b *companyBuilder) getPath(name string) string { return filepath.Join(b.directory, name) }

func (b *companyBuilder) getValidity(lifetime time.Duration) pki.Validity {
	return pki.NewValidity(b.now, lifetime, MaxCreationSpread)
}

func (b *companyBuilder) writeFiles() (err error) {
	for _, name := range []string{keyDirectory, OfflineDirectory, IssuerDataDirectory} {
		if err := os.Mkdir(b.getPath(name), config.PrivateDirectoryMode); err != nil {
			return err
		}
	}
	if b.root, err = pki.NewRoot(b.options.TrustDomain, signature.GenerateKey(rand.Reader), b.getValidity(rootLifetime)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	issuer, err := b.createCredentials()
	if err != nil {
		return err
	}
	keys := &wire.GenesisMember{}
	if keys.ActiveKey, keys.StandbyKey, err = b.createSigningKeys(issuer, wire.Digest{}, stagedSigningKeyFiles); err != nil {
		return err
	}
	if keys.IssuerWrappingKey, err = b.createWrappingKey(pki.RoleIssuer, IssuerWrappingKeyFile); err != nil {
		return err
	}
	if keys.RecoveryWrappingKey, err = b.createWrappingKey(pki.RoleRecovery, RecoveryKeyFile); err != nil {
		return err
	}
	return errors.Join(
		b.saveAuthority(RootFile, b.root),
		b.writeConfigurations(),
		b.writeDescription(keys),
	)
}

// ReissueCredentials replaces the issuer's CA, the enrollment credential and the first operator's
// credential in directory with new keys, signed by the root in rootPath. The issuer and the replica
// read them at their next start. The previous CA and operator stay valid until they are revoked.
// It also replaces the wrapping key, which whoever has the previous CA's key has too.
func ReissueCredentials(directory, rootPath string, now time.Time) error {
	builder, _, err := openCompanyForNewKeys(directory, rootPath, now)
	if err == nil {
		err = ReplaceWrappingKey(directory, rootPath, now)
	}
	if err == nil {
		_, err = builder.createCredentials()
	}
	if err == nil {
		err = markReissueComplete(directory)
	}
	return err
}

// openCompany requires that rootPath holds the root of the company in directory.
func openCompany(directory, rootPath string, now time.Time) (*companyBuilder, *wire.CompanyDescription, error) {
	description, err := LoadDescription(filepath.Join(directory, DescriptionFile))
	if err != nil {
		return nil, nil, err
	}
	root, err := GetKeyDecrypter().LoadAuthority(rootPath)
	if err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(root.Certificate.Raw, description.Member.RootCertificate) {
		return nil, nil, fmt.Errorf("%w: %s is not the root of %s", ErrInvalidOptions, rootPath, description.Member.Name)
	}
	builder := &companyBuilder{directory: directory, now: now, root: root}
	return builder, description, os.MkdirAll(builder.getPath(keyDirectory), config.PrivateDirectoryMode) // All keys may be lost.
}

// openCompanyForNewKeys is openCompany for a command that replaces the issuer's keys.
func openCompanyForNewKeys(directory, rootPath string, now time.Time) (*companyBuilder, *wire.CompanyDescription, error) {
	builder, description, err := openCompany(directory, rootPath, now)
	if err == nil {
		err = builder.inheritEncryption()
	}
	return builder, description, err
}

// createCredentials signs with the root, so that the operator can still act after revoking the
// issuer's CA.
func (b *companyBuilder) createCredentials() (*pki.Authority, error) {
	issuer, issuerErr := b.root.IssueAuthority(signature.GenerateKey(rand.Reader), b.getValidity(serviceLifetime))
	operator, operatorErr := b.root.IssueKeyPair(pki.RoleOperator, firstOperatorName, signature.GenerateKey(rand.Reader), b.getValidity(config.DefaultOperatorCertificateLifetime))
	enrollment, enrollmentErr := b.root.IssueKeyPair(pki.RoleReplicaEnrollment, "", signature.GenerateKey(rand.Reader), b.getValidity(serviceLifetime))
	if err := errors.Join(issuerErr, operatorErr, enrollmentErr); err != nil {
		return nil, err
	}
	return issuer, errors.Join(
		b.saveAuthority(IssuerAuthorityFile, issuer),
		config.SaveKeyPair(b.getPath(OperatorFile), operator),
		config.ReplaceFile(b.getPath(OperatorCertificateFile), pki.EncodeChain(operator.Chain), config.PublicFileMode),
		config.SaveKeyPair(b.getPath(EnrollmentFile), enrollment),
		config.ReplaceFile(b.getPath(EnrollmentCertificateFile), pki.EncodeChain(enrollment.Chain), config.PublicFileMode),
	)
}

func (b *companyBuilder) createSigningKeys(
	issuer *pki.Authority, planDigest wire.Digest, fileNames [2]string,
) (active, standby *wire.CertificateChain, err error) {
	var pairs [2]pki.KeyPair
	for index := range pairs {
		validity := b.getValidity(2 * time.Duration(b.options.Parameters.RotationIntervalNs))
		if pairs[index], err = issuer.IssueOriginKey(planDigest, signature.GenerateKey(rand.Reader), validity); err != nil {
			return nil, nil, err
		}
		if err := config.SaveKeyPair(b.getPath(fileNames[index]), pairs[index]); err != nil {
			return nil, nil, err
		}
	}
	return pairs[0].Chain, pairs[1].Chain, nil
}

func (b *companyBuilder) createWrappingKey(role pki.Role, fileName string) (*wire.WrappingKey, error) {
	key, err := envelope.NewPrivateWrappingKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	if role == pki.RoleIssuer && !b.isNewRoot {
		key.MarkAsInitial(b.now) // A company that is created again appends its earlier keys, whose replacements exclude an unmarked key.
	}
	content := key.Encode()
	if b.isNewRoot {
		content = key.EncodeForNewRoot()
	}
	if err := config.WriteFile(b.getPath(fileName), b.options.KeyEncrypter.EncryptKeys(content), config.PrivateFileMode); err != nil {
		return nil, err
	}
	return b.certifyWrappingKey(role, key.GetPublicKey())
}

// certifyWrappingKey discards the certified key after its one signature.
func (b *companyBuilder) certifyWrappingKey(role pki.Role, publicKey []byte) (*wire.WrappingKey, error) {
	pair, err := b.root.IssueKeyPair(role, "", signature.GenerateKey(rand.Reader), b.getValidity(rootLifetime))
	if err != nil {
		return nil, err
	}
	credential, err := membership.NewCredential(pair)
	if err != nil {
		return nil, err
	}
	return envelope.SignWrappingKey(credential, publicKey), nil
}

func (b *companyBuilder) writeConfigurations() error {
	issuer := config.NewIssuer()
	issuer.Company = b.options.Name
	issuer.GenesisFile = GenesisFile
	issuer.TrustFile = TrustFile
	issuer.DataDirectory = IssuerDataDirectory
	issuer.ListenAddress = b.options.IssuerAddress
	issuer.Monitoring = b.options.IssuerMonitoring
	issuer.AuthorityFile = IssuerAuthorityFile
	issuer.WrappingKeyFile = IssuerWrappingKeyFile
	issuer.EnrollmentCertificateFile = EnrollmentCertificateFile
	return errors.Join(
		config.Save(b.getPath(IssuerConfigFile), issuer),
		config.Save(b.getPath(ClientConfigFile), &config.Client{TrustFile: TrustFile, CredentialFile: OperatorFile, IssuerAddress: config.AddressList{b.options.IssuerAddress}}),
		config.Save(b.getPath(ReplicaConfigFile), &config.Replica{
			Company:                  b.options.Name,
			GenesisFile:              GenesisFile,
			TrustFile:                TrustFile,
			DataDirectory:            ReplicaDataDirectory,
			ClientListenAddress:      b.options.ClientAddress,
			PeerListenAddress:        b.options.PeerAddress,
			IssuerAddress:            config.AddressList{b.options.IssuerAddress},
			EnrollmentCredentialFile: EnrollmentFile,
			Monitoring:               b.options.ReplicaMonitoring,
		}),
	)
}

func (b *companyBuilder) writeDescription(keys *wire.GenesisMember) error {
	return config.SaveDescription(b.getPath(DescriptionFile), &wire.CompanyDescription{
		FormatVersion: wire.FormatVersion,
		Member: &wire.Member{
			Name:            b.options.Name,
			TrustDomain:     b.options.TrustDomain,
			RootCertificate: b.root.Certificate.Raw,
			ClientAddress:   b.options.ClientAddress,
			PeerAddress:     b.options.PeerAddress,
		},
		Keys:        keys,
		Parameters:  b.options.Parameters,
		CreatedAtNs: b.now.UnixNano(),
	})
}
