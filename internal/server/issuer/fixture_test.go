package issuer

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

var discardLogger = slog.New(slog.DiscardHandler)

// fixture is the issuer of org1 on a loopback port, with a scripted cluster and a disk that can crash.
type fixture struct {
	testing.TB
	cluster              *pkitest.Cluster
	company              *pkitest.Company
	operator, enrollment membership.Credential
	settings             *config.Issuer
	disk                 *vfs.MemFS
	service              *service
	caller               *issuerapi.Caller
	stopService          func()
	// editService, if set, changes the service before it starts.
	editService func(*service)
	// readCluster, if set, replaces the scripted cluster at the next start.
	readCluster clusterReader
	// spentTokens is the scripted cluster's record of each token's key.
	spentTokens       sync.Map
	losesWriteReplies atomic.Bool

	mutex       sync.Mutex
	answerQuery func(*wire.Query) (*wire.QueryResult, error)
}

func newFixture(t testing.TB) *fixture {
	directory := t.TempDir()
	f := &fixture{TB: t, cluster: pkitest.NewCluster(pkitest.Options{}), settings: config.NewIssuer(), disk: vfs.NewCrashableMem()}
	f.company = f.cluster.Companies[0]
	f.operator, f.enrollment = f.company.Operator.Credential, f.issueCredential(pki.RoleReplicaEnrollment, "")
	f.settings.Company, f.settings.DataDirectory, f.settings.ListenAddress = f.company.Name, "/issuer", "127.0.0.1:0"
	authority, err := f.company.Issuer.GetKeyPair().Encode()
	require.NoError(t, err)
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		require.NoError(t, config.WriteFile(path, content, config.PrivateFileMode))
		return path
	}
	f.settings.GenesisFile = writeFile("genesis", f.cluster.Genesis.Encoded)
	f.settings.AuthorityFile = writeFile("authority", authority)
	f.settings.WrappingKeyFile = writeFile("wrapping", f.company.IssuerWrappingKey.Encode())
	f.settings.EnrollmentCertificateFile = writeFile("enrollment", pki.EncodeChain(f.enrollment.Chain))
	f.setClusterCode(wire.Code_CODE_OK)
	f.startService(maxConnectionCount)
	return f
}

func (f *fixture) startService(connectionCapacity int) {
	s, err := loadService(f.settings, discardLogger)
	require.NoError(f, err)
	_, err = s.renewOwnCertificate(time.Now())
	require.NoError(f, err)
	if f.editService != nil {
		f.editService(s)
	}
	require.NoError(f, s.openStore(f.disk))
	s.connections.capacity = connectionCapacity
	s.readCluster = func(_ context.Context, query *wire.Query) (*wire.QueryResult, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.answerQuery(query)
	}
	if f.readCluster != nil {
		s.readCluster = f.readCluster
	}
	s.writeCluster = func(_ context.Context, operations []*wire.Operation) (results []*wire.OperationResult, _ error) {
		for _, operation := range operations {
			spend, result := operation.GetSpendToken(), &wire.OperationResult{}
			if stored, _ := f.spentTokens.LoadOrStore(string(spend.TokenId), string(spend.KeyDigest)); stored == string(spend.KeyDigest) {
				result.Version = 1
			}
			results = append(results, result)
		}
		if f.losesWriteReplies.Load() {
			return nil, connpool.ErrOutcomeUnknown
		}
		return results, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() { s.serveListener(ctx, listener) })
	f.stopService = sync.OnceFunc(func() {
		cancel()
		server.Wait()
		require.NoError(f, s.store.close())
	})
	f.Cleanup(f.stopService)
	f.service, f.settings.ListenAddress = s, listener.Addr().String()
	f.caller = f.newCaller(f.company.Name, f.cluster.Genesis.ClusterID)
}

// crashAndRestart drops every write that was not synced.
func (f *fixture) crashAndRestart() {
	survivor := f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.stopService()
	f.disk = survivor
	f.startService(maxConnectionCount)
}

func (f *fixture) newCaller(company string, clusterID wire.Digest) *issuerapi.Caller {
	caller := issuerapi.NewCaller(issuerapi.Config{
		Address: f.settings.ListenAddress, ClusterID: clusterID, Members: f.cluster.Genesis.Epoch.MemberList, Company: company,
		CheckAdmission: func(context.Context, *wire.CertificateChain) error { return nil },
	})
	f.Cleanup(caller.Close)
	return caller
}

func (f *fixture) setCluster(answerQuery func(*wire.Query) (*wire.QueryResult, error)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.answerQuery = answerQuery
}

// setClusterCode sets the verdict on callers. The issuer itself stays admitted.
func (f *fixture) setClusterCode(code wire.Code) {
	f.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWrappingKeys() != nil {
			return buildWrappingKeysResult(f.company.IssuerWrappingKey), nil
		}
		return &wire.QueryResult{Code: code}, nil
	})
}

func (f *fixture) issueCredential(role pki.Role, name string) membership.Credential {
	return f.company.Issue(role, name, time.Now()).Credential
}

func (f *fixture) generateSigner() signature.Signer {
	return signature.NewEd25519Signer(f.company.GenerateKey())
}

func (f *fixture) createToken(name string, lifetime time.Duration) string {
	tokens, err := f.caller.CreateTokens(f.Context(), f.operator, []string{name}, lifetime)
	require.NoError(f, err)
	return tokens[0]
}

func (f *fixture) requireIdentity(certified issuerapi.Certified, role pki.Role, id string, lifetime time.Duration) {
	identity, err := f.cluster.Genesis.Epoch.VerifyChain(certified.Chain, time.Now(), role)
	require.NoError(f, err)
	require.Equal(f, id, identity.ID)
	require.WithinDuration(f, time.Now().Add(lifetime), identity.NotAfter, time.Minute)
}

func verifyUnboundToken(codec tokenCodec, token string, now time.Time) (tokenID, string, error) {
	var channel issuerapi.Channel
	return codec.verifyToken(channel.BindToken(token), channel, now)
}
