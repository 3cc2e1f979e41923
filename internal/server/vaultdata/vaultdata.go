// Package vaultdata maps between Heptad's values, which are bytes, and the JSON objects that Vault's
// KV engine stores.
//
//	Value                          Object
//	a JSON object, from { to }     that object, byte for byte
//	any other UTF-8 text           {"value": "TEXT"}
//	any other bytes                {"value_base64": "BASE64"}
//
// No two values have the same object, and an object keeps its numbers' digits and its member order.
package vaultdata

import (
	"bytes"
	"encoding/base64"
	"errors"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Names of the single member of an object that wraps a value.
const (
	TextField   = "value"
	BinaryField = "value_base64"
)

// ErrInvalidObject quotes no input, because the input is a secret.
var ErrInvalidObject = errors.New("data must be a JSON object in UTF-8, without duplicate names")

// AppendObject appends the JSON object that represents value.
func AppendObject(destination, value []byte) []byte {
	switch {
	case isPlainObject(value):
		return append(destination, value...)
	case utf8.Valid(value):
		destination = append(destination, `{"`+TextField+`":`...)
		destination, _ = jsontext.AppendQuote(destination, value) // Fails only for invalid UTF-8.
		return append(destination, '}')
	default:
		destination = append(destination, `{"`+BinaryField+`":"`...)
		return append(base64.StdEncoding.AppendEncode(destination, value), `"}`...)
	}
}

// ConvertToValue is the inverse of AppendObject. The result may share memory with object.
func ConvertToValue(object []byte) ([]byte, error) {
	object = bytes.Trim(object, " \t\r\n")
	if !isObject(object) {
		return nil, ErrInvalidObject
	}
	if value, isWrapper := unwrapValue(object); isWrapper {
		return value, nil
	}
	return object, nil
}

func isObject(text []byte) bool {
	return len(text) >= 2 && text[0] == '{' && text[len(text)-1] == '}' && jsontext.Value(text).IsValid()
}

// isPlainObject reports whether value represents itself. One that looks like a wrapper cannot, since
// writing it back would store only its content.
func isPlainObject(value []byte) bool {
	if !isObject(value) {
		return false
	}
	_, isWrapper := unwrapValue(value)
	return !isWrapper
}

// unwrapValue returns the value, other than object itself, for which AppendObject yields object.
func unwrapValue(object []byte) (value []byte, isWrapper bool) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(object))
	_, _ = decoder.ReadToken() // The caller has validated object, so no read fails.
	token, _ := decoder.ReadToken()
	name := token.String()
	if name != TextField && name != BinaryField || decoder.PeekKind() != '"' {
		return nil, false
	}
	quoted, _ := decoder.ReadValue()
	content, _ := jsontext.AppendUnquote(nil, quoted)
	if decoder.PeekKind() != '}' {
		return nil, false
	}
	if name == TextField {
		return content, !isPlainObject(content)
	}
	// The decoder skips line breaks, which the length check detects.
	value, err := base64.StdEncoding.Strict().AppendDecode(nil, content)
	return value, err == nil && base64.StdEncoding.EncodedLen(len(value)) == len(content) && !utf8.Valid(value)
}
