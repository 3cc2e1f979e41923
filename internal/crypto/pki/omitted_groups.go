package pki

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// AnyGroup, as an omitted group, stands for every group of the trust domain.
	AnyGroup = ""
	// maxOmittedGroupCount is the most that a certificate lists in place of AnyGroup.
	maxOmittedGroupCount = 256

	// omittedGroupsPrefix starts an organizational unit. The big-endian digests follow in base64url.
	omittedGroupsPrefix             = "omitted-groups:"
	groupDigestBytes                = 4
	groupDigestDomain   wire.Domain = "omitted-group"
)

// ComputeGroupDigest abbreviates a result of BuildGroupID. A collision can only deny access.
func ComputeGroupDigest(groupID string) uint32 {
	digest := wire.ComputeDigest(groupDigestDomain, []byte(groupID))
	return binary.BigEndian.Uint32(digest[:])
}

// ListBlockedGroupDigests returns the elements of Identity.OmittedGroups that a block of principal covers.
func ListBlockedGroupDigests(principal string) []uint32 {
	trustDomain, _, _ := strings.Cut(strings.TrimPrefix(principal, "spiffe://"), "/")
	anyGroupID := BuildGroupID(trustDomain, AnyGroup)
	if !strings.HasPrefix(principal, anyGroupID) || strings.HasSuffix(principal, "/") {
		return nil
	}
	return []uint32{ComputeGroupDigest(principal), ComputeGroupDigest(anyGroupID)}
}

func (a *Authority) buildOmittedGroupsUnit(names []string) string {
	if len(names) > maxOmittedGroupCount || slices.Contains(names, AnyGroup) {
		names = []string{AnyGroup}
	}
	var encoded []byte
	for _, name := range names {
		encoded = binary.BigEndian.AppendUint32(encoded, ComputeGroupDigest(BuildGroupID(a.trustDomain.Name(), name)))
	}
	return omittedGroupsPrefix + base64.RawURLEncoding.EncodeToString(encoded)
}

// parseOmittedGroups takes a malformed list for AnyGroup, because earlier releases accept such a chain.
func (c *Chain) parseOmittedGroups() (digests []uint32) {
	for _, unit := range c.certificates[0].Subject.OrganizationalUnit {
		text, isList := strings.CutPrefix(unit, omittedGroupsPrefix)
		if !isList || !c.IsLogin() {
			continue
		}
		encoded, err := base64.RawURLEncoding.DecodeString(text)
		if err != nil || len(encoded)%groupDigestBytes != 0 ||
			len(digests)+len(encoded)/groupDigestBytes > maxOmittedGroupCount {
			return []uint32{ComputeGroupDigest(BuildGroupID(c.TrustDomain, AnyGroup))}
		}
		for digest := range slices.Chunk(encoded, groupDigestBytes) {
			digests = append(digests, binary.BigEndian.Uint32(digest))
		}
	}
	return digests
}
