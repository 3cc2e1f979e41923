package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// The source has no record of a token that was spent after it, nor of a CA that was replaced after it.
func TestRestoreEndsEveryEarlierEnrollmentToken(t *testing.T) {
	d := &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()}
	company, source := d.Companies[0], d.getPath("certified.backup")
	createToken := func(name string) string {
		token, err := d.OpenSession(0).CreateEnrollmentToken(endtoend.NewContext(t), name, time.Hour)
		require.NoError(t, err)
		return token
	}
	enrollWorkload := func(token string) error {
		trust, err := client.LoadTrust(company.TrustPath)
		require.NoError(t, err)
		_, err = client.Enroll(endtoend.NewContext(t), trust, company.IssuerAddress, token)
		return err
	}
	spent, unspent := createToken("spent"), createToken("unspent")
	d.RequireCommand(0, "backup", "create", source)
	require.NoError(t, enrollWorkload(spent))

	d.restoreBackup(source)
	require.NoError(t, enrollWorkload(createToken("later")))
	for _, token := range []string{spent, unspent} {
		require.ErrorContains(t, enrollWorkload(token), "unknown enrollment token")
	}
}
