package cli

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
)

// encryptionFlags selects how a command encrypts the keys that it writes.
type encryptionFlags struct {
	command                        *cobra.Command
	asksPassphrase                 bool
	passphrasePath, encryptCommand string
}

func addEncryptionFlags(command *cobra.Command) *encryptionFlags {
	f, flags := &encryptionFlags{command: command}, command.Flags()
	flags.BoolVar(&f.asksPassphrase, "ask-passphrase", false, "encrypt the keys with a passphrase from the terminal")
	flags.StringVar(&f.passphrasePath, "passphrase-file", "",
		"encrypt the keys with the passphrase on the only line of `FILE`")
	flags.StringVar(&f.encryptCommand, "encrypt-command", "",
		"encrypt the keys with a random secret that the shell `COMMAND` encrypts; needs "+provisioning.DecryptCommandVariable)
	return f
}

// buildEncrypter returns nil if no flag is set. A flag with an empty value, as from an unset variable, is an error.
func (f *encryptionFlags) buildEncrypter() (encrypter *keyfile.Encrypter, err error) {
	hasFile, hasCommand := f.command.Flags().Changed("passphrase-file"), f.command.Flags().Changed("encrypt-command")
	decryptCommand := provisioning.GetKeyDecrypter().Command
	switch {
	case hasFile && hasCommand, f.asksPassphrase && (hasFile || hasCommand):
		err = errors.New("expected only one of --ask-passphrase, --passphrase-file and --encrypt-command")
	case hasCommand && (f.encryptCommand == "" || decryptCommand == nil):
		err = fmt.Errorf("--encrypt-command needs a command, and its inverse in %s", provisioning.DecryptCommandVariable)
	case hasCommand:
		encrypter, err = keyfile.NewCommandEncrypter(provisioning.BuildShellCommand(f.encryptCommand), decryptCommand)
	case hasFile || f.asksPassphrase:
		var passphrase []byte
		if passphrase, err = f.readPassphrase(); err == nil {
			encrypter, err = keyfile.NewPassphraseEncrypter(passphrase)
		}
	}
	if err != nil {
		return nil, usageError{err}
	}
	return encrypter, nil
}

func (f *encryptionFlags) readPassphrase() ([]byte, error) {
	if !f.asksPassphrase {
		passphrases, err := keyfile.ReadPassphrases(f.passphrasePath)
		if err != nil {
			return nil, fmt.Errorf("--passphrase-file: %w", err)
		}
		if len(passphrases) > 1 { // The first may be a comment or a label, which would then be the only protection.
			return nil, fmt.Errorf("--passphrase-file: %s has %d non-empty lines, expected only the passphrase",
				f.passphrasePath, len(passphrases))
		}
		return passphrases[0], nil
	}
	passphrase, err := provisioning.PromptPassphrase("New passphrase: ")
	if err != nil {
		return nil, err
	}
	repeated, err := provisioning.PromptPassphrase("Repeat it: ")
	if err == nil && !bytes.Equal(passphrase, repeated) {
		err = errors.New("the two passphrases differ")
	}
	return passphrase, err
}

func newEncryptKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "encrypt-keys FILE...",
		Short: "Encrypt root, CA and wrapping keys, or change their passphrase",
		Long: `Encrypt the private keys in each file, in place. Certificates stay readable.

An issuer opens encrypted keys with key_passphrase_file or key_decrypt_command. Every command, also this one,
opens them with HEPTAD_KEY_PASSPHRASE_FILE or HEPTAD_KEY_DECRYPT_COMMAND, or asks on the terminal.`,
		Example: `  heptad company encrypt-keys --ask-passphrase /mnt/offline/root.pem /mnt/offline/recovery-wrapping-key.pem
  heptad company encrypt-keys --passphrase-file passphrase org1/keys/issuer-authority.pem org1/keys/issuer-wrapping-key.pem`,
		Args: cobra.MinimumNArgs(1),
	}
	encryption := addEncryptionFlags(command)
	return setOfflineAction(command, func(paths []string) (string, error) {
		encrypter, err := encryption.buildEncrypter()
		if err != nil {
			return "", err
		}
		if encrypter == nil {
			return "", newUsageError("expected --ask-passphrase, --passphrase-file or --encrypt-command")
		}
		const message = "Encrypted the keys. Earlier copies of these files, as in backups or on an issuer's host, are unchanged."
		return message, provisioning.EncryptKeyFiles(paths, encrypter)
	})
}

func newDecryptKeysCommand() *cobra.Command {
	return setOfflineAction(&cobra.Command{
		Use:     "decrypt-keys FILE...",
		Short:   "Remove the encryption of key files, in place",
		Example: "  heptad company decrypt-keys org1/keys/issuer-authority.pem",
		Args:    cobra.MinimumNArgs(1),
	}, func(paths []string) (string, error) {
		return "The keys are no longer encrypted.", provisioning.EncryptKeyFiles(paths, nil)
	})
}
