package state

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

func readMatchingFiles(t *testing.T, pattern string) (content []byte) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		fileContent, err := os.ReadFile(path)
		require.NoError(t, err)
		content = append(content, fileContent...)
	}
	return content
}

func TestEveryTableHasBound(t *testing.T) {
	document, tests := readMatchingFiles(t, "../../docs/internals/records.md"), readMatchingFiles(t, "*_test.go")
	tables := regexp.MustCompile(`\b(table\w+) += '(.)'`).FindAllStringSubmatch(string(readMatchingFiles(t, "*.go")), -1)
	require.NotEmpty(t, tables)
	for _, table := range tables {
		pattern := "(?m)^\\|[^|]*`" + regexp.QuoteMeta(table[2]) + "`[^|]*\\|[^|]+\\| [^|]+ \\| `(Test\\w+)` \\|$"
		row := regexp.MustCompile(pattern).FindSubmatch(document)
		require.NotNil(t, row, "%s needs a bound and a test in docs/internals/records.md", table[1])
		isDefined := regexp.MustCompile(`func ` + string(row[1]) + `\(`).Match(tests)
		require.True(t, isDefined, "%s, the test of %s, does not exist", row[1], table[1])
	}
}

func TestWritesAddNoRecordToFixedTables(t *testing.T) {
	const memberCount = 4
	f := newGovernanceFixture(t, memberCount)
	for member, company := range f.Companies[:memberCount] {
		f.installDataKey(company.Operator, company.Name+"/default")
		f.requireWrite(wire.Code_CODE_OK, company.Operator, buildRevokeFingerprint(wire.Digest{1}))
		f.requireResult(wire.Code_CODE_OK, f.signRotation(member))
	}
	for table, expectedCount := range map[byte]int{
		tableHead: 1, tableMembership: 1, tableMemberList: 1, tableListStep: 0,
		tableCompany: memberCount, tableUsage: memberCount,
	} {
		require.Equal(t, expectedCount, f.countRecords(table), "table=%c", table)
	}
}

func TestBlocksAndWorkloadsAreBoundedAboveQuota(t *testing.T) {
	const grantee = "spiffe://org2.example/"
	f := newGovernanceFixture(t, 4)
	f.applyOperations(f.buildGrant("org2", grantee, permissionRead))
	f.setMaxBytes(1)
	blocks := buildOperations(400, func(index int) *wire.Operation {
		return buildSetBlock(fmt.Sprintf("%s%0200d", grantee, index), true)
	})
	f.applyOperations(blocks[:200]...)
	f.requireWrite(wire.Code_CODE_QUOTA_EXCEEDED, f.owner, blocks[200:]...)
	f.applyOperations(buildRemoveGrant(grantee))
	workloadCount := f.countRecords(tableWorkload)
	f.requireWrite(wire.Code_CODE_DENIED, f.issueKey(0, pki.RoleWorkload, "app"), buildDelete(testKey))
	require.Equal(t, workloadCount, f.countRecords(tableWorkload))
}

func TestPurgeBucketsAreBoundedByQuota(t *testing.T) {
	const keyCount, batchSize = 4000, 500
	f := newGovernanceFixture(t, 4)
	f.setMaxBytes(minPurgeQuota)
	previousVersions := make([]uint64, keyCount)
	for range 2 {
		for first := 0; first < keyCount; first += batchSize {
			results := f.applyOperations(buildOperations(2*batchSize, func(index int) *wire.Operation {
				key := fmt.Sprint(testPrefix, first+index/2)
				return []*wire.Operation{buildPut(key, "x"), buildPurge(key)}[index%2]
			})...).Operations
			for index := range batchSize {
				require.Greater(t, results[2*index].Version, previousVersions[first+index])
				previousVersions[first+index] = results[2*index].Version
			}
		}
		f.advanceTime(time.Hour)
		require.Zero(t, f.countRecords(tableKey))
	}
	require.Less(t, f.countRecords(tablePurge), minPurgeQuota/computeRecordBytes(testNamespace))
}

func TestRecordsOfDeletedNamespacesAreBoundedByQuota(t *testing.T) {
	const batchSize = 100
	f := newGovernanceFixture(t, 4)
	f.setMaxBytes(minPurgeQuota)
	for first, code := 0, wire.Code_CODE_OK; code != wire.Code_CODE_QUOTA_EXCEEDED; first += batchSize {
		require.Equal(t, first, f.countRecords(tablePurge))
		require.Less(t, first, minPurgeQuota/computeRecordBytes(""))
		f.advanceTime(time.Second)
		code = f.executeBlock(f.signTransaction(f.owner, buildOperations(2*batchSize, func(index int) *wire.Operation {
			namespace := fmt.Sprint("org1/", first+index/2)
			return []*wire.Operation{buildCreateNamespace(namespace), buildDeleteScope(namespace)}[index%2]
		})...))[0].Code
	}
}

// An export verifies only against the anchor at its end, so a full quota must prevent no anchor.
func TestAuditAnchorsAreBoundedByRate(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	overwriteKey := func(int) *wire.Operation { return buildPut(testKey, "x") }
	f.applyOperations(buildOperations(wire.DefaultMaxVersions, overwriteKey)...)
	f.setMaxBytes(1)
	initialCount := f.countRecords(tableAudit)
	f.applyInBatches(audit.AnchorInterval, wire.MaxOperationCount, overwriteKey)
	require.Equal(t, initialCount+1, f.countRecords(tableAudit))
}
