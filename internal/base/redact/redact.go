// Package redact keeps secrets out of logs and errors. A type that holds one needs both fmt.Formatter,
// which covers every verb, and encoding.TextMarshaler, which log/slog and encoding/json use at any depth.
package redact

import "fmt"

// Marker gives both methods to a struct that embeds it.
type Marker struct{}

// Format implements fmt.Formatter.
func (Marker) Format(state fmt.State, _ rune) { WritePlaceholder(state, "") }

// MarshalText implements encoding.TextMarshaler.
func (Marker) MarshalText() ([]byte, error) { return MarshalPlaceholder("") }

// WritePlaceholder is the Format method of a type that cannot embed Marker.
func WritePlaceholder(state fmt.State, typeName string) {
	_, _ = state.Write(buildPlaceholder(typeName))
}

// MarshalPlaceholder is the MarshalText method of such a type.
func MarshalPlaceholder(typeName string) ([]byte, error) { return buildPlaceholder(typeName), nil }

func buildPlaceholder(typeName string) []byte { return []byte(typeName + "(redacted)") }
