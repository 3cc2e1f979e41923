//go:build !linux

package stripe

import (
	"time"
)

func setCongestionControl(optionSocket, []string) {}

// socketMonitor has no data on this system, so a sender skips only the stripes whose socket buffer is full.
type socketMonitor struct{}

func newSocketMonitor(optionSocket) *socketMonitor { return &socketMonitor{} }

func (*socketMonitor) hasSendWindow() bool { return true }

func (*socketMonitor) readMinRoundTrip() time.Duration { return 0 }

func (*socketMonitor) getPacketBytes() int { return 0 }
