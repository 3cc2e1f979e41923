package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// The source has no record of a token or a use of a secret ID that was spent after it,
// nor of a CA that was replaced after it.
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
	limited, unlimited := d.createSecretID(1), d.createSecretID(0)
	d.RequireCommand(0, "backup", "create", source)
	require.NoError(t, d.logInWithSecretID(limited))
	require.NoError(t, enrollWorkload(spent))

	d.restoreBackup(source)
	require.NoError(t, enrollWorkload(createToken("later")))
	for _, token := range []string{spent, unspent} {
		require.ErrorContains(t, enrollWorkload(token), "unknown enrollment token")
	}
	for _, secretID := range []string{limited, unlimited} {
		require.ErrorIs(t, d.logInWithSecretID(secretID), client.ErrDenied)
	}
	require.NoError(t, d.logInWithSecretID(d.createSecretID(1)))
}

func (d *drill) createSecretID(useCount int64) string {
	operator := d.OpenSession(0)
	_, err := operator.CreateAppRole(endtoend.NewContext(d.t), client.AppRole{Name: "job", RoleID: "job", Workload: "job"})
	require.NoError(d.t, err)
	secretID, err := operator.CreateSecretID(endtoend.NewContext(d.t), "job", client.SecretIDOptions{UseCount: &useCount})
	require.NoError(d.t, err)
	return secretID.Value
}

func (d *drill) logInWithSecretID(secretID string) error {
	_, err := d.OpenSession(0).GetClient().ObtainCredential(endtoend.NewContext(d.t), client.LoginConfig{
		Company: "org1", IssuerAddress: d.Companies[0].IssuerAddress,
		AppRole: &client.AppRoleLogin{RoleID: "job", GetSecretID: func() (string, error) { return secretID, nil }},
	})
	return err
}
