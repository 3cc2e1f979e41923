package endtoend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestWorkloadRenewsItselfUntilItIsRevoked(t *testing.T) {
	const lifetime = 6 * time.Second
	cluster := StartCluster(t, Options{WorkloadCertificateLifetime: lifetime})
	operator, issuerAddress := cluster.OpenSession(0), cluster.Companies[0].IssuerAddress
	token, err := operator.CreateEnrollmentToken(NewContext(t), "billing", time.Minute)
	require.NoError(t, err)
	credential, err := client.Enroll(NewContext(t), operator.GetClient().GetTrust(), issuerAddress, token)
	require.NoError(t, err)
	expiryTime := time.Now().Add(lifetime + time.Second) // X.509 times are rounded to seconds.
	sessionConfig := client.SessionConfig{Credential: credential, IssuerAddress: issuerAddress}
	workload, err := operator.GetClient().NewSession(sessionConfig)
	require.NoError(t, err)
	_, err = operator.Grant(NewContext(t), "org1/default", client.Grant{Grantee: workload.GetID(), Permission: client.PermissionReadWrite})
	require.NoError(t, err)

	load := StartLoad(t, 1, workload)
	time.Sleep(time.Until(expiryTime))
	_, err = operator.GetClient().NewSession(sessionConfig)
	require.ErrorIs(t, err, client.ErrDenied, "the first certificate should have expired")
	load.WaitForProgress(10)
	writes := load.Stop()

	_, err = operator.RevokeWorkload(NewContext(t), workload.GetID())
	require.NoError(t, err)
	_, err = workload.Get(NewContext(t), writes[0].Key)
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = workload.Put(NewContext(t), writes[0].Key, []byte("overwritten"))
	require.ErrorIs(t, err, client.ErrDenied)
	RequireSavedWrites(t, operator, writes)
}
