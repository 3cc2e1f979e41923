package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const backlogReadCount, backlogReadInterval = 600, 100 * time.Millisecond

func buildFollowedFrame(offset int, reads ...audit.Read) *wire.FollowedFrame {
	var encoder audit.ReadEncoder
	for _, read := range reads {
		encoder.Append(&read)
	}
	return &wire.FollowedFrame{
		Content: audit.CompressFrame(encoder.Output), TimeNs: uint64(reads[len(reads)-1].TimeMs) * 1e6,
		End: &wire.AuditPosition{Stream: "org1", Offset: uint64(offset)},
	}
}

// buildBacklog gives each member its own clock offset and frame boundaries.
func buildBacklog(member int) (frames []*wire.FollowedFrame) {
	var reads []audit.Read
	for index := range backlogReadCount {
		timeMs := 1e6 + int64(index)*backlogReadInterval.Milliseconds() + int64(member)*70
		reads = append(reads, audit.Read{Kind: audit.KindGet, TimeMs: timeMs, Target: fmt.Append(nil, index)})
		if (index+member)%3 == 0 || index == backlogReadCount-1 {
			frames, reads = append(frames, buildFollowedFrame(len(frames)+1, reads...)), nil
		}
	}
	return frames
}

type followFixture struct {
	t        *testing.T
	members  *membership.MemberList
	backlogs [7][]*wire.FollowedFrame
	// fetchFaultyPage, if set, replaces the first liarCount members.
	fetchFaultyPage func(context.Context) (*wire.AuditPage, error)
	// replicaCounts holds the ReplicaCount of each visit, by target.
	replicaCounts map[string][]int
}

func newFollowFixture(t *testing.T) *followFixture {
	f := &followFixture{t: t, replicaCounts: map[string][]int{}}
	f.members = pkitest.NewCluster(pkitest.Options{MemberCount: 7}).Genesis.Epoch.MemberList
	for member := range f.backlogs {
		f.backlogs[member] = buildBacklog(member)
	}
	return f
}

func (f *followFixture) fetchPage(ctx context.Context, member int, request *wire.AuditFetch) (*wire.AuditPage, error) {
	if member < liarCount && f.fetchFaultyPage != nil {
		return f.fetchFaultyPage(ctx)
	}
	frames := f.backlogs[member]
	if len(request.Positions) > 0 {
		frames = frames[request.Positions[0].Offset:]
	}
	count := min(len(frames), 5+3*member)
	page := &wire.AuditPage{FollowedFrames: frames[:count], HasMore: count < len(frames)}
	return delayPage(ctx, time.Duration(20*member)*time.Millisecond, page.CloneVT())
}

func (f *followFixture) newFollower(cursor AuditReadCursor) *AuditReadFollower {
	getMembers := func() *membership.MemberList { return f.members }
	return newAuditReadFollower(f.t.Context(), f.fetchPage, getMembers, cursor, func(read *MergedAuditRead) error {
		require.Equal(f.t, read.ReplicaCount <= liarCount, read.Replica != "" || read.Replicas != nil)
		f.replicaCounts[read.Target] = append(f.replicaCounts[read.Target], read.ReplicaCount)
		return nil
	})
}

func TestFaultyReplicasNeitherHideNorDelayReads(t *testing.T) {
	buildEndlessPage := func(timeNs uint64) *wire.AuditPage {
		frame := buildFollowedFrame(1, audit.Read{Kind: audit.KindGet, Target: []byte("forged")})
		frame.TimeNs = timeNs
		return &wire.AuditPage{FollowedFrames: []*wire.FollowedFrame{frame}, HasMore: true}
	}
	damagedPage := buildEndlessPage(0)
	damagedPage.FollowedFrames[0].Content = []byte("damaged")
	for name, test := range map[string]struct {
		delay time.Duration
		page  *wire.AuditPage
	}{
		"silent":           {time.Hour, nil},
		"slow and endless": {2900 * time.Millisecond, buildEndlessPage(0)},
		"in the past":      {50 * time.Millisecond, buildEndlessPage(0)},
		"in the future":    {50 * time.Millisecond, buildEndlessPage(math.MaxUint64)},
		"damaged":          {50 * time.Millisecond, damagedPage},
		"no position":      {0, &wire.AuditPage{FollowedFrames: []*wire.FollowedFrame{{}}, HasMore: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, startTime := newFollowFixture(t), time.Now()
			f.fetchFaultyPage = func(ctx context.Context) (*wire.AuditPage, error) {
				return delayPage(ctx, test.delay, test.page.CloneVT())
			}
			follower := f.newFollower(AuditReadCursor{})
			for hasBacklog := true; hasBacklog; {
				var err error
				hasBacklog, err = follower.PollReads()
				require.NoError(t, err)
				require.Less(t, time.Since(startTime), backlogReadCount*backlogReadInterval/2, name)
			}
			require.NoError(t, follower.FlushReads())
			for index := range backlogReadCount {
				require.Equal(t, []int{5}, f.replicaCounts[fmt.Sprint(index)], "%s: read %d", name, index)
			}
		})
	}
}

func TestRestartedReadFollowerMissesNoRecord(t *testing.T) {
	for _, isCrash := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, savedCursor := newFollowFixture(t), []byte("{}")
			for hasBacklog := true; hasBacklog; {
				var err error
				var cursor AuditReadCursor
				require.NoError(t, json.Unmarshal(savedCursor, &cursor))
				follower := f.newFollower(cursor)
				hasBacklog, err = follower.PollReads()
				require.NoError(t, err)
				if !isCrash || !hasBacklog {
					require.NoError(t, follower.FlushReads())
				}
				savedCursor, err = json.Marshal(follower.GetCursor())
				require.NoError(t, err)
			}
			for index := range backlogReadCount {
				recordCount := 0
				for _, count := range f.replicaCounts[fmt.Sprint(index)] {
					recordCount += count
				}
				if isCrash { // A crash can repeat records.
					recordCount = min(recordCount, 7)
				}
				require.Equal(t, 7, recordCount, "isCrash=%t: read %d", isCrash, index)
			}
		})
	}
}
