package cli

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
)

// maxTransactionFileBytes allows for JSON escapes of six bytes each.
const maxTransactionFileBytes = 8 * client.MaxTransactionBytes

// operationRecord is one element of the input of `kv txn`.
type operationRecord struct {
	Kind            string     `json:"op"`
	Key             string     `json:"key"`
	ExpectedVersion *uint64    `json:"cas"`
	Value           *string    `json:"value"`
	ValueBase64     *[]byte    `json:"value_base64"`
	ExpiresAt       *time.Time `json:"expires_at"`
	Versions        []uint64   `json:"versions"`
	HasValue        *bool      `json:"has_value"`
}

// operationFields lists the fields that each kind of operation takes, besides op, key and cas.
var operationFields = map[string][]string{
	"put": {"value", "value_base64", "expires_at"}, "delete": {"versions"}, "undelete": {"versions"},
	"destroy": {"versions"}, "purge": {}, "check": {"has_value"},
}

func newTransactionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "txn FILE|-",
		Short: "Apply several operations atomically",
		Long: `Apply a JSON array of up to 512 operations in order, all or none. Each has "op" and "key", and may
have "cas", the version that the key must have.

  put                        "value" or "value_base64"; optional "expires_at" (RFC 3339)
  delete, undelete, destroy  "versions"; by default the current one, except for destroy
  purge
  check                      "cas", "has_value" or both; changes nothing`,
		Example: `  heptad kv txn operations.json
  echo '[{"op": "check", "key": "org1/default/lock", "has_value": false},
         {"op": "put", "key": "org1/default/user", "value": "app", "cas": 0},
         {"op": "delete", "key": "org1/default/old-user"}]' | heptad kv txn -`,
		Args: cobra.ExactArgs(1),
	}
	var options writeOptions
	options.addReceiptFlag(command)
	return newClientCommand(command, func(call *invocation) error {
		content, err := call.readInput(call.arguments[0], maxTransactionFileBytes)
		if err != nil {
			return err
		}
		operations, err := parseOperations(content)
		if err != nil {
			return newUsageError("%w", err)
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			result, err := options.commitOperations(ctx, session, operations...)
			if errors.Is(err, client.ErrConflict) {
				return addHint(err, "Nothing was changed. The operation at index %d failed. Read the key, then retry.", result.FailedOperationIndex)
			}
			if err != nil {
				return err
			}
			record := struct {
				writeRecord
				Versions []uint64 `json:"versions"`
			}{buildWriteRecord(result), result.Versions}
			record.Version = 0
			return call.printResult(record, "Committed %d operations (sequence %d, %d signatures)", len(operations), record.Sequence, len(record.Signers))
		})
	})
}

// parseOperations returns errors that quote no value, since values are secret.
func parseOperations(content []byte) ([]client.Operation, error) {
	text, err := secretfile.DecodeText(content)
	if err != nil {
		return nil, err
	}
	var elements []json.RawMessage
	err = json.Unmarshal(text, &elements)
	if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
		lines := bytes.Split(text[:syntaxError.Offset], []byte("\n"))
		return nil, fmt.Errorf("invalid JSON at byte %d of line %d", len(lines[len(lines)-1]), len(lines))
	}
	if err != nil {
		return nil, errors.New("expected a JSON array of operations")
	}
	operations := make([]client.Operation, len(elements))
	for index, element := range elements {
		if operations[index], err = parseOperation(element); err != nil {
			return nil, fmt.Errorf("operation at index %d: %w", index, err)
		}
	}
	return operations, nil
}

func parseOperation(element []byte) (client.Operation, error) {
	var record operationRecord
	var fields map[string]json.RawMessage
	if json.Unmarshal(element, &fields) != nil {
		return client.Operation{}, errors.New("expected an object")
	}
	if !jsontext.Value(element).IsValid(jsontext.AllowInvalidUTF8(true)) { // The last "cas" would replace the first.
		return client.Operation{}, errors.New("a field appears twice")
	}
	if err := json.Unmarshal(element, &record); err != nil {
		if typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError {
			return client.Operation{}, fmt.Errorf("field %q, expected %s", typeError.Field, typeError.Type)
		}
		if _, isBase64Error := errors.AsType[base64.CorruptInputError](err); isBase64Error {
			return client.Operation{}, errors.New("value_base64 is not base64")
		}
		return client.Operation{}, errors.New("expires_at is not an RFC 3339 time, such as 2030-01-31T12:00:00Z or 2030-01-31T14:00:00+02:00")
	}
	allowedFields, isKnown := operationFields[record.Kind]
	if !isKnown {
		return client.Operation{}, fmt.Errorf("op is %.20q, expected put, delete, undelete, destroy, purge or check", record.Kind)
	}
	for name, value := range fields {
		// A null would otherwise drop a condition silently.
		if string(value) == "null" || !slices.Contains(allowedFields, name) && name != "op" && name != "key" && name != "cas" {
			return client.Operation{}, fmt.Errorf("field %.40q is null or does not apply to %s", name, record.Kind)
		}
	}
	operation, err := record.buildOperation()
	if record.ExpectedVersion != nil {
		operation = operation.WithExpectedVersion(*record.ExpectedVersion)
	}
	return operation, err
}

func (r *operationRecord) buildOperation() (client.Operation, error) {
	switch {
	case strings.ContainsRune(r.Key, utf8.RuneError): // The decoder substitutes it for invalid text.
		return client.Operation{}, errors.New("key is not valid UTF-8 or contains U+FFFD")
	case r.Versions != nil && len(r.Versions) == 0, r.Kind == "destroy" && r.Versions == nil:
		return client.Operation{}, errors.New("versions must name at least one version")
	case slices.Contains(r.Versions, 0): // Also the result of null.
		return client.Operation{}, errors.New("versions are numbered from 1")
	case r.Kind == "put":
		return r.buildPut()
	case r.Kind == "delete":
		return client.NewDelete(r.Key, r.Versions...), nil
	case r.Kind == "undelete":
		return client.NewUndelete(r.Key, r.Versions...), nil
	case r.Kind == "destroy":
		return client.NewDestroy(r.Key, r.Versions...), nil
	case r.Kind == "purge":
		return client.NewPurge(r.Key), nil
	case r.HasValue != nil:
		return client.NewValueCondition(r.Key, *r.HasValue), nil
	case r.ExpectedVersion != nil:
		return client.NewVersionCondition(r.Key, *r.ExpectedVersion), nil
	default:
		return client.Operation{}, errors.New("check needs cas or has_value")
	}
}

func (r *operationRecord) buildPut() (client.Operation, error) {
	var operation client.Operation
	switch {
	case (r.Value == nil) == (r.ValueBase64 == nil):
		return operation, errors.New("put needs exactly one of value and value_base64")
	case r.Value == nil:
		operation = client.NewPut(r.Key, *r.ValueBase64)
	case strings.ContainsRune(*r.Value, utf8.RuneError): // The decoder substitutes it for invalid text.
		return operation, errors.New("value is not valid UTF-8 or contains U+FFFD; use value_base64")
	default:
		operation = client.NewPut(r.Key, []byte(*r.Value))
	}
	if r.ExpiresAt != nil {
		if !r.ExpiresAt.After(time.Now()) { // The put would hide the key's value at once.
			return client.Operation{}, fmt.Errorf("expires_at is %s, expected a future time", r.ExpiresAt.Format(time.RFC3339))
		}
		operation = operation.WithExpiry(*r.ExpiresAt)
	}
	return operation, nil
}
