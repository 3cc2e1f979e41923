// Package secretfile reads and writes .env and JSON files of secrets. No error quotes the input:
// even a name may be a fragment of a value whose quotes are missing.
package secretfile

import (
	"bytes"
	"fmt"
	"unicode/utf8"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/config"
)

// Format is the syntax of a file.
type Format string

// The supported formats.
const (
	FormatEnv  Format = "env"
	FormatJSON Format = "json"
)

// Entry is one secret. Its name is relative to a prefix.
type Entry struct {
	redact.Marker
	Name  string
	Value []byte
	// LineNumber is where a parsed entry starts, counted from 1.
	LineNumber int
}

// Parse returns the entries of a file in order, or its first error. An empty format selects JSON for
// content that starts with a brace or a bracket, and .env otherwise.
func Parse(content []byte, format Format) ([]Entry, error) {
	text, err := DecodeText(content)
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(text)) == 0 { // As a failed export leaves it.
		return nil, newLineError(1, "the file is empty")
	}
	parse := parseEnv
	if start := bytes.TrimSpace(text); format == FormatJSON || format == "" && bytes.IndexAny(start[:min(len(start), 1)], "{[") == 0 {
		parse = parseJSON
	}
	entries, err := parse(text)
	if err != nil {
		return nil, err
	}
	return removeDuplicates(entries)
}

// DecodeText returns UTF-8 with LF line endings and no byte order mark.
func DecodeText(content []byte) ([]byte, error) {
	text, err := config.DecodeText(content)
	if err != nil {
		return nil, err
	}
	lineEnding := []byte("\r\n")
	if !bytes.Contains(text, []byte("\n")) {
		lineEnding = []byte("\r")
	}
	if bytes.Contains(text, lineEnding) { // ReplaceAll always copies.
		text = bytes.ReplaceAll(text, lineEnding, []byte("\n"))
	}
	lineNumber := 0
	for line := range bytes.Lines(text) {
		if lineNumber++; !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return nil, newLineError(lineNumber, "a NUL byte or invalid UTF-8; save the file as UTF-8")
		}
	}
	return text, nil
}

// removeDuplicates refuses two values for one name, since parsers disagree on which of them applies.
func removeDuplicates(entries []Entry) ([]Entry, error) {
	indexByName, unique := make(map[string]int, len(entries)), entries[:0]
	for _, entry := range entries {
		index, isDuplicate := indexByName[entry.Name]
		if !isDuplicate {
			indexByName[entry.Name], unique = len(unique), append(unique, entry)
		} else if !bytes.Equal(unique[index].Value, entry.Value) {
			return nil, newLineError(entry.LineNumber, fmt.Sprintf("the name has a different value on line %d; remove one of them", unique[index].LineNumber))
		}
	}
	return unique, nil
}

func newLineError(lineNumber int, cause string) error {
	return fmt.Errorf("line %d: %s", lineNumber, cause)
}

func countNewlines(text []byte) int { return bytes.Count(text, []byte("\n")) }

func removeByteOrderMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\uFEFF")) }
