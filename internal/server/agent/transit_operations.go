package agent

import (
	"cmp"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/internal/crypto/transit"
)

// transitCall is a call of an operation with one key.
type transitCall struct {
	*call
	key     *transit.Key
	isBatch bool
	// keyVersion is the parameter key_version beside batch_input, or 0.
	keyVersion int
	// hashName is the algorithm in the path, or empty.
	hashName string
	options  transit.SignatureOptions
	// signatureHashErr is the error of each item that makes or verifies a signature, or nil.
	signatureHashErr error
	// dataKeyBytes and returnsDataKey describe the result of datakey.
	dataKeyBytes   int
	returnsDataKey bool
	// partialFailureStatus is the status of a batch in which only some items fail.
	partialFailureStatus int
	// encryptionCounts holds the number of encryptions by key version.
	encryptionCounts map[int]int
}

// transitOperation is a route that computes a result for each item.
type transitOperation struct {
	// fields starts with the payload. Without fieldReference, the operation has no batches.
	fields []itemField
	// takeParameters takes those that apply to all items.
	takeParameters func(t *transitCall)
	// appendResult appends the members of an item's result to body.
	appendResult func(t *transitCall, item *transitItem, body []byte) ([]byte, error)
	// failureStatus is the status of a batch whose items all fail.
	failureStatus int
}

// The items of decrypt and verify may have a key_version, because clients pass on the results of encrypt and sign.
var (
	encryptOperation = transitOperation{
		[]itemField{fieldPlaintext, fieldContext, fieldAssociatedData, fieldKeyVersion, fieldReference},
		takeCipherParameters, encryptItem, http.StatusBadRequest,
	}
	decryptOperation = transitOperation{
		[]itemField{fieldCiphertext, fieldContext, fieldAssociatedData, fieldKeyVersion, fieldReference},
		takeCipherParameters, decryptItem, http.StatusBadRequest,
	}
	rewrapOperation = transitOperation{
		[]itemField{fieldCiphertext, fieldContext, fieldKeyVersion, fieldReference},
		takeRewrapParameters, rewrapItem, http.StatusOK,
	}
	dataKeyOperation = transitOperation{
		[]itemField{fieldContext, fieldKeyVersion}, takeDataKeyParameters, generateDataKey, http.StatusBadRequest,
	}
	signOperation = transitOperation{
		[]itemField{fieldInput, fieldContext, fieldKeyVersion, fieldReference},
		takeSignatureParameters, signItem, http.StatusOK,
	}
	verifyOperation = transitOperation{
		[]itemField{fieldInput, fieldSignature, fieldHMAC, fieldContext, fieldKeyVersion, fieldReference},
		takeSignatureParameters, verifyItem, http.StatusOK,
	}
	hmacOperation = transitOperation{
		[]itemField{fieldInput, fieldKeyVersion, fieldReference}, takeHMACParameters, computeItemHMAC, http.StatusOK,
	}
)

// runOperation answers a call with the key called name. The path in the mount is the resource that authorizes it.
func (t *transitCall) runOperation(operation *transitOperation, name string) error {
	if err := t.checkKeyName(name); err != nil {
		return err
	}
	t.partialFailureStatus = operation.failureStatus
	operation.takeParameters(t)
	items, err := t.takeItems(operation.fields)
	if err == nil {
		t.key, err = t.loadTransitKey(strings.TrimPrefix(t.request.URL.Path, "/v1/"+t.mount.path+"/"), name)
	}
	if errors.Is(err, errNoMaterial) {
		return newBadRequestError("encryption key not found: %s has no value; `heptad transit create` makes one",
			t.mount.getMaterialKey(name))
	}
	if err != nil {
		return err
	}
	hasContext := func(item transitItem) bool { return len(item[fieldContext]) > 0 }
	if !t.key.GetSpec().IsDerived && slices.ContainsFunc(items, hasContext) {
		t.warnings = append(t.warnings, "The key is not derived, so the context has no effect.")
	}
	const resultBytes = 128 // It fits an item's names, nonce and tag.
	bodyBytes := int(max(t.request.ContentLength, 0)) + len(items)*resultBytes
	status, body := http.StatusOK, append(startEnvelope(bodyBytes, 0), '{')
	if t.isBatch {
		status, body, err = t.appendBatchResults(operation, items, body)
	} else if body, err = operation.appendResult(t, &items[0], body); err != nil {
		err = newBadRequestError("%v", err)
	}
	if err == nil {
		err = t.countEncryptions(t.mount.getMaterialKey(name))
	}
	if err != nil {
		return err
	}
	return t.sendEnvelope(status, append(body, '}'))
}

// takeItems returns those of batch_input, or else the request's only one.
func (t *transitCall) takeItems(fields []itemField) ([]transitItem, error) {
	p := &t.parameters
	t.isBatch = slices.Contains(fields, fieldReference) && p.fields["batch_input"] != nil && !p.isBlank("batch_input")
	if !t.isBatch {
		item, err := p.takeItem(fields)
		return []transitItem{item}, err
	}
	p.ignoreNames(itemFieldNames[fields[0]]) // As Vault documents. Some clients cannot omit it.
	t.keyVersion = int(getOrZero(p.takeInteger("key_version")))
	return parseBatch(p.takeRawValue("batch_input"), fields)
}

// appendBatchResults appends the member batch_results, in which an item that fails has an error.
func (t *transitCall) appendBatchResults(
	operation *transitOperation, items []transitItem, body []byte,
) (status int, _ []byte, _ error) {
	body = append(body, `"batch_results":[`...)
	failureCount := 0
	for index := range items {
		if err := t.ctx.Err(); err != nil {
			return 0, nil, newStatusError(http.StatusServiceUnavailable,
				"nothing was changed: only %d of %d items were done: %v", index, len(items), err)
		}
		body = append(body, '{')
		if result, err := operation.appendResult(t, &items[index], body); err == nil {
			body = result
		} else {
			body = appendJSON(append(body, `"error":`...), err.Error())
			failureCount++
		}
		body, _ = jsontext.AppendQuote(append(body, `,"reference":`...), items[index][fieldReference]) // It is UTF-8.
		body = append(body, '}', ',')
	}
	body[len(body)-1] = ']'
	switch failureCount {
	case 0:
		return http.StatusOK, body, nil
	case len(items):
		return operation.failureStatus, body, nil
	default:
		return t.partialFailureStatus, body, nil
	}
}

// takeChoice returns the parameter name, which must be one of choices. The first is the default.
func (p *parameters) takeChoice(name string, choices ...string) string {
	choice := cmp.Or(convertToText(p.takeRawValue(name)), choices[0])
	if !slices.Contains(choices, choice) {
		p.rejectField(name, strings.Join(choices, " or "))
	}
	return choice
}

func takeCipherParameters(t *transitCall) {
	const statusName = "partial_failure_response_code"
	t.parameters.takeChoice("padding_scheme", "oaep")
	switch status := int(getOrZero(t.parameters.takeInteger(statusName))); {
	case status == 0:
	case status < http.StatusOK || status > 599 || status == http.StatusNoContent || status == http.StatusNotModified:
		t.parameters.rejectField(statusName, "a status from 200 to 599 that permits a body")
	default:
		t.partialFailureStatus = status
	}
}

func takeRewrapParameters(t *transitCall) {
	t.parameters.takeChoice("encrypt_padding_scheme", "oaep")
	t.parameters.takeChoice("decrypt_padding_scheme", "oaep")
}

func takeDataKeyParameters(t *transitCall) {
	t.parameters.takeChoice("padding_scheme", "oaep")
	bitCount, _ := strconv.Atoi(t.parameters.takeChoice("bits", "256", "128", "512")) // takeChoice reports others.
	t.dataKeyBytes = bitCount / 8
}

// takeHashParameters selects the hash of the path, which a grant can name, or else that of the parameter name, or else
// that of otherName. If otherName changes the result, it returns an error: Vault ignores that parameter except when it
// verifies an HMAC, so the same request would have another result there.
func (t *transitCall) takeHashParameters(name, otherName string) error {
	p := &t.parameters
	preferred := cmp.Or(t.hashName, convertToText(p.takeRawValue(name)))
	selected := cmp.Or(preferred, convertToText(p.takeRawValue(otherName)), transit.DefaultHashName)
	var err error
	if t.options.Hash, err = transit.ParseHash(selected); err != nil {
		p.err = cmp.Or[error](p.err, newBadRequestError("%v", err))
	}
	if preferred == "" && selected != transit.DefaultHashName {
		return newBadRequestError("Vault ignores %s in this call: pass %s=%.40s instead, or omit both for Vault's %s",
			otherName, name, selected, transit.DefaultHashName)
	}
	return nil
}

func takeHMACParameters(t *transitCall) {
	err := t.takeHashParameters("algorithm", "hash_algorithm")
	t.parameters.err = cmp.Or(t.parameters.err, err)
}

func takeSignatureParameters(t *transitCall) {
	p, options := &t.parameters, &t.options
	t.signatureHashErr = t.takeHashParameters("hash_algorithm", "algorithm")
	options.IsPrehashed = getOrZero(p.takeBoolean("prehashed"))
	options.IsJWS = p.takeChoice("marshaling_algorithm", "asn1", "jws") == "jws"
	options.IsPKCS1v15 = p.takeChoice("signature_algorithm", "pss", "pkcs1v15") == "pkcs1v15"
	options.SaltLength = getOrZero(takeScalar(p, "salt_length", "auto, hash or a number of bytes", parseSaltLength))
}

func parseSaltLength(text string) (int, error) {
	switch strings.ToLower(text) {
	case "auto":
		return rsa.PSSSaltLengthAuto, nil
	case "hash", "-1":
		return rsa.PSSSaltLengthEqualsHash, nil
	}
	length, err := strconv.ParseUint(text, 10, 16)
	return int(length), err
}

func appendKeyVersion(body []byte, version int) []byte {
	return strconv.AppendInt(append(body, `,"key_version":`...), int64(version), 10)
}

func appendPlaintext(body, plaintext []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(body, `"plaintext":"`...), plaintext), '"')
}

// appendCiphertext appends the members ciphertext and key_version.
func (t *transitCall) appendCiphertext(item *transitItem, body, plaintext []byte) ([]byte, error) {
	binding, bindingErr := item.decodeBinding()
	version, err := item.parseKeyVersion(t.keyVersion)
	if err := cmp.Or(bindingErr, err); err != nil {
		return nil, err
	}
	body, version, err = t.key.AppendCiphertext(append(body, `"ciphertext":"`...), plaintext, version, binding)
	if err != nil {
		return nil, err
	}
	if t.encryptionCounts == nil {
		t.encryptionCounts = map[int]int{}
	}
	t.encryptionCounts[version]++
	return appendKeyVersion(append(body, '"'), version), nil
}

func (t *transitCall) decryptCiphertext(item *transitItem) ([]byte, error) {
	binding, err := item.decodeBinding()
	if err != nil {
		return nil, err
	}
	return t.key.Decrypt(item[fieldCiphertext], binding)
}

func encryptItem(t *transitCall, item *transitItem, body []byte) ([]byte, error) {
	byteCount := len(item[fieldPlaintext]) + len(item[fieldContext]) + len(item[fieldAssociatedData])
	if byteCount > maxEncryptedItemBytes {
		return nil, fmt.Errorf("plaintext, context and associated_data have %d bytes of base64, expected at most %d",
			byteCount, maxEncryptedItemBytes)
	}
	plaintext, err := item.decodeRequiredField(fieldPlaintext)
	if err != nil {
		return nil, err
	}
	return t.appendCiphertext(item, body, plaintext)
}

func decryptItem(t *transitCall, item *transitItem, body []byte) ([]byte, error) {
	plaintext, err := t.decryptCiphertext(item)
	if err != nil {
		return nil, err
	}
	return appendPlaintext(body, plaintext), nil
}

func rewrapItem(t *transitCall, item *transitItem, body []byte) ([]byte, error) {
	plaintext, err := t.decryptCiphertext(item)
	if err != nil {
		return nil, err
	}
	return t.appendCiphertext(item, body, plaintext)
}

func generateDataKey(t *transitCall, item *transitItem, body []byte) ([]byte, error) {
	dataKey := make([]byte, t.dataKeyBytes)
	rand.Read(dataKey)
	if t.returnsDataKey {
		body = append(appendPlaintext(body, dataKey), ',')
	}
	return t.appendCiphertext(item, body, dataKey)
}

// decodeSignedInput returns the input of item, and the call's options with the item's context.
func (t *transitCall) decodeSignedInput(item *transitItem) (input []byte, _ transit.SignatureOptions, err error) {
	options := t.options
	if options.Context, err = item.decodeField(fieldContext); err == nil {
		input, err = item.decodeRequiredField(fieldInput)
	}
	return input, options, err
}

func signItem(t *transitCall, item *transitItem, body []byte) ([]byte, error) {
	input, options, inputErr := t.decodeSignedInput(item)
	version, err := item.parseKeyVersion(t.keyVersion)
	if err := cmp.Or(t.signatureHashErr, inputErr, err); err != nil {
		return nil, err
	}
	if body, version, err = t.key.AppendSignature(append(body, `"signature":"`...), input, version, options); err != nil {
		return nil, err
	}
	body = appendKeyVersion(append(body, '"'), version)
	if !t.key.GetSpec().IsDerived {
		return body, nil
	}
	name := `,"public_key":`
	if t.isBatch { // Vault spells it so in a batch.
		name = `,"publickey":`
	}
	publicKey, _, err := t.key.FormatPublicKey(version, options.Context)
	return appendJSON(append(body, name...), publicKey), err
}

func verifyItem(t *transitCall, item *transitItem, body []byte) ([]byte, error) {
	input, options, err := t.decodeSignedInput(item)
	var isValid bool
	switch signature, tag := item[fieldSignature], item[fieldHMAC]; {
	case err != nil:
	case (len(signature) == 0) == (len(tag) == 0):
		err = errors.New("expected exactly one of signature and hmac")
	case len(tag) > 0:
		isValid, err = t.key.VerifyHMAC(input, tag, options.Hash)
	case t.signatureHashErr != nil:
		err = t.signatureHashErr
	default:
		isValid, err = t.key.VerifySignature(input, signature, options)
	}
	return strconv.AppendBool(append(body, `"valid":`...), isValid), err
}

func computeItemHMAC(t *transitCall, item *transitItem, body []byte) ([]byte, error) {
	input, inputErr := item.decodeRequiredField(fieldInput)
	version, err := item.parseKeyVersion(t.keyVersion)
	if err := cmp.Or(inputErr, err); err != nil {
		return nil, err
	}
	body, err = t.key.AppendHMAC(append(body, `"hmac":"`...), input, version, t.options.Hash)
	return append(body, '"'), err
}
