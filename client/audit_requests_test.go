package client

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

// liarCount members come first in the member list.
const liarCount = 2

func delayPage(ctx context.Context, delay time.Duration, page *wire.AuditPage) (*wire.AuditPage, error) {
	select {
	case <-time.After(delay):
		return page, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestSlowLiarsDelayChangeLogByBoundedTime(t *testing.T) {
	const entryCount, pageEntryCount, pageCount = 1000, 50, 20
	members := pkitest.NewCluster(pkitest.Options{MemberCount: 7}).Genesis.Epoch.MemberList
	var frames [][]byte
	var digest wire.Digest
	for index := range uint64(entryCount) {
		entry := wire.Encode(&wire.AuditEntry{Sequence: index})
		frames = append(frames, audit.CompressFrame(wire.Encode(&wire.AuditRun{FirstIndex: index + 1, PreviousDigest: digest[:], Entries: [][]byte{entry}})))
		digest = audit.ComputeNextDigest(digest, entry)
	}
	for name, test := range map[string]struct {
		liarDelay, correctDelay time.Duration
		liarEntryCount          uint64
	}{
		"late and empty":            {2800 * time.Millisecond, time.Millisecond, 0},
		"endless page":              {time.Hour, time.Millisecond, 0},
		"one entry at a time":       {900 * time.Millisecond, time.Millisecond, 1},
		"faster than a slow link's": {time.Millisecond, 8 * time.Second, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var pendingCount atomic.Int64
			startTime, pageTime := time.Now(), time.Now()
			fetcher := &auditFetcher{members: members, onPage: func() {
				require.LessOrEqual(t, time.Since(pageTime), liarCount*auditHedgeDelay+test.correctDelay, name)
				pageTime = time.Now()
			}}
			fetcher.fetchPage = func(ctx context.Context, member int, request *wire.AuditFetch) (*wire.AuditPage, error) {
				defer pendingCount.Add(-1)
				if pendingCount.Add(1) > liarCount+1 {
					t.Error("more than f+1 requests are pending")
				}
				delay, count := test.correctDelay, uint64(pageEntryCount)
				if member < liarCount {
					delay, count = test.liarDelay, test.liarEntryCount
				}
				return delayPage(ctx, delay, &wire.AuditPage{OldestIndex: 1, Frames: frames[request.LastIndex-min(count, request.LastIndex) : request.LastIndex]})
			}
			for _, member := range members.GetVoters() {
				fetcher.sources = append(fetcher.sources, auditSource{member: member})
			}
			interval := &auditInterval{firstIndex: 1, cursor: &wire.AuditAnchor{Index: entryCount, Digest: digest[:]}, entries: make([]AuditEntry, entryCount)}
			require.NoError(t, fetcher.fillInterval(t.Context(), interval))
			require.True(t, interval.isComplete(), name)
			require.EqualValues(t, entryCount-1, interval.entries[entryCount-1].Sequence)
			require.LessOrEqual(t, time.Since(startTime), pageCount*(liarCount*auditHedgeDelay+test.correctDelay), name)
		})
	}
}

func TestLiarsCannotProlongListingOfReads(t *testing.T) {
	const segmentCount = 10
	members := pkitest.NewCluster(pkitest.Options{MemberCount: 7}).Genesis.Epoch.MemberList
	var encoder audit.ReadEncoder
	encoder.Append(&audit.Read{Kind: audit.KindGet, Target: []byte("org1/default/key")})
	frames := [][]byte{audit.CompressFrame(encoder.Output)}
	for _, liarDelay := range []time.Duration{100 * time.Millisecond, time.Hour} {
		t.Run(fmt.Sprint(liarDelay), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fetchPage := func(ctx context.Context, member int, request *wire.AuditFetch) (*wire.AuditPage, error) {
					if member < liarCount {
						return delayPage(ctx, liarDelay, &wire.AuditPage{Segment: request.AfterSegment + 1, NewestSegment: math.MaxUint64})
					}
					return delayPage(ctx, time.Millisecond, &wire.AuditPage{Segment: request.AfterSegment + 1, NewestSegment: segmentCount, Frames: frames})
				}
				var cursors []readLogCursor
				for _, member := range members.GetVoters() {
					cursors = append(cursors, readLogCursor{member: member})
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				readCount := 0
				failures, err := listReadLogs(ctx, fetchPage, members, cursors, &AuditReadOptions{}, func(AuditRead) error {
					readCount++
					return nil
				})
				require.NoError(t, err)
				require.NoError(t, ctx.Err())
				require.Equal(t, []string{"org1", "org2"}, slices.Sorted(maps.Keys(failures)))
				require.Equal(t, (members.GetVoterCount()-liarCount)*segmentCount, readCount)
			})
		})
	}
}
