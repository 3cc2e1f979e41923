package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) signRotationWithClaim(member int) *operation.Request {
	company, claim := f.Companies[member], f.buildEpochClaim()
	active, standby := company.IssueSigningKey(claim, f.now, time.Hour), company.IssueSigningKey(claim, f.now, time.Hour)
	return f.signCommand(active, f.buildInstallKeys(active, standby))
}

func TestPairThatPrecedesRevocationNeedsRotation(t *testing.T) {
	const member, otherMember = 1, 2
	for _, revision := range []rules.Revision{rules.Base, rules.Current} {
		f := newFixture(t)
		f.rules = revision
		installation := f.signRotationWithClaim(member)
		f.requireResult(wire.Code_CODE_OK, f.signRevokeKey(f.owner, member, f.getKeys(member).ActiveKey))
		f.requireResult(wire.Code_CODE_OK, installation)
		for range 10 {
			f.requireRotationRequested(true, member)
			f.requireResult(wire.Code_CODE_OK, f.signRotationWithClaim(otherMember))
			f.requireRotationRequested(false, otherMember)
		}
		f.requireResult(wire.Code_CODE_OK, f.signRevokeKey(f.owner, member, f.getKeys(member).ActiveKey))
		f.requireResult(wire.Code_CODE_OK, f.signRotationWithClaim(member))
		f.requireRotationRequested(false, member)
	}
}

func needsRotationAfterRevocationInSameBlock(t *testing.T, revision rules.Revision) bool {
	const member = 1
	f := newFixture(t)
	f.rules = revision
	f.executeBlock(f.signRevokeKey(f.owner, member, f.getKeys(member).ActiveKey), f.signRotationWithClaim(member))
	require.EqualValues(t, 1, f.getKeys(member).Generation)
	isRequested, err := f.machine.IsRotationRequested(member)
	require.NoError(t, err)
	return isRequested
}

func TestPairThatFollowsRevocationInItsBlockNeedsRotation(t *testing.T) {
	require.True(t, needsRotationAfterRevocationInSameBlock(t, rules.Current))
}

func TestPairThatFollowsRevocationInItsBlockNeedsRotationUnderProtocolVersion1(t *testing.T) {
	isRequested := needsRotationAfterRevocationInSameBlock(t, rules.Base)
	knownbugtest.ExpectFailure(t, `^Should be true`, func(t require.TestingT) { require.True(t, isRequested) })
}
