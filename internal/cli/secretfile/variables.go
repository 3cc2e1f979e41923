package secretfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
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

// ErrMissingVariable reports a name in VariableOptions.SelectedNames without an entry.
var ErrMissingVariable = errors.New("no key with a value maps to the variable")

// VariableOptions say how entries become variables.
type VariableOptions struct {
	// NamePrefix precedes every name.
	NamePrefix string
	// SelectedNames, unless it is empty, lists the only variables to set, with NamePrefix. Each must have an entry.
	SelectedNames []string
	// AllowedNames are exempt from ErrInterpretedName.
	AllowedNames []string
	// SplitsFields turns an entry that holds a JSON object into one named NAME/FIELD per field.
	SplitsFields bool
}

// MaySelect reports whether the entry entryName can yield a selected variable, whatever its value.
func (o VariableOptions) MaySelect(entryName string) bool {
	name := o.NamePrefix + ConvertToVariableName(entryName)
	fieldPrefix := o.NamePrefix + ConvertToVariableName(entryName+"/")
	return len(o.SelectedNames) == 0 || slices.ContainsFunc(o.SelectedNames, func(selected string) bool {
		return selected == name || (o.SplitsFields && strings.HasPrefix(selected, fieldPrefix))
	})
}

// Variable is an environment variable, and the name of the entry that it came from.
type Variable struct {
	Name, Source string
	Value        []byte
}

// ConvertToVariables fails if two names collide, a name is interpreted or a value contains NUL.
func ConvertToVariables(entries []Entry, options VariableOptions) ([]Variable, error) {
	if options.SplitsFields {
		entries = splitFields(entries)
	}
	variables, sources := make([]Variable, 0, len(entries)), make(map[string]string, len(entries))
	for _, entry := range entries {
		name := options.NamePrefix + ConvertToVariableName(entry.Name)
		if len(options.SelectedNames) > 0 && !slices.Contains(options.SelectedNames, name) {
			continue
		}
		if other, isTaken := sources[name]; isTaken {
			return nil, fmt.Errorf("the keys %q and %q both map to the variable %s", other, entry.Name, name)
		}
		if isInterpretedName(name) && !slices.Contains(options.AllowedNames, name) {
			return nil, fmt.Errorf("the key %q maps to the variable %s: %w", entry.Name, name, ErrInterpretedName)
		}
		if bytes.IndexByte(entry.Value, 0) >= 0 {
			return nil, fmt.Errorf("the value of %q contains a NUL byte, which no variable can hold", entry.Name)
		}
		sources[name] = entry.Name
		variables = append(variables, Variable{Name: name, Source: entry.Name, Value: entry.Value})
	}
	for _, name := range options.SelectedNames {
		if _, isSet := sources[name]; !isSet {
			return nil, fmt.Errorf("%w %q", ErrMissingVariable, name)
		}
	}
	return variables, nil
}

func splitFields(entries []Entry) (split []Entry) {
	for _, entry := range entries {
		fields, isObject := parseFields(entry.Value)
		if !isObject {
			split = append(split, entry)
		}
		for _, field := range fields {
			split = append(split, Entry{Name: entry.Name + "/" + field.Name, Value: field.Value})
		}
	}
	return split
}

// escapeSingleQuoted also separates CR from LF, so that Parse does not take them for a line ending.
func escapeSingleQuoted(value []byte) string {
	return strings.ReplaceAll(strings.ReplaceAll(string(value), "'", `'\''`), "\r\n", "\r''\n")
}

// EncodeEnv returns a file from which both sh and Parse read exactly the entries' values.
func EncodeEnv(entries []Entry, options VariableOptions) ([]byte, error) {
	variables, err := ConvertToVariables(entries, options)
	if err != nil {
		return nil, err
	}
	byteCount := 0
	for _, variable := range variables {
		byteCount += len("export =''\n") + len(variable.Name) + len(variable.Value)
	}
	content := make([]byte, 0, byteCount)
	for _, variable := range variables {
		if !utf8.Valid(variable.Value) {
			return nil, fmt.Errorf("the value of %q is not UTF-8 text", variable.Source)
		}
		content = fmt.Appendf(content, "export %s='%s'\n", variable.Name, escapeSingleQuoted(variable.Value))
	}
	return content, nil
}
