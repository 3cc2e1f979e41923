package client

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/base/redact"
)

// Format hides the private key, whatever the verb.
func (Credential) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "Credential") }

// MarshalText hides the private key from log/slog and encoding/json. EncodePEM returns it.
func (Credential) MarshalText() ([]byte, error) { return redact.MarshalPlaceholder("Credential") }

// Format hides the value, whatever the verb.
func (Secret) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "Secret") }

// MarshalText hides the value from log/slog and encoding/json. To store it, encode the field Value.
func (Secret) MarshalText() ([]byte, error) { return redact.MarshalPlaceholder("Secret") }

// Format hides the value of a put, whatever the verb. Encoders skip it, because it is not exported.
func (Operation) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "Operation") }

// Format hides the session's keys, whatever the verb.
func (*Session) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "Session") }

// Format hides the cached data keys, whatever the verb.
func (*Client) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "Client") }

// Format hides the value, whatever the verb.
func (SecretID) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "SecretID") }

// MarshalText hides the value from log/slog and encoding/json. To store it, encode the field Value.
func (SecretID) MarshalText() ([]byte, error) { return redact.MarshalPlaceholder("SecretID") }

// Format hides the custom value, whatever the verb.
func (SecretIDOptions) Format(state fmt.State, _ rune) {
	redact.WritePlaceholder(state, "SecretIDOptions")
}

// Format hides the private key, whatever the verb.
func (AppRoleLogin) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "AppRoleLogin") }

// Format hides the token, whatever the verb.
func (VaultServer) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "VaultServer") }

// MarshalText hides the token from log/slog and encoding/json.
func (VaultServer) MarshalText() ([]byte, error) { return redact.MarshalPlaceholder("VaultServer") }
