package secretfile

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/internal/server/vaultdata"
)

func parseJSON(text []byte) ([]Entry, error) {
	// removeDuplicates checks the top level, and can name both lines.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	countedBytes, lineNumber := int64(0), 1
	findLineNumber := func(offset int64) int {
		if offset = min(offset, int64(len(text))); offset > countedBytes {
			lineNumber, countedBytes = lineNumber+countNewlines(text[countedBytes:offset]), offset
		}
		return lineNumber
	}
	// The decoder's message is dropped because it quotes the input.
	convertError := func(err error) error {
		if syntaxError, hasOffset := errors.AsType[*jsontext.SyntacticError](err); hasOffset && !errors.Is(err, io.ErrUnexpectedEOF) {
			return newLineError(findLineNumber(syntaxError.ByteOffset), "invalid JSON; check for a missing or trailing comma, a comment, or a wrong quote or escape")
		}
		return newLineError(findLineNumber(int64(len(bytes.TrimRight(text, "\n")))), "the file ends before the JSON object does")
	}
	if token, err := decoder.ReadToken(); err != nil {
		return nil, convertError(err)
	} else if token.Kind() != '{' {
		return nil, newLineError(findLineNumber(decoder.InputOffset()), `expected a JSON object such as {"NAME": "VALUE"}`)
	}
	var entries []Entry
	for {
		token, err := decoder.ReadToken()
		if err != nil {
			return nil, convertError(err)
		}
		if token.Kind() == '}' {
			break
		}
		entry := Entry{Name: token.String(), LineNumber: findLineNumber(decoder.InputOffset())}
		member, err := decoder.ReadValue()
		if err != nil {
			return nil, convertError(err)
		}
		if entry.Value, err = convertMember(member); err != nil {
			return nil, newLineError(entry.LineNumber, err.Error())
		}
		entries = append(entries, entry)
	}
	if rest := bytes.TrimLeft(text[decoder.InputOffset():], " \t\r\n"); len(rest) > 0 {
		return nil, newLineError(findLineNumber(int64(len(text)-len(rest))), "text follows the JSON object; merge the entries into one object")
	}
	return entries, nil
}

// convertMember never decodes a number, so its digits are unchanged.
func convertMember(member jsontext.Value) ([]byte, error) {
	switch member.Kind() {
	case '"':
		return jsontext.AppendUnquote([]byte{}, member)
	case 'n':
		return nil, errors.New(`the value is null; write "" for an empty value, or remove the entry`)
	}
	// Compact text does not depend on the file's indentation.
	member = member.Clone()
	if member.Compact() != nil || !member.IsValid() {
		return nil, errors.New("an object in the value has a duplicate name; remove one of them")
	}
	if member.Kind() == '{' {
		return unwrapObject(member)
	}
	return member, nil
}

// unwrapObject returns the content of a wrapper, and any other object itself. The agent keeps a wrapper
// that is not canonical, since it must return the same object; the author of a file means its content.
func unwrapObject(object jsontext.Value) ([]byte, error) {
	var members map[string]jsontext.Value
	if err := json.Unmarshal(object, &members); err != nil {
		return nil, vaultdata.ErrInvalidObject
	}
	text, binary := members[vaultdata.TextField], members[vaultdata.BinaryField]
	switch {
	case len(members) == 1 && text.Kind() == '"':
		return jsontext.AppendUnquote([]byte{}, text)
	case len(members) == 1 && binary.Kind() == '"':
		var value []byte
		if json.Unmarshal(binary, &value) != nil {
			return nil, errors.New("value_base64 is not standard base64 with padding on one line")
		}
		return value, nil
	}
	return object, nil
}

// parseFields is vaultdata.ParseFields in name order.
func parseFields(value []byte) (entries []Entry, isObject bool) {
	fields := vaultdata.ParseFields(value)
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		entries = append(entries, Entry{Name: name, Value: fields[name]})
	}
	return entries, fields != nil
}

// EncodeJSON returns an object from which Parse reads exactly the entries. A value is a string, or
// {"value_base64": "BASE64"} if it is not UTF-8.
func EncodeJSON(entries []Entry) (content []byte, err error) {
	content = []byte("{")
	for index, entry := range entries {
		if index > 0 {
			content = append(content, ',')
		}
		if content, err = jsontext.AppendQuote(append(content, "\n  "...), entry.Name); err != nil {
			return nil, err
		}
		if content = append(content, ": "...); utf8.Valid(entry.Value) {
			content, _ = jsontext.AppendQuote(content, entry.Value) // Fails only for invalid UTF-8.
		} else {
			content = vaultdata.AppendObject(content, entry.Value)
		}
	}
	return append(content, "\n}\n"...), nil
}
