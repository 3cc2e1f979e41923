package simulator

import (
	"fmt"
	"github.com/rivenmoor/heptad/internal/consensus"
	"slices"
	"testing"
	"time"
)

func TestMeasureSharedSync(t *testing.T) {
	us := time.Microsecond
	for _, disk := range []time.Duration{200 * us, 1000 * us} {
		for _, c := range [][2]time.Duration{{0, 3000 * us}, {0, 2000 * us}, {0, 1500 * us}, {3000 * us, 3000 * us}, {2000 * us, 2000 * us}, {2000 * us, 1500 * us}, {2000 * us, 1000 * us}} {
			consensus.Hold, consensus.Spacing = c[0], c[1]
			o := buildLocalOptions()
			o.NetworkLatency, o.DiskLatency = 100*us, disk
			s := startClusterWithOptions(t, o)
			frames, last, syncs := 0, time.Duration(0), 0
			observeMessages(s, func(p Packet) {
				if p.From == 1 && p.To == 2 && s.now != last {
					frames++
					last = s.now
				}
			})
			var l []time.Duration
			first := s.GetCommittedSequence()
			d := s.companies[1].machine.disk
			sc := d.syncedCount
			for end := s.now + 400*time.Millisecond; s.now < end; {
				st := s.now
				s.Put(0).onDone = func() { l = append(l, s.now-st) }
				s.runUntil(s.now+s.random.drawDuration(0, 666*us), func() bool {
					if d.syncedCount != sc {
						sc = d.syncedCount
						syncs++
					}
					return false
				})
			}
			slices.Sort(l)
			fmt.Println("disk", disk, "hold", c[0], "spacing", c[1], "blocks/s", (s.GetCommittedSequence()-first)*5/2, "syncs/s", syncs*5/2, "frames/s", frames*5/2, "p50", l[len(l)/2].Round(10*us), "p99", l[len(l)*99/100].Round(10*us), s.failure)
		}
	}
}
