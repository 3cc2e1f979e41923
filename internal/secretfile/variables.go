package secretfile

import (
	"bytes"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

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
