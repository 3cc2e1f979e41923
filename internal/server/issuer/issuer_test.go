package issuer

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestTokenEnrollsOneKeyEvenAcrossACrash(t *testing.T) {
	f := newFixture(t)
	token, unusedToken, signer := f.createToken("team/web", time.Hour), f.createToken("db", time.Hour), f.generateSigner()
	certified, err := f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err)
	f.requireIdentity(certified, pki.RoleWorkload, "spiffe://org1.example/team/web", config.DefaultWorkloadCertificateLifetime)

	f.crashAndRestart()
	require.NoError(t, f.service.store.purgeSpentTokens(time.Now().Add(2*time.Hour)))
	_, err = f.caller.Enroll(t.Context(), token, f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrDenied)
	_, err = f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err, "a lost response must not waste the token")
	_, err = f.caller.Enroll(t.Context(), unusedToken, f.generateSigner())
	require.NoError(t, err)

	require.NoError(t, f.service.store.purgeSpentTokens(time.Now().Add(2*spentTokenRetention)))
	require.NoError(t, f.service.store.syncWrites())
	f.crashAndRestart()
	require.Zero(t, f.service.store.summary.TokenRecordCount)
}

func TestTokenIsRefusedOnceItsOperatorIsRevoked(t *testing.T) {
	f := newFixture(t)
	token := f.createToken("web", time.Hour)
	f.crashAndRestart()
	var subject *wire.Subject
	f.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWrappingKeys() != nil {
			return buildWrappingKeysResult(f.company.IssuerWrappingKey), nil
		}
		subject = query.GetAdmission().GetSubject()
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED}, nil
	})
	_, err := f.caller.Enroll(t.Context(), token, f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrDenied)

	f.setCluster(func(*wire.Query) (*wire.QueryResult, error) { return nil, connpool.ErrNoQuorum })
	operator := f.company.Operator.Identity
	require.Equal(t, operator.ID, subject.GetId())
	require.Contains(t, subject.GetFingerprints(), operator.Fingerprints[0][:])
	_, err = f.caller.Enroll(t.Context(), token, f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrUnavailable)

	f.setClusterCode(wire.Code_CODE_OK)
	_, err = f.caller.Enroll(t.Context(), token, f.generateSigner())
	require.NoError(t, err, "a refused enrollment must not spend the token")
}

func TestConcurrentEnrollmentsSpendATokenOnce(t *testing.T) {
	f := newFixture(t)
	token := f.createToken("web", time.Hour)
	var successCount atomic.Int32
	var enrollments sync.WaitGroup
	for range 32 {
		enrollments.Go(func() {
			if _, err := f.caller.Enroll(t.Context(), token, f.generateSigner()); err == nil {
				successCount.Add(1)
			}
		})
	}
	enrollments.Wait()
	require.EqualValues(t, 1, successCount.Load())
}

// mismatchedSigner presents a public key whose private key it does not hold.
type mismatchedSigner struct {
	signature.Signer
	publicKey []byte
}

func (s mismatchedSigner) GetPublicKey() []byte { return s.publicKey }

func TestInvalidTokensAndProofsAreRefused(t *testing.T) {
	f := newFixture(t)
	token := f.createToken("web", time.Hour)
	_, otherIssuersToken := newTokenCodec("org1", []byte("other secret")).createToken("web", time.Now().Add(time.Hour))
	for _, invalid := range []string{f.createToken("web", time.Nanosecond), token[:len(token)-4], token + "AAAA", otherIssuersToken, "heptad1.org1."} {
		_, err := f.caller.Enroll(t.Context(), invalid, f.generateSigner())
		require.ErrorIs(t, err, issuerapi.ErrDenied)
		require.NotContains(t, err.Error(), invalid)
	}
	mismatched := mismatchedSigner{f.generateSigner(), f.operator.Signer.GetPublicKey()}
	_, err := f.caller.Enroll(t.Context(), token, mismatched)
	require.ErrorIs(t, err, issuerapi.ErrInvalid)
	_, err = f.caller.Renew(t.Context(), f.operator, mismatched)
	require.ErrorIs(t, err, issuerapi.ErrInvalid)
	_, err = f.caller.CertifyReplicaKey(t.Context(), f.enrollment, pki.RoleReplicaSigning, mismatched)
	require.ErrorIs(t, err, issuerapi.ErrInvalid)
	_, err = f.caller.Enroll(t.Context(), token, f.generateSigner())
	require.NoError(t, err, "failed attempts must not spend the token")

	for _, lifetime := range []time.Duration{0, -time.Hour, issuerapi.MaxTokenLifetime + 1} {
		_, err = f.caller.CreateTokens(t.Context(), f.operator, []string{"web"}, lifetime)
		require.ErrorIs(t, err, issuerapi.ErrInvalid)
	}
	_, err = f.caller.CreateTokens(t.Context(), f.operator, []string{"heptad/operator/admin"}, time.Hour)
	require.ErrorIs(t, err, issuerapi.ErrInvalid)
}

func (f *fixture) enrollWorkloads(names []string) []issuerapi.Certified {
	tokens, err := f.caller.CreateTokens(f.Context(), f.operator, names, time.Hour)
	require.NoError(f, err)
	var enrollments []issuerapi.Enrollment
	for _, token := range tokens {
		enrollments = append(enrollments, issuerapi.Enrollment{Token: token, Signer: f.generateSigner()})
	}
	certified, err := f.caller.EnrollAll(f.Context(), enrollments)
	require.NoError(f, err)
	return certified
}

func TestLongListsOfLongNamesAreSplitIntoBatches(t *testing.T) {
	var names []string
	for index := range issuerapi.MaxBatchSize + 3 {
		names = append(names, fmt.Sprintf("%0*d", pki.MaxNameBytes, index))
	}
	certified := newFixture(t).enrollWorkloads(names)
	require.Len(t, certified, len(names))
	for index, name := range names {
		require.Equal(t, name, certified[index].Identity.GetName())
	}
}

func TestEachCallNeedsItsRoleInThisCompany(t *testing.T) {
	f := newFixture(t)
	ctx, workload := t.Context(), f.issueCredential(pki.RoleWorkload, "web")
	credentials := map[string]membership.Credential{
		"operator":            f.operator,
		"workload":            workload,
		"enrollment":          f.enrollment,
		"replaced enrollment": f.issueCredential(pki.RoleReplicaEnrollment, ""),
		"signing key":         f.issueCredential(pki.RoleReplicaSigning, ""),
		"channel key":         f.issueCredential(pki.RoleReplicaChannel, ""),
		"foreign operator":    f.cluster.Companies[1].Operator.Credential,
		"expired workload":    f.company.Issue(pki.RoleWorkload, "web", time.Now().Add(-time.Hour)).Credential,
		"operator's chain":    {Signer: workload.Signer, Chain: f.operator.Chain},
		"no chain":            {Signer: workload.Signer},
	}
	for name, credential := range credentials {
		requireAllowed := func(_ any, err error) func(...string) {
			return func(allowedNames ...string) {
				if slices.Contains(allowedNames, name) {
					require.NoError(t, err, name)
				} else {
					require.ErrorIs(t, err, issuerapi.ErrDenied, name)
				}
			}
		}
		requireAllowed(f.caller.CreateTokens(ctx, credential, []string{"web"}, time.Hour))("operator")
		requireAllowed(f.caller.Renew(ctx, credential, f.generateSigner()))("operator", "workload")
		requireAllowed(f.caller.UnwrapDataKeys(ctx, credential, []issuerapi.DataKeyName{{Namespace: "org1/default", Version: 1}}))("operator", "workload")
		requireAllowed(f.caller.CertifyReplicaKey(ctx, credential, pki.RoleReplicaSigning, f.generateSigner()))("enrollment")
		requireAllowed(f.caller.CertifyReplicaKey(ctx, credential, pki.RoleReplicaChannel, f.generateSigner()))("enrollment")
		requireAllowed(f.caller.GetPosition(ctx, credential))("enrollment")
	}
}

func TestRenewalsAndTokensNeedTheClustersAdmission(t *testing.T) {
	f := newFixture(t)
	certified, err := f.caller.Renew(t.Context(), f.operator, f.generateSigner())
	require.NoError(t, err)
	f.requireIdentity(certified, pki.RoleOperator, "spiffe://org1.example/heptad/operator/admin", config.DefaultOperatorCertificateLifetime)

	f.setClusterCode(wire.Code_CODE_NOT_ADMITTED)
	_, err = f.caller.Renew(t.Context(), f.operator, f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrDenied)
	_, err = f.caller.CreateTokens(t.Context(), f.operator, []string{"web"}, time.Hour)
	require.ErrorIs(t, err, issuerapi.ErrDenied)

	f.setCluster(func(*wire.Query) (*wire.QueryResult, error) { return nil, connpool.ErrNoQuorum })
	_, err = f.caller.Renew(t.Context(), f.operator, f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrUnavailable)
	certified, err = f.caller.CertifyReplicaKey(t.Context(), f.enrollment, pki.RoleReplicaSigning, f.generateSigner())
	require.NoError(t, err, "the replica's certificates must not depend on the cluster")
	f.requireIdentity(certified, pki.RoleReplicaSigning, "spiffe://org1.example/heptad/replica-signing", 30*time.Minute)
	require.NotNil(t, certified.Identity.EpochClaim, "a binding key must not pass for one of an earlier release")
}

func TestHighestPositionSurvivesACrash(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct{ reported, expected [2]uint64 }{
		{[2]uint64{0, 0}, [2]uint64{0, 0}},
		{[2]uint64{0, 50}, [2]uint64{0, 50}},
		{[2]uint64{0, 49}, [2]uint64{0, 50}},
		{[2]uint64{1, 3}, [2]uint64{1, 3}},
		{[2]uint64{0, 99}, [2]uint64{1, 3}},
		{[2]uint64{0, 0}, [2]uint64{1, 3}},
	} {
		position, err := f.caller.ReportPosition(t.Context(), f.enrollment, &wire.WalPosition{KeyGeneration: step.reported[0], RecordIndex: step.reported[1]})
		require.NoError(t, err)
		require.Equal(t, step.expected, [2]uint64{position.KeyGeneration, position.RecordIndex})
		f.crashAndRestart()
	}
}

func TestUnwrapFollowsTheClustersVerdictOnTheCaller(t *testing.T) {
	f := newFixture(t)
	workload := f.company.Issue(pki.RoleWorkload, "web", time.Now())
	key, err := envelope.NewDataKey(rand.Reader)
	require.NoError(t, err)
	id := envelope.DataKeyID{ClusterID: f.cluster.Genesis.ClusterID, Namespace: "org2/shared", Version: 1}
	commitment := envelope.ComputeCommitment(id, key)
	buildWrap := func(key envelope.DataKey, author string) *wire.KeyWrap {
		ciphertext, err := envelope.WrapDataKey(id, key, envelope.Recipient{Company: "org1", Role: pki.RoleIssuer}, f.company.IssuerWrappingKey.GetPublicKey())
		require.NoError(t, err)
		return &wire.KeyWrap{Ciphertext: ciphertext, Author: author}
	}
	buildResult := func(code wire.Code, wraps ...*wire.KeyWrap) *wire.QueryResult {
		return &wire.QueryResult{Code: code, Wraps: &wire.WrappedDataKey{DataKey: &wire.DataKey{Commitment: commitment[:]}, Wraps: wraps}}
	}
	valid, wrongKey := buildWrap(key, "repairer"), buildWrap(envelope.DataKey{}, "first-writer")
	answers := map[string]*wire.QueryResult{
		"org2/shared":  buildResult(wire.Code_CODE_OK, wrongKey, valid),
		"org2/denied":  buildResult(wire.Code_CODE_DENIED, valid),
		"org2/revoked": buildResult(wire.Code_CODE_NOT_ADMITTED, valid),
		"org2/absent":  buildResult(wire.Code_CODE_NOT_FOUND),
		"org2/copied":  buildResult(wire.Code_CODE_OK, valid),
		"org2/empty":   buildResult(wire.Code_CODE_OK),
	}
	var subject atomic.Pointer[wire.Subject]
	f.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWrappingKeys() != nil {
			return buildWrappingKeysResult(f.company.IssuerWrappingKey), nil
		}
		subject.Store(query.GetWraps().Subject)
		return answers[query.GetWraps().Namespace], nil
	})
	var names []issuerapi.DataKeyName
	for _, namespace := range []string{"org2/shared", "org2/denied", "org2/revoked", "org2/absent", "org2/copied", "org2/empty", "org2"} {
		names = append(names, issuerapi.DataKeyName{Namespace: namespace, Version: 1})
	}
	results, err := f.caller.UnwrapDataKeys(t.Context(), workload.Credential, names)
	require.NoError(t, err)
	for index, expected := range []error{
		nil, issuerapi.ErrDenied, issuerapi.ErrDenied, issuerapi.ErrNotFound, envelope.ErrInvalidWrap, envelope.ErrInvalidWrap, issuerapi.ErrInvalid,
	} {
		require.ErrorIs(t, results[index].Err, expected, names[index].Namespace)
		require.Equal(t, expected == nil, results[index].Key == key)
	}
	require.ErrorContains(t, results[4].Err, "author=repairer")
	require.Equal(t, workload.Identity.ID, subject.Load().Id)
	rootFingerprint := f.service.members.GetRootFingerprint(f.service.member)
	require.Equal(t, [][]byte{workload.Identity.Fingerprints[0][:], workload.Identity.Fingerprints[1][:], rootFingerprint[:]}, subject.Load().Fingerprints)

	// The issuer has cached the key, and the denial even carries the same wraps.
	f.setCluster(func(*wire.Query) (*wire.QueryResult, error) {
		return buildResult(wire.Code_CODE_DENIED, wrongKey, valid), nil
	})
	other := f.company.Issue(pki.RoleWorkload, "other", time.Now())
	results, err = f.caller.UnwrapDataKeys(t.Context(), other.Credential, names[:1])
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, issuerapi.ErrDenied)
	require.Zero(t, results[0].Key)
}

func TestCallerAndIssuerMustAgreeOnCompanyAndCluster(t *testing.T) {
	f := newFixture(t)
	_, err := f.newCaller("org2", f.cluster.Genesis.ClusterID).GetPosition(t.Context(), f.enrollment)
	require.ErrorIs(t, err, issuerapi.ErrUntrusted)
	_, err = f.newCaller("org1", wire.Digest{}).GetPosition(t.Context(), f.enrollment)
	require.ErrorIs(t, err, issuerapi.ErrWrongCluster)
	require.ErrorIs(t, err, issuerapi.ErrUnavailable)
	require.NotErrorIs(t, err, issuerapi.ErrDenied)
}

func (f *fixture) dialIssuer() *transport.Conn {
	tlsConfig := transport.NewClientConfig(transport.IssuerProtocol, f.cluster.Genesis.Epoch.MemberList, 0)
	dialed, err := transport.Dial(f.Context(), f.settings.ListenAddress, tlsConfig, transport.Options{MaxFrameBytes: 1 << 20})
	require.NoError(f, err)
	f.Cleanup(dialed.Close)
	return dialed
}

func (f *fixture) signPositionRequest(channel issuerapi.Channel) *wire.IssuerRequest {
	call := wire.Encode(&wire.IssuerCall{Kind: &wire.IssuerCall_ReportPosition{ReportPosition: &wire.WalPosition{RecordIndex: 1}}})
	return &wire.IssuerRequest{FormatVersion: wire.FormatVersion, Call: call, CallerChain: f.enrollment.Chain, CallerSignature: f.enrollment.Signer.Sign(channel.BuildCallBytes(call))}
}

func TestRequestIsValidOnlyOnItsConnection(t *testing.T) {
	f := newFixture(t)
	first, second := f.dialIssuer(), f.dialIssuer()
	request := f.signPositionRequest(issuerapi.NewChannel(f.cluster.Genesis.ClusterID, first))
	for dialed, expected := range map[*transport.Conn]wire.IssuerFailure_Reason{first: wire.IssuerFailure_REASON_UNSPECIFIED, second: wire.IssuerFailure_REASON_DENIED} {
		require.NoError(t, dialed.Send(request))
		frame, err := dialed.ReadFrame()
		require.NoError(t, err)
		var response wire.IssuerResponse
		require.NoError(t, response.UnmarshalVT(frame))
		require.Equal(t, expected, response.GetFailure().GetReason())
	}
	require.NoError(t, second.Send(transport.Encoded(make([]byte, issuerapi.MaxRequestBytes+1))))
	_, err := second.ReadFrame()
	require.Error(t, err, "an oversized request closes the connection")
}

func TestIdleConnectionsDoNotLockOutTheReplica(t *testing.T) {
	f := newFixture(t)
	f.stopService()
	f.startService(2)
	var sockets []net.Conn
	for range 4 {
		socket, err := net.Dial("tcp", f.settings.ListenAddress)
		require.NoError(t, err)
		defer socket.Close()
		sockets = append(sockets, socket)
	}
	_, err := f.caller.GetPosition(t.Context(), f.enrollment)
	require.NoError(t, err)
	for _, evicted := range sockets[:3] {
		require.NoError(t, evicted.SetReadDeadline(time.Now().Add(requestTimeout/2)))
		_, err := evicted.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestCallerRepeatsACallAfterItsConnectionWasClosed(t *testing.T) {
	f := newFixture(t)
	f.stopService()
	f.startService(1)
	other := f.newCaller("org1", f.cluster.Genesis.ClusterID)
	for _, caller := range []*issuerapi.Caller{f.caller, other, f.caller, other} {
		_, err := caller.GetPosition(t.Context(), f.enrollment)
		require.NoError(t, err)
	}
}

func TestRunChecksItsConfigurationAndStopsWithItsContext(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	valid := *f.settings
	valid.DataDirectory, valid.ListenAddress = t.TempDir(), "127.0.0.1:0"
	require.NoError(t, os.Chmod(valid.DataDirectory, 0o755))
	require.NoError(t, Run(ctx, &valid, discardLogger))
	status, err := os.Stat(valid.DataDirectory)
	require.NoError(t, err)
	require.EqualValues(t, 0o700, status.Mode().Perm(), "the directory holds the key of enrollment tokens")

	foreignAuthority := filepath.Join(t.TempDir(), "authority")
	require.NoError(t, config.SaveKeyPair(foreignAuthority, f.cluster.Companies[1].Issuer.GetKeyPair()))
	for field, edit := range map[string]func(*config.Issuer){
		"company":                     func(settings *config.Issuer) { settings.Company = "org9" },
		"authority_file":              func(settings *config.Issuer) { settings.AuthorityFile = foreignAuthority },
		"wrapping_key_file":           func(settings *config.Issuer) { settings.WrappingKeyFile = valid.AuthorityFile },
		"enrollment_certificate_file": func(settings *config.Issuer) { settings.EnrollmentCertificateFile = valid.AuthorityFile },
		"listen_address":              func(settings *config.Issuer) { settings.ListenAddress = f.settings.ListenAddress },
	} {
		settings := valid
		edit(&settings)
		require.ErrorContains(t, Run(ctx, &settings, discardLogger), field+":")
	}
	f.stopService()
	_, err = openStore(f.disk, f.settings.DataDirectory, wire.Digest{}, "org1", discardLogger)
	require.ErrorContains(t, err, "another cluster")
}

func FuzzHandleRequest(f *testing.F) {
	issuer := newFixture(f)
	f.Add(wire.Encode(issuer.signPositionRequest(issuerapi.NewChannel(issuer.cluster.Genesis.ClusterID, issuer.dialIssuer()))))
	enroll := &wire.EnrollCall{Entries: []*wire.EnrollCall_Entry{{Token: issuer.createToken("web", time.Hour)}, {}}}
	f.Add(wire.Encode(&wire.IssuerRequest{FormatVersion: wire.FormatVersion, Call: wire.Encode(&wire.IssuerCall{Kind: &wire.IssuerCall_Enroll{Enroll: enroll}})}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		request := &wire.IssuerRequest{}
		if wire.DecodeBounded(frame, request) != nil { // The issuer closes the connection.
			return
		}
		response, isAuthenticated := issuer.service.handleRequest(t.Context(), issuerapi.Channel{}, request)
		require.False(t, isAuthenticated)
		for _, result := range response.Results {
			require.NotNil(t, result.GetFailure())
		}
	})
}

// BenchmarkEnrollment includes creating the token and the key, on one connection.
func BenchmarkEnrollment(b *testing.B) {
	f, names := newFixture(b), slices.Repeat([]string{"web"}, issuerapi.MaxBatchSize)
	for b.Loop() {
		f.enrollWorkloads(names)
	}
	b.ReportMetric(float64(b.N*len(names))/b.Elapsed().Seconds(), "workloads/s")
}
