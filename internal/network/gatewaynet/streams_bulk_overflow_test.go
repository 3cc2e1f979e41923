//go:build streams

package gatewaynet

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/gateway"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// Together the hosts exceed a link's queue, and each stays within its channel's window.
const (
	bulkHostCount    = 128
	fragmentsPerHost = 96
)

// stalledConn counts the packets of its bulk messages, which it takes only once isOpen is closed.
type stalledConn struct {
	slowConn
	isOpen      chan struct{}
	packetCount atomic.Int64
}

func newStalledConn() *stalledConn { return &stalledConn{isOpen: make(chan struct{})} }

func (c *stalledConn) WaitForBulkSpace(int) { <-c.isOpen }

func (c *stalledConn) SendBulk(batch []byte) (err error) {
	for ; len(batch) > 0 && err == nil; c.packetCount.Add(1) {
		_, batch, err = channel.CutPacket(batch)
	}
	return err
}

type discardingSink struct{}

func (discardingSink) QueuePacket(channel.Packet) {}
func (discardingSink) Flush()                     {}
func (discardingSink) Close()                     {}

type fourMembers struct{}

func (fourMembers) GetVoters() []int   { return []int{0, 1, 2, 3} }
func (fourMembers) GetFaultCount() int { return 1 }

func (fourMembers) GetVoterFaultCount() int { return 1 }

// startUploads links the first members to stalled, and has each host send its fragments to those members.
func startUploads(t *testing.T, stalled ...*stalledConn) (doneCount *atomic.Int64, uploads *sync.WaitGroup) {
	g := &Gateway{core: gateway.NewSwitch(0, func() gateway.Members { return fourMembers{} })}
	for member := range 4 {
		var sink channel.Sink = discardingSink{}
		if member < len(stalled) {
			sink = &PacketConn{conn: stalled[member]}
		}
		g.core.SetLink(member, sink, &gateway.Effects{})
	}
	doneCount, uploads = &atomic.Int64{}, &sync.WaitGroup{}
	body := make([]byte, channel.MaxRoutedBodyBytes)
	for index := range uint64(bulkHostCount) {
		effects := &gateway.Effects{}
		host := g.core.AddHost(discardingSink{}, func() {}, effects)
		handshake := channel.Packet{Kind: channel.HandshakePacket, Address: channel.BuildHostAddress(1, 0)}
		require.NoError(t, host.HandlePacket(handshake, effects))
		reply := channel.Packet{Kind: channel.RecordPacket, Address: index + 1, Body: []byte{byte(channel.FlagHasSession)}}
		g.core.HandleLinkPacket(0, reply, effects)
		uploads.Go(func() {
			for count := range fragmentsPerHost * len(stalled) {
				address := channel.BuildHostAddress(1, count%len(stalled))
				packet := channel.Packet{Kind: channel.RecordPacket, Address: address, Body: body}
				if err := g.forwardBatch(host, []channel.Packet{packet}, effects); err != nil {
					t.Error(err)
				}
			}
			doneCount.Add(1)
		})
	}
	return doneCount, uploads
}

// A host repeats a lost fragment only after a timeout, on a new route.
func TestLinkDropsNoFragmentOfManyLargeWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := []*stalledConn{newStalledConn(), newStalledConn()}
		_, uploads := startUploads(t, links...)
		time.Sleep(time.Second)
		close(links[0].isOpen)
		close(links[1].isOpen)
		uploads.Wait()
		synctest.Wait()
		for _, link := range links {
			require.EqualValues(t, bulkHostCount*fragmentsPerHost, link.packetCount.Load())
		}
	})
}

func TestOneStalledLinkPausesNoHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newStalledConn()
		defer close(link.isOpen)
		doneCount, _ := startUploads(t, link)
		synctest.Wait()
		require.EqualValues(t, bulkHostCount, doneCount.Load())
	})
}

func TestLinkDropsNoFragmentOfManyLargeResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newStalledConn()
		conn, result := &PacketConn{conn: link}, make([]byte, fragmentsPerHost*channel.MaxFragmentBytes)
		var streams []*channel.Stream
		for address := range uint64(bulkHostCount) {
			stream := channel.Exporter(bytes.Repeat([]byte{1}, 32)).NewStream(channel.ReplicaEnd)
			stream.RecordSession()
			stream.QueueMessage(result, 0)
			require.True(t, stream.SendFragments(conn, address))
			streams = append(streams, stream)
		}
		close(link.isOpen)
		for address, stream := range streams {
			conn.Flush()
			synctest.Wait()
			stream.SendFragments(conn, uint64(address)) // An acknowledgement causes this call.
		}
		conn.Flush()
		synctest.Wait()
		require.EqualValues(t, bulkHostCount*fragmentsPerHost, link.packetCount.Load())
	})
}
