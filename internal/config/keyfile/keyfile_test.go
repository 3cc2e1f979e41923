package keyfile

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
)

const testPassphrase = "caf\u00e9 horse battery"

var (
	certificateBlock = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte("public")})
	privateBlock     = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: []byte("private")})
	wrappingBlock    = pem.EncodeToMemory(&pem.Block{Type: "HEPTAD WRAPPING KEY", Headers: map[string]string{"Replaced": "1"}, Bytes: []byte("seed")})
	// rot13Command is its own inverse.
	rot13Command = []string{"tr", "A-Z", "N-ZA-M"}
)

func writePassphrases(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "passphrases")
	require.NoError(t, os.WriteFile(path, []byte(content), config.PrivateFileMode))
	return path
}

func buildEncrypters(t testing.TB) (byPassphrase, byCommand *Encrypter) {
	byPassphrase, err := NewPassphraseEncrypter([]byte(testPassphrase))
	require.NoError(t, err)
	byCommand, err = NewCommandEncrypter(rot13Command, rot13Command)
	require.NoError(t, err)
	return byPassphrase, byCommand
}

func TestConcatenatedFilesOfEveryKindDecrypt(t *testing.T) {
	byPassphrase, byCommand := buildEncrypters(t)
	first, second := slices.Concat(certificateBlock, privateBlock), slices.Concat(wrappingBlock, wrappingBlock)
	encrypted := slices.Concat(byPassphrase.EncryptKeys(first), byCommand.EncryptKeys(second))
	require.NotRegexp(t, "PRIVATE KEY|WRAPPING KEY", string(encrypted))
	require.True(t, bytes.HasPrefix(encrypted, certificateBlock))

	callLogPath := filepath.Join(t.TempDir(), "calls")
	decrypter := &Decrypter{
		PassphraseFile: writePassphrases(t, "\ufeffanother passphrase\r\n\r\ncafe\u0301 horse battery \r\n"),
		Command:        []string{"sh", "-c", `echo >> "$0"; tr A-Z N-ZA-M; echo`, callLogPath},
	}
	plaintext, inherited, err := decrypter.DecryptKeys("file", slices.Concat(encrypted, wrappingBlock))
	require.NoError(t, err)
	require.Equal(t, slices.Concat(first, second, wrappingBlock), plaintext)
	require.Equal(t, byPassphrase, inherited)
	plaintext, _, err = decrypter.DecryptKeys("file", bytes.ReplaceAll(byCommand.EncryptKeys(second), []byte("\n"), []byte("\r\n")))
	require.NoError(t, err)
	require.Equal(t, second, plaintext)
	calls, err := os.ReadFile(callLogPath)
	require.NoError(t, err)
	require.Equal(t, "\n", string(calls))
	require.NotContains(t, fmt.Sprintf("%s %s", decrypter, inherited), "horse")
}

func TestEachFailureNamesItsCause(t *testing.T) {
	byPassphrase, byCommand := buildEncrypters(t)
	protected, wrapped := string(byPassphrase.EncryptKeys(privateBlock)), string(byCommand.EncryptKeys(privateBlock))
	correctFile := writePassphrases(t, testPassphrase)
	altered, _ := pem.Decode([]byte(protected))
	altered.Bytes[len(altered.Bytes)/2] ^= 1
	for _, test := range []struct {
		content   string
		decrypter Decrypter
		expected  string
	}{
		{protected, Decrypter{PassphraseSetting: "the file"}, "set the file"},
		{protected, Decrypter{PassphraseFile: "/absent"}, "no such file"},
		{protected, Decrypter{PassphraseFile: writePassphrases(t, "\n")}, "one per line"},
		{protected, Decrypter{PassphraseFile: writePassphrases(t, "wrong")}, "passphrase is wrong"},
		{string(pem.EncodeToMemory(altered)), Decrypter{PassphraseFile: correctFile}, "key is damaged"},
		{protected[:100], Decrypter{PassphraseFile: correctFile}, "block is damaged"},
		{protected[:100] + "\n" + protected, Decrypter{PassphraseFile: correctFile}, "block is damaged"},
		{wrapped, Decrypter{CommandSetting: "the command"}, "set the command"},
		{wrapped, Decrypter{Command: []string{"cat"}}, "is wrong"},
		{wrapped, Decrypter{Command: []string{"true"}}, "standard output"},
		{wrapped, Decrypter{Command: []string{"sh", "-c", "echo hunter2; echo access denied >&2; exit 3"}}, "exit status 3: access denied"},
	} {
		_, _, err := test.decrypter.DecryptKeys("file", []byte(test.content))
		require.ErrorContains(t, err, test.expected)
		require.ErrorIs(t, err, config.ErrInvalid)
		require.NotErrorIs(t, err, fs.ErrNotExist)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestUnusableEncryptersAreRefused(t *testing.T) {
	_, err := NewPassphraseEncrypter([]byte("short" + strings.Repeat(" ", 20)))
	require.ErrorContains(t, err, "at least 12")
	_, err = NewCommandEncrypter([]string{"cat"}, []string{"cat"})
	require.ErrorContains(t, err, "contains its input")
	_, err = NewCommandEncrypter(rot13Command, []string{"cat"})
	require.ErrorContains(t, err, "does not return the input")
}

func FuzzParseBlockAndPassphrases(f *testing.F) {
	_, byCommand := buildEncrypters(f)
	f.Add(byCommand.EncryptKeys(privateBlock))
	f.Fuzz(func(t *testing.T, content []byte) {
		if block, err := parseBlock(content); err == nil {
			decoded, _ := pem.Decode(content)
			require.Equal(t, decoded.Bytes, slices.Concat(block.header, block.ciphertext))
			require.Len(t, block.salt, saltBytes)
		}
		passphrases, _ := parsePassphrases(content)
		for _, passphrase := range passphrases {
			require.NotEmpty(t, passphrase)
		}
	})
}
