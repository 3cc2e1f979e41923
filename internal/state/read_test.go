package state

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestListRespectsPathBoundaries(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"pay", "pay-x", "pay/a", "pay/b/c", "pay2/a", "gone/a"} {
		f.applyOperations(buildPut(testPrefix+name, "x"))
	}
	f.applyOperations(buildDelete(testPrefix + "gone/a"))
	for _, test := range []struct {
		query    *wire.ListQuery
		expected string
	}{
		{&wire.ListQuery{Prefix: testPrefix}, "pay pay-x pay/ pay2/"},
		{&wire.ListQuery{Prefix: testPrefix, IncludeDeleted: true}, "gone/ pay pay-x pay/ pay2/"},
		{&wire.ListQuery{Prefix: testPrefix + "pay/"}, "pay/a pay/b/"},
		{&wire.ListQuery{Prefix: testPrefix + "pay/", IsRecursive: true}, "pay/a pay/b/c"},
		{&wire.ListQuery{Prefix: testPrefix + "none/"}, ""},
	} {
		for test.query.Limit = range uint32(4) {
			require.Equal(t, test.expected, strings.ReplaceAll(strings.Join(f.listAllPages(test.query), " "), testPrefix, ""), "query=%v", test.query)
		}
	}
	f.requireRead(wire.Code_CODE_INVALID, f.owner, wrapList(&wire.ListQuery{Prefix: testPrefix + "pay"}))
	f.requireRead(wire.Code_CODE_INVALID, f.owner, wrapList(&wire.ListQuery{Prefix: testPrefix, After: "org1/a"}))
}

func listChanges(page *wire.ChangePage) []wire.PagedChange {
	return slices.Collect(page.IterateChanges())
}

func TestChangesArePagedWithoutGaps(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testPrefix+"pay/a", "x"), buildPut(testPrefix+"pay2/a", "x"), buildPut(testPrefix+"pay", "x"), buildPut(testPrefix+"pay/b", "x"))
	f.applyOperations(buildDelete(testPrefix+"pay/a"), buildPurge(testPrefix+"pay/b"))
	for limit := range uint32(4) {
		var changes []string
		for cursor := (&wire.ChangeCursor{}); cursor != nil; {
			page := f.readAsOwner(buildChangesQuery(testPrefix+"pay/", cursor, limit)).Changes
			for _, change := range listChanges(page) {
				changes = append(changes, strings.TrimPrefix(change.Kind.String(), "CHANGE_KIND_")+" "+"pay/"+change.Suffix)
			}
			cursor = page.Next
		}
		require.Equal(t, []string{"PUT pay/a", "PUT pay/b", "DELETE pay/a", "PURGE pay/b"}, changes)
	}
	lastSequence := f.machine.GetHead().Sequence
	f.advanceTime(changeLogRetention)
	f.requireRead(wire.Code_CODE_CURSOR_TOO_OLD, f.owner, buildChangesQuery(testPrefix, &wire.ChangeCursor{Sequence: lastSequence}, 0))
	f.readAsOwner(buildChangesQuery(testPrefix, &wire.ChangeCursor{Sequence: lastSequence + 1}, 0))
}

func TestMultiGetIsBounded(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testKey, strings.Repeat("x", wire.MaxCiphertextBytes)))
	buildQuery := func(keys ...string) *wire.Query {
		query := &wire.MultiGetQuery{}
		for _, key := range keys {
			query.Gets = append(query.Gets, &wire.GetQuery{Key: key})
		}
		return &wire.Query{Kind: &wire.Query_MultiGet{MultiGet: query}}
	}
	values := f.readAsOwner(buildQuery(testKey, testPrefix+"b", "org2/default/a")).Values
	require.Equal(t, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_NOT_FOUND, wire.Code_CODE_DENIED}, []wire.Code{values[0].Code, values[1].Code, values[2].Code})
	f.requireRead(wire.Code_CODE_LIMIT_EXCEEDED, f.owner, buildQuery(slices.Repeat([]string{testKey}, 5)...))
	f.requireRead(wire.Code_CODE_LIMIT_EXCEEDED, f.owner, buildQuery(make([]string, wire.MaxMultiGetCount+1)...))
	f.requireRead(wire.Code_CODE_INVALID, f.owner, buildQuery())
	f.requireRead(wire.Code_CODE_INVALID, f.owner, nil)
}

func TestUnrelatedWritesLeaveAnswersUnchanged(t *testing.T) {
	f := newFixture(t)
	reader := f.issueKey(1, pki.RoleWorkload, "reader")
	f.applyOperations(f.buildGrant("org2", reader.Identity.ID, permissionRead), buildPut(testKey, "x"), buildPut(testPrefix+"hot", "x"))
	queries := []*wire.Query{buildGet(testKey, 0), buildGet(testPrefix+"absent", 0), buildGet("org3/default/a", 0), wrapList(&wire.ListQuery{Prefix: testPrefix}), buildChangesQuery(testKey, nil, 0)}
	sequence := f.machine.GetHead().Sequence
	f.applyOperations(buildPut(testPrefix+"hot", "y"))
	requireUnchanged := func(query *wire.Query) {
		_, before := f.readAt(reader, query, sequence)
		_, after := f.readAt(reader, query, mvcc.Latest)
		require.Equal(t, before, after, "query=%v", query)
	}
	requireUnchanged(buildStatusQuery())
	f.applyOperations(f.buildGrant("org3", "spiffe://org3.example/", permissionAny), buildRemoveGrant("spiffe://org3.example/"), buildRevokeID("spiffe://org1.example/other"))
	for _, query := range queries {
		requireUnchanged(query)
	}
}

// TestConcurrentReadsMatchTheirState alternates a grant, so that the verdict follows from the
// sequence number and any use of another state's cache shows.
func TestConcurrentReadsMatchTheirState(t *testing.T) {
	f := newFixture(t)
	reader := f.issueKey(0, pki.RoleWorkload, "reader")
	grant, remove := f.buildGrant("org1", reader.Identity.ID, permissionRead), buildRemoveGrant(reader.Identity.ID)
	firstSequence := f.machine.GetHead().Sequence
	f.applyOperations(grant)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for lag := range uint64(2) {
		readers.Go(func() {
			for !isDone.Load() {
				sequence := f.machine.GetHead().Sequence - lag
				answer, err := f.machine.Read(reader.Identity, buildGet(testKey, 0), sequence)
				var result wire.QueryResult
				expected := []wire.Code{wire.Code_CODE_DENIED, wire.Code_CODE_NOT_FOUND}[(sequence-firstSequence)%2]
				if !assert.NoError(t, err) || !assert.NoError(t, result.UnmarshalVT(answer.Result)) || !assert.Equal(t, expected, result.Code, fmt.Sprint("sequence=", sequence)) {
					return
				}
			}
		})
	}
	for range 200 {
		f.applyOperations(remove)
		f.applyOperations(grant)
	}
	_, err := f.machine.Read(reader.Identity, buildGet(testKey, 0), f.machine.GetHead().Sequence+1)
	require.ErrorIs(t, err, mvcc.ErrNotExecuted)
}

// Every block writes the key, so a digest that the cache keeps too long or takes from an old state shows.
func TestConcurrentDigestsMatchTheirState(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.applyOperations(buildPut(testKey, "x"))
	}
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for lag := range uint64(3) {
		readers.Go(func() {
			for !isDone.Load() {
				sequence := f.machine.GetHead().Sequence - lag
				expected, expectedErr := f.machine.Read(f.owner.Identity, buildGet(testKey, 0), sequence)
				actual, err := f.machine.ReadDigest(f.owner.Identity, buildGet(testKey, 0), sequence)
				if !assert.NoError(t, errors.Join(expectedErr, err)) || !assert.Equal(t, expected.ResultDigest, actual.ResultDigest) || !assert.Equal(t, sequence, actual.LastChange) {
					return
				}
			}
		})
	}
	for range 500 {
		f.applyOperations(buildPut(testKey, "x"))
	}
}

// A key's record lets its query skip blocks. A prefix's query scans them all, so it is the reference.
func TestChangesOfKeyEqualThoseOfItsPrefixInEveryRange(t *testing.T) {
	const prefix, key = testPrefix + "only/", testPrefix + "only/key"
	f := newFixture(t)
	other := buildPut(testPrefix+"other", "x")
	for _, operations := range [][]*wire.Operation{
		{other}, {buildPut(key, "x")}, {other}, {buildPut(key, "x"), other, buildDelete(key)}, {other}, {other},
		{buildPurge(key)}, {other}, {buildPut(key, "x"), buildPurge(key), buildPut(key, "x")}, {other},
	} {
		f.applyOperations(operations...)
		head := f.machine.GetHead().Sequence
		for first := range head + 2 {
			for last := range head + 2 {
				readChanges := func(name string) []wire.PagedChange {
					query := buildChangesQuery(name, &wire.ChangeCursor{Sequence: first, Offset: uint32(last % 2)}, 0)
					query.GetChanges().ThroughSequence = &last
					return listChanges(f.readAsOwner(query).Changes)
				}
				changes := readChanges(key)
				for index, change := range changes {
					require.LessOrEqual(t, change.Sequence, last)
					changes[index].Suffix += "key"
				}
				require.Equal(t, readChanges(prefix), changes, "head=%d first=%d last=%d", head, first, last)
			}
		}
	}
	require.EqualValues(t, 7, f.readAsOwner(buildChangesQuery(key, nil, 0)).Changes.GetChangeCount())
}
