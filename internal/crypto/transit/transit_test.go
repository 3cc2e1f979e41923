package transit_test

import (
	"crypto"
	"encoding/json"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/transit"
)

// storedKey is in the first stored format. Its material and the outputs below are from Vault 2.0.1.
const storedKey = `{"format_version":1,"type":"aes256-gcm96","derived":true,"convergent_encryption":true,` +
	`"min_decryption_version":1,"min_encryption_version":0,"auto_rotate_period":0,"first_version":1,"versions":[{` +
	`"key":"OMXPUbk+or6vMpc76l/rrQhGyh5dnzojRIvETMgGN44=","hmac_key":"pZ5Gmu8ZT/5xUqtPsmeZHsURTSBtYIgsxT1w5mTb+00=",` +
	`"creation_time":"2027-01-10T18:28:44Z"}]}`

const (
	vaultCiphertext = "vault:v1:1S8T73m8IsTfHKpJ3jCyyjs7cDV2/AAmBF0zcsQ="
	vaultHMAC       = "vault:v1:ypQElheT960PT6kpgJ91E2hXE4c5CbjH1NPXQQRoDZg="
)

var message = []byte("a")

func generateKey(t testing.TB, spec transit.Spec, latestVersion int) *transit.Key {
	key, err := transit.Generate(spec, 0, time.Now())
	require.NoError(t, err)
	for key.GetLatestVersion() < latestVersion {
		require.NoError(t, key.Rotate(time.Now()))
	}
	return copyKey(t, key)
}

func copyKey(t testing.TB, key *transit.Key) *transit.Key {
	value, err := key.Encode()
	require.NoError(t, err)
	parsed, err := transit.Parse(value)
	require.NoError(t, err)
	return parsed
}

func TestStoredKeyGivesVaultsOutputs(t *testing.T) {
	key, err := transit.Parse([]byte(storedKey))
	require.NoError(t, err)
	ciphertext, _, err := key.AppendCiphertext(nil, message, 0, transit.Binding{Context: message})
	require.NoError(t, err)
	require.Equal(t, vaultCiphertext, string(ciphertext))
	tag, err := key.AppendHMAC(nil, message, 0, crypto.SHA256)
	require.NoError(t, err)
	require.Equal(t, vaultHMAC, string(tag))
	_, _, err = key.AppendCiphertext(nil, message, 0, transit.Binding{Context: message, AssociatedData: message})
	require.ErrorContains(t, err, "repeat a nonce")
	require.Equal(t, "(redacted) (redacted)", fmt.Sprintf("%v %#v", key, *key))
}

func TestCiphertextIsBoundToItsContextAndAssociatedData(t *testing.T) {
	for _, keyType := range []string{"aes128-gcm96", "aes256-gcm96", "chacha20-poly1305"} {
		key := generateKey(t, transit.Spec{Type: keyType, IsDerived: true}, 2)
		binding := transit.Binding{Context: []byte("context"), AssociatedData: []byte("data")}
		first, version, err := key.AppendCiphertext(nil, message, 0, binding)
		require.NoError(t, err)
		require.Equal(t, 2, version)
		second, _, err := key.AppendCiphertext(nil, message, 0, binding)
		require.NoError(t, err)
		require.NotEqual(t, first, second)
		plaintext, err := key.Decrypt(first, binding)
		require.NoError(t, err)
		require.Equal(t, message, plaintext)
		for _, other := range []transit.Binding{
			{Context: binding.Context}, {AssociatedData: binding.AssociatedData},
			{Context: message, AssociatedData: binding.AssociatedData},
		} {
			_, err := key.Decrypt(first, other)
			require.Error(t, err)
		}
	}
}

func TestSignaturesVerifyOnlyTheirInput(t *testing.T) {
	for _, keyType := range []string{"ed25519", "ecdsa-p256", "ecdsa-p384", "ecdsa-p521", "rsa-2048"} {
		key := generateKey(t, transit.Spec{Type: keyType}, 1)
		for _, options := range []transit.SignatureOptions{
			{Hash: crypto.SHA256}, {Hash: crypto.SHA3_384, IsJWS: true, IsPKCS1v15: true},
		} {
			signature, _, err := key.AppendSignature(nil, message, 0, options)
			require.NoError(t, err)
			for input, expected := range map[string]bool{"a": true, "b": false} {
				isValid, err := key.VerifySignature([]byte(input), signature, options)
				require.NoError(t, err)
				require.Equal(t, expected, isValid, keyType)
			}
		}
	}
}

func TestMergeLosesNoVersion(t *testing.T) {
	early := generateKey(t, transit.Spec{Type: transit.DefaultType}, 2)
	late, diverged := copyKey(t, early), copyKey(t, early)
	require.NoError(t, late.Rotate(time.Now()))
	require.NoError(t, diverged.Rotate(time.Now()))
	require.NoError(t, late.SetSettings(transit.Settings{MinDecryptionVersion: 2}))
	require.NoError(t, late.Trim(2))
	require.ErrorContains(t, copyKey(t, diverged).Merge(late), "version 3 differs")

	ahead := copyKey(t, late)
	require.NoError(t, ahead.Merge(early))
	require.Equal(t, late, ahead)
	require.NoError(t, early.Merge(late))
	require.Equal(t, []int{1, 3, 2},
		[]int{early.GetFirstVersion(), early.GetLatestVersion(), early.GetSettings().MinDecryptionVersion})
	require.NoError(t, late.Merge(early))
	require.Equal(t, early, late)
}

func TestSamplesRotateAKeyWellBeforeTheNonceLimit(t *testing.T) {
	// A Chernoff bound on the probability that 2^32 encryptions draw fewer than MaxSampleCount samples.
	mean := float64(1<<32) / transit.EncryptionsPerSample
	logProbability := transit.MaxSampleCount*(1+math.Log(mean/transit.MaxSampleCount)) - mean
	require.Less(t, logProbability/math.Ln2, -200.0)
	sampleCount := transit.DrawSamples(30 * transit.EncryptionsPerSample)
	require.True(t, sampleCount > 0 && sampleCount < 90, "sample_count=%d, expected about 30", sampleCount)
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(storedKey), []byte(vaultCiphertext))
	for _, keyType := range []string{"chacha20-poly1305", "ed25519", "ecdsa-p256", "hmac"} {
		value, err := generateKey(f, transit.Spec{Type: keyType}, 2).Encode()
		require.NoError(f, err)
		f.Add(value, []byte(vaultHMAC))
	}
	f.Fuzz(func(t *testing.T, value, text []byte) {
		key, err := transit.Parse(value)
		if err != nil {
			return
		}
		binding := transit.Binding{Context: message}
		if ciphertext, _, err := key.AppendCiphertext(nil, message, 0, binding); err == nil {
			plaintext, err := key.Decrypt(ciphertext, binding)
			require.NoError(t, err)
			require.Equal(t, message, plaintext)
		}
		_, _ = key.Decrypt(text, binding) // It must not panic.
		isSigned, _ := key.VerifySignature(value, text, transit.SignatureOptions{Hash: crypto.SHA256, IsJWS: true})
		isAuthentic, _ := key.VerifyHMAC(value, text, crypto.SHA256)
		require.False(t, isSigned || isAuthentic)
	})
}

// Vault rotates a key when its period ends. An agent's rotation at that time would give the next version two materials.
func TestImportedVersionLeavesItsScheduledRotationToVault(t *testing.T) {
	const creationSeconds, period, delay = 1799605726, time.Hour, 30 * 24 * time.Hour
	var description transit.VaultDescription
	require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"type":"aes256-gcm96","exportable":true,"latest_version":1,`+
		`"min_decryption_version":1,"auto_rotate_period":3600,"keys":{"1":%d}}`, creationSeconds), &description))
	materials := map[int]string{1: "OMXPUbk+or6vMpc76l/rrQhGyh5dnzojRIvETMgGN44="}
	imported, err := description.ConvertExport(materials, materials, time.Now())
	require.NoError(t, err)
	key, dueTime := copyKey(t, imported), time.Unix(creationSeconds, 0).Add(period+delay)
	require.False(t, key.IsRotationDue(dueTime.Add(-time.Second)))
	require.True(t, key.IsRotationDue(dueTime))

	require.NoError(t, key.Rotate(dueTime))
	require.False(t, key.IsRotationDue(dueTime.Add(period-time.Second)))
	require.True(t, key.IsRotationDue(dueTime.Add(period)))
}

func FuzzConvertExport(f *testing.F) {
	f.Add([]byte(`{"type":"aes256-gcm96","exportable":true,"latest_version":2,"min_decryption_version":2,`+
		`"keys":{"2":1799605726}}`), "OMXPUbk+or6vMpc76l/rrQhGyh5dnzojRIvETMgGN44=")
	f.Add([]byte(`{"type":"ecdsa-p256","exportable":true,"latest_version":2,"min_decryption_version":2,`+
		`"keys":{"2":{"creation_time":"2027-01-10T18:28:44Z"}}}`), "")
	f.Fuzz(func(t *testing.T, answer []byte, material string) {
		var description transit.VaultDescription
		if json.Unmarshal(answer, &description) != nil {
			return
		}
		materials := map[int]string{2: material}
		if key, err := description.ConvertExport(materials, materials, time.Now()); err == nil {
			require.Equal(t, 2, copyKey(t, key).GetLatestVersion())
		}
	})
}
