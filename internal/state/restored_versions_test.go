package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newFixtureWithVersionFloor(t *testing.T) *fixture {
	f := newFixture(t)
	plan := &membership.RestorePlan{RestorePlan: &wire.RestorePlan{TimeNs: f.now.UnixNano()}}
	f.machine.genesis.Restore = &membership.Restore{Plan: plan}
	return f
}

// putForAgentVersion writes testKey, and returns the version number that the agent reports.
func (f *fixture) putForAgentVersion(importID uint64) uint64 {
	put := buildPut(testKey, "x")
	put.GetPut().ImportId = importID
	result := f.applyOperations(put).Operations[0]
	return result.Version - result.BaseVersion
}

func TestKeyCreatedAfterRestoreReusesNoAgentVersion(t *testing.T) {
	f := newFixtureWithVersionFloor(t)
	firstVersion := f.putForAgentVersion(0)
	require.Greater(t, firstVersion, uint64(1)<<40)
	f.applyOperations(&wire.Operation{Kind: &wire.Operation_Purge{Purge: &wire.Purge{Key: testKey}}})
	require.Greater(t, f.putForAgentVersion(0), firstVersion)
}

func TestWriteToKeyImportedAfterRestoreReusesNoAgentVersion(t *testing.T) {
	f := newFixtureWithVersionFloor(t)
	require.Equal(t, uint64(1), f.putForAgentVersion(7), "an import keeps Vault's numbers")
	version := f.putForAgentVersion(0)
	require.Greater(t, version, uint64(1)<<40)
	require.Equal(t, version+1, f.putForAgentVersion(0))
	require.Equal(t, version+2, f.putForAgentVersion(8), "numbers never decrease")
}
