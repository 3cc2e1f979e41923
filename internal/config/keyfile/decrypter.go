package keyfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// Decrypter opens key files, encrypted or not. It asks each source only when it needs to, and once. It is not safe for concurrent use.
type Decrypter struct {
	redact.Marker
	PassphraseFile string
	Command        []string
	// PassphraseSetting and CommandSetting tell a user how to set the two fields above.
	PassphraseSetting, CommandSetting string
	// PromptPassphrase, unless nil, is called without a PassphraseFile if no earlier answer opens a key of the named file.
	PromptPassphrase func(name string) ([]byte, error)

	passphrases      [][]byte
	unwrappedSecrets map[string][]byte
}

// NewIssuerDecrypter returns the Decrypter that settings describes.
func NewIssuerDecrypter(settings *config.Issuer) *Decrypter {
	return &Decrypter{
		PassphraseFile: settings.KeyPassphraseFile, PassphraseSetting: "key_passphrase_file",
		Command: settings.KeyDecryptCommand, CommandSetting: "key_decrypt_command",
	}
}

// DecryptKeys is the inverse of Encrypter.EncryptKeys for the content of the file name. It also returns the Encrypter
// of the first encrypted key, or nil. Its errors match config.ErrInvalid.
func (d *Decrypter) DecryptKeys(name string, content []byte) (plaintext []byte, first *Encrypter, err error) {
	plaintext = encryptedBlockPattern.ReplaceAllFunc(content, func(encoded []byte) (plainBlock []byte) {
		var encrypter *Encrypter
		if err == nil {
			plainBlock, encrypter, err = d.decryptBlock(name, encoded)
		}
		first = cmp.Or(first, encrypter)
		return plainBlock
	})
	if err == nil && IsEncrypted(plaintext) {
		err = errDamagedBlock
	}
	if err != nil {
		// The cause is only quoted, because a caller takes fs.ErrNotExist for a lost key file.
		return nil, nil, fmt.Errorf("%w: cannot decrypt %s: %s", config.ErrInvalid, name, err.Error())
	}
	return plaintext, first, nil
}

func (d *Decrypter) decryptBlock(name string, encoded []byte) ([]byte, *Encrypter, error) {
	block, err := parseBlock(encoded)
	if err != nil {
		return nil, nil, err
	}
	if len(block.wrappedSecret) == 0 {
		return d.decryptWithPassphrase(name, block)
	}
	secret, err := d.unwrapSecret(block.wrappedSecret)
	if err != nil {
		return nil, nil, err
	}
	if plainBlock := block.decryptWith(secret); plainBlock != nil {
		return plainBlock, &Encrypter{secret: secret, wrappedSecret: block.wrappedSecret}, nil
	}
	return nil, nil, fmt.Errorf("the output of %s is wrong, or the key is damaged", d.CommandSetting)
}

func (d *Decrypter) unwrapSecret(wrapped []byte) ([]byte, error) {
	if secret, isKnown := d.unwrappedSecrets[string(wrapped)]; isKnown {
		return secret, nil
	}
	if len(d.Command) == 0 {
		return nil, fmt.Errorf("a command has encrypted it: set %s", d.CommandSetting)
	}
	output, err := runCommand(d.Command, wrapped)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.CommandSetting, err)
	}
	if d.unwrappedSecrets == nil {
		d.unwrappedSecrets = map[string][]byte{}
	}
	d.unwrappedSecrets[string(wrapped)] = bytes.TrimSpace(output)
	return bytes.TrimSpace(output), nil
}

func (d *Decrypter) decryptWithPassphrase(name string, block encryptedBlock) (_ []byte, _ *Encrypter, err error) {
	if d.PassphraseFile != "" && d.passphrases == nil {
		if d.passphrases, err = ReadPassphrases(d.PassphraseFile); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", d.PassphraseSetting, err)
		}
	}
	for _, passphrase := range d.passphrases {
		if plainBlock := block.decryptWith(passphrase); plainBlock != nil {
			return plainBlock, &Encrypter{secret: passphrase}, nil
		}
	}
	if d.PassphraseFile == "" {
		if d.PromptPassphrase == nil {
			return nil, nil, fmt.Errorf("it needs a passphrase: set %s", d.PassphraseSetting)
		}
		answer, err := d.PromptPassphrase(name)
		if err != nil {
			return nil, nil, err
		}
		passphrase := normalizePassphrase(answer)
		if plainBlock := block.decryptWith(passphrase); plainBlock != nil {
			d.passphrases = append(d.passphrases, passphrase)
			return plainBlock, &Encrypter{secret: passphrase}, nil
		}
	}
	return nil, nil, errors.New("the passphrase is wrong, or the key is damaged")
}

// LoadAuthority reads the key pair of a root or of an issuer's CA.
func (d *Decrypter) LoadAuthority(path string) (*pki.Authority, error) {
	content, err := config.ReadFile(path)
	if err == nil {
		content, _, err = d.DecryptKeys(path, content)
	}
	if err != nil {
		return nil, err
	}
	authority, err := DecodeAuthority(content)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", config.ErrInvalid, path, err)
	}
	return authority, nil
}

// DecodeAuthority decodes the unencrypted key pair of a root or of an issuer's CA.
func DecodeAuthority(content []byte) (*pki.Authority, error) {
	pair, err := pki.DecodeKeyPair(content)
	if err != nil {
		return nil, err
	}
	return pki.NewAuthority(pair)
}
