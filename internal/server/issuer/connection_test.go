package issuer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// countingSigner counts its signatures.
type countingSigner struct {
	signature.Signer
	count atomic.Int64
}

func (s *countingSigner) Sign(message []byte) []byte {
	s.count.Add(1)
	return s.Signer.Sign(message)
}

// fetchAbsentKey returns issuerapi.ErrNotFound if the cluster's verdict is CODE_NOT_FOUND.
func (f *fixture) fetchAbsentKey(ctx context.Context, credential membership.Credential, version uint64) error {
	results, err := f.caller.UnwrapDataKeys(
		ctx,
		credential,
		[]issuerapi.DataKeyName{{Namespace: "org1/default", Version: version}},
	)
	if err != nil {
		return err
	}
	return results[0].Err
}

func (f *fixture) restartWithCluster(read clusterReader) {
	f.stopService()
	f.readCluster = read
	f.startService(maxConnectionCount)
}

func TestD2ConcurrentCallsShareOneConnectionAndAreAnsweredInAnyOrder(t *testing.T) {
	t.Parallel()
	const callCount = issuerapi.MaxConcurrentCallCount
	f := newFixture(t)
	// The read of each version waits for the response for the next one. Odd versions are denied.
	var answered [callCount + 2]chan struct{}
	for version := range answered {
		answered[version] = make(chan struct{})
	}
	close(answered[callCount+1])
	f.restartWithCluster(func(_ context.Context, query *wire.Query) (*wire.QueryResult, error) {
		version := query.GetWraps().GetDataKeyVersion()
		<-answered[version+1]
		return &wire.QueryResult{Code: []wire.Code{wire.Code_CODE_NOT_FOUND, wire.Code_CODE_DENIED}[version%2]}, nil
	})
	var calls errgroup.Group
	var errs [callCount + 1]error
	for version := uint64(1); version <= callCount; version++ {
		calls.Go(func() error {
			defer close(answered[version])
			errs[version] = f.fetchAbsentKey(t.Context(), f.operator, version)
			return nil
		})
	}
	require.NoError(t, calls.Wait())
	for version := 1; version <= callCount; version++ {
		require.ErrorIs(t, errs[version], []error{issuerapi.ErrNotFound, issuerapi.ErrDenied}[version%2], version)
	}
	require.Eventually(t, func() bool { return f.service.connections.countEntries() <= 1 }, time.Minute, time.Millisecond)
}

func TestD2AbandonedCallsEndAtTheIssuerAndLeaveTheConnectionOpen(t *testing.T) {
	t.Parallel()
	const blockedVersion = 2
	const abandonedCount = issuerapi.MaxConcurrentCallCount + 1
	f := newFixture(t)
	var cancelCall atomic.Pointer[context.CancelFunc]
	var canceledCount atomic.Int64
	f.restartWithCluster(func(ctx context.Context, query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWraps().GetDataKeyVersion() == blockedVersion {
			(*cancelCall.Load())()
			<-ctx.Done()
			if errors.Is(ctx.Err(), context.Canceled) {
				canceledCount.Add(1)
			}
		}
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}, ctx.Err()
	})
	signer := &countingSigner{Signer: f.operator.Signer}
	credential := membership.Credential{Chain: f.operator.Chain, Signer: signer}
	require.ErrorIs(t, f.fetchAbsentKey(t.Context(), credential, 1), issuerapi.ErrNotFound)
	for range abandonedCount {
		ctx, cancel := context.WithCancel(t.Context())
		cancelCall.Store(&cancel)
		require.ErrorIs(t, f.fetchAbsentKey(ctx, credential, blockedVersion), context.Canceled)
	}
	// A starved machine can stall a few connections. Each new one takes a signature, and cannot cancel its first call.
	hasEndedAll := func() bool { return canceledCount.Load()+signer.count.Load()-1 >= abandonedCount }
	require.Eventually(t, hasEndedAll, time.Minute, time.Millisecond)
	require.Less(t, signer.count.Load(), int64(abandonedCount/4))
}

func TestD2SessionReplacesSignaturesButNoRead(t *testing.T) {
	f, provider := newFixture(t), jwtlogintest.NewProvider(t)
	f.settings.JWTLogins = []config.JWTLogin{provider.BuildRule("{sub}")}
	f.crashAndRestart()
	signer := &countingSigner{Signer: f.generateSigner()}
	certified, err := f.caller.LogIn(t.Context(), provider.SignToken(map[string]any{"sub": "job"}), "", signer)
	require.NoError(t, err)
	var readCount atomic.Int64
	var isRevoked atomic.Bool
	f.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWraps().GetSubject().GetId() != certified.Identity.ID {
			return buildWrappingKeysResult(f.company.IssuerWrappingKey), nil
		}
		readCount.Add(1)
		if isRevoked.Load() {
			return &wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED}, nil
		}
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}, nil
	})
	const callCount = 20
	for range callCount {
		require.ErrorIs(t, f.fetchAbsentKey(t.Context(), certified.Credential, 1), issuerapi.ErrNotFound)
	}
	require.GreaterOrEqual(t, readCount.Load(), int64(callCount))
	require.Less(t, signer.count.Load(), int64(callCount/4))

	impostor := membership.Credential{Chain: certified.Chain, Signer: f.generateSigner()}
	require.ErrorIs(t, f.fetchAbsentKey(t.Context(), impostor, 1), issuerapi.ErrDenied, "it shares only the connection")
	isRevoked.Store(true)
	require.ErrorIs(t, f.fetchAbsentKey(t.Context(), certified.Credential, 1), issuerapi.ErrDenied)
	isRevoked.Store(false)
	f.service.sessions.Purge()
	signatureCount := signer.count.Load()
	require.ErrorIs(t, f.fetchAbsentKey(t.Context(), certified.Credential, 1), issuerapi.ErrNotFound)
	require.Greater(t, signer.count.Load(), signatureCount, "an evicted session is opened again")
}

func TestD2SessionOfLoginHasSubjectOfSignedCall(t *testing.T) {
	f, provider := newFixture(t), jwtlogintest.NewProvider(t)
	f.settings.JWTLogins = []config.JWTLogin{provider.BuildRule("{sub}")}
	f.crashAndRestart()
	var lastSubject atomic.Pointer[wire.Subject]
	f.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWraps() == nil {
			return &wire.QueryResult{Code: wire.Code_CODE_OK}, nil
		}
		lastSubject.Store(query.GetWraps().Subject)
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}, nil
	})
	certified, err := f.caller.LogIn(t.Context(), provider.SignToken(map[string]any{"sub": "job"}), "", f.generateSigner())
	require.NoError(t, err)
	require.ErrorIs(t, f.fetchAbsentKey(t.Context(), certified.Credential, 1), issuerapi.ErrNotFound)
	sessionSubject := lastSubject.Load()

	f.service.sessions.Purge()
	require.ErrorIs(t, f.fetchAbsentKey(t.Context(), certified.Credential, 1), issuerapi.ErrNotFound)
	signedSubject := lastSubject.Load()
	require.NotNil(t, signedSubject.RootSigned)
	require.True(t, signedSubject.EqualVT(sessionSubject), "subject=%v, expected %v", sessionSubject, signedSubject)
}

func exchangeRequest(t *testing.T, conn *transport.Conn, request *wire.IssuerRequest) *wire.IssuerResponse {
	require.NoError(t, conn.Send(request))
	response := &wire.IssuerResponse{IsPending: true}
	for response.IsPending {
		frame, err := conn.ReadFrame()
		require.NoError(t, err)
		response.Reset()
		require.NoError(t, response.UnmarshalVT(frame))
	}
	return response
}

func TestD2SessionServesOnlyUnwrapsOnItsConnectionUntilItsExpiry(t *testing.T) {
	f := newFixture(t)
	own, other := f.dialIssuer(), f.dialIssuer()
	channel := issuerapi.NewChannel(f.service.clusterID, own)
	unwrap := wire.Encode(&wire.IssuerCall{Kind: &wire.IssuerCall_UnwrapStored{UnwrapStored: "org1/default"}})
	signed := &wire.IssuerRequest{FormatVersion: wire.FormatVersion, Call: unwrap, CallerChain: f.operator.Chain}
	require.Empty(t, exchangeRequest(t, own, signed).OpenedSession, "the call has no signature")
	signed.CallerSignature = f.operator.Signer.Sign(channel.BuildCallBytes(unwrap))
	request := &wire.IssuerRequest{FormatVersion: wire.FormatVersion, Call: unwrap}
	request.Session = exchangeRequest(t, own, signed).OpenedSession

	require.Nil(t, exchangeRequest(t, own, request).Failure)
	require.Equal(
		t,
		wire.IssuerFailure_REASON_UNKNOWN_SESSION,
		exchangeRequest(t, other, request).GetFailure().GetReason(),
	)
	laterCall := &call{service: f.service, channel: channel, request: request, now: time.Now().AddDate(100, 0, 0)}
	require.ErrorIs(t, laterCall.authenticateUnwrapCaller(), pki.ErrExpired)
	tokens := &wire.CreateTokensCall{WorkloadNames: []string{"web"}, LifetimeNs: int64(time.Hour)}
	request.Call = wire.Encode(&wire.IssuerCall{Kind: &wire.IssuerCall_CreateTokens{CreateTokens: tokens}})
	require.Equal(t, wire.IssuerFailure_REASON_DENIED, exchangeRequest(t, own, request).GetFailure().GetReason())
}

func TestD4BlockedLoginsLeaveRoomForUnwrapsOnTheirConnection(t *testing.T) {
	t.Parallel()
	f, provider := newFixture(t), jwtlogintest.NewProvider(t)
	f.settings.JWTLogins = []config.JWTLogin{provider.BuildRule("{sub}")}
	var blockedCount, timeoutCount atomic.Int64
	f.restartWithCluster(func(ctx context.Context, query *wire.Query) (*wire.QueryResult, error) {
		if query.GetAdmission() != nil {
			blockedCount.Add(1)
			if <-ctx.Done(); errors.Is(ctx.Err(), context.DeadlineExceeded) {
				timeoutCount.Add(1)
			}
		}
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}, ctx.Err()
	})
	ctx, cancel := context.WithCancel(t.Context())
	var logins errgroup.Group
	for index := range 2 * issuerapi.MaxConcurrentCallCount {
		token, signer := provider.SignToken(map[string]any{"sub": fmt.Sprint("job", index)}), f.generateSigner()
		logins.Go(func() error {
			for ctx.Err() == nil { // A starved issuer refuses some.
				_, _ = f.caller.LogIn(ctx, token, "", signer)
			}
			return nil
		})
	}
	isWindowFull := func() bool { return blockedCount.Load() >= issuerapi.MaxAnonymousCallCount }
	require.Eventually(t, isWindowFull, time.Minute, time.Millisecond)
	for range 8 {
		require.ErrorIs(t, f.fetchAbsentKey(t.Context(), f.operator, 1), issuerapi.ErrNotFound)
		require.Zero(t, timeoutCount.Load(), "an unwrap has waited for clusterTimeout to end a login")
	}
	cancel()
	require.NoError(t, logins.Wait())
}

func TestD4ExcessLoginIsRefusedWhileUnwrapsAreServed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for f.service.anonymousStarts.CountFreeSlots() > 0 {
		require.NoError(t, f.service.anonymousStarts.AcquireFirst(t.Context()))
	}
	_, err := f.caller.LogIn(t.Context(), "token", "", f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrUnavailable)
	require.ErrorContains(t, err, "overloaded")
	_, err = f.caller.UnwrapStoredKeys(t.Context(), f.operator, "org1/default")
	require.NoError(t, err)
}

// An issuer of v0.5.0 ignores call IDs, and answers one request after the other.
func TestReplicaCallsAnIssuerWithoutCallIDs(t *testing.T) {
	f := newFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go f.echoPositionsInOrder(t.Context(), socket)
		}
	}()
	f.settings.ListenAddress = listener.Addr().String()
	caller := f.newCaller(f.company.Name, f.service.clusterID)
	var calls errgroup.Group
	positions := make([]*wire.WalPosition, 8)
	for index := range positions {
		calls.Go(func() (err error) {
			positions[index], err = caller.ReportPosition(
				t.Context(),
				f.enrollment,
				&wire.WalPosition{RecordIndex: uint64(index)},
			)
			return err
		})
	}
	require.NoError(t, calls.Wait())
	for index, position := range positions {
		require.EqualValues(t, index, position.RecordIndex)
	}
}

func (f *fixture) echoPositionsInOrder(ctx context.Context, socket net.Conn) {
	tlsConfig := transport.NewServerConfig(transport.IssuerProtocol, f.service.certificate.Load)
	options := transport.Options{MaxFrameBytes: issuerapi.MaxRequestBytes}
	conn, err := transport.Accept(ctx, socket, tlsConfig, transport.NewHandshakeLimiter(1), options)
	if err != nil {
		return
	}
	defer conn.Close()
	for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
		request, message := &wire.IssuerRequest{}, &wire.IssuerCall{}
		if request.UnmarshalVT(frame) != nil || message.UnmarshalVT(request.Call) != nil {
			return
		}
		result := &wire.IssuerResult{Kind: &wire.IssuerResult_Position{Position: message.GetReportPosition()}}
		_ = conn.Send(&wire.IssuerResponse{IsPending: true}, &wire.IssuerResponse{Results: []*wire.IssuerResult{result}})
	}
}
