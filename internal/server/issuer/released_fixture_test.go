package issuer

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReleasedIssuerDirectoryOpensWhole(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../../cli/backup/testdata/released-1")))
	var expected struct {
		Time         time.Time
		SpentToken   string `json:"spent_token"`
		UnspentToken string `json:"unspent_token"`
	}
	content, err := os.ReadFile(filepath.Join(directory, "expected.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &expected))
	settings, err := config.LoadIssuer(filepath.Join(directory, "org1", "issuer.toml"))
	require.NoError(t, err)

	var s *service
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(expected.Time)) // The certificates are valid then.
		s, err = loadService(settings, discardLogger)
		require.NoError(t, err)
		_, err = s.renewOwnCertificate(time.Now())
		require.NoError(t, err)
	})
	require.NoError(t, s.openStore(vfs.Default))
	defer func() { require.NoError(t, s.store.close()) }()

	position, err := s.store.raisePosition(&wire.WalPosition{})
	require.NoError(t, err)
	require.NotZero(t, position.RecordIndex)
	for token, expectedErr := range map[string]error{expected.SpentToken: issuerapi.ErrDenied, expected.UnspentToken: nil} {
		id, name, err := verifyUnboundToken(s.tokens, token, expected.Time)
		require.NoError(t, err)
		creator, err := s.store.loadTokenCreator(id, name)
		require.NoError(t, err)
		require.Contains(t, string(creator), "spiffe://org1.example/heptad/operator/admin")
		_, err = s.store.spendToken(id, make([]byte, 32), 1)
		require.ErrorIs(t, err, expectedErr)
	}

	// The upgrade has recorded the CA, so a later one ends the release's tokens.
	require.NoError(t, s.store.close())
	s.authority = pkitest.NewCluster(pkitest.Options{MemberCount: 4}).Companies[0].Issuer
	require.NoError(t, s.openStore(vfs.Default))
	_, _, err = verifyUnboundToken(s.tokens, expected.UnspentToken, expected.Time)
	require.ErrorIs(t, err, issuerapi.ErrUnknownToken)
}
