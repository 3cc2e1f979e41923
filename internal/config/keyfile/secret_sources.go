package keyfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/rivenmoor/heptad/internal/config"
)

const (
	// maxPassphraseCount bounds the time for a block, which is tried with each.
	maxPassphraseCount = 8
	// commandTimeout leaves time to touch a hardware token.
	commandTimeout        = time.Minute
	maxCommandOutputBytes = 32 << 10
)

// ReadPassphrases returns each line of a file that is not blank.
func ReadPassphrases(path string) ([][]byte, error) { return config.LoadFile(path, parsePassphrases) }

func parsePassphrases(content []byte) (passphrases [][]byte, err error) {
	if content, err = config.DecodeText(content); err != nil {
		return nil, err
	}
	for line := range bytes.Lines(content) {
		if passphrase := normalizePassphrase(line); len(passphrase) > 0 {
			passphrases = append(passphrases, passphrase)
		}
	}
	if !utf8.Valid(content) || len(passphrases) == 0 || len(passphrases) > maxPassphraseCount {
		return nil, fmt.Errorf("expected UTF-8 text with 1 to %d passphrases, one per line", maxPassphraseCount)
	}
	return passphrases, nil
}

// normalizePassphrase makes the result independent of the editor or keyboard that produced text.
func normalizePassphrase(text []byte) []byte { return norm.NFC.Bytes(bytes.TrimSpace(text)) }

// boundedBuffer keeps one byte more than maxCommandOutputBytes, and discards the rest.
type boundedBuffer []byte

func (b *boundedBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data[:min(len(data), maxCommandOutputBytes+1-len(*b))]...)
	return len(data), nil
}

// runCommand passes input through a command. Its error quotes only the command's standard error.
func runCommand(arguments []string, input []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	var stdout, stderr boundedBuffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &stdout, &stderr
	command.WaitDelay = time.Second // A daemon that it starts, as gpg does, may keep the pipes open.
	switch err := command.Run(); {
	case ctx.Err() != nil:
		return nil, fmt.Errorf("%s did not finish within %s", arguments[0], commandTimeout)
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		return nil, fmt.Errorf("%s: %s: %.500s", arguments[0], err.Error(), bytes.TrimSpace(bytes.ReplaceAll(stderr, input, []byte("(input)"))))
	case len(stdout) == 0 || len(stdout) > maxCommandOutputBytes:
		return nil, fmt.Errorf("%s: expected 1 to %d bytes on standard output", arguments[0], maxCommandOutputBytes)
	}
	return stdout, nil
}
