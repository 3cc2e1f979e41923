package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestPinnedReadFailsOnlyWithoutAQuorumOfPins(t *testing.T) {
	for name, test := range map[string]struct {
		refusing, silent []int
		expected         error
	}{
		"f refuse":                  {refusing: []int{0, 1}},
		"f+1 refuse":                {refusing: []int{0, 1, 2}, expected: clientcore.ErrPinUnavailable},
		"one refuses, f are silent": {refusing: []int{0}, silent: []int{1, 2}, expected: clientcore.ErrPinUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			f.SetScript(replicatest.RefusePinnedReads, test.refusing...)
			f.SetScript(replicatest.DropReplies, test.silent...)
			read := f.startRead(f.session, &wire.Query{
				Kind:  &wire.Query_List{List: &wire.ListQuery{Prefix: "org1/default/"}},
				Point: &wire.LogPoint{Sequence: f.Machine.GetExecutedSequence(), IsPinned: true},
			})
			require.Len(t, f.sent, len(allMembers), "every member must renew the pin")
			f.waitForCompletion(read)
			require.ErrorIs(t, read.err, test.expected)
		})
	}
}
