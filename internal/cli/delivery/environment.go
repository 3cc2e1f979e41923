package delivery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/cli/secretfile"
)

// maxVariableBytes is Linux's limit on NAME=VALUE, without the terminating NUL.
const maxVariableBytes = 128<<10 - 1

// ErrNoValue reports a prefix without any value. A program may take a missing password for "no authentication".
var ErrNoValue = errors.New("no key under the prefix has a value")

// Environment combines a process's variables with the keys under a prefix.
type Environment struct {
	// Inherited is in the form of os.Environ.
	Inherited []string
	secretfile.VariableOptions
	// AllowsOverride lets a key replace an inherited variable, such as PATH.
	AllowsOverride bool

	values map[string][]byte
}

// Apply records update and returns the resulting variables, in the form of os.Environ.
func (e *Environment) Apply(update Update) ([]string, error) {
	if update.IsComplete {
		e.values = map[string][]byte{}
	}
	for _, name := range update.RemovedNames {
		delete(e.values, name)
	}
	for _, entry := range update.Entries {
		e.values[entry.Name] = entry.Value
	}
	var entries []secretfile.Entry
	for _, name := range slices.Sorted(maps.Keys(e.values)) {
		entries = append(entries, secretfile.Entry{Name: name, Value: e.values[name]})
	}
	options, assignments := e.VariableOptions, make(map[string]string, len(e.Inherited)+len(entries))
	options.AllowedNames = slices.Clone(options.AllowedNames)
	for _, assignment := range e.Inherited {
		name, _, _ := strings.Cut(assignment, "=")
		if assignments[name] = assignment; e.AllowsOverride {
			options.AllowedNames = append(options.AllowedNames, name)
		}
	}
	variables, err := secretfile.ConvertToVariables(entries, options)
	if err != nil {
		return nil, err
	}
	if len(variables) == 0 { // With SplitsFields, an empty object has none either.
		return nil, ErrNoValue
	}
	for _, variable := range variables {
		assignment := variable.Name + "=" + string(variable.Value)
		if inherited, isSet := assignments[variable.Name]; isSet && inherited != assignment && !e.AllowsOverride {
			return nil, fmt.Errorf("the key %q would replace the inherited variable %s", variable.Source, variable.Name)
		}
		if len(assignment) > maxVariableBytes {
			return nil, fmt.Errorf("the variable for the key %q has %d bytes, limit %d", variable.Source, len(assignment), maxVariableBytes)
		}
		assignments[variable.Name] = assignment
	}
	return slices.Sorted(maps.Values(assignments)), nil
}
