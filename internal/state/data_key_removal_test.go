package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) listDataKeyVersions(namespace string) []uint64 {
	versions, err := operation.ListDataKeyVersions(namespace, func(query *wire.Query) (*wire.QueryResult, error) {
		return f.readAsOwner(query), nil
	})
	require.NoError(f, err)
	return versions
}

func TestDataKeyOutlivesItsValuesPinsAndWrites(t *testing.T) {
	f := newFixture(t)
	initialBytes := f.readQuota().ByteCount
	latePut := wrapPut(&wire.Put{Key: testKey, Ciphertext: []byte("x"), DataKeyVersion: 1, IsDataKeyFresh: true})
	repair := &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: &wire.RepairWraps{
		Namespace: testNamespace, Wraps: []*wire.KeyWrap{{DataKeyVersion: 1, Company: "org1", Ciphertext: []byte("repair")}},
	}}}
	f.advanceTime(time.Hour)
	f.applyOperations(repair, f.buildInstall(f.owner, testNamespace))
	f.advanceTime(dataKeyRetention - time.Second)
	f.applyOperations(latePut, buildDelete(testKey))
	f.advanceTime(time.Hour)
	require.Equal(t, []uint64{1, 2}, f.listDataKeyVersions(testNamespace), "a soft-deleted value uses version 1")
	f.applyOperations(buildPurge(testKey))
	f.leapTime(time.Hour)
	f.advanceTime(dataKeyRetention - time.Second)
	require.Equal(t, []uint64{1, 2}, f.listDataKeyVersions(testNamespace), "a pinned state may use version 1")

	f.advanceTime(time.Second)
	require.Equal(t, []uint64{2}, f.listDataKeyVersions(testNamespace))
	f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, latePut)
	f.applyOperations(repair)
	require.Equal(t, initialBytes, f.readQuota().ByteCount)
	f.applyOperations(f.buildGrant("org2", "spiffe://org2.example/", permissionRead))
	require.Equal(t, 3, f.countRecords(tableWraps))
	query := &wire.CommitmentsQuery{Namespaces: []string{testNamespace}, Versions: []uint64{1}}
	require.Empty(t, f.readAsOwner(&wire.Query{Kind: &wire.Query_Commitments{Commitments: query}}).Commitments[0])
}

// countStoredValues returns, by the key of each DataKeyUseRecord, the stored ciphertexts and the recorded counts.
func (f *fixture) countStoredValues() (stored, recorded map[string]int64) {
	view, err := f.machine.GetDatabase().Acquire(mvcc.Latest)
	require.NoError(f, err)
	defer view.Release()
	stored, recorded = map[string]int64{}, map[string]int64{}
	require.NoError(f, view.Scan([]byte{tableKey}, []byte{tableVersion + 1}, func(key, value []byte) bool {
		record, use := &wire.KeyRecord{Current: &wire.VersionRecord{}}, &wire.DataKeyUseRecord{}
		switch key[0] {
		case tableKey:
			require.NoError(f, record.UnmarshalVT(value))
		case tableVersion:
			require.NoError(f, record.Current.UnmarshalVT(value))
		case tableDataKeyUse:
			require.NoError(f, use.UnmarshalVT(value))
		}
		if metadata := record.Current.Metadata; metadata != nil && !metadata.IsDestroyed {
			namespace := bytes.Join(bytes.SplitN(key[1:], []byte("/"), 3)[:2], []byte("/"))
			stored[string(buildNumberedKey(tableDataKeyUse, string(namespace), metadata.DataKeyVersion))]++
		} else if use.ValueCount != 0 {
			recorded[string(key)] = use.ValueCount
		}
		return true
	}))
	return stored, recorded
}

func drawValueOperations(random *rand.Rand, now time.Time, dataKeyVersions map[string]uint64) (operations []*wire.Operation) {
	for range 1 + random.IntN(6) {
		key := fmt.Sprint(drawElement(random, testNamespace, "org1/a"), "/", random.IntN(1<<random.IntN(4)))
		put := &wire.Put{Key: key, Ciphertext: make([]byte, drawElement(random, 1, 1, 1, maxInlineBytes+1)), IsDataKeyFresh: true}
		put.DataKeyVersion = dataKeyVersions[path.Dir(key)]
		if random.IntN(20) == 0 {
			put.DataKeyVersion, put.ExpiresAtNs = 1+random.Uint64N(put.DataKeyVersion), now.Add(time.Minute).UnixNano()
		}
		step, versions := wrapPut(put), drawElement(random, nil, []uint64{1 + random.Uint64N(40), 1 + random.Uint64N(40)})
		if random.IntN(6) == 0 {
			step = drawElement(random, buildDelete(key, versions...), buildUndelete(key, versions...),
				buildDestroy(key, versions...), buildPurge(key), &wire.Operation{},
				wrapUpdate(&wire.UpdateMetadata{Key: key, MaxVersions: new(drawElement[uint32](random, 0, 1, 3, 20))}))
		}
		operations = append(operations, step)
	}
	return operations
}

// The log starts under the rules of an earlier release, and the scan after the upgrade overlaps writes and discards.
func TestRandomLogKeepsDataKeyOfEveryValue(t *testing.T) {
	const upgradeIndex, discardIndex, lastSlowIndex, blockCount = 40, 45, 110, 200
	for seed := range 3 * *randomLogCount {
		f, random := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{}), mvcc.NewMemoryStore()), rand.New(rand.NewPCG(seed, 0))
		f.rules = rules.Revision(seed % 3)
		f.applyOperations(buildCreateNamespace("org1/a"))
		dataKeyVersions, lastUseTimes := map[string]uint64{testNamespace: 1, "org1/a": 1}, map[string]time.Time{}
		f.applyOperations(f.buildInstall(f.owner, testNamespace), f.buildInstall(f.owner, "org1/a"))
		var purges []*wire.Operation
		for index := range 2 * (seed % 2) {
			key := fmt.Sprint(testPrefix, index, "-long")
			f.applyOperations(wrapUpdate(&wire.UpdateMetadata{Key: key, MaxVersions: new(uint32(wire.MaxVersionCount))}))
			f.applyOperations(buildOperations(600, func(int) *wire.Operation { return buildPut(key, "x") })...)
			purges = append(purges, buildPurge(key))
		}
		for index := range blockCount {
			var requests []*operation.Request
			for range random.IntN(5) {
				requests = append(requests, f.signTransaction(f.owner, drawValueOperations(random, f.now, dataKeyVersions)...))
			}
			switch index {
			case upgradeIndex:
				f.rules = rules.Current
			case discardIndex:
				require.NotEmpty(t, f.machine.latest.Load().record.DataKeyCountCursor)
				requests = append(requests, f.signTransaction(f.owner, append(purges, buildPurge(testKey))...))
			}
			if namespace := drawElement(random, testNamespace, "org1/a", ""); namespace != "" {
				requests = append(requests, f.signTransaction(f.owner, f.buildInstall(f.owner, namespace)))
				dataKeyVersions[namespace]++
			}
			if upgradeIndex <= index && index <= lastSlowIndex {
				f.now = f.now.Add(countTimePerWork)
			} else {
				f.now = f.now.Add(drawElement(random, time.Millisecond, time.Second, maxRunningGap))
			}
			f.executeBlock(requests...)
			stored, recorded := f.countStoredValues()
			for key := range stored {
				lastUseTimes[key] = f.now
			}
			versions := map[string][]uint64{testNamespace: f.listDataKeyVersions(testNamespace), "org1/a": f.listDataKeyVersions("org1/a")}
			for key, lastUseTime := range lastUseTimes {
				if namespace, version := parseNumberedKey([]byte(key)); f.now.Sub(lastUseTime) < dataKeyRetention {
					require.Contains(t, versions[namespace], version, "seed=%d index=%d", seed, index)
				}
			}
			if head := f.machine.latest.Load().record; head.HasDataKeyCounts && len(head.DataKeyCountCursor) == 0 {
				require.Equal(t, stored, recorded, "seed=%d index=%d", seed, index)
			}
		}
		f.applyOperations(f.buildInstall(f.owner, testNamespace), f.buildInstall(f.owner, "org1/a"))
		f.advanceTime(dataKeyRetention)
		stored, _ := f.countStoredValues()
		require.Len(t, stored, f.countRecords(tableDataKeyUse), "seed=%d", seed)
		require.Equal(t, len(stored)+len(dataKeyVersions), f.countRecords(tableDataKey), "seed=%d", seed)
		require.Equal(t, 2*f.countRecords(tableDataKey), f.countRecords(tableWraps), "seed=%d", seed)
	}
}
