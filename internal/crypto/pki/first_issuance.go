package pki

import (
	"strconv"
	"strings"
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

// buildFirstIssuanceUnit returns the organizational unit for a renewal of the chain. It corrects the time of a
// certificate that was issued while the clock was ahead.
func (c *Chain) buildFirstIssuanceUnit(validity Validity) string {
	return firstIssuedPrefix + strconv.FormatInt(min(c.identity.FirstIssuedUnix, validity.NotBefore.Unix()), 10)
}
