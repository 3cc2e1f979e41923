package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

// FuzzVerifyRun requires every entry of an accepted run, up to the anchor, to be the true one.
func FuzzVerifyRun(fuzz *testing.F) {
	entries := [][]byte{[]byte("first"), []byte("second"), []byte("third")}
	initialDigest := audit.ComputeInitialDigest([]byte("cluster"), "org1")
	digest := initialDigest
	for _, entry := range entries {
		digest = audit.ComputeNextDigest(digest, entry)
	}
	anchor := &wire.AuditAnchor{Index: uint64(len(entries)), Digest: digest[:]}
	fuzz.Add(wire.Encode(&wire.AuditRun{FirstIndex: 1, PreviousDigest: initialDigest[:], Entries: entries}))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var run wire.AuditRun
		if run.UnmarshalVT(encoded) != nil {
			return
		}
		if previousDigests, isValid := audit.VerifyRun(&run, anchor); isValid {
			require.Equal(t, entries[run.FirstIndex-1:], run.Entries[:len(previousDigests)])
		}
	})
}
