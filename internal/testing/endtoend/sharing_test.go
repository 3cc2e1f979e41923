package endtoend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

// readAsOwner returns the undecrypted answer to a query of org1's operator.
func readAsOwner(t *testing.T, cluster *Cluster, query *wire.Query) *wire.QueryResult {
	t.Helper()
	credential, err := config.LoadCredential(cluster.Companies[0].OperatorPath)
	require.NoError(t, err)
	pool := connpool.NewPool(connpool.Config{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList})
	defer pool.Close()
	answer, err := pool.NewSession(credential).Read(NewContext(t), query)
	require.NoError(t, err)
	require.Equal(t, wire.Code_CODE_OK, answer.Result.Code)
	return answer.Result
}

func TestS4FormerGranteeCannotDecryptLaterWrite(t *testing.T) {
	const namespace, key = "org1/shared", "org1/shared/password"
	cluster := StartCluster(t, Options{})
	owner, company := cluster.OpenSession(0), cluster.Companies[1]
	workload, credential := openGrantedWorkload(t, cluster, cluster.OpenSession(1).GetClient(), "shared")
	getQuery := &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: key}}}
	earlierWrite := PutValue(t, owner, key, generateRandomBytes(32))
	RequireValue(t, workload, key, earlierWrite.Value)
	earlier := readAsOwner(t, cluster, getQuery).Value

	// The workload obtains the data key as its client does, and keeps it.
	credentialPath := t.TempDir() + "/workload.pem"
	require.NoError(t, credential.Save(credentialPath))
	identity, err := config.LoadCredential(credentialPath)
	require.NoError(t, err)
	issuer := issuerapi.NewCaller(issuerapi.Config{Address: company.IssuerAddress, ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList, Company: company.Name})
	defer issuer.Close()
	unwrapDataKey := func(value *wire.KeyValue) (envelope.DataKey, error) {
		results, err := issuer.UnwrapDataKeys(NewContext(t), identity, []issuerapi.DataKeyName{{Namespace: namespace, Version: value.Version.DataKeyVersion}})
		require.NoError(t, err)
		return results[0].Key, results[0].Err
	}
	cachedKey, err := unwrapDataKey(earlier)
	require.NoError(t, err)

	_, err = owner.RevokeGrant(NewContext(t), namespace, workload.GetID())
	require.NoError(t, err)
	laterWrite := PutValue(t, owner, key, generateRandomBytes(32))
	later := readAsOwner(t, cluster, getQuery).Value
	_, err = workload.Get(NewContext(t), key)
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = unwrapDataKey(later)
	require.ErrorIs(t, err, issuerapi.ErrDenied)

	// The write carried the new data key, wrapped to the owner alone, so org2's issuer has nothing to unwrap.
	require.Equal(t, earlier.Version.DataKeyVersion+1, later.Version.DataKeyVersion)
	record := readAsOwner(t, cluster, &wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: namespace}}}).Namespace
	require.NotEmpty(t, record.Recipients)
	for _, recipient := range record.Recipients {
		require.Equal(t, "org1", recipient.Company)
	}

	// Its own company's replica stores both ciphertexts, and the cached key opens only the earlier one.
	cluster.WaitUntilExecuted(laterWrite.Receipt.Sequence, 1)
	cluster.Stop()
	require.NotEmpty(t, findFilesContaining(t, company.Replica.DataDirectory, earlier.Ciphertext))
	require.NotEmpty(t, findFilesContaining(t, company.Replica.DataDirectory, later.Ciphertext))
	require.Empty(t, findFilesContaining(t, cluster.Directory, laterWrite.Value))
	plaintext, err := envelope.DecryptValue(cachedKey, key, earlier.Ciphertext)
	require.NoError(t, err)
	require.Equal(t, earlierWrite.Value, plaintext)
	_, err = envelope.DecryptValue(cachedKey, key, later.Ciphertext)
	require.ErrorIs(t, err, envelope.ErrInvalidCiphertext)
}
