package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// newBaseFixture is newFixture for a cluster of v0.4.0 that has not switched.
func newBaseFixture(t testing.TB) *fixture {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{HasBaseRules: true}), mvcc.NewMemoryStore())
	f.rules = rules.Base
	f.installDataKey(f.owner, testNamespace)
	return f
}

func TestM9FirstBlockOverridesVersionOfGenesis(t *testing.T) {
	for _, revision := range []rules.Revision{rules.Base, rules.Current} {
		f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{}), mvcc.NewMemoryStore())
		require.Equal(t, rules.Current, f.machine.GetHead().Rules)
		f.rules = revision
		f.executeBlock()
		require.Equal(t, revision, f.machine.GetHead().Rules)
	}
}

func TestM9RestoreStartsUnderRevisionOfPlan(t *testing.T) {
	f := newBaseFixture(t)
	require.Equal(t, rules.Base, f.machine.GetHead().Rules)
	f.restoreAfter(time.Minute)
	require.Equal(t, rules.Current, f.machine.GetHead().Rules)

	f.rules = rules.Current
	f.executeBlock()
	require.Equal(t, rules.Current, f.machine.GetHead().Rules)
	require.Zero(t, f.machine.latest.Load().record.ProtocolVersion, "v0.4.0 would refuse to write a backup")
}

func TestRequestThatNamesRestoreGuardAsItsKeyIsNotAdmitted(t *testing.T) {
	f := newFixture(t)
	request := f.signTransaction(f.owner, buildPut(testKey, "value"))
	request.Body.SignerKey = []byte(restoreGuardName)
	f.requireResult(wire.Code_CODE_NOT_ADMITTED, request)
}
