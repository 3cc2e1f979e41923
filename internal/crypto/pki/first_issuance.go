package pki

import (
	"crypto/x509/pkix"
	"strconv"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

// firstIssuedPrefix starts the organizational unit in which a renewal keeps Identity.FirstIssuedUnix.
const firstIssuedPrefix = "first-issued:"

// parseFirstIssuance returns Identity.FirstIssuedUnix. It never exceeds the leaf's NotBefore, because an external CA
// can write any subject.
func (c *Chain) parseFirstIssuance() int64 {
	leaf := c.certificates[0]
	for _, unit := range leaf.Subject.OrganizationalUnit {
		if encoded, hasPrefix := strings.CutPrefix(unit, firstIssuedPrefix); hasPrefix {
			seconds, err := strconv.ParseInt(encoded, 10, 64)
			if err != nil {
				return 0
			}
			return max(0, min(seconds, leaf.NotBefore.Unix()))
		}
	}
	if mayBeRenewal := len(parseLineage(leaf, firstKeyPrefix, 1)) > 0 || c.isUntraced(); mayBeRenewal {
		return 0
	}
	return max(0, leaf.NotBefore.Unix())
}

// buildFirstIssuanceUnit returns the organizational unit for a later certificate of a series. It corrects the time of a
// certificate that was issued while the clock was ahead.
func buildFirstIssuanceUnit(firstIssuedUnix int64, validity Validity) string {
	return firstIssuedPrefix + strconv.FormatInt(min(firstIssuedUnix, validity.NotBefore.Unix()), 10)
}

// RepeatEnrollment is Enroll for a key that may have been enrolled before, with a NotBefore of firstIssuedUnix.
// A cutoff that covers that certificate covers the result.
func (a *Authority) RepeatEnrollment(
	role Role, name string, publicKey []byte, validity Validity, firstIssuedUnix int64,
) (*wire.CertificateChain, error) {
	if firstIssuedUnix >= validity.NotBefore.Unix() {
		return a.Enroll(role, name, publicKey, validity)
	}
	units := []string{tracedUnitName, buildFirstIssuanceUnit(firstIssuedUnix, validity)}
	return a.issueLeaf(role, name, publicKey, validity, pkix.Name{OrganizationalUnit: units})
}
