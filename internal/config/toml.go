package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// formatVersion is the version of every TOML file.
const formatVersion = 1

// ErrInvalid reports a file whose content cannot be used.
var ErrInvalid = errors.New("invalid configuration")

// Duration is a time.Duration that is written like "15m".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText stores 0 for invalid text, and leaves the error to the field's range check: the TOML
// library would not name the field if the value is a number.
func (d *Duration) UnmarshalText(text []byte) error {
	d.Duration, _ = time.ParseDuration(string(text))
	return nil
}

// Save writes a Client, Replica or Issuer as TOML. Paths are written as they are.
func Save(path string, document any) error {
	encoded, err := EncodeTOML(document)
	if err != nil {
		return err
	}
	return ReplaceFile(path, encoded, PublicFileMode)
}

// EncodeTOML returns a struct as TOML, after a format_version field.
func EncodeTOML(document any) ([]byte, error) {
	encoded, err := toml.Marshal(document)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", document, err)
	}
	return append(fmt.Appendf(nil, "format_version = %d\n", formatVersion), encoded...), nil
}

// DecodeTOML is the inverse of EncodeTOML. It refuses unknown fields, and a missing format_version
// means 1. Its errors quote no line of content, which may be a key file that was passed by mistake.
func DecodeTOML(content []byte, document any) error {
	content, err := DecodeText(content)
	if err != nil {
		return err
	}
	header := struct {
		FormatVersion int `toml:"format_version"`
	}{formatVersion}
	if err := toml.Unmarshal(content, &header); err != nil {
		return describeDecodeError(err)
	}
	if header.FormatVersion != formatVersion {
		return fmt.Errorf("format_version: got %d, expected %d", header.FormatVersion, formatVersion)
	}
	err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(document)
	unknownFields, hasUnknownFields := errors.AsType[*toml.StrictMissingError](err)
	if !hasUnknownFields {
		return describeDecodeError(err)
	}
	for _, field := range unknownFields.Errors {
		if name := strings.Join(field.Key(), "."); name != "format_version" {
			line, _ := field.Position()
			return fmt.Errorf("line %d: unknown field %s", line, name)
		}
	}
	return nil
}

func describeDecodeError(err error) error {
	decodeError, isDecodeError := errors.AsType[*toml.DecodeError](err)
	if !isDecodeError {
		return err
	}
	line, _ := decodeError.Position()
	if key := decodeError.Key(); len(key) > 0 {
		return fmt.Errorf("line %d: %s: %w", line, strings.Join(key, "."), err)
	}
	return fmt.Errorf("line %d: %w", line, err)
}

// validator collects the errors of all fields of one file.
type validator struct {
	directory string
	errs      []error
	// isIdentityOptional lets a client configuration have neither credential_file nor jwt_file.
	isIdentityOptional bool
}

// loadDocument decodes a file into document and validates it.
func loadDocument[T interface{ validate(*validator) }](path string, document T) (T, error) {
	return LoadFile(path, func(content []byte) (T, error) {
		directory, err := filepath.Abs(filepath.Dir(path))
		if err != nil {
			return document, err
		}
		if err := DecodeTOML(content, document); err != nil {
			return document, err
		}
		fields := &validator{directory: directory}
		document.validate(fields)
		return document, errors.Join(fields.errs...)
	})
}

func (v *validator) requireCondition(field string, holds bool, message string) bool {
	if !holds {
		v.errs = append(v.errs, fmt.Errorf("%s: %s", field, message))
	}
	return holds
}

func (v *validator) requireText(field, value string) bool {
	return v.requireCondition(field, value != "", "is required")
}

func (v *validator) resolvePath(field string, path *string) {
	if v.requireText(field, *path) && !filepath.IsAbs(*path) {
		*path = filepath.Join(v.directory, *path)
	}
}

func (v *validator) resolveOptionalPath(path *string) {
	if *path != "" {
		v.resolvePath("", path)
	}
}

func (v *validator) requireAddress(field, address string) {
	if v.requireText(field, address) {
		if err := CheckAddress(address); err != nil {
			v.errs = append(v.errs, fmt.Errorf("%s: %w", field, err))
		}
	}
}

func (v *validator) requireAddressList(field string, addresses AddressList) {
	if err := addresses.CheckAddresses(); err != nil {
		v.errs = append(v.errs, fmt.Errorf("%s: %w", field, err))
	}
}

func (v *validator) requireCertificateLifetime(field string, lifetime Duration) {
	v.requireCondition(field, lifetime.Duration >= minCertificateLifetime, `must be a duration like "24h", and at least `+minCertificateLifetime.String())
}

func (v *validator) checkGatewayAddress(addresses AddressList) {
	if len(addresses) > 0 {
		v.requireAddressList("gateway_address", addresses)
	}
}

func (v *validator) requireDialAddresses(field string, addresses map[string]string) {
	for _, company := range slices.Sorted(maps.Keys(addresses)) {
		v.requireAddress(field+"."+company, addresses[company])
	}
}

// CheckAddress returns an error unless address has the form HOST:PORT.
func CheckAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("got %q, expected HOST:PORT", address)
	}
	return nil
}
