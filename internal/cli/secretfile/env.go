package secretfile

import (
	"bytes"
	"errors"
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
	var previousValue []byte
	for lineNumber := 1; len(text) > 0; {
		line, rest, _ := bytes.Cut(text, []byte("\n"))
		// Concatenated files have a byte order mark at the start of a later line.
		if statement := bytes.TrimSpace(removeByteOrderMark(line)); len(statement) > 0 && statement[0] != '#' {
			name, err := parseName(statement)
			var value []byte
			if err == nil {
				value, rest, err = parseValue(text[bytes.IndexByte(line, '=')+1:])
			}
			if err == nil && isBase64Continuation(previousValue, statement) {
				err = errors.New(`the line may continue a base64 value; put that value on one line or in quotes, or quote this line's value, as in NAME=""`)
			}
			if err != nil {
				return nil, newLineError(lineNumber, err.Error())
			}
			entries, previousValue = append(entries, Entry{Name: name, Value: value, LineNumber: lineNumber}), value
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
	value = []byte{}
	for previousStart := byte(0); err == nil; {
		start := rest[:min(len(rest), 1)]
		isSplitLineEnding := bytes.HasSuffix(value, []byte("\r")) && bytes.HasPrefix(rest, []byte("'\n")) // As EncodeEnv writes it.
		switch {
		case bytes.IndexByte(start, previousStart) == 0 && previousStart != '\\' && !isSplitLineEnding:
			return nil, nil, errors.New(`a doubled quote, which sh drops and other formats keep; write '\'' or \" for a quote`)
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
		previousStart = start[0]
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
	case first == '`' || bytes.HasPrefix(value, []byte("$'")):
		return nil, errors.New("the value starts with ` or $', which only some programs read as a quote; put the intended value in single quotes")
	case isCommentQuoted(line):
		return nil, errors.New(`"#" is between quotes inside an unquoted value, so it may not start a comment; quote the whole value`)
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
	var backslashes backslashUsage
	for index := 0; index < len(text); index++ {
		character := text[index]
		if character == '"' {
			return value, text[index+1:], backslashes.checkUnambiguous(text[:index])
		}
		if character == '\\' && index+1 < len(text) {
			next := text[index+1]
			switch control, isControl := controlEscapes[next]; {
			case isControl:
				character, index, backslashes.hasControlEscape = control, index+1, true
			case next == '\\':
				index, backslashes.hasDoubled = index+1, true
			case strings.IndexByte("\"$`", next) >= 0:
				character, index, backslashes.hasPunctuationEscape = next, index+1, true
			default:
				backslashes.hasLiteral = true
			}
		}
		value = append(value, character)
	}
	return nil, nil, errors.New("the value has no closing double quote")
}
