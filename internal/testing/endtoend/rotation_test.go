package endtoend

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

// handshakeMetric counts a replica's TLS handshakes with peers, gateways and hosts.
const handshakeMetric = "heptad_replica_tls_handshakes_total"

// readReplicaMetric returns the value of the metric at each member.
func readReplicaMetric(t *testing.T, cluster *Cluster, name string) (values []float64) {
	for _, company := range cluster.Companies {
		page, err := fetchPage(company.Replica.Name, company.MetricsAddress, "/metrics")
		value, metricErr := sumMetric(page, name)
		require.NoError(t, errors.Join(err, metricErr))
		values = append(values, value)
	}
	return values
}

// waitForInitialHandshakes returns handshakeMetric once each of hostCount hosts has a session at every replica, and the
// metric has not changed for stableDuration. A link on a loaded machine dials stripes after its initial probes.
func waitForInitialHandshakes(t *testing.T, c *Cluster, hostCount float64, stableDuration time.Duration) []float64 {
	var counts []float64
	var changeTime time.Time
	WaitUntil(t, func() error {
		sessionCounts, pollTime := readReplicaMetric(t, c, "heptad_replica_sessions"), time.Now()
		if current := readReplicaMetric(t, c, handshakeMetric); !slices.Equal(counts, current) {
			counts, changeTime = current, time.Now()
		}
		if slices.Min(sessionCounts) < hostCount || pollTime.Sub(changeTime) < stableDuration {
			time.Sleep(stableDuration / 8) // Each poll costs the replicas CPU time.
			return fmt.Errorf("handshakes continue: handshake_counts=%v session_counts=%v", counts, sessionCounts)
		}
		return nil
	})
	return counts
}

// A host whose requests stall on a loaded machine dials further gateways. Here those dials fail, so a handshake is a
// reconnection. TestRotationsUnderLoadCauseNoDialOrHandshake shows that a rotation causes no such dial.
func TestKeysRotateUnderLoadWithoutErrorOrReconnect(t *testing.T) {
	// After three rotations, every certificate that was in use at the start has expired.
	const rotationCount, rotationInterval = 4, 4 * time.Second
	cluster := StartCluster(t, Options{RotationInterval: rotationInterval, HasOneGatewayPerHost: true})
	// An issuer that has started before a replica may open that channel only with its next read, 30 s later.
	for _, company := range cluster.Companies {
		company.Issuer.Stop()
	}
	cluster.StartIssuers(AllMembers...)
	session := cluster.OpenSession(0)
	load := StartLoad(t, 4, session)
	load.WaitForProgress(3)
	cluster.WaitForMembers("a first rotation", AllMembers, func(_ int, status client.MemberStatus) bool { return status.KeyGeneration > 0 })
	const hostCount = ReplicaCount + 2 // The issuers, the cluster's observer and session.
	countsBefore := waitForInitialHandshakes(t, cluster, hostCount, rotationInterval)
	statusBefore := cluster.GetStatus()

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
	require.Equal(t, countsBefore, readReplicaMetric(t, cluster, handshakeMetric), "TLS handshakes by member")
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
