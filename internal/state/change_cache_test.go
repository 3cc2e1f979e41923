package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestCachedChangesEqualTheLog(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	var log []wire.PagedChange
	firstSequence := f.machine.GetHead().Sequence + 1
	for range 150 {
		var puts []*wire.Operation
		var names []string
		for range 1 + random.IntN(wire.MaxOperationCount/4) {
			names = append(names, fmt.Sprintf("%d/%d", random.IntN(20), random.IntN(3)))
			puts = append(puts, buildPut(testPrefix+names[len(names)-1], "x"))
		}
		f.applyOperations(puts...)
		head := f.machine.GetHead().Sequence
		for offset, name := range names {
			log = append(log, wire.PagedChange{Suffix: name, Sequence: head, Offset: uint32(offset)})
		}
		for range 4 {
			first := head - min(head-firstSequence, random.Uint64N(1<<random.IntN(8)))
			last := first + random.Uint64N(head-first+1)
			prefix, suffix := fmt.Sprint(random.IntN(20), "/"), []string{"", "0"}[random.IntN(2)]
			var expected, actual []wire.ChangeCursor
			for _, change := range log {
				if first <= change.Sequence && change.Sequence <= last && change.Suffix[:len(change.Suffix)-1+len(suffix)] == prefix+suffix {
					expected = append(expected, wire.ChangeCursor{Sequence: change.Sequence, Offset: change.Offset})
				}
			}
			for cursor := (&wire.ChangeCursor{Sequence: first}); cursor != nil; {
				query := buildChangesQuery(testPrefix+prefix+suffix, cursor, 50)
				query.GetChanges().ThroughSequence = &last
				page := f.readAsOwner(query).Changes
				for _, change := range listChanges(page) {
					actual = append(actual, wire.ChangeCursor{Sequence: change.Sequence, Offset: change.Offset})
				}
				cursor = page.Next
			}
			require.Equal(t, expected, actual, "name=%s first=%d last=%d", prefix+suffix, first, last)
		}
	}
}

func TestChangeCacheIsEmptiedAtItsLimit(t *testing.T) {
	var cache changeCache
	cache.records.Store(recordName{}, []byte{})
	cache.chargeBytes(maxChangeCacheBytes)
	_, isCached := cache.records.Load(recordName{})
	require.True(t, isCached)
	cache.chargeBytes(1)
	_, isCached = cache.records.Load(recordName{})
	require.False(t, isCached)
}

func TestConcurrentChangePagesEqualThoseOfEmptyCache(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(3, 4))
	for range 100 {
		f.applyOperations(buildOperations(200, func(int) *wire.Operation { return buildPut(fmt.Sprint(testPrefix, random.IntN(400)), "x") })...)
	}
	var readers errgroup.Group
	start, stranger := make(chan struct{}), f.Companies[1].Operator
	for range 300 {
		reader, sequence := drawElement(random, f.owner, f.owner, stranger), f.machine.GetHead().Sequence-random.Uint64N(10)
		cursor := &wire.ChangeCursor{Sequence: sequence - random.Uint64N(90>>random.IntN(6)), Offset: random.Uint32N(200)}
		query := buildChangesQuery(testPrefix+drawElement(random, "", fmt.Sprint(random.IntN(400))), cursor, random.Uint32N(20))
		f.machine.changeCache.chargeBytes(maxChangeCacheBytes + 1)
		_, expected := f.readAt(reader, query, sequence)
		readers.Go(func() error {
			<-start
			actual, err := f.machine.Read(reader.Identity, query, sequence)
			assert.Equal(t, expected, actual, "sequence=%d query=%v", sequence, query)
			return err
		})
	}
	close(start)
	require.NoError(t, readers.Wait())
}
