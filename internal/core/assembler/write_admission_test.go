package assembler

import (
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const writesPerSecond = 500

func (h *fakeHost) sendKeyCheck(header *wire.HostRequest) *sentRequest {
	return h.send(&wire.RequestContent{Class: smallWrites, Reads: make([]byte, 1)}, header)
}

func (h *fakeHost) sendWrite() *sentRequest {
	return h.send(&wire.RequestContent{Class: smallWrites, Write: []byte{1}}, &wire.HostRequest{})
}

// delayWrites has each member answer the writes in order, one per interval and after latency, and all reads at once.
func (n *network) delayWrites(interval, latency time.Duration, reportsDelay bool) {
	for _, member := range n.members {
		var busyTime time.Duration
		member.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
			if len(answer.Signature) == 0 {
				return true
			}
			if busyTime = max(busyTime, n.now) + interval; reportsDelay {
				answer.QueueDelayMs = uint32((busyTime - n.now) / ms)
			}
			n.schedule(busyTime-n.now+latency, func() { member.send(exchange.KindAnswerRow, answer) })
			return false
		}
	}
}

// runPuts sends a key check per interval, and a write within 60 ms after each one that is decided.
func (n *network) runPuts(hosts []*fakeHost, interval, duration time.Duration) (writes *[]*sentRequest) {
	writes = new([]*sentRequest)
	for index := range int(duration / interval) {
		host := hosts[index%len(hosts)]
		check := host.sendKeyCheck(&wire.HostRequest{})
		var sendWriteIfChecked func()
		sendWriteIfChecked = func() {
			if check.latency != 0 {
				*writes = append(*writes, host.sendWrite())
			} else if check.end == nil {
				n.schedule(60*ms, sendWriteIfChecked)
			}
		}
		n.schedule(60*ms, sendWriteIfChecked)
		n.runFor(interval)
	}
	return writes
}

func (n *network) addHosts(count int) (hosts []*fakeHost) {
	for range count {
		hosts = append(hosts, n.addHost())
	}
	return hosts
}

func TestF3ExcessOfPutsIsShedAtTheirKeyChecks(t *testing.T) {
	t.Parallel()
	for name, reportsDelay := range map[string]bool{"backlog at the workers": true, "backlog in consensus": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const interval = time.Second / writesPerSecond
			n := newWarmNetwork(t)
			hosts := n.addHosts(100)
			n.delayWrites(interval, 0, reportsDelay)
			n.runPuts(hosts, interval/3, 3*time.Second)
			fetch := hosts[0].sendKeyCheck(&wire.HostRequest{FetchesKeys: true})
			writes := n.runPuts(hosts, interval/3, 2*time.Second)
			n.runFor(time.Second)
			if len(*writes) < 2*writesPerSecond*9/10 {
				t.Fatalf("F3 violated: write_count=%d in 2 s, capacity %d per second", len(*writes), writesPerSecond)
			}
			checkAllWithin(t, *writes, 450*ms)
			fetch.checkResult(t, "value 0", 45*ms)
		})
	}
}

func TestF3SlowerConsensusStopsCountingAsAQueue(t *testing.T) {
	t.Parallel()
	const interval = 10 * ms
	n := newWarmNetwork(t)
	hosts := n.addHosts(10)
	n.runPuts(hosts, interval, time.Second)
	n.delayWrites(0, 400*ms, false)
	n.runPuts(hosts, interval, 10*time.Second)
	writes := n.runPuts(hosts, interval, time.Second)
	n.runFor(time.Second)
	if count := countWithin(*writes, 450*ms); count != int(time.Second/interval) {
		t.Fatalf("F3 violated: saved_count=%d, expected %d", count, time.Second/interval)
	}
}

func TestF3OnlyAWriteAfterARecentKeyCheckSkipsTheQueue(t *testing.T) {
	n := newWarmNetwork(t)
	checked, expired := n.addHost(), n.addHost()
	expired.sendKeyCheck(&wire.HostRequest{})
	n.runFor(keyCheckLifetime)
	checked.sendKeyCheck(&wire.HostRequest{})
	n.runFor(100 * ms)
	for _, l := range n.gateway.links[:memberCount] {
		l.windows[smallWrites].openCost = minCalmWindow * 3 / 2
	}
	first, second, late := checked.sendWrite(), checked.sendWrite(), expired.sendWrite()
	n.runFor(time.Second)
	if first.latency == 0 || second.end == nil || late.end == nil {
		t.Fatalf("F3 violated: first=%+v second=%+v late=%+v, expected only the first to be decided", first, second, late)
	}
}

func TestF3RequestsWaitOnlyBrieflyAfterARefusal(t *testing.T) {
	n := newWarmNetwork(t)
	n.closeWindows(0, 1, 2, 3, 4, 5, 6)
	host := n.addHost()
	for _, expectedWait := range []time.Duration{maxBurstWait, overloadWaitFactor * targetDelays[smallReads]} {
		refusedCount := n.gateway.statistics.RefusedCount
		host.sendRead(1)
		n.runFor(expectedWait - ms)
		isEarly := n.gateway.statistics.RefusedCount != refusedCount
		n.runFor(20 * ms)
		if isEarly || n.gateway.statistics.RefusedCount != refusedCount+1 {
			t.Fatalf("F3 violated: is_early=%t, expected a refusal after %s", isEarly, expectedWait)
		}
	}
}

func TestF3WriteWaitsBehindUnsentDataUnlessThatIsBulk(t *testing.T) {
	for _, hasBulkRequest := range []bool{false, true} {
		n := newWarmNetwork(t)
		for _, member := range n.members {
			if member.sink.queuedBytes = 1 << 20; hasBulkRequest {
				n.gateway.links[member.index].windows[wire.RequestClass_REQUEST_CLASS_BULK].openCost = 1 << 20 / bytesPerCost
			}
		}
		content := &wire.RequestContent{Class: smallWrites, Write: make([]byte, 2*smallContentBytes)}
		write := n.addHost().send(content, &wire.HostRequest{})
		if n.runFor(100 * ms); (write.latency != 0) != hasBulkRequest {
			t.Fatalf("F3 violated: has_bulk_request=%t latency=%s", hasBulkRequest, write.latency)
		}
		for _, member := range n.members {
			member.sink.queuedBytes = 0
		}
		n.runFor(100 * ms)
		write.checkResult(t, "value 0", 145*ms)
	}
}

func TestF3PutsGetTheirShareWhileReadsAreRefused(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.runLoad(2, time.Second)
	var reads, checks []*sentRequest
	for range 1000 {
		for range 5 {
			checks = append(checks, f.hosts[f.random.IntN(len(f.hosts))].sendKeyCheck(&wire.HostRequest{}))
		}
		reads = append(reads, f.runLoad(2, ms)...)
	}
	f.runFor(time.Second)
	readCount, checkCount := countWithin(reads, time.Second), countWithin(checks, time.Second)
	if ratio := float64(readCount) / float64(checkCount); ratio < 0.8*readsPerKeyCheck || ratio > 1.2*readsPerKeyCheck {
		t.Fatalf("F3 violated: read_count=%d key_check_count=%d, expected a ratio near %d",
			readCount, checkCount, readsPerKeyCheck)
	}
}
