package clientcore

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// minUpdateRoundTrip is the round trip below which a second round is cheaper than updates (R5).
const minUpdateRoundTrip = 10 * time.Millisecond

// handleReadUpdate ignores an update that no frame with an open read expects.
func (h *Host) handleReadUpdate(l *link, update *wire.ReadUpdate) {
	index := slices.IndexFunc(h.reads.frames, func(frame *readFrame) bool { return frame.message.Number == update.GetFrameNumber() })
	if index < 0 {
		return
	}
	frame := h.reads.frames[index]
	if frame.isOver || frame.round.GetOpenCount() == 0 || !frame.round.ExpectsUpdate(l.member) {
		return
	}
	answer, resultBytes := update.GetAnswer(), 0
	if frame.round.IsAskedForResults(l.member) {
		resultBytes = len(answer.GetResults())
	}
	frame.replyBytes = max(frame.replyBytes, h.messageBytes)
	err := h.checkReplySize(l, min(resultBytes, wire.MaxUpdateResultBytes))
	if err == nil {
		err = h.countUpdate(frame, l, answer)
		h.recordRejection(l, err)
	}
	if err != nil {
		frame.round.EndUpdates(l.member)
	}
	h.advanceReadFrame(frame, false)
}

func (h *Host) countUpdate(frame *readFrame, l *link, answer *wire.FrameAnswer) error {
	if answer == nil || int(answer.Member) != l.member {
		return fmt.Errorf("%w: expected an update with an answer of member=%d", quorum.ErrMalformedReply, l.member)
	}
	if err := h.checkAnswer(frame, l, answer); err != nil {
		return err
	}
	return frame.round.HandleUpdate(answer)
}
