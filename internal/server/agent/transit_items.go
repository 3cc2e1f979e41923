package agent

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/internal/crypto/transit"
)

// maxBatchItemCount is also Vault's default limit for an array.
const maxBatchItemCount = 10_000

// maxEncryptedItemBytes bounds the base64 of an encryption's inputs. It is below maxAuthenticatedBodyBytes, so that a
// request can carry the ciphertext, which is longer than its plaintext.
const maxEncryptedItemBytes = 6 << 20

// itemField is a parameter that each item of a batch has for itself.
type itemField int

const (
	fieldPlaintext itemField = iota
	fieldCiphertext
	fieldInput
	fieldSignature
	fieldHMAC
	fieldContext
	fieldAssociatedData
	fieldKeyVersion
	fieldReference
	fieldCount
)

var itemFieldNames = [fieldCount]string{
	"plaintext", "ciphertext", "input", "signature", "hmac", "context", "associated_data", "key_version", "reference",
}

// transitBulkNames are the parameters of a transit call that may exceed maxParameterBytes.
var transitBulkNames = []string{"batch_input", "plaintext", "ciphertext", "input", "associated_data"}

// transitItem holds the text of each field, or nil for an absent one.
type transitItem [fieldCount][]byte

// setField takes a string, null, or for key_version also a number. It appends the text to buffer, and returns that.
func (item *transitItem) setField(field itemField, value jsontext.Value, buffer []byte) ([]byte, error) {
	start := len(buffer)
	switch kind := value.Kind(); {
	case kind == '"':
		buffer, _ = jsontext.AppendUnquote(buffer, value) // The body is valid JSON.
	case kind == '0' && field == fieldKeyVersion:
		buffer = append(buffer, value...)
	case kind != 'n':
		return nil, newBadRequestError("field validation failed: %q must be a string", itemFieldNames[field])
	}
	item[field] = buffer[start:len(buffer):len(buffer)]
	return buffer, nil
}

// takeItem returns the item of a request without batch_input.
func (p *parameters) takeItem(fields []itemField) (item transitItem, err error) {
	for _, field := range fields {
		name := itemFieldNames[field]
		if value := p.fields[name]; value != nil && field != fieldReference {
			if _, err := item.setField(field, value, make([]byte, 0, len(value))); err != nil {
				return item, err
			}
			p.ignoreNames(name)
		}
	}
	return item, nil
}

// parseBatch parses batch, which is valid JSON. An item may have only fields, and other members that are null or "".
func parseBatch(batch jsontext.Value, fields []itemField) (items []transitItem, err error) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(batch), jsontext.AllowDuplicateNames(true)) // parseBody found none.
	buffer := make([]byte, 0, len(batch))
	token, err := decoder.ReadToken()
	for isArray := token.Kind() == '['; isArray && err == nil && decoder.PeekKind() == '{'; {
		if len(items) == maxBatchItemCount {
			return nil, newBadRequestError("batch_input exceeds the limit of %d items", maxBatchItemCount)
		}
		items = append(items, transitItem{})
		if buffer, err = items[len(items)-1].parseMembers(decoder, fields, buffer); err != nil {
			return nil, newBadRequestError("batch_input[%d]: %v", len(items)-1, err)
		}
	}
	if len(items) == 0 || decoder.PeekKind() != ']' {
		return nil, newBadRequestError("batch_input must be an array of at least one object")
	}
	return items, nil
}

// parseMembers reads one object, and takes and returns buffer as setField does.
func (item *transitItem) parseMembers(decoder *jsontext.Decoder, fields []itemField, buffer []byte) ([]byte, error) {
	_, err := decoder.ReadToken()
	var nameBuffer [32]byte
	for err == nil && decoder.PeekKind() == '"' {
		value, _ := decoder.ReadValue() // The next read returns the same error.
		name, _ := jsontext.AppendUnquote(nameBuffer[:0], value)
		if value, err = decoder.ReadValue(); err != nil {
			break
		}
		index := slices.IndexFunc(fields, func(field itemField) bool { return itemFieldNames[field] == string(name) })
		switch {
		case value.Kind() == 'n': // The field stays absent, so a null plaintext is not encrypted as an empty one.
		case index >= 0:
			buffer, err = item.setField(fields[index], value, buffer)
		case string(value) != `""`:
			err = fmt.Errorf("the parameter %.80q is not supported", string(name))
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return buffer, err
}

// decodeField returns the bytes of a field in base64.
func (item *transitItem) decodeField(field itemField) ([]byte, error) {
	decoded, err := base64.StdEncoding.AppendDecode(nil, item[field])
	if err != nil {
		return nil, fmt.Errorf("failed to decode %s as base64: %w", itemFieldNames[field], err)
	}
	return decoded, nil
}

// decodeRequiredField is decodeField for a field that may be empty, but not absent.
func (item *transitItem) decodeRequiredField(field itemField) ([]byte, error) {
	if item[field] == nil {
		return nil, fmt.Errorf("missing %s", itemFieldNames[field])
	}
	return item.decodeField(field)
}

func (item *transitItem) decodeBinding() (binding transit.Binding, err error) {
	if binding.Context, err = item.decodeField(fieldContext); err == nil {
		binding.AssociatedData, err = item.decodeField(fieldAssociatedData)
	}
	return binding, err
}

// parseKeyVersion returns defaultVersion for an item without key_version.
func (item *transitItem) parseKeyVersion(defaultVersion int) (int, error) {
	if len(item[fieldKeyVersion]) == 0 {
		return defaultVersion, nil
	}
	version, err := parseInteger(string(item[fieldKeyVersion]))
	if err != nil {
		return 0, errors.New("key_version must be a decimal integer without a leading zero")
	}
	return int(version), nil
}
