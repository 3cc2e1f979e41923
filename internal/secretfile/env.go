package secretfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// blanks may surround a name or a value.
const blanks = " \t"

// parseEnv is not a library's parser because those expand "$" or quote the input in their errors.
func parseEnv(text []byte) ([]Entry, error) {
	var entries []Entry
	for lineNumber := 1; len(text) > 0; {
		line, rest, _ := bytes.Cut(text, []byte("\n"))
		// Concatenated files have a byte order mark at the start of a later line.
		if statement := bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\uFEFF"))); len(statement) > 0 && statement[0] != '#' {
			name, err := parseName(statement)
			var value []byte
			if err == nil {
				value, rest, err = parseValue(text[bytes.IndexByte(line, '=')+1:])
			}
			if err != nil {
				return nil, newLineError(lineNumber, err.Error())
			}
			entries = append(entries, Entry{Name: name, Value: value, LineNumber: lineNumber})
		}
		lineNumber, text = lineNumber+countNewlines(text[:len(text)-len(rest)]), rest
	}
	return entries, nil
}

func parseName(statement []byte) (string, error) {
	target, _, hasSeparator := bytes.Cut(statement, []byte("="))
	if !hasSeparator {
		return "", errors.New(`no "=", expected NAME=VALUE; a value of several lines needs quotes`)
	}
	words := bytes.Fields(target)
	if len(words) == 2 && string(words[0]) == "export" {
		words = words[1:]
	}
	if len(words) != 1 || bytes.ContainsFunc(words[0], isInvalidInName) {
		return "", errors.New(`invalid name before "=", expected letters, digits and any of _ . - /`)
	}
	return string(words[0]), nil
}

func isInvalidInName(character rune) bool {
	return !unicode.In(character, unicode.Letter, unicode.Digit, unicode.Mark) && !strings.ContainsRune("_.-/", character)
}

// parseValue reads from after the "=", and returns the text after the value's last line.
func parseValue(text []byte) (value, rest []byte, err error) {
	rest = bytes.TrimLeft(text, blanks)
	if bytes.IndexAny(rest[:min(len(rest), 1)], `'"`) != 0 {
		line, rest, _ := bytes.Cut(text, []byte("\n"))
		value, err = parseUnquotedValue(line)
		return value, rest, err
	}
	// Adjacent quoted parts are joined, because that is how sh writes a quote: 'it'\''s'.
	for value = []byte{}; err == nil; {
		switch {
		case bytes.HasPrefix(rest, []byte(`\'`)):
			value, rest = append(value, '\''), rest[2:]
		case bytes.HasPrefix(rest, []byte(`'`)):
			part, tail, isClosed := bytes.Cut(rest[1:], []byte(`'`))
			if value, rest = append(value, part...), tail; !isClosed {
				err = errors.New("the value has no closing single quote")
			}
		case bytes.HasPrefix(rest, []byte(`"`)):
			value, rest, err = appendDoubleQuoted(value, rest[1:])
		default:
			line, rest, _ := bytes.Cut(rest, []byte("\n"))
			if len(bytes.TrimSpace(removeComment(line))) > 0 {
				return nil, nil, errors.New("text follows the closing quote; a quote is missing, or one inside the value is not escaped")
			}
			return value, rest, nil
		}
	}
	return nil, nil, err
}

var ambiguousCommentPattern = regexp.MustCompile(`\p{Zs}#`)

func parseUnquotedValue(line []byte) ([]byte, error) {
	if bytes.IndexByte(bytes.TrimRight(line, "\r"), '\r') >= 0 {
		return nil, errors.New("a carriage return inside the line; use LF or CRLF line endings throughout")
	}
	value := bytes.Trim(removeComment(line), blanks+"\r")
	first, _ := utf8.DecodeRune(value)
	last, _ := utf8.DecodeLastRune(value)
	switch {
	case strings.ContainsRune("“”‘’„", first):
		return nil, errors.New(`the value starts with a typographic quote; use ' or ", around it if it is part of the value`)
	case bytes.IndexByte(value, '#') > 0 && ambiguousCommentPattern.Match(value):
		return nil, errors.New(`"#" follows a non-ASCII space; use a plain space before a comment, or quote the value`)
	case unicode.In(first, unicode.Space, unicode.Cf) || unicode.In(last, unicode.Space, unicode.Cf):
		return nil, errors.New("the value starts or ends with an invisible character, such as a no-break space; remove it or quote the value")
	}
	return value, nil
}

// removeComment cuts line at the first "#" that follows a blank.
func removeComment(line []byte) []byte {
	for index := 1; index < len(line); index++ {
		if line[index] == '#' && strings.IndexByte(blanks, line[index-1]) >= 0 {
			return line[:index]
		}
	}
	return line
}

var controlEscapes = map[byte]byte{'n': '\n', 'r': '\r', 't': '\t'}

// appendDoubleQuoted reads from after an opening double quote.
func appendDoubleQuoted(value, text []byte) (extended, rest []byte, err error) {
	hasControlEscape, hasLiteralBackslash := false, false
	for index := 0; index < len(text); index++ {
		character := text[index]
		if character == '"' {
			if hasControlEscape && hasLiteralBackslash { // As in "C:\new\directory".
				return nil, nil, errors.New(`the value mixes \n, \r or \t with literal backslashes; use single quotes, or double each literal backslash`)
			}
			return value, text[index+1:], nil
		}
		if character == '\\' && index+1 < len(text) {
			if control, isControl := controlEscapes[text[index+1]]; isControl {
				character, index, hasControlEscape = control, index+1, true
			} else if strings.IndexByte("\"\\$`", text[index+1]) >= 0 {
				character, index = text[index+1], index+1
			} else {
				hasLiteralBackslash = true
			}
		}
		value = append(value, character)
	}
	return nil, nil, errors.New("the value has no closing double quote")
}

// ConvertToVariableName returns name if sh accepts it as a variable name. Otherwise it converts name to
// upper case, replaces every other character with "_", and puts "_" before a leading digit.
func ConvertToVariableName(name string) string {
	variable := strings.Map(func(character rune) rune {
		if character < utf8.RuneSelf && (unicode.IsLetter(character) || unicode.IsDigit(character)) {
			return character
		}
		return '_'
	}, name)
	if variable == "" || variable[0] <= '9' {
		variable = "_" + variable
	}
	if variable == name {
		return name
	}
	return strings.ToUpper(variable)
}

// ConvertToVariables returns entries under their variable names, each after namePrefix. It fails if
// two names collide or a value contains NUL.
func ConvertToVariables(entries []Entry, namePrefix string) ([]Entry, error) {
	variables, sources := make([]Entry, len(entries)), make(map[string]string, len(entries))
	for index, entry := range entries {
		variable := namePrefix + ConvertToVariableName(entry.Name)
		if other, isTaken := sources[variable]; isTaken {
			return nil, fmt.Errorf("the keys %q and %q both map to the variable %s", other, entry.Name, variable)
		}
		if bytes.IndexByte(entry.Value, 0) >= 0 {
			return nil, fmt.Errorf("the value of %q contains a NUL byte, which no variable can hold", entry.Name)
		}
		sources[variable], variables[index] = entry.Name, Entry{Name: variable, Value: entry.Value}
	}
	return variables, nil
}

// escapeSingleQuoted also separates CR from LF, so that Parse does not take them for a line ending.
func escapeSingleQuoted(value []byte) string {
	return strings.ReplaceAll(strings.ReplaceAll(string(value), "'", `'\''`), "\r\n", "\r''\n")
}

// EncodeEnv returns a file from which both sh and Parse read exactly the entries' values.
func EncodeEnv(entries []Entry) ([]byte, error) {
	variables, err := ConvertToVariables(entries, "")
	if err != nil {
		return nil, err
	}
	byteCount := 0
	for _, variable := range variables {
		byteCount += len("export =''\n") + len(variable.Name) + len(variable.Value)
	}
	content := make([]byte, 0, byteCount)
	for index, variable := range variables {
		if !utf8.Valid(variable.Value) {
			return nil, fmt.Errorf("the value of %q is not UTF-8 text", entries[index].Name)
		}
		content = fmt.Appendf(content, "export %s='%s'\n", variable.Name, escapeSingleQuoted(variable.Value))
	}
	return content, nil
}
