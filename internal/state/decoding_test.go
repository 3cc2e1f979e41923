package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestDecodedSizeLimitsOnlyTransactionsUnderTheNewRules(t *testing.T) {
	for revision, expected := range map[rules.Revision]wire.Code{rules.Current: wire.Code_CODE_LIMIT_EXCEEDED, rules.Revision0: wire.Code_CODE_OK} {
		f := newFixture(t)
		f.rules = revision
		// Each empty put is decoded, and replaced by the next one.
		entry := &wire.Operation{}
		entry.ProtoReflect().SetUnknown(slices.Concat(slices.Repeat(wire.Encode(wrapPut(&wire.Put{})), 1<<18), wire.Encode(buildCreateNamespace(testNamespace+"2"))))
		f.requireWrite(expected, f.owner, entry)
	}
}

// Only a primary can put a command of this size in a block.
func TestDecodedSizeLimitsCommandBeforeAdmission(t *testing.T) {
	f := newFixture(t)
	install := &wire.InstallKeys{StandbyChain: &wire.CertificateChain{Certificates: make([][]byte, 1_000_000)}}
	signer := f.issueKey(1, pki.RoleReplicaSigning, "")
	request := f.signCommand(signer, &wire.MembershipCommand{Kind: &wire.MembershipCommand_InstallKeys{InstallKeys: install}})
	require.Less(t, f.measureAllocatedBytes(wire.Code_CODE_NOT_ADMITTED, request), uint64(wire.MaxRequestBytes))
}
