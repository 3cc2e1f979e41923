package proxy

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOnlyAffectedLinksPassThroughProxy(t *testing.T) {
	require.Empty(t, listLinks(7, nil))
	require.Len(t, listLinks(7, []Fault{{Mode: workload.ModeDrop, Targets: []int{3}}}), 12)
	require.Len(t, listLinks(7, []Fault{{Mode: workload.ModeDrop, Targets: []int{3}, HostCount: 2}}), 12+12+2)
	require.Len(t, listLinks(7, []Fault{{Mode: workload.ModeEclipse, Targets: []int{3}, HostCount: 2}}), 12+6+14)
}

func TestPartitionCutsOnlyItsDirection(t *testing.T) {
	links := []Link{{Source: 0, Destination: 2}, {Source: 2, Destination: 0}, {Source: 0, Destination: 1}, {Source: 2, Destination: 3}}
	for mode, expected := range map[string][]treatment{
		"":                    {cutLink, cutLink, forwardBytes, forwardBytes},
		workload.ModeOutbound: {cutLink, forwardBytes, forwardBytes, forwardBytes},
		workload.ModeInbound:  {forwardBytes, cutLink, forwardBytes, forwardBytes},
	} {
		fault := &activeFault{Fault: Fault{Mode: mode, Targets: []int{0, 1}}}
		for index, link := range links {
			require.Equal(t, expected[index], fault.selectTreatment(link), "mode=%q link=%+v", mode, link)
		}
	}
}

func TestRelayKeepsOrderAcrossDelayAndClosesAfterCut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	started, err := startRelay(t.Context(), Link{}, listener.Addr().String(), route{})
	require.NoError(t, err)
	source, err := net.Dial("tcp", started.listener.Addr().String())
	require.NoError(t, err)
	defer source.Close()
	destination, err := listener.Accept()
	require.NoError(t, err)
	defer destination.Close()

	fault := &activeFault{details: map[string]int{}}
	sendSegment := func(applied treatment, text string, expectedEffectCount int) {
		started.setRule(rule{treatment: applied, fault: fault})
		_, err := source.Write([]byte(text))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return fault.getOutcome().EffectCount == expectedEffectCount }, time.Minute, time.Millisecond)
	}
	startTime := time.Now()
	sendSegment(delayBytes, "a", 1)
	sendSegment(forwardBytes, "b", 1)
	received := make([]byte, 2)
	_, err = io.ReadFull(destination, received)
	require.NoError(t, err)
	require.Equal(t, "ab", string(received))
	require.GreaterOrEqual(t, time.Since(startTime), segmentDelay)

	sendSegment(cutLink, "c", 2)
	started.setRule(rule{})
	received, err = io.ReadAll(destination)
	require.NoError(t, err)
	require.Empty(t, received)
}

func TestProxyRefusesInvalidInput(t *testing.T) {
	listMembers := func(address string) *membership.MemberList {
		return pkitest.NewCluster(pkitest.Options{MemberCount: 4, EditMember: func(_ int, member *wire.Member) {
			member.ClientAddress, member.PeerAddress = address, address
		}}).Genesis.Epoch.MemberList
	}
	settings := Config{Companies: make([]Company, 4)}
	require.NoError(t, checkConfig(settings, listMembers("127.0.0.1:1")))
	require.ErrorContains(t, checkConfig(settings, listMembers("replica.invalid:1")), "loopback")
	settings.Links = []Link{{Destination: 4}}
	require.ErrorContains(t, checkConfig(settings, listMembers("127.0.0.1:1")), "destination 4")
	require.ErrorContains(t, Fault{Mode: "flood", Targets: []int{0}}.validate(4), "flood")
	require.ErrorContains(t, Fault{Targets: []int{4}}.validate(4), "targets")

	var output strings.Builder
	require.NoError(t, Serve(t.Context(), strings.NewReader(`{"FaultID": 1}`), &output))
	require.Contains(t, output.String(), "expected Config")
	require.ErrorContains(t, Serve(t.Context(), strings.NewReader("]"), &output), "decode")
}
