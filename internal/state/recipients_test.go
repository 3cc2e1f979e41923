package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const org2Prefix = "spiffe://org2.example/"

// requireRecipient installs the next data key, and checks whether that has a wrap for org2.
func (f *fixture) requireRecipient(expected bool) {
	f.Helper()
	wrapCount := f.countRecords(tableWraps)
	f.installDataKey(f.owner, testNamespace)
	require.Equal(f, expected, f.countRecords(tableWraps)-wrapCount == 3)
}

func TestCompanyWithoutUnblockedGrantGetsNoLaterDataKey(t *testing.T) {
	for name, test := range map[string]struct {
		grants, blocks, removals []string
		isRecipient              bool
	}{
		"company blocked":            {grants: []string{""}, blocks: []string{""}},
		"only grantee blocked":       {grants: []string{"a"}, blocks: []string{"a"}},
		"each grantee blocked":       {grants: []string{"a", "b/", "b/c/d", "c"}, blocks: []string{"a", "b/", "b/c", "c"}},
		"unblocked grant removed":    {grants: []string{"a", "b"}, blocks: []string{"a"}, removals: []string{"b"}},
		"one of two blocked":         {grants: []string{"a", "b"}, blocks: []string{"a"}, isRecipient: true},
		"part of a prefix blocked":   {grants: []string{"a/"}, blocks: []string{"a", "a/b", "a/c/"}, isRecipient: true},
		"block is a textual prefix":  {grants: []string{"ab", "a/b"}, blocks: []string{"a", "ab"}, isRecipient: true},
		"grantee follows the prefix": {grants: []string{"a/b", "b"}, blocks: []string{"a/"}, isRecipient: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, path := range test.grants {
				f.applyOperations(f.buildGrant("org2", org2Prefix+path, permissionRead))
			}
			for _, path := range test.blocks {
				f.applyOperations(buildSetBlock(org2Prefix+path, true))
			}
			for _, path := range test.removals {
				f.applyOperations(buildRemoveGrant(org2Prefix + path))
			}
			require.True(t, f.readDataKeyStatus().IsStale)
			f.requireRecipient(test.isRecipient)
		})
	}
}

func TestBlockedCompanyBecomesRecipientOnlyByUnblockWithWraps(t *testing.T) {
	f := newFixture(t)
	grant := f.buildGrant("org2", org2Prefix+"app", permissionRead)
	f.applyOperations(buildSetBlock(org2Prefix, true), grant)
	require.Equal(t, 2, f.countRecords(tableWraps))
	f.requireRecipient(false)

	unblock := buildSetBlock(org2Prefix, false)
	wraps := f.buildGrant("org2", org2Prefix, permissionRead).GetSetGrant().Wraps
	unblock.GetSetBlock().Wraps = wraps[:1]
	f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, unblock)
	unblock.GetSetBlock().Wraps = wraps
	f.applyOperations(unblock)
	f.requireRead(wire.Code_CODE_OK, f.issueKey(1, pki.RoleIssuer, ""), buildWrapsQuery(f.issueKey(1, pki.RoleWorkload, "app")))
	f.requireRecipient(true)
}

func TestUnblockGivesRemovedCompanyNoDataKey(t *testing.T) {
	f := newGovernanceFixture(t, 5)
	f.applyOperations(f.buildGrant("org5", "spiffe://org5.example/", permissionRead), buildSetBlock("spiffe://org5.example/", true))
	f.decide(buildRemoval("org5"))
	f.applyOperations(buildSetBlock("spiffe://org5.example/", false))
	f.requireRecipient(false)
}

func TestUpgradeExcludesCompanyThatWasBlockedUnderOriginalRules(t *testing.T) {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{}), mvcc.NewMemoryStore())
	f.rules = rules.Revision0
	f.applyOperations(f.buildGrant("org2", org2Prefix, permissionRead), buildSetBlock(org2Prefix, true))
	f.requireRecipient(true)
	f.rules = rules.Current
	f.executeBlock()
	require.True(t, f.readDataKeyStatus().IsStale)
	f.requireRecipient(false)
}
