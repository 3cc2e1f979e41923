package provisioning

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

// CreateRoot writes to outputDirectory, which must not exist, the files of the company in directory that
// depend on its root: a new root, new wrapping keys and credentials, and their description.
// They replace the company's files once q companies have approved.
func CreateRoot(directory, outputDirectory string, encrypter *keyfile.Encrypter, now time.Time) error {
	description, err := LoadDescription(filepath.Join(directory, DescriptionFile))
	if err != nil {
		return err
	}
	if encrypter == nil && hasEncryptedIssuerKey(directory) {
		return fmt.Errorf("%w: the keys in %s are encrypted, so the new ones need --ask-passphrase, --passphrase-file or --encrypt-command",
			ErrInvalidOptions, directory)
	}
	builder := &companyBuilder{directory: outputDirectory, now: now, isNewRoot: true, options: CompanyOptions{KeyEncrypter: encrypter}}
	for _, name := range []string{"", keyDirectory, OfflineDirectory} {
		if err := os.Mkdir(builder.getPath(name), config.PrivateDirectoryMode); err != nil {
			return err
		}
	}
	if builder.root, err = pki.NewRoot(description.Member.TrustDomain, signature.GenerateKey(rand.Reader), builder.getValidity(rootLifetime)); err != nil {
		return err
	}
	if _, err := builder.createCredentials(); err != nil {
		return err
	}
	// A removed company returns at its description's addresses, which `member set-address` does not update.
	if trust, err := config.LoadTrust(filepath.Join(directory, TrustFile)); err == nil {
		if member := trust.Members.FindMember(description.Member.Name); member >= 0 {
			listed := trust.Members.Members[member]
			description.Member.ClientAddress, description.Member.PeerAddress = listed.ClientAddress, listed.PeerAddress
		}
	}
	description.PendingRevocations, description.IsReissueIncomplete = nil, false // They end with the previous root.
	keys := description.Keys
	description.Member.RootCertificate, keys.ActiveKey, keys.StandbyKey = builder.root.Certificate.Raw, nil, nil
	// Only the previous keys open the existing data keys and backups, so no copy of these may replace them.
	suffix := fmt.Sprintf("-%.16s.pem", pki.ComputeFingerprint(builder.root.Certificate).String())
	// The issuer's present key may be replaced before the decision, which would then bring it back.
	if keys.IssuerWrappingKey, err = builder.createWrappingKey(pki.RoleIssuer, strings.TrimSuffix(IssuerWrappingKeyFile, ".pem")+suffix); err != nil {
		return err
	}
	if keys.RecoveryWrappingKey, err = builder.createWrappingKey(pki.RoleRecovery, recoveryKeyPrefix+suffix); err != nil {
		return err
	}
	return errors.Join(builder.saveAuthority(RootFile, builder.root), config.SaveDescription(builder.getPath(DescriptionFile), description))
}

// ReplaceWrappingKey gives the issuer in directory a new wrapping key, and puts it in the company's
// description. The earlier keys, unless they are lost, stay in the key file behind the new one.
func ReplaceWrappingKey(directory, rootPath string, now time.Time) error {
	builder, description, err := openCompanyForNewKeys(directory, rootPath, now)
	if err != nil {
		return err
	}
	keyPath := builder.getPath(IssuerWrappingKeyFile)
	earlierKeys, damagedPaths, err := loadEarlierWrappingKeys(keyPath, now)
	if err != nil {
		return err
	}
	key, err := envelope.NewPrivateWrappingKey(rand.Reader)
	if err != nil {
		return err
	}
	replacedKey := description.Keys.GetIssuerWrappingKey().GetPublicKey()
	isReplacedKey := func(earlier *envelope.PrivateWrappingKey) bool {
		return bytes.Equal(earlier.GetPublicKey(), replacedKey)
	}
	if !slices.ContainsFunc(earlierKeys, isReplacedKey) {
		slog.Warn("key_file lacks the wrapping key that is being replaced: if an issuer still has it, append that "+
			"issuer's file to key_file, and otherwise run `heptad company rewrap --recovery-key` after `publish-keys`",
			"key_file", keyPath)
	}
	key.SetPredecessor(replacedKey, now)
	if description.Keys.IssuerWrappingKey, err = builder.certifyWrappingKey(pki.RoleIssuer, key.GetPublicKey()); err != nil {
		return err
	}
	content := key.Encode()
	for _, earlier := range earlierKeys {
		content = append(content, earlier.EncodeAsReplaced()...)
	}
	if err := config.ReplaceFile(keyPath, builder.options.KeyEncrypter.EncryptKeys(content), config.PrivateFileMode); err != nil {
		return err
	}
	// Only now does keyPath hold the intact keys of these files.
	for _, path := range damagedPaths {
		if path == keyPath {
			continue
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return config.SaveDescription(builder.getPath(DescriptionFile), description)
}

// loadEarlierWrappingKeys returns the intact keys at path and beside it. Damage must not prevent the
// replacement of a stolen key, so damaged content is copied to a file that no server reads.
func loadEarlierWrappingKeys(keyPath string, now time.Time) (keys envelope.PrivateWrappingKeys, damagedPaths []string, err error) {
	var concatenation []byte
	for _, path := range append([]string{keyPath}, config.ListNewRootKeyFiles(keyPath)...) {
		content, err := config.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		plaintext, _, err := GetKeyDecrypter().DecryptKeys(path, content)
		if err != nil { // A wrong passphrase looks like damage, and must not discard a key.
			return nil, nil, err
		}
		concatenation = append(append(concatenation, '\n'), plaintext...)
		if _, decodeErr := envelope.DecodePrivateWrappingKeys(plaintext); decodeErr != nil {
			copyPath := path + ".damaged-" + now.UTC().Format("20060102T150405.000Z")
			if err := config.WriteFile(copyPath, content, config.PrivateFileMode); err != nil {
				return nil, nil, err
			}
			slog.Warn("an earlier wrapping key is damaged: append an intact copy to key_file, or run `heptad company rewrap --recovery-key` after `publish-keys`",
				"key_file", keyPath, "damaged_file", path, "damaged_copy", copyPath, "error", decodeErr)
			damagedPaths = append(damagedPaths, path)
		}
	}
	return envelope.DecodeIntactWrappingKeys(concatenation), damagedPaths, nil
}

// CreateOperator writes an operator's credential to outputPath, which must not exist. The root signs
// it, so it stays valid when the issuer's CA and every other operator are revoked.
func CreateOperator(rootPath, name, outputPath string, now time.Time) error {
	root, err := GetKeyDecrypter().LoadAuthority(rootPath)
	if err != nil {
		return err
	}
	if _, err := os.Lstat(outputPath); err == nil {
		return fmt.Errorf("%w: %s", fs.ErrExist, outputPath)
	}
	validity := pki.NewValidity(now, config.DefaultOperatorCertificateLifetime, MaxCreationSpread)
	operator, err := root.IssueKeyPair(pki.RoleOperator, name, signature.GenerateKey(rand.Reader), validity)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	return config.SaveKeyPair(outputPath, operator)
}
