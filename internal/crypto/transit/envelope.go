package transit

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strconv"
)

// envelopePrefix starts each ciphertext, signature and HMAC, whose form is vault:vVERSION:BASE64.
const envelopePrefix = "vault:v"

func appendEnvelope(destination []byte, number int, encoding *base64.Encoding, payload []byte) []byte {
	destination = strconv.AppendInt(append(destination, envelopePrefix...), int64(number), 10)
	return encoding.AppendEncode(append(destination, ':'), payload)
}

// parseEnvelope returns the version that text names, if that may decrypt and verify, and the payload. kind names the
// text in an error.
func (k *Key) parseEnvelope(kind string, encoding *base64.Encoding, text []byte) (*version, []byte, error) {
	rest, hasPrefix := bytes.CutPrefix(text, []byte(envelopePrefix))
	digits, encoded, hasPayload := bytes.Cut(rest, []byte(":"))
	parsed, err := strconv.ParseUint(string(digits), 10, 31)
	number := max(int(parsed), 1) // Vault's first release numbered versions from 0.
	switch {
	case !hasPrefix || !hasPayload || err != nil:
		return nil, nil, fmt.Errorf("invalid %s: expected the prefix %sVERSION and a colon", kind, envelopePrefix)
	case number > k.GetLatestVersion():
		return nil, nil, fmt.Errorf("invalid %s: version is too new: version=%d latest_version=%d",
			kind, number, k.GetLatestVersion())
	case number < k.record.MinDecryptionVersion:
		return nil, nil, fmt.Errorf("%s version is disallowed by policy (too old): version=%d min_decryption_version=%d",
			kind, number, k.record.MinDecryptionVersion)
	}
	payload, err := encoding.AppendDecode(nil, encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("invalid %s: could not decode base64", kind)
	}
	return k.getVersion(number), payload, nil
}
