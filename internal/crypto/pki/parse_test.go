package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/asn1"
	"math/big"
	"net/url"
	"slices"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

func createSelfSigned(t *testing.T, template *x509.Certificate) []byte {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	require.NoError(t, err)
	return der
}

// replaceElement returns der with the element at path, a list of indexes into nested sequences, replaced.
func replaceElement(t *testing.T, der []byte, replacement asn1.RawValue, path ...int) []byte {
	var value any = replacement
	if len(path) > 0 {
		var elements []asn1.RawValue
		_, err := asn1.Unmarshal(der, &elements)
		require.NoError(t, err)
		elements[path[0]].FullBytes = replaceElement(t, elements[path[0]].FullBytes, replacement, path[1:]...)
		value = elements
	}
	encoded, err := asn1.Marshal(value)
	require.NoError(t, err)
	return encoded
}

func TestParsedValidityDoesNotDependOnTimeZone(t *testing.T) {
	const validityIndex = 4
	original := time.Local
	t.Cleanup(func() { time.Local = original })
	der := createSelfSigned(t, &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Unix(1<<31, 0)})
	// Berlin has summer time in 2060, and had none in 1960.
	for _, text := range []string{"600701020000+0200", "6007010200+0200", "600701000000Z"} {
		for _, zone := range []string{"UTC", "Europe/Berlin", "Asia/Tokyo"} {
			location, err := time.LoadLocation(zone)
			require.NoError(t, err)
			time.Local = location
			certificate, err := ParseCertificate(replaceElement(t, der, asn1.RawValue{Tag: asn1.TagUTCTime, Bytes: []byte(text)}, 0, validityIndex, 0))
			require.NoError(t, err)
			require.Equal(t, time.Date(1960, time.July, 1, 0, 0, 0, 0, time.UTC), certificate.NotBefore, "text=%s zone=%s", text, zone)
			require.Equal(t, int64(1<<31), certificate.NotAfter.Unix())
		}
	}
}

func TestParsingDoesNotDependOnGODEBUG(t *testing.T) {
	t.Setenv("GODEBUG", "x509negativeserial=1,urlstrictcolons=0")
	der := createSelfSigned(t, &x509.Certificate{SerialNumber: big.NewInt(1), URIs: []*url.URL{{Scheme: "https", Host: "host:123"}}})
	negativeSerial := replaceElement(t, der, asn1.RawValue{Tag: asn1.TagInteger, Bytes: []byte{0xff}}, 0, 1)
	for _, encoded := range [][]byte{negativeSerial, bytes.Replace(slices.Clone(der), []byte(":123"), []byte(":1:3"), 1)} {
		_, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		_, err = ParseCertificate(encoded)
		require.Error(t, err)
	}
}
