package issuer

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/base/admission"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A new host dials its gateway and opens its channels in the issuer check, so a bound on those checks bounds both.
func TestBurstOfLoginsIsAdmittedInParts(t *testing.T) {
	t.Parallel()
	const hostCount, windowSize = 40, 2
	f, provider := newFixture(t), jwtlogintest.NewProvider(t)
	f.settings.JWTLogins = []config.JWTLogin{provider.BuildRule("{sub}")}
	f.editService = func(s *service) {
		s.loginStarts = admission.NewWindow[netip.Prefix](admission.WindowConfig{
			MinSize: windowSize, InitialSize: windowSize, MaxSize: windowSize, MaxDuration: time.Hour,
		})
	}
	f.crashAndRestart()
	token, mayEndChecks := provider.SignToken(map[string]any{"sub": "job"}), make(chan struct{})
	var checkCount atomic.Int64
	var logins errgroup.Group
	for range hostCount {
		signer, caller := f.generateSigner(), issuerapi.NewCaller(issuerapi.Config{
			Address: f.settings.ListenAddress, ClusterID: f.service.clusterID, Members: f.service.members, Company: f.company.Name,
			CheckAdmission: func(context.Context, *wire.CertificateChain) error {
				checkCount.Add(1)
				<-mayEndChecks
				return nil
			},
		})
		defer caller.Close()
		logins.Go(func() error {
			_, err := caller.LogIn(t.Context(), token, "", signer)
			return err
		})
	}
	require.Eventually(t, func() bool {
		return checkCount.Load() == windowSize && f.service.loginStarts.CountWaiters() >= hostCount-windowSize
	}, time.Minute, time.Millisecond)
	_, err := f.caller.Renew(t.Context(), f.operator, f.generateSigner())
	require.NoError(t, err, "other calls do not wait for the logins")
	require.EqualValues(t, windowSize, checkCount.Load())
	close(mayEndChecks)
	require.NoError(t, logins.Wait())
}

func TestCallerKeepsOneConnectionBetweenBursts(t *testing.T) {
	t.Parallel()
	const callCount = 3
	f := newFixture(t)
	f.stopService()
	var readCount atomic.Int64
	haveAllStarted := make(chan struct{})
	f.readCluster = func(context.Context, *wire.Query) (*wire.QueryResult, error) {
		if readCount.Add(1) == callCount {
			close(haveAllStarted)
		}
		<-haveAllStarted
		return &wire.QueryResult{Code: wire.Code_CODE_OK}, nil
	}
	f.startService(maxConnectionCount)
	var calls errgroup.Group
	for range callCount {
		signer := f.generateSigner()
		calls.Go(func() error {
			_, err := f.caller.Renew(t.Context(), f.operator, signer)
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.Eventually(t, func() bool { return f.service.connections.countEntries() <= 1 }, time.Minute, 10*time.Millisecond)
	require.Never(t, func() bool { return f.service.connections.countEntries() == 0 }, time.Second, 10*time.Millisecond)
}
