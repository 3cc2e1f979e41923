package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// escapingWriter makes control characters visible. Values, names, metadata and replicas' error texts come
// from other companies, and an escape sequence can overwrite the screen or the clipboard. The notation for
// a character is JSON's, so JSON output keeps its meaning.
type escapingWriter struct {
	output io.Writer
	mutex  sync.Mutex
	// pending is a CR or an incomplete character at the end of the last write.
	pending []byte
}

// protectTerminal returns file itself unless it is a terminal, so that a pipe receives the exact bytes.
func protectTerminal(file *os.File) io.Writer {
	if term.IsTerminal(int(file.Fd())) {
		return &escapingWriter{output: file}
	}
	return file
}

func (w *escapingWriter) Write(content []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	escaped, rest := escapeControls(append(w.pending, content...))
	w.pending = append([]byte(nil), rest...)
	if _, err := w.output.Write(escaped); err != nil {
		return 0, err
	}
	return len(content), nil
}

// escapeControls keeps tabs and line endings. rest is a suffix whose meaning depends on the next byte.
func escapeControls(text []byte) (escaped, rest []byte) {
	escaped = make([]byte, 0, len(text))
	for utf8.FullRune(text) && string(text) != "\r" {
		character, size := utf8.DecodeRune(text)
		isLayout := character == '\n' || character == '\t' || character == '\r' && text[1] == '\n'
		switch {
		case character == utf8.RuneError && size == 1:
			escaped = fmt.Appendf(escaped, `\x%02x`, text[0])
		case !isLayout && (unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character)):
			escaped = fmt.Appendf(escaped, `\u%04x`, character)
		default:
			escaped = append(escaped, text[:size]...)
		}
		text = text[size:]
	}
	return escaped, text
}

// printExactBytes prints content that a reader may copy. On a terminal it ends the line, and says whether
// the text differs from content.
func (i *invocation) printExactBytes(content []byte) error {
	output := i.command.OutOrStdout()
	_, isTerminal := output.(*escapingWriter)
	if isTerminal && len(content) > 0 && content[len(content)-1] != '\n' {
		content = append(content, '\n')
	}
	_, err := output.Write(content)
	if !isTerminal {
		return err
	}
	if escaped, _ := escapeControls(content); len(escaped) != len(content) {
		fmt.Fprintln(i.command.ErrOrStderr(), "Control characters and invalid UTF-8 are shown escaped. Redirect or pipe the output for the exact bytes.")
	}
	return err
}
