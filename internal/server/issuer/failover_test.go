package issuer

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// startSecondIssuer returns another issuer with the same keys and an empty disk.
func (f *fixture) startSecondIssuer() *fixture {
	settings := *f.settings
	second := &fixture{TB: f.TB, cluster: f.cluster, company: f.company, operator: f.operator, enrollment: f.enrollment, settings: &settings, disk: vfs.NewCrashableMem()}
	second.setClusterCode(wire.Code_CODE_OK)
	second.startService(maxConnectionCount)
	return second
}

// newListCaller returns a caller of this issuer and of otherAddress.
func (f *fixture) newListCaller(otherAddress string) *issuerapi.Caller {
	caller := issuerapi.NewCaller(issuerapi.Config{
		Address:   strings.Join([]string{f.settings.ListenAddress, otherAddress}, ","),
		ClusterID: f.cluster.Genesis.ClusterID, Members: f.cluster.Genesis.Epoch.MemberList, Company: f.company.Name,
	})
	f.Cleanup(caller.Close)
	return caller
}

func TestTokenIsSpentOnlyAtTheIssuerThatCreatedIt(t *testing.T) {
	first := newFixture(t)
	second := first.startSecondIssuer()
	caller := first.newListCaller(second.settings.ListenAddress)
	enrollments := []issuerapi.Enrollment{
		{Token: first.createToken("web", time.Hour), Signer: first.generateSigner()},
		{Token: second.createToken("db", time.Hour), Signer: first.generateSigner()},
	}
	_, err := caller.EnrollAll(t.Context(), enrollments)
	require.NoError(t, err)
	for _, enrollment := range enrollments {
		for _, otherCaller := range []*issuerapi.Caller{caller, first.caller, second.caller} {
			_, err = otherCaller.Enroll(t.Context(), enrollment.Token, first.generateSigner())
			require.ErrorIs(t, err, issuerapi.ErrDenied)
		}
	}
	_, err = caller.Enroll(t.Context(), "heptad1.org1.unknown", first.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrDenied)

	unspentToken := first.createToken("cache", time.Hour)
	first.stopService()
	_, err = caller.Enroll(t.Context(), unspentToken, first.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrUnavailable, "the token is not invalid, so the caller must retry")
	require.NotErrorIs(t, err, issuerapi.ErrDenied)
}

func TestCallsAvoidAnIssuerThatIsStoppedSilentOrWithoutQuorum(t *testing.T) {
	healthy := newFixture(t)
	healthy.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWraps() != nil {
			return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}, nil
		}
		return &wire.QueryResult{Code: wire.Code_CODE_OK}, nil
	})
	stopped, isolated := healthy.startSecondIssuer(), healthy.startSecondIssuer()
	isolated.setCluster(func(*wire.Query) (*wire.QueryResult, error) { return nil, connpool.ErrNoQuorum })
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	stopped.stopService()
	for _, address := range []string{stopped.settings.ListenAddress, isolated.settings.ListenAddress, silent.Addr().String()} {
		for range 6 { // Each caller starts at a random issuer.
			results, err := healthy.newListCaller(address).UnwrapDataKeys(t.Context(), healthy.operator, []issuerapi.DataKeyName{{Namespace: "org1/default", Version: 1}})
			require.NoError(t, err)
			require.ErrorIs(t, results[0].Err, issuerapi.ErrNotFound)
			_, err = healthy.newListCaller(address).Renew(t.Context(), healthy.operator, healthy.generateSigner())
			require.NoError(t, err)
		}
	}
}

func TestPositionIsNeverTakenFromAnIssuerThatWasDownAlone(t *testing.T) {
	first := newFixture(t)
	second := first.startSecondIssuer()
	getRecordIndex := func(caller *issuerapi.Caller) (uint64, error) {
		position, err := caller.GetPosition(t.Context(), first.enrollment)
		return position.GetRecordIndex(), err
	}
	reportRecordIndex := func(recordIndex uint64) {
		_, err := first.newListCaller(second.settings.ListenAddress).ReportPosition(t.Context(), first.enrollment, &wire.WalPosition{RecordIndex: recordIndex})
		require.NoError(t, err)
	}
	requireRecordIndex := func(expected uint64) {
		recordIndex, err := getRecordIndex(first.newListCaller(second.settings.ListenAddress))
		require.NoError(t, err)
		require.Equal(t, expected, recordIndex)
	}
	reportRecordIndex(10)
	first.stopService()
	reportRecordIndex(20)
	recordIndex, err := getRecordIndex(first.newListCaller(second.settings.ListenAddress))
	require.ErrorIs(t, err, issuerapi.ErrPositionIncomplete, "a running issuer may have been cut off")
	require.EqualValues(t, 20, recordIndex)
	first.startService(maxConnectionCount)
	requireRecordIndex(20)

	second.stopService()
	_, err = getRecordIndex(first.newListCaller(second.settings.ListenAddress))
	require.ErrorIs(t, err, issuerapi.ErrPositionIncomplete, "the first issuer has only record index 10")
	second.startService(maxConnectionCount)
	requireRecordIndex(20)
}

func TestPositionQueryAddsUpIssuersThatAnswerInTurn(t *testing.T) {
	first := newFixture(t)
	second := first.startSecondIssuer()
	_, err := first.caller.ReportPosition(t.Context(), first.enrollment, &wire.WalPosition{RecordIndex: 10})
	require.NoError(t, err)
	query := first.newListCaller(second.settings.ListenAddress).NewPositionQuery()
	second.service.store.positionMutex.Lock()
	for !errors.Is(err, issuerapi.ErrPositionIncomplete) { // On a busy machine the first issuer can miss the timeout too.
		_, err = query.GetPosition(t.Context(), first.enrollment)
		require.Error(t, err)
	}

	first.stopService()
	second.service.store.positionMutex.Unlock()
	var position *wire.WalPosition
	require.Eventually(t, func() bool {
		position, err = query.GetPosition(t.Context(), first.enrollment)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	require.EqualValues(t, 10, position.RecordIndex)
}

func TestCallsPreferTheFirstListedIssuer(t *testing.T) {
	first := newFixture(t)
	second := first.startSecondIssuer()
	second.setClusterCode(wire.Code_CODE_DENIED)
	for range 12 {
		_, err := first.newListCaller(second.settings.ListenAddress).UnwrapStoredKeys(t.Context(), first.operator, "org1/default")
		require.NoError(t, err)
	}
}
