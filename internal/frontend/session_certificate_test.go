package frontend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestW6SessionStandsOnlyForItsOwnCertificate(t *testing.T) {
	buildIdentity := func() *membership.Identity {
		return &membership.Identity{Identity: pki.Identity{ID: "workload", PublicKey: []byte{1}, NotAfter: time.Unix(100, 0), Fingerprints: []wire.Digest{{1}, {2}}}}
	}
	c := &Connection{certificateCounts: map[wire.Digest]int{computeCertificateDigest(buildIdentity()): 1}}
	require.True(t, c.hasCertificateSession(buildIdentity()))
	for name, edit := range map[string]func(identity *membership.Identity){
		"key":     func(identity *membership.Identity) { identity.PublicKey[0]++ },
		"expiry":  func(identity *membership.Identity) { identity.NotAfter = time.Unix(101, 0) },
		"CA":      func(identity *membership.Identity) { identity.Fingerprints[1][0]++ },
		"company": func(identity *membership.Identity) { identity.Member++ },
		"ID":      func(identity *membership.Identity) { identity.ID = "other" },
	} {
		signer := buildIdentity()
		edit(signer)
		require.False(t, c.hasCertificateSession(signer), name)
	}
}
