package pki

import (
	"crypto/rsa"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"strings"
	"time"
)

// ParseCertificate is x509.ParseCertificate with a result that depends on der alone, not on the machine's
// time zone or GODEBUG. Execution stores parts of that result in the replicated state.
func ParseCertificate(der []byte) (*x509.Certificate, error) {
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	// crypto/x509 refuses these too, except under x509negativeserial=1 and urlstrictcolons=0.
	if certificate.SerialNumber.Sign() < 0 {
		return nil, errors.New("the serial number is negative")
	}
	for _, uri := range certificate.URIs {
		if (uri.Scheme == "http" || uri.Scheme == "https") && !strings.HasPrefix(uri.Host, "[") && strings.Count(uri.Host, ":") > 1 {
			return nil, fmt.Errorf("URI host %q has several ports", uri.Host)
		}
	}
	if key, isRSA := certificate.PublicKey.(*rsa.PublicKey); isRSA && key.N.BitLen() < 1024 {
		certificate.PublicKey = nil // crypto/rsa verifies nothing with it, except under rsa1024min=0.
	}
	if certificate.NotBefore.Location() != time.UTC || certificate.NotAfter.Location() != time.UTC {
		return certificate, reparseValidity(certificate)
	}
	return certificate, nil
}

// reparseValidity applies the encoded UTC offsets. crypto/x509 reads the two-digit years 50 to 68 as 20xx, adopts
// the local zone if its offset matches, and subtracts a century, when that zone may have had another offset.
func reparseValidity(certificate *x509.Certificate) error {
	var content struct {
		Version                         int `asn1:"optional,explicit,default:0,tag:0"`
		SerialNumber, Algorithm, Issuer asn1.RawValue
		Validity                        struct{ NotBefore, NotAfter asn1.RawValue }
	}
	if _, err := asn1.Unmarshal(certificate.RawTBSCertificate, &content); err != nil {
		return err
	}
	reparseTime := func(encoded asn1.RawValue, parsed *time.Time) (err error) {
		if encoded.Tag == asn1.TagUTCTime {
			text, layout := fmt.Sprint(parsed.Year()/100, string(encoded.Bytes)), "20060102150405Z0700"
			if strings.IndexAny(text, "Z+-") == len("200601021504") {
				layout = "200601021504Z0700"
			}
			*parsed, err = time.ParseInLocation(layout, text, time.UTC)
		}
		*parsed = parsed.UTC()
		return err
	}
	return errors.Join(reparseTime(content.Validity.NotBefore, &certificate.NotBefore), reparseTime(content.Validity.NotAfter, &certificate.NotAfter))
}
