package transit

import (
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"time"
)

// VaultDescription is the answer of Vault's route keys/NAME.
type VaultDescription struct {
	Spec
	Settings
	IsExportable        bool   `json:"exportable"`
	LatestVersion       int    `json:"latest_version"`
	MinAvailableVersion int    `json:"min_available_version"`
	KDF                 string `json:"kdf"`
	// ConvergentVersion is -1 for a key whose versions all use the present construction of nonces.
	ConvergentVersion int `json:"convergent_encryption_version"`
	// Versions holds Unix times, or objects with a creation_time. Vault omits it for the type hmac.
	Versions map[int]json.RawMessage `json:"keys"`
}

// CheckImport returns why the key cannot be imported, or nil.
func (d *VaultDescription) CheckImport() error {
	switch err := d.check(); {
	case err != nil:
		return err
	case d.IsDerived && d.KDF != "hkdf_sha256":
		return fmt.Errorf("unsupported kdf %.40q", d.KDF)
	case d.IsConvergent && d.ConvergentVersion != -1:
		return fmt.Errorf("unsupported convergent_encryption_version %d", d.ConvergentVersion)
	case !d.IsExportable:
		return errors.New("it is not exportable")
	}
	return nil
}

// GetExportType returns the TYPE of Vault's route export/TYPE/NAME that has the key's material.
func (s Spec) GetExportType() string {
	switch {
	case s.SupportsSigning():
		return "signing-key"
	case s.SupportsEncryption():
		return "encryption-key"
	default:
		return "hmac-key"
	}
}

// ConvertExport returns the key that Vault has exported, from min_decryption_version on. materials is the export of
// GetExportType, and hmacKeys that of hmac-key. now replaces a creation time that Vault does not report.
func (d *VaultDescription) ConvertExport(materials, hmacKeys map[int]string, now time.Time) (*Key, error) {
	if err := d.CheckImport(); err != nil {
		return nil, err
	}
	if len(materials) != d.LatestVersion-d.MinDecryptionVersion+1 {
		return nil, errors.New("it changed during the export")
	}
	key := &Key{record: record{
		FormatVersion: formatVersion, Spec: d.Spec, Settings: d.Settings, FirstVersion: d.MinDecryptionVersion,
	}}
	for offset := range len(materials) {
		number := d.MinDecryptionVersion + offset
		key.record.Versions = append(key.record.Versions, &version{
			Material: decodeMaterial(materials[number]), HMACKey: decodeMaterial(hmacKeys[number]),
			CreationTime: parseCreationTime(d.Versions[number], now).UTC(), IsImported: true,
		})
	}
	if err := key.check(); err != nil {
		return nil, err
	}
	for offset, v := range key.record.Versions {
		if _, err := d.loadPrimitives(v); err != nil { // Vault exports no private key for an imported public one.
			return nil, fmt.Errorf("version %d: %w", d.MinDecryptionVersion+offset, err)
		}
	}
	return key, nil
}

// decodeMaterial returns nil unless text is PEM or base64.
func decodeMaterial(text string) []byte {
	if block, _ := pem.Decode([]byte(text)); block != nil {
		return block.Bytes
	}
	material, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil
	}
	return material
}

func parseCreationTime(entry json.RawMessage, defaultTime time.Time) time.Time {
	var seconds uint32
	if json.Unmarshal(entry, &seconds) == nil {
		return time.Unix(int64(seconds), 0)
	}
	description := struct {
		CreationTime time.Time `json:"creation_time"`
	}{defaultTime}
	if json.Unmarshal(entry, &description) != nil {
		return defaultTime
	}
	return description.CreationTime
}
