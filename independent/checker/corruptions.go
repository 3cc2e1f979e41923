package checker

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/independent/history"
)

// corruption changes the first event of kind for which apply returns true. apply gets a deep copy
// of the event, and the unchanged history.
type corruption struct {
	name, kind string
	apply      func(c *Checker, event *history.Event) bool
}

// CheckCorruptions applies each corruption of promise to a copy of the history, in which the promise
// must hold. A corruption that is not applicable or not detected is a violation.
func (c *Checker) CheckCorruptions(promise Promise) (verdict Verdict) {
	for _, next := range promise.corruptions {
		var result Verdict
		if corrupted := c.applyCorruption(next); corrupted != nil {
			promise.check(corrupted, &result)
		}
		verdict.CheckedCount++
		if len(result.Violations) == 0 {
			verdict.Violations = append(verdict.Violations, fmt.Sprintf("the corruption %q was not applicable or not detected", next.name))
		}
	}
	return verdict
}

func (c *Checker) applyCorruption(next corruption) *Checker {
	for index, event := range c.events {
		if event.Kind != next.kind {
			continue
		}
		event.Steps, event.Names, event.Receipt = slices.Clone(event.Steps), slices.Clone(event.Names), slices.Clone(event.Receipt)
		if next.apply(c, &event) {
			events := slices.Clone(c.events)
			events[index] = event
			return newChecker(events, c.verifier)
		}
	}
	return nil
}

// newCorruption applies change to the first event of kind that satisfies condition.
func newCorruption(name, kind string, condition func(*history.Event) bool, change func(*history.Event)) corruption {
	return corruption{name, kind, func(_ *Checker, event *history.Event) bool {
		if !condition(event) {
			return false
		}
		change(event)
		return true
	}}
}

func hasValue(event *history.Event) bool {
	return isOK(event) && len(event.Steps) > 0 && event.Steps[0].Value != ""
}
func hasHotValue(event *history.Event) bool { return hasValue(event) && event.Group != "" }
func hasFinalValue(event *history.Event) bool {
	return hasValue(event) && event.Actor == history.ActorReadBack && event.Group == ""
}
func hasOnlyReceipt(event *history.Event) bool   { return isOK(event) && event.ReceiptFile == nil }
func hasChanges(event *history.Event) bool       { return len(event.Steps) > 1 }
func isTransaction(event *history.Event) bool    { return isOK(event) && len(event.Steps) > 1 }
func startsWithHotPut(event *history.Event) bool { return hasHotValue(event) && isTransaction(event) }

func appendField(output []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(output, number, protowire.BytesType), value)
}

// replaceSignatures encodes the receipt of event with the signatures at indexes.
func replaceSignatures(event *history.Event, indexes ...int) {
	decoded := decodeReceipt(event.Receipt)
	event.Receipt = appendField(appendField(nil, 2, decoded.proof), 3, decoded.epoch)
	for _, index := range indexes {
		event.Receipt = appendField(event.Receipt, 4, decoded.signatures[index])
	}
}

// replaceSequence makes the receipt of event name another sequence number, under the same epoch.
func replaceSequence(event *history.Event, sequence uint64) {
	executed := protowire.AppendVarint(protowire.AppendTag(nil, 2, protowire.VarintType), sequence)
	event.Receipt = appendField(event.Receipt, 2, appendField(nil, 5, executed))
}

var receiptCorruptions = []corruption{
	newCorruption("no receipt", history.KindWrite, hasOnlyReceipt, func(event *history.Event) { event.Receipt = nil }),
	newCorruption("four signatures", history.KindWrite, hasOnlyReceipt, func(event *history.Event) { replaceSignatures(event, 0, 1, 2, 3) }),
	newCorruption("one member signs twice", history.KindWrite, hasOnlyReceipt, func(event *history.Event) { replaceSignatures(event, 0, 1, 2, 3, 3) }),
	newCorruption("altered signature", history.KindWrite, hasOnlyReceipt, func(event *history.Event) { decodeReceipt(event.Receipt).signatures[4].getMessage(2)[0] ^= 1 }),
	newCorruption("another request", history.KindWrite, hasOnlyReceipt, func(event *history.Event) { decodeReceipt(event.Receipt).proof.getMessage(1)[0] ^= 1 }),
	newCorruption("unsigned version", history.KindWrite, hasOnlyReceipt, func(event *history.Event) { event.Steps[0].Version++ }),
	newCorruption("certificate of another member", history.KindWrite, func(event *history.Event) bool { return event.ReceiptFile != nil }, func(event *history.Event) {
		file := decodeReceiptFile(event.ReceiptFile)
		file.SignerChains[0] = file.SignerChains[1]
		event.ReceiptFile, _ = json.Marshal(file) // Byte slices always encode.
	}),
}

// newFrameCorruption changes the FramedWrite of a receipt file in place.
func newFrameCorruption(name string, change func(framed message, signedBytes []byte)) corruption {
	return corruption{name, history.KindWrite, func(c *Checker, event *history.Event) bool {
		file := decodeReceiptFile(event.ReceiptFile)
		if message(file.FramedWrite).getNumber(5) < 2 {
			return false
		}
		change(file.FramedWrite, c.verifier.buildFrameBytes(file))
		event.ReceiptFile, _ = json.Marshal(file) // Byte slices always encode.
		return true
	}}
}

var framedWriteCorruptions = []corruption{
	newFrameCorruption("altered frame signature", func(framed message, _ []byte) { framed.getMessage(3)[0] ^= 1 }),
	newFrameCorruption("altered Merkle path", func(framed message, _ []byte) { framed.getMessage(6)[0] ^= 1 }),
	newFrameCorruption("frame of a host without a delegation", func(framed message, signedBytes []byte) {
		hostKey, privateKey, _ := ed25519.GenerateKey(nil) // The default source never fails.
		copy(framed.getMessage(2), hostKey)
		copy(framed.getMessage(3), ed25519.Sign(privateKey, signedBytes))
	}),
}

var versionOrderCorruptions = []corruption{
	{"read of an older version than an earlier read's", history.KindRead, func(c *Checker, event *history.Event) bool {
		if !hasValue(event) {
			return false
		}
		event.Steps[0].Version--
		for earlier := range c.selectEvents(history.KindRead) {
			if isOK(earlier) && earlier.End < event.Start && earlier.Steps[0].Key == event.Steps[0].Key && earlier.Steps[0].Version > event.Steps[0].Version {
				return true
			}
		}
		return false
	}},
	newCorruption("read of a later write", history.KindRead, hasHotValue, func(event *history.Event) { event.Steps[0].Version += 1000 }),
}

var snapshotCorruptions = []corruption{
	newCorruption("missing key", history.KindSnapshot, isTransaction, func(event *history.Event) { event.Steps = event.Steps[1:] }),
	newCorruption("key of a later state", history.KindSnapshot, isTransaction, func(event *history.Event) { event.Steps[0].Version++ }),
	newCorruption("forged value", history.KindSnapshot, isTransaction, func(event *history.Event) { event.Steps[0].Value = "forged" }),
	newCorruption("old state", history.KindSnapshot, isTransaction, func(event *history.Event) { event.Steps, event.Position.Sequence = nil, 1 }),
}

func newUnsentWriteCorruption(outcome string) corruption {
	return newCorruption("applied write reported as "+outcome, history.KindWrite, hasValue, func(event *history.Event) { event.Outcome = outcome })
}

var unsentWriteCorruptions = []corruption{
	newUnsentWriteCorruption(history.OutcomeOverloaded),
	newUnsentWriteCorruption(history.OutcomeNoQuorum),
}

func isWorkerWrite(event *history.Event) bool {
	return isOK(event) && event.Actor == "worker0" && event.End < event.Deadline
}

var otherSessionCorruptions = []corruption{
	newCorruption("denied with access", history.KindWrite, isWorkerWrite, func(event *history.Event) { event.Outcome = history.OutcomeDenied }),
	newCorruption("unknown before the deadline", history.KindWrite, isWorkerWrite, func(event *history.Event) { event.Outcome = history.OutcomeUnknown }),
	newCorruption("no shared frame before a revocation", history.KindRevokeWorkload, isOK, func(event *history.Event) { event.Start += time.Hour }),
}

var accusationCorruptions = []corruption{
	newCorruption("accusation before any misbehavior", history.KindAccusation, isOK, func(event *history.Event) { event.Start, event.End = 0, 0 }),
	newCorruption("accusation of a correct member", history.KindAccusation, isOK, func(event *history.Event) { event.Target = "org8" }),
}

var durabilityCorruptions = []corruption{
	newCorruption("lost write", history.KindRead, hasFinalValue, func(event *history.Event) {
		for index, step := range event.Steps {
			event.Steps[index] = history.Step{Key: step.Key}
		}
	}),
	newCorruption("failed read-back", history.KindRead, hasFinalValue, func(event *history.Event) { event.Outcome = history.OutcomeNoQuorum }),
}

var orderCorruptions = []corruption{
	newCorruption("first write ordered last", history.KindWrite, isOK, func(event *history.Event) { event.Position.Sequence = 1 << 40 }),
}

var linearizabilityCorruptions = []corruption{
	// Version 50 exceeds the number of actors, so a put was saved before this read began.
	newCorruption("stale read", history.KindRead, func(event *history.Event) bool { return hasHotValue(event) && event.Steps[0].Version > 50 },
		func(event *history.Event) { event.Steps = []history.Step{{Key: event.Steps[0].Key}} }),
	newCorruption("forged value", history.KindRead, hasHotValue, func(event *history.Event) { event.Steps[0].Value = "forged" }),
	newCorruption("forged name in a list", history.KindList, isOK, func(event *history.Event) { event.Names = append(event.Names, event.Group+"9") }),
	newCorruption("partial transaction", history.KindWrite, startsWithHotPut, func(event *history.Event) { event.Steps = event.Steps[1:] }),
	newCorruption("successful swap of a wrong version", history.KindWrite, hasHotValue, func(event *history.Event) { event.Steps[0].ExpectedVersion = new(event.Steps[0].Version) }),
}

var watchCorruptions = []corruption{
	newCorruption("missing change", history.KindWatch, hasChanges, func(event *history.Event) { event.Steps = event.Steps[1:] }),
	newCorruption("repeated change", history.KindWatch, hasChanges, func(event *history.Event) { event.Steps = append(event.Steps, event.Steps[0]) }),
	newCorruption("reversed changes", history.KindWatch, hasChanges, func(event *history.Event) { slices.Reverse(event.Steps) }),
	newCorruption("write that no watcher saw", history.KindWrite, hasValue, func(event *history.Event) { event.Steps[0].Key += "-unseen" }),
}

var executionCorruptions = []corruption{
	newCorruption("applied write reported as not sent", history.KindWrite, func(event *history.Event) bool { return hasValue(event) && event.Group == "" },
		func(event *history.Event) { event.Outcome = history.OutcomeNoQuorum }),
	newCorruption("write applied twice", history.KindRead, hasFinalValue, func(event *history.Event) {
		event.Steps = append(event.Steps, history.Step{Key: event.Steps[0].Key, Value: event.Steps[0].Value, Version: 2})
	}),
}

var revokedKeyCorruptions = []corruption{
	newCorruption("key of another member", history.KindRevokeKey, func(event *history.Event) bool { return isOK(event) && event.Target != "org1" },
		func(event *history.Event) { event.Target = "org1" }),
	newCorruption("key that was retired before the call", history.KindRevokeKey, isOK, func(event *history.Event) { event.Start, event.Position.Sequence = time.Hour, 1<<40 }),
	{"revoked key signs later", history.KindWrite, func(c *Checker, event *history.Event) bool {
		decoded := decodeReceipt(event.Receipt)
		for revocation := range c.selectEvents(history.KindRevokeKey) {
			if key := getRevokedKey(revocation); isOK(revocation) && slices.ContainsFunc(decoded.signatures, func(signature message) bool { return decoded.getSigner(signature) == key }) {
				replaceSequence(event, revocation.Position.Sequence+1)
				return true
			}
		}
		return false
	}},
}

var epochCorruptions = []corruption{
	newCorruption("retired keys sign a later block", history.KindWrite, isOK, func(event *history.Event) { replaceSequence(event, 1<<40) }),
	newCorruption("second record for one epoch", history.KindWrite, isOK, func(event *history.Event) { decodeReceipt(event.Receipt).getMemberKeys(0).getMessage(1)[0] ^= 1 }),
}

func listAccessCorruptions(removalKind string) []corruption {
	return []corruption{
		{"read after the removal", history.KindRead, func(c *Checker, event *history.Event) bool {
			event.Outcome = history.OutcomeOK
			return slices.ContainsFunc(slices.Collect(c.selectEvents(removalKind)), func(removal *history.Event) bool { return removal.Target == event.Actor && removal.End < event.Start })
		}},
		{"change after the removal, without an answer", history.KindAudit, func(c *Checker, event *history.Event) bool {
			for removal := range c.selectEvents(removalKind) {
				event.Steps[len(event.Steps)-1].Actor = removal.Target
			}
			return true
		}},
		newCorruption("writes ordered after the removal", removalKind, isOK, func(event *history.Event) { event.Position.Sequence = 1 }),
	}
}

var outageCorruptions = []corruption{
	newCorruption("writes during a split", history.KindOutage, isOK, func(event *history.Event) { event.Kind, event.Start = history.KindSplit, 0 }),
	{"answer during an outage", history.KindRead, func(c *Checker, event *history.Event) bool {
		event.Outcome = history.OutcomeOK
		return slices.ContainsFunc(slices.Collect(c.selectEvents(history.KindOutage)), func(outage *history.Event) bool { return isWithin(event, outage) })
	}},
}

var resumptionCorruptions = []corruption{
	{"no answer after the last outage", history.KindOutage, func(c *Checker, event *history.Event) bool {
		outages := slices.Collect(c.selectEvents(history.KindOutage))
		event.End += time.Hour
		return event.Start == outages[len(outages)-1].Start
	}},
}

var progressCorruptions = []corruption{
	newCorruption("stall without an outage", history.KindOutage, func(event *history.Event) bool { return event.End-event.Start > resumptionTimeout },
		func(event *history.Event) { event.End = event.Start }),
}

var scanCorruptions = []corruption{
	newCorruption("plaintext in a file", history.KindScan, isOK, func(event *history.Event) { event.Names = []string{"replica.log"} }),
}

var dataKeyCorruptions = []corruption{
	newCorruption("later put under the first data key", history.KindWrite, func(event *history.Event) bool { return hasValue(event) && event.ReceiptFile != nil },
		func(event *history.Event) { event.Start += time.Hour }),
}

var proofCorruptions = []corruption{
	newCorruption("proof against every member", history.KindProofs, isOK, func(event *history.Event) {
		event.Names = []string{"org1", "org2", "org3", "org4", "org5", "org6", "org7"}
	}),
}

// newAuditCorruption changes the entries from the first put onward. The count of entries stays correct.
func newAuditCorruption(name string, change func(entries []history.Step) []history.Step) corruption {
	return newCorruption(name, history.KindAudit, isOK, func(event *history.Event) {
		index := slices.IndexFunc(event.Steps, func(entry history.Step) bool { return entry.Change == changePut })
		event.Steps = append(event.Steps[:index], change(event.Steps[index:])...)
		event.Count = len(event.Steps)
	})
}

var auditCorruptions = []corruption{
	newAuditCorruption("missing entry", func(entries []history.Step) []history.Step { return entries[1:] }),
	newAuditCorruption("repeated entry", func(entries []history.Step) []history.Step { return slices.Insert(entries, 0, entries[0]) }),
	newAuditCorruption("no revocations", func(entries []history.Step) []history.Step {
		return slices.DeleteFunc(entries, func(entry history.Step) bool { return entry.Change == history.KindRevokeKey })
	}),
	newAuditCorruption("other actors", func(entries []history.Step) []history.Step {
		for index := range entries {
			entries[index].Actor = history.ActorOutsider
		}
		return entries
	}),
	newCorruption("gap", history.KindAudit, isOK, func(event *history.Event) { event.Count++ }),
}

var auditedReadCorruptions = []corruption{
	newCorruption("two records", history.KindAuditedRead, isOK, func(event *history.Event) { event.Names = event.Names[:2] }),
}

var coverageCorruptions = []corruption{
	newCorruption("fault without an effect", history.KindFault, isOK, func(event *history.Event) { event.Count = 0 }),
}
