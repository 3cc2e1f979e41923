package endtoend

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

// readHandshakeCounts returns each replica's count of TLS handshakes with peers, gateways and hosts.
func readHandshakeCounts(t *testing.T, cluster *Cluster) (counts []float64) {
	for _, company := range cluster.Companies {
		page, err := fetchPage(company.Replica.Name, company.MetricsAddress, "/metrics")
		count, metricErr := sumMetric(page, "heptad_replica_tls_handshakes_total")
		require.NoError(t, errors.Join(err, metricErr))
		counts = append(counts, count)
	}
	return counts
}

// A host whose requests stall on a loaded machine dials further gateways. Here those dials fail, so every handshake is a
// reconnection. TestRotationsUnderLoadCauseNoDialOrHandshake shows that a rotation causes no such dial.
func TestKeysRotateUnderLoadWithoutErrorOrReconnect(t *testing.T) {
	// After three rotations, every certificate that was in use at the start has expired.
	const rotationCount = 4
	cluster := StartCluster(t, Options{RotationInterval: 4 * time.Second, HasOneGatewayPerHost: true})
	session := cluster.OpenSession(0)
	load := StartLoad(t, 4, session)
	load.WaitForProgress(3)
	// The counts include each issuer's connections, so wait until the start-up handshakes are over.
	cluster.WaitForMembers("a first rotation", AllMembers, func(_ int, status client.MemberStatus) bool { return status.KeyGeneration > 0 })
	statusBefore, countsBefore := cluster.GetStatus(), readHandshakeCounts(t, cluster)

	for rotation := uint64(1); rotation <= rotationCount; rotation++ {
		cluster.WaitForMembers(fmt.Sprintf("rotation %d", rotation), AllMembers, func(member int, status client.MemberStatus) bool {
			load.RequireNoError()
			return status.KeyGeneration >= statusBefore.Members[member].KeyGeneration+rotation
		})
	}
	load.WaitForProgress(3)
	writes := load.Stop()

	require.EqualValues(t, ReplicaCount, session.GetClient().GetStatistics().HandshakeCount, "expected one TLS handshake per replica")
	for member, count := range countsBefore {
		require.NotZero(t, min(count, float64(statusBefore.Members[member].HandshakeCount)))
	}
	require.Equal(t, countsBefore, readHandshakeCounts(t, cluster), "TLS handshakes by member")
	firstReceipt, lastReceipt := writes[0].Receipt, writes[len(writes)-1].Receipt
	require.GreaterOrEqual(t, lastReceipt.Epoch, firstReceipt.Epoch+rotationCount)
	for _, signer := range lastReceipt.Signers {
		require.NotEqual(t, FindSigningKey(firstReceipt, signer.Company), signer.PublicKey)
	}
	RequireSavedWrites(t, session, writes)
}

func TestRevokedKeyCountsInNoLaterReceipt(t *testing.T) {
	const target, targetCompany, revokingMember = 2, "org3", 1
	cluster := StartCluster(t, Options{})
	session := cluster.OpenSession(0)
	// With two others down, the target signs every receipt, so its key cannot be absent by chance.
	cluster.KillReplicas(5, 6)
	load := StartLoad(t, 4, session)
	load.WaitForProgress(3)
	revokedKey := cluster.GetStatus().Members[target].ActiveKey
	require.NotEmpty(t, revokedKey)

	revocation, err := cluster.OpenSession(revokingMember).RevokeMemberKey(NewContext(t), targetCompany)
	require.NoError(t, err)
	load.WaitForProgress(10)
	writes := load.Stop()

	countByIsLater := map[bool]int{}
	for _, write := range writes {
		isLater := write.Receipt.Sequence > revocation.Sequence
		countByIsLater[isLater]++
		key := FindSigningKey(write.Receipt, targetCompany)
		require.NotEmpty(t, key)
		require.Equal(t, !isLater, key == revokedKey, "sequence=%d revocation_point=%d", write.Receipt.Sequence, revocation.Sequence)
	}
	require.Positive(t, countByIsLater[false])
	require.Positive(t, countByIsLater[true])
	RequireSavedWrites(t, session, writes)
}
