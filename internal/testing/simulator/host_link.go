package simulator

import (
	"slices"
	"time"
)

// hostFragmentBytes is how much of a bulk message crosses a limited link before another message can overtake it.
const hostFragmentBytes = 16 << 10

// hostLink is one direction of a host's link. Its connections take turns by fragment.
type hostLink struct {
	// limit has the rate, and counts the bytes.
	limit     *shaper
	transfers []*hostTransfer
	isBusy    bool
}

// hostTransfer is a message that has not crossed a hostLink yet.
type hostTransfer struct {
	sender         *itemSocket
	message        []byte
	remainingBytes int
}

func (t *hostTransfer) isBulk() bool { return len(t.message) > hostFragmentBytes }

func (l *hostLink) isLimited() bool { return l != nil && l.limit.bytesPerSecond > 0 }

func (l *hostLink) getQueuedBytes(sender *itemSocket) (byteCount int) {
	for _, transfer := range l.transfers {
		if transfer.sender == sender {
			byteCount += transfer.remainingBytes
		}
	}
	return byteCount
}

func (l *hostLink) addMessage(sender *itemSocket, message []byte) {
	l.transfers = append(l.transfers, &hostTransfer{sender: sender, message: message, remainingBytes: len(message)})
	if !l.isBusy {
		l.sendNextFragment()
	}
}

// sendNextFragment sends the oldest small message, and otherwise a part of one connection's oldest bulk message.
func (l *hostLink) sendNextFragment() {
	l.transfers = slices.DeleteFunc(l.transfers, func(transfer *hostTransfer) bool {
		return transfer.remainingBytes == 0 || transfer.sender.isClosed || transfer.sender.peer.isClosed
	})
	if l.isBusy = len(l.transfers) > 0; !l.isBusy {
		return
	}
	index := slices.IndexFunc(l.transfers, func(transfer *hostTransfer) bool { return !transfer.isBulk() })
	transfer := l.transfers[max(0, index)]
	sender, byteCount := transfer.sender, min(transfer.remainingBytes, hostFragmentBytes)
	getRank := func(other *hostTransfer) int {
		if other.sender == sender && transfer.isBulk() {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(l.transfers, func(a, b *hostTransfer) int { return getRank(a) - getRank(b) })
	l.limit.sentBytes += byteCount
	duration := time.Duration(byteCount) * time.Second / time.Duration(l.limit.bytesPerSecond)
	sender.simulation.scheduleAfter(duration, func() {
		transfer.remainingBytes -= byteCount
		switch {
		case sender.isClosed:
		case transfer.remainingBytes == 0:
			sender.queued = append(sender.queued, transfer.message)
			sender.Flush()
		case sender.peer.handleProgress != nil:
			sender.peer.handleProgress(byteCount)
		}
		l.sendNextFragment()
	})
}
