package issuer

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestTokenSecretCannotRenameToken(t *testing.T) {
	f := newFixture(t)
	id, _, err := verifyUnboundToken(f.service.tokens, f.createToken("printer", time.Hour), time.Now())
	require.NoError(t, err)
	enrollAs := func(name string) error {
		payload := append(id[:], name...)
		token := f.service.tokens.prefix + base64.RawURLEncoding.EncodeToString(append(f.service.tokens.computeMAC(payload), payload...))
		_, err := f.caller.Enroll(t.Context(), token, f.generateSigner())
		return err
	}
	require.ErrorIs(t, enrollAs("billing"), issuerapi.ErrDenied)
	require.NoError(t, enrollAs("printer"))
}

func TestNewAuthorityInvalidatesTokens(t *testing.T) {
	f := newFixture(t)
	token := f.createToken("web", time.Hour)
	authority, err := f.company.Root.IssueAuthority(f.company.GenerateKey(), pki.NewValidity(time.Now(), 24*time.Hour, time.Hour))
	require.NoError(t, err)
	encoded, err := authority.GetKeyPair().Encode()
	require.NoError(t, err)
	require.NoError(t, config.WriteFile(f.settings.AuthorityFile, encoded, config.PrivateFileMode))
	f.crashAndRestart()
	_, err = f.caller.Enroll(t.Context(), token, f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrUnknownToken)
}

func TestSnapshotOfDiskAcceptsNoTokenThatWasSpentLater(t *testing.T) {
	f := newFixture(t)
	token, signer := f.createToken("web", time.Hour), f.generateSigner()
	snapshot := f.disk.CrashClone(vfs.CrashCloneCfg{})
	_, err := f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err)
	f.stopService()
	f.disk = snapshot
	f.startService(maxConnectionCount)
	_, err = f.caller.Enroll(t.Context(), token, f.generateSigner())
	require.ErrorContains(t, err, "already been used")
	_, err = f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err, "an enrollment can be repeated with its key")
}

func TestEnrollmentWhoseWriteTimesOutDoesNotWasteItsToken(t *testing.T) {
	f := newFixture(t)
	token, signer := f.createToken("web", time.Hour), f.generateSigner()
	f.losesWriteReplies.Store(true)
	firstSigner := f.generateSigner()
	_, err := f.caller.Enroll(t.Context(), token, firstSigner)
	require.ErrorIs(t, err, issuerapi.ErrUnavailable)
	f.losesWriteReplies.Store(false)
	for range 2 {
		_, err = f.caller.Enroll(t.Context(), token, signer)
		require.NoError(t, err)
		_, err = f.caller.Enroll(t.Context(), token, firstSigner)
		require.ErrorContains(t, err, "already been used")
		f.crashAndRestart()
	}
}

func TestCopyWithTheOriginalsInodeNumbersHasAnotherSecret(t *testing.T) {
	originalPath, copyPath := t.TempDir(), t.TempDir()
	original, err := openTestStore(vfs.Default, originalPath, wire.Digest{})
	require.NoError(t, err)
	stored, err := original.getValue([]byte(inodesKey))
	require.NoError(t, err)
	require.NoError(t, original.close())
	time.Sleep(20 * time.Millisecond) // Birth times have the resolution of the kernel's tick.
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(originalPath)))

	// No test can make a file system reuse inode numbers, so the copy's record is given its own.
	const numberBytes = 16
	inodes, err := (&storeOpener{fileSystem: vfs.Default, directory: copyPath}).encodeInodes()
	require.NoError(t, err)
	database, err := pebble.Open(copyPath, &pebble.Options{Logger: pebbleLogger{pebble.DefaultLogger, discardLogger}})
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte(inodesKey), append(inodes[:numberBytes], stored[numberBytes:]...), pebble.Sync))
	require.NoError(t, database.Close())
	copied, err := openTestStore(vfs.Default, copyPath, wire.Digest{})
	require.NoError(t, err)
	require.NoError(t, copied.close())
	hasBirthTime := encodeBirthTime(copyPath) != nil
	require.Equal(t, hasBirthTime, string(original.tokenSecret) != string(copied.tokenSecret))
}

func TestRevokedIssuerIsUnavailableAndNotReady(t *testing.T) {
	healthy := newFixture(t)
	revoked := healthy.startSecondIssuer()
	revoked.setCluster(func(*wire.Query) (*wire.QueryResult, error) {
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED}, nil
	})
	_, err := revoked.caller.Renew(t.Context(), healthy.operator, healthy.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrUnavailable)
	require.ErrorIs(t, revoked.service.buildMonitoredProcess().CheckReadiness(t.Context()), errRevokedIssuer)
	_, err = revoked.caller.CertifyReplicaKey(t.Context(), healthy.enrollment, pki.RoleReplicaChannel, healthy.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrUnavailable)

	revoked.setClusterCode(wire.Code_CODE_OK)
	require.NoError(t, revoked.service.checkWrappingKey(t.Context()))
	require.NoError(t, revoked.service.buildMonitoredProcess().CheckReadiness(t.Context()))
}

func TestWrappingKeyIsCheckedAsSoonAsTheClusterAnswers(t *testing.T) {
	s, err := loadService(newFixture(t).settings, discardLogger)
	require.NoError(t, err)
	publishedKey, err := envelope.NewPrivateWrappingKey(rand.Reader)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		clusterStart := make(chan struct{})
		s.readCluster = func(ctx context.Context, _ *wire.Query) (*wire.QueryResult, error) {
			select {
			case <-clusterStart:
				return buildWrappingKeysResult(publishedKey), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		checkReadiness := s.buildMonitoredProcess().CheckReadiness
		go s.pollWrappingKey(t.Context())
		time.Sleep(2 * firstCheckTimeout)
		require.NoError(t, checkReadiness(t.Context()), "the replica needs its issuer while the cluster is down")
		close(clusterStart)
		time.Sleep(2 * wrappingKeyRetryDelay)
		require.ErrorIs(t, checkReadiness(t.Context()), errWrongWrappingKey)
	})
}
