package checker

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/independent/history"
)

// checkFramedWrites verifies the frame of each receipt file that has one. checkReceipts ties the write to the receipt.
func (c *Checker) checkFramedWrites(verdict *Verdict) {
	for event := range c.selectEvents(history.KindWrite) {
		if file := decodeReceiptFile(event.ReceiptFile); file.FramedWrite != nil {
			err := c.verifier.verifyFramedWrite(file)
			verdict.expect(err == nil && file.Request == nil, event, "has_request=%t error=%v", file.Request != nil, err)
		}
	}
}

// checkUnsentWrites requires that the value of a write that the client reports as not sent is in no read,
// and that a key with no other write was read back without a version. Both outcomes must occur.
func (c *Checker) checkUnsentWrites(verdict *Verdict) {
	isRead, isAbsentAtEnd, writeCounts := map[history.Step]bool{}, map[string]bool{}, map[string]int{}
	for event := range c.selectEvents(history.KindRead, history.KindSnapshot, history.KindWrite) {
		for _, step := range event.Steps {
			if event.Kind == history.KindWrite {
				writeCounts[step.Key]++
			} else if isOK(event) {
				isRead[history.Step{Key: step.Key, Value: step.Value}] = step.Value != ""
				isAbsentAtEnd[step.Key] = event.Actor == history.ActorReadBack && step.Version == 0
			}
		}
	}
	for _, outcome := range []string{history.OutcomeOverloaded, history.OutcomeNoQuorum} {
		absentCount := 0
		for event := range c.selectEvents(history.KindWrite) {
			if event.Outcome != outcome {
				continue
			}
			step := event.Steps[0]
			verdict.expect(event.Receipt == nil && !isRead[history.Step{Key: step.Key, Value: step.Value}], event, "it has a receipt, or a read returned its value")
			if writeCounts[step.Key] == 1 && event.Group == "" {
				absentCount++
				verdict.expect(isAbsentAtEnd[step.Key], event, "key=%s exists, or was not read back", step.Key)
			}
		}
		verdict.expect(absentCount > 0, &history.Event{}, "no write of a key of its own has outcome=%s", outcome)
	}
}

// checkOtherSessions requires that a workload with access is never denied, and lacks an answer only once its
// context has ended. Each revoked workload must have shared a frame with another just before its revocation.
func (c *Checker) checkOtherSessions(verdict *Verdict) {
	const maxFrameAge = 2 * time.Second
	isRemoved := map[string]bool{history.ActorOutsider: true}
	for removal := range c.selectEvents(removalKinds...) {
		isRemoved[removal.Target] = true
	}
	frames := map[string][]*history.Event{}
	for event := range c.selectEvents(requestKinds...) {
		if signature := message(decodeReceiptFile(event.ReceiptFile).FramedWrite).getMessage(3); signature != nil {
			frames[string(signature)] = append(frames[string(signature)], event)
		}
		if !isRemoved[event.Actor] {
			isUnanswered := event.Outcome == history.OutcomeUnknown || event.Outcome == history.OutcomeNoQuorum
			verdict.expect(event.Outcome != history.OutcomeDenied && (!isUnanswered || event.End >= event.Deadline), event, "deadline=%s error=%q", event.Deadline, event.Error)
		}
	}
	for revocation := range c.selectEvents(history.KindRevokeWorkload) {
		hasSharedFrame := false
		for _, writes := range frames {
			hasSharedFrame = hasSharedFrame || slices.ContainsFunc(writes, func(write *history.Event) bool { return write.Actor != revocation.Target }) &&
				slices.ContainsFunc(writes, func(write *history.Event) bool {
					return write.Actor == revocation.Target && write.End > revocation.Start-maxFrameAge
				})
		}
		verdict.expect(hasSharedFrame, revocation, "the workload shared no frame within %s before it", maxFrameAge)
	}
}
