package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) buildEpochClaim() *wire.EpochClaim { return f.machine.GetHead().Epoch.BuildClaim() }

// falseClaimEdits make a claim of member 1 that would invalidate the files that its key signs.
var falseClaimEdits = map[string]func(*wire.EpochClaim){
	"binding key":             func(claim *wire.EpochClaim) { claim.Reset() },
	"genesis key":             func(claim *wire.EpochClaim) { claim.OriginDigest, claim.ClusterId = claim.ClusterId, nil },
	"other cluster":           func(claim *wire.EpochClaim) { claim.ClusterId[0]++ },
	"future own generation":   func(claim *wire.EpochClaim) { claim.Members[1].Generation++ },
	"future other generation": func(claim *wire.EpochClaim) { claim.Members[2].Generation++ },
	"future barrier":          func(claim *wire.EpochClaim) { claim.Members[2].AwaitedSinceEpoch++ },
	"false revocation":        func(claim *wire.EpochClaim) { claim.Members[2].KeyPrefixes[0]++ },
	"too many members":        func(claim *wire.EpochClaim) { claim.Members = append(claim.Members, &wire.KeyState{}) },
	"no own member":           func(claim *wire.EpochClaim) { claim.Members = claim.Members[:1] },
}

func TestInstallKeysRefusesFalseEpochClaim(t *testing.T) {
	f := newFixture(t)
	company := f.Companies[1]
	for name, edit := range falseClaimEdits {
		t.Log(name)
		claim := f.buildEpochClaim()
		valid := company.IssueSigningKey(claim, f.now, time.Hour)
		edit(claim)
		invalid := company.IssueSigningKey(claim, f.now, time.Hour)
		f.requireResult(wire.Code_CODE_INVALID, f.signCommand(invalid, f.buildInstallKeys(invalid, valid)))
		f.requireResult(wire.Code_CODE_INVALID, f.signCommand(valid, f.buildInstallKeys(valid, invalid)))
	}
}

func TestInstallKeysAcceptsClaimOfEarlierEpoch(t *testing.T) {
	f := newFixture(t)
	f.revokeBothKeys(3)
	company, claim := f.Companies[1], f.buildEpochClaim()
	active, standby := company.IssueSigningKey(claim, f.now, time.Hour), company.IssueSigningKey(claim, f.now, time.Hour)
	f.revokeBothKeys(1)
	f.requireResult(wire.Code_CODE_OK, f.signRevokeKey(f.owner, 0, f.getKeys(0).ActiveKey))
	f.requireResult(wire.Code_CODE_OK, f.signRotation(3))
	f.requireSuspend(wire.Code_CODE_OK, 2, &wire.Suspend{Member: 2})
	f.requireResult(wire.Code_CODE_OK, f.signCommand(active, f.buildInstallKeys(active, standby)))
}

func TestInterimKeyWithFalseEpochClaimDoesNotVote(t *testing.T) {
	f := newFixture(t)
	company, barrier := f.Companies[1], f.revokeBothKeys(1)
	for name, edit := range falseClaimEdits {
		claim := f.buildEpochClaim()
		require.True(t, f.canVote(1, company.IssueInterimKey(barrier, claim, f.now)))
		edit(claim)
		require.False(t, f.canVote(1, company.IssueInterimKey(barrier, claim, f.now)), name)
	}
}
