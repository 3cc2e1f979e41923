package secretfile

import (
	"bytes"
	"encoding/base64"
	"errors"
	"regexp"
	"slices"
)

// The .env format has no specification. This file detects text that has two plausible meanings.

var (
	// windowsPathPattern matches the text between double quotes, before any escape is applied.
	windowsPathPattern = regexp.MustCompile(`(^|[^[:alnum:]])[[:alpha:]]:\\[^\\]` + // C:\temp
		`|^(\.\.?|~|%\w+%|\$\{\w+\}|\$env:\w+)\\[^\\]`) // ..\temp, %APPDATA%\temp
	networkPathPattern = regexp.MustCompile(`^\\\\[[:alnum:]?.]`)

	// escapedPEMPattern matches PEM blocks whose line breaks are escapes. With literal backslashes they would be no PEM.
	escapedPEMPattern = regexp.MustCompile(`^(-----BEGIN [A-Z0-9 ]+-----((\\r)?\\n[\w+/=:, .-]*)+(\\r)?\\n-----END [A-Z0-9 ]+-----((\\r)?\\n)*)+$`)

	paddedBase64Pattern   = regexp.MustCompile(`^[\w+/-]+==?$`)
	base64SuffixPattern   = regexp.MustCompile(`([\w+/-]*)\s*\\?$`)
	singleCaseNamePattern = regexp.MustCompile(`^([A-Z_][A-Z0-9_/-]*|[a-z_][a-z0-9_/-]*)=$`)
)

// minWrappedBase64Bytes is below the line width of any encoder, and above the length of most words.
const minWrappedBase64Bytes = 16

// backslashUsage records the kinds of backslash in a double-quoted text.
type backslashUsage struct{ hasControlEscape, hasPunctuationEscape, hasDoubled, hasLiteral bool }

// checkUnambiguous fails if the author of text may have meant its backslashes literally.
func (u backslashUsage) checkUnambiguous(text []byte) error {
	switch {
	case u.hasLiteral && (u.hasControlEscape || u.hasDoubled):
		return errors.New(`the value mixes \n, \r, \t or \\ with literal backslashes; use single quotes, or double each literal backslash`)
	case u.hasDoubled && networkPathPattern.Match(text), (u.hasControlEscape || u.hasPunctuationEscape) && windowsPathPattern.Match(text):
		return errors.New(`the value may be a Windows path or account whose backslashes form escapes such as \n or \t; use single quotes, with real line breaks if it has any`)
	case u.hasControlEscape && !escapedPEMPattern.Match(text):
		return errors.New(`the value has \n, \r or \t, which some programs read as a control character and others literally; use single quotes, with real line breaks or tabs if it has any`)
	}
	return nil
}

// isCommentQuoted reports whether a quote opens before the comment of an unquoted value and closes in it.
func isCommentQuoted(line []byte) bool {
	value := removeComment(line)
	comment := line[len(value):]
	return slices.ContainsFunc([]byte("'\"`"), func(quote byte) bool {
		return bytes.IndexByte(comment, quote) >= 0 && bytes.Count(value, []byte{quote})%2 == 1
	})
}

// isBase64Continuation reports whether statement may be the last line of wrapped base64. Its padding
// looks like an assignment, which would store a part of the secret as an unencrypted name.
func isBase64Continuation(previousValue, statement []byte) bool {
	if !bytes.HasSuffix(statement, []byte("=")) || !paddedBase64Pattern.Match(statement) {
		return false
	}
	if bytes.HasSuffix(statement, []byte("==")) {
		return true
	}
	start := base64SuffixPattern.FindSubmatch(previousValue)[1]
	if !singleCaseNamePattern.Match(statement) {
		return len(statement)%4 == 0 || (len(start)+len(statement))%4 == 0
	}
	// An empty variable such as PWD= is common, so it needs more evidence.
	_, err := base64.StdEncoding.Strict().AppendDecode(nil, slices.Concat(start, statement))
	isMixedCase := !bytes.Equal(start, bytes.ToLower(start)) && !bytes.Equal(start, bytes.ToUpper(start))
	return err == nil && isMixedCase && len(start) >= minWrappedBase64Bytes
}
