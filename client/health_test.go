package client

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestFaultCountOfReportsMakesNoMemberSlow(t *testing.T) {
	members := pkitest.NewCluster(pkitest.Options{MemberCount: 7}).Genesis.Epoch.MemberList
	selectDelay := func(delaysNs ...uint64) time.Duration {
		reports := []*wire.StatusReport{{}} // It omits the member.
		for _, delayNs := range delaysNs {
			reports = append(reports, &wire.StatusReport{Members: []*wire.MemberReport{{LinkDelayNs: delayNs}}})
		}
		return selectConfirmedDelay(members, reports, 0, (*wire.MemberReport).GetLinkDelayNs)
	}
	require.EqualValues(t, 7, selectDelay(math.MaxUint64, 1, 7, math.MaxUint64, 2, 3))
	require.EqualValues(t, 500, selectDelay(0, 0, 500, 600, 700))
	require.Zero(t, selectDelay(math.MaxUint64))
	require.Equal(t, time.Hour, selectDelay(math.MaxUint64, math.MaxUint64, math.MaxUint64))
}

func TestCheckSafeToStop(t *testing.T) {
	for expectedReason, edit := range map[string]func(*MemberStatus){
		"":                                   func(*MemberStatus) {},
		"org2: unreachable":                  func(member *MemberStatus) { member.IsReachable = false },
		"org2: stopping":                     func(member *MemberStatus) { member.IsLeaving = true },
		"org2: not serving":                  func(member *MemberStatus) { member.IsServing = false },
		"org2: disk is full":                 func(member *MemberStatus) { member.IsDiskFull = true },
		"org2: executes no blocks":           func(member *MemberStatus) { member.IsStalled = true },
		"org2: lags by 257 blocks":           func(member *MemberStatus) { member.Lag = 257 },
		"org2: connected to 1 healthy peers": func(member *MemberStatus) { member.ConnectedPeers = []string{"org1", "org3"} },
		"2 healthy voters remain":            func(member *MemberStatus) { member.Standing = "candidate" },
	} {
		status := ClusterStatus{QuorumSize: 3}
		for index := range 4 {
			member := MemberStatus{Company: fmt.Sprint("org", index+1), Standing: "voter", IsReachable: true, IsServing: true}
			for offset := range 3 {
				member.ConnectedPeers = append(member.ConnectedPeers, fmt.Sprint("org", (index+offset+1)%4+1))
			}
			status.Members = append(status.Members, member)
		}
		edit(&status.Members[1])
		if err := status.CheckSafeToStop("org1", 0); expectedReason == "" {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, ErrUnsafeToStop)
			require.ErrorContains(t, err, expectedReason)
		}
		require.NoError(t, status.CheckSafeToStop("org2", 0), expectedReason)
		require.ErrorIs(t, status.CheckSafeToStop("org2", 1), ErrUnsafeToStop)
		require.ErrorIs(t, status.CheckSafeToStop("org5", 0), ErrInvalid)
	}
}
