package vaultdata

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// ErrNoField names no other field, because those names are part of the secret.
var ErrNoField = errors.New("the value has no field")

var byteOrderMark = []byte("\uFEFF")

// ParseFields returns the members of a value that is a JSON object, as a secret from Vault is, and otherwise nil.
// A string becomes its text, and any other member stays JSON.
func ParseFields(value []byte) map[string][]byte {
	var members map[string]jsontext.Value
	if json.Unmarshal(bytes.TrimPrefix(value, byteOrderMark), &members) != nil || members == nil {
		return nil
	}
	fields := make(map[string][]byte, len(members))
	for name, member := range members {
		if member.Kind() == '"' {
			member, _ = jsontext.AppendUnquote(nil, member) // Unmarshal has validated it.
		}
		fields[name] = member
	}
	return fields
}

// SelectField also offers the field that a Vault client sees. For that client, any text but a JSON object
// from its first byte to its last is the content of the field "value".
func SelectField(value []byte, name string) ([]byte, error) {
	fields := ParseFields(value)
	field, hasField := fields[name]
	isPadded := fields != nil && (value[0] != '{' || value[len(value)-1] != '}')
	switch {
	case fields == nil && hasDuplicateFields(value):
		return nil, errors.New("the value is a JSON object with a duplicate name")
	case isPadded && hasField && name == TextField:
		return nil, errors.New(`the value is a JSON file with a member "value", and to a Vault client the whole file is the field "value"`)
	case !hasField:
		field, hasField = ParseFields(AppendObject(nil, value))[name]
	}
	if !hasField {
		return nil, fmt.Errorf("%w %q", ErrNoField, name)
	}
	return field, nil
}

// hasDuplicateFields reports a value that would be a JSON object if no name in it were repeated.
func hasDuplicateFields(value []byte) bool {
	text := jsontext.Value(bytes.TrimPrefix(value, byteOrderMark))
	return text.Kind() == '{' && text.IsValid(jsontext.AllowDuplicateNames(true)) && !text.IsValid()
}
