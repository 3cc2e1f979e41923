package provisioning

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/term"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

// The environment variables with which commands open encrypted keys.
const (
	PassphraseFileVariable = "HEPTAD_KEY_PASSPHRASE_FILE"
	DecryptCommandVariable = "HEPTAD_KEY_DECRYPT_COMMAND"
)

// GetKeyDecrypter returns the one decrypter of this process, so a command asks for each passphrase once.
var GetKeyDecrypter = sync.OnceValue(func() *keyfile.Decrypter {
	decrypter := &keyfile.Decrypter{
		PassphraseFile: os.Getenv(PassphraseFileVariable), PassphraseSetting: PassphraseFileVariable,
		Command: BuildShellCommand(os.Getenv(DecryptCommandVariable)), CommandSetting: DecryptCommandVariable,
	}
	if term.IsTerminal(int(os.Stdin.Fd())) {
		decrypter.PromptPassphrase = func(name string) ([]byte, error) { return PromptPassphrase(fmt.Sprintf("Passphrase of %q: ", name)) }
	}
	return decrypter
})

// BuildShellCommand returns nil for an empty script.
func BuildShellCommand(script string) []string {
	if script == "" {
		return nil
	}
	return []string{"sh", "-c", script}
}

// PromptPassphrase reads a line from the terminal on standard input, without echo. Ctrl-C cancels it.
func PromptPassphrase(prompt string) ([]byte, error) {
	state, err := term.MakeRaw(int(os.Stdin.Fd()))
	if err != nil {
		return nil, fmt.Errorf("%w: a passphrase prompt needs a terminal on standard input", ErrInvalidOptions)
	}
	passphrase, err := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stderr}, "").ReadPassword(prompt)
	if errors.Is(err, io.EOF) {
		err = errors.New("the passphrase prompt was canceled")
	}
	return []byte(passphrase), errors.Join(err, term.Restore(int(os.Stdin.Fd()), state))
}

// EncryptKeyFiles replaces the encryption of files that hold a root, a CA or wrapping keys. A nil encrypter removes it.
// No file changes unless all can be read.
func EncryptKeyFiles(paths []string, encrypter *keyfile.Encrypter) error {
	contents := make([][]byte, len(paths))
	for index, path := range paths {
		plaintext, _, err := readKeyFile(path)
		if err != nil {
			return err
		}
		_, authorityErr := keyfile.DecodeAuthority(plaintext)
		if _, wrappingErr := envelope.DecodePrivateWrappingKeys(plaintext); authorityErr != nil && wrappingErr != nil {
			return fmt.Errorf("%w: %s is not an intact root, issuer CA or wrapping key file", ErrInvalidOptions, path)
		}
		contents[index] = encrypter.EncryptKeys(plaintext)
	}
	for index, path := range paths {
		if err := config.ReplaceFile(path, contents[index], config.PrivateFileMode); err != nil {
			return fmt.Errorf("only the files before %s were changed: %w", path, err)
		}
	}
	return nil
}

func readKeyFile(path string) (plaintext []byte, encrypter *keyfile.Encrypter, err error) {
	content, err := config.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	return GetKeyDecrypter().DecryptKeys(path, content)
}

func listIssuerKeyFiles(directory string) []string {
	keyPath := filepath.Join(directory, IssuerWrappingKeyFile)
	return slices.Concat([]string{keyPath}, config.ListNewRootKeyFiles(keyPath), []string{filepath.Join(directory, IssuerAuthorityFile)})
}

// inheritEncryption makes the builder encrypt new keys as the issuer's present ones are.
func (b *companyBuilder) inheritEncryption() (err error) {
	for _, path := range listIssuerKeyFiles(b.directory) {
		if _, b.options.KeyEncrypter, err = readKeyFile(path); b.options.KeyEncrypter != nil {
			return nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w; if its keys are lost, move the file away", err)
		}
	}
	return nil
}

// hasEncryptedIssuerKey needs no passphrase, which may be lost with the root.
func hasEncryptedIssuerKey(directory string) bool {
	return slices.ContainsFunc(listIssuerKeyFiles(directory), func(path string) bool {
		content, _ := config.ReadFile(path) // The keys may be lost.
		return keyfile.IsEncrypted(content)
	})
}

func (b *companyBuilder) saveAuthority(name string, authority *pki.Authority) error {
	encoded, err := authority.GetKeyPair().Encode()
	if err != nil {
		return err
	}
	return config.ReplaceFile(b.getPath(name), b.options.KeyEncrypter.EncryptKeys(encoded), config.PrivateFileMode)
}
