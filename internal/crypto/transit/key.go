// Package transit holds the versioned keys of the transit engine, and computes ciphertexts, signatures and HMACs in
// Vault's formats. It does no I/O. No error quotes key material or a payload.
package transit

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/rivenmoor/heptad/internal/base/redact"
)

const (
	formatVersion = 1
	hmacKeyBytes  = 32
	// maxHMACKeyBytes and minAutoRotateSeconds are Vault's limits.
	maxHMACKeyBytes      = 512
	minAutoRotateSeconds = 3600
	maxVersion           = 1 << 30
	maxNameBytes         = 200
	// importedRotationDelaySeconds postpones the scheduled rotation of an imported version. A Vault that still runs
	// rotates it on time, and a second rotation here would give the next version two different materials.
	importedRotationDelaySeconds = 30 * 24 * 3600
)

var namePattern = regexp.MustCompile(`^\w([\w.-]*\w)?$`)

// CheckName returns an error unless Vault accepts name for a key.
func CheckName(name string) error {
	if len(name) > maxNameBytes || !namePattern.MatchString(name) {
		return fmt.Errorf("invalid key name %.80q: expected up to %d letters, digits and underscores, "+
			"with hyphens and dots between them", name, maxNameBytes)
	}
	return nil
}

// Spec holds the properties of a key that never change.
type Spec struct {
	Type string `json:"type"`
	// IsDerived makes each context select its own key. IsConvergent also makes encryption deterministic.
	IsDerived    bool `json:"derived"`
	IsConvergent bool `json:"convergent_encryption"`
	// HMACKeyBytes is the size of a key of the type hmac, and otherwise 0.
	HMACKeyBytes int `json:"key_size,omitzero"`
}

// Settings holds the properties of a key that can change.
type Settings struct {
	// MinDecryptionVersion is the oldest version that decrypts and verifies.
	MinDecryptionVersion int `json:"min_decryption_version"`
	// MinEncryptionVersion, unless 0, is the oldest version that a caller may select for new outputs.
	MinEncryptionVersion int `json:"min_encryption_version"`
	// AutoRotateSeconds, unless 0, is the age of the latest version at which a rotation is due.
	AutoRotateSeconds int64 `json:"auto_rotate_period"`
	// IsDeletionAllowed lets an agent's DELETE purge the key.
	IsDeletionAllowed bool `json:"deletion_allowed,omitzero"`
}

// version is one generation of a key.
type version struct {
	// Material holds raw bytes, or the DER of a SEC 1 or PKCS #1 private key.
	Material     []byte    `json:"key"`
	HMACKey      []byte    `json:"hmac_key"`
	CreationTime time.Time `json:"creation_time"`
	// SampleCount estimates the encryptions with random nonces. See DrawSamples.
	SampleCount int `json:"sample_count,omitzero"`
	// IsImported is true for a version that Vault has generated.
	IsImported bool `json:"imported,omitzero"`

	primitives primitiveCache
}

// record is the stored form. One value holds all versions, so that the store's max_versions prunes none.
type record struct {
	FormatVersion int `json:"format_version"`
	Spec
	Settings
	// FirstVersion is the number of Versions[0].
	FirstVersion int        `json:"first_version"`
	Versions     []*version `json:"versions"`
}

// Key is a named key with all its versions. Its methods that change nothing are safe for concurrent use.
type Key struct {
	redact.Marker
	record record
}

// Generate returns a new key with version 1.
func Generate(spec Spec, autoRotateSeconds int64, now time.Time) (*Key, error) {
	if spec.getFamily() == familyHMAC && spec.HMACKeyBytes == 0 {
		spec.HMACKeyBytes = hmacKeyBytes
	}
	key := &Key{record: record{
		FormatVersion: formatVersion, Spec: spec, FirstVersion: 1,
		Settings: Settings{MinDecryptionVersion: 1, AutoRotateSeconds: autoRotateSeconds},
	}}
	if err := spec.check(); err != nil {
		return nil, err
	}
	if err := key.Rotate(now); err != nil {
		return nil, err
	}
	return key, key.checkSettings(key.record.Settings)
}

// Parse is the inverse of Encode.
func Parse(value []byte) (*Key, error) {
	key := &Key{}
	err := json.Unmarshal(value, &key.record, json.RejectUnknownMembers(true))
	if err != nil || key.record.FormatVersion != formatVersion {
		return nil, fmt.Errorf("expected a transit key with format_version=%d", formatVersion)
	}
	if err := key.check(); err != nil {
		return nil, err
	}
	return key, nil
}

// Encode returns the value that stores the key.
func (k *Key) Encode() ([]byte, error) { return json.Marshal(&k.record) }

func (s Spec) check() error {
	keyType, isKnown := keyTypes[s.Type]
	switch {
	case !isKnown:
		return fmt.Errorf("unsupported key type %.40q: expected one of %v", s.Type, ListTypes())
	case s.IsDerived && !s.SupportsDerivation():
		return fmt.Errorf("derived is not supported for the key type %s", s.Type)
	case s.IsConvergent && (!s.IsDerived || keyType.family != familyAEAD):
		return errors.New("convergent_encryption needs derived, and a symmetric key type")
	case keyType.family == familyHMAC && (s.HMACKeyBytes < hmacKeyBytes || s.HMACKeyBytes > maxHMACKeyBytes):
		return fmt.Errorf("key_size=%d, expected %d to %d bytes", s.HMACKeyBytes, hmacKeyBytes, maxHMACKeyBytes)
	case keyType.family != familyHMAC && s.HMACKeyBytes != 0:
		return fmt.Errorf("key_size is not supported for the key type %s", s.Type)
	}
	return nil
}

// check leaves the DER of private keys to their first use, since the validation of an RSA key is slow.
func (k *Key) check() error {
	r := &k.record
	if err := r.check(); err != nil {
		return err
	}
	if r.FirstVersion < 1 || r.FirstVersion > maxVersion || len(r.Versions) == 0 {
		return fmt.Errorf("first_version=%d version_count=%d, expected positive values", r.FirstVersion, len(r.Versions))
	}
	expectedBytes := keyTypes[r.Type].materialBytes + r.HMACKeyBytes
	for index, v := range r.Versions {
		if v == nil || len(v.HMACKey) < hmacKeyBytes || (expectedBytes > 0 && len(v.Material) != expectedBytes) {
			return fmt.Errorf("version %d has no valid key of the type %s", r.FirstVersion+index, r.Type)
		}
	}
	return k.checkSettings(r.Settings)
}

func (k *Key) checkSettings(settings Settings) error {
	first, latest := k.record.FirstVersion, k.GetLatestVersion()
	minDecryption, minEncryption := settings.MinDecryptionVersion, settings.MinEncryptionVersion
	switch {
	case minDecryption < first || minDecryption > latest:
		return fmt.Errorf("min_decryption_version=%d, expected %d to %d", minDecryption, first, latest)
	case minEncryption != 0 && (minEncryption < minDecryption || minEncryption > latest):
		return fmt.Errorf("min_encryption_version=%d, expected 0 or %d to %d", minEncryption, minDecryption, latest)
	case settings.AutoRotateSeconds != 0 && settings.AutoRotateSeconds < minAutoRotateSeconds:
		return fmt.Errorf("auto_rotate_period=%ds, expected 0 or at least 1h", settings.AutoRotateSeconds)
	}
	return nil
}

// GetSpec returns the properties that never change.
func (k *Key) GetSpec() Spec { return k.record.Spec }

// GetSettings returns the properties that SetSettings changes.
func (k *Key) GetSettings() Settings { return k.record.Settings }

// SetSettings changes nothing if it returns an error.
func (k *Key) SetSettings(settings Settings) error {
	err := k.checkSettings(settings)
	if err == nil {
		k.record.Settings = settings
	}
	return err
}

// GetFirstVersion returns the oldest version whose material the key holds.
func (k *Key) GetFirstVersion() int { return k.record.FirstVersion }

// GetLatestVersion returns the version that new outputs use by default.
func (k *Key) GetLatestVersion() int { return k.record.FirstVersion + len(k.record.Versions) - 1 }

// GetCreationTime takes a number from GetFirstVersion to GetLatestVersion.
func (k *Key) GetCreationTime(number int) time.Time { return k.getVersion(number).CreationTime }

// getVersion returns nil for a version that the key does not hold.
func (k *Key) getVersion(number int) *version {
	if number < k.record.FirstVersion || number > k.GetLatestVersion() {
		return nil
	}
	return k.record.Versions[number-k.record.FirstVersion]
}

// Rotate adds a version.
func (k *Key) Rotate(now time.Time) error {
	material, err := k.record.generateMaterial()
	if err != nil {
		return err
	}
	added := &version{Material: material, HMACKey: material, CreationTime: now.UTC()}
	if k.record.getFamily() != familyHMAC {
		added.HMACKey = generateBytes(hmacKeyBytes)
	}
	k.record.Versions = append(k.record.Versions, added)
	return nil
}

// IsRotationDue reports whether the latest version has reached the age of AutoRotateSeconds, plus
// importedRotationDelaySeconds if it is imported.
func (k *Key) IsRotationDue(now time.Time) bool {
	latest, period := k.getVersion(k.GetLatestVersion()), k.record.AutoRotateSeconds
	ageSeconds := now.Unix() - latest.CreationTime.Unix()
	if latest.IsImported {
		ageSeconds -= importedRotationDelaySeconds
	}
	return period > 0 && ageSeconds >= period
}

// Trim removes the versions below firstVersion, which must not decrypt any more.
func (k *Key) Trim(firstVersion int) error {
	r := &k.record
	if firstVersion < r.FirstVersion || firstVersion > r.MinDecryptionVersion {
		return fmt.Errorf("min_version=%d, expected %d to min_decryption_version=%d",
			firstVersion, r.FirstVersion, r.MinDecryptionVersion)
	}
	r.Versions, r.FirstVersion = r.Versions[firstVersion-r.FirstVersion:], firstVersion
	return nil
}

// Merge adds the versions of source, a later import of the same key, and takes its settings. It changes nothing if the
// key is ahead of source, and returns an error if the two have different material under one version.
func (k *Key) Merge(source *Key) error {
	first, latest := k.GetFirstVersion(), k.GetLatestVersion()
	firstShared, lastShared := max(first, source.GetFirstVersion()), min(latest, source.GetLatestVersion())
	if k.record.Spec != source.record.Spec || firstShared > lastShared {
		return errors.New("the cluster has another key of this name, or one without a version in common")
	}
	for number := firstShared; number <= lastShared; number++ {
		own, other := k.getVersion(number), source.getVersion(number)
		if !bytes.Equal(own.Material, other.Material) || !bytes.Equal(own.HMACKey, other.HMACKey) {
			return fmt.Errorf("version %d differs from the cluster's", number)
		}
	}
	if latest > source.GetLatestVersion() {
		return nil
	}
	added := source.record.Versions
	k.record.Versions = slices.Concat(added[:firstShared-source.GetFirstVersion()], k.record.Versions,
		added[lastShared+1-source.GetFirstVersion():])
	k.record.FirstVersion, k.record.Settings = min(first, source.GetFirstVersion()), source.record.Settings
	return nil
}

// selectVersion returns the version of a new output. requested is 0 for the latest.
func (k *Key) selectVersion(requested int) (int, *version, error) {
	latest, oldest := k.GetLatestVersion(), max(k.record.MinEncryptionVersion, k.record.MinDecryptionVersion)
	if requested == 0 {
		requested = latest
	}
	if requested < oldest || requested > latest {
		return 0, nil, fmt.Errorf("key_version=%d, expected %d to %d", requested, oldest, latest)
	}
	return requested, k.getVersion(requested), nil
}

func generateBytes(count int) []byte {
	random := make([]byte, count)
	rand.Read(random)
	return random
}
