package checker

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/independent/history"
)

var resultCodes = map[string]uint64{history.OutcomeOK: 1, history.OutcomeConflict: 3}

func (c *Checker) checkReceipts(verdict *Verdict) {
	isCertified := map[signer]bool{}
	for event := range c.selectEvents(orderedKinds...) {
		if event.ReceiptFile != nil {
			err := c.verifyReceiptFile(event, isCertified)
			verdict.expect(err == nil, event, "receipt file: %v", err)
		}
	}
	isUsedRequest, statements := map[string]bool{}, map[uint64]message{}
	for event := range c.selectEvents(orderedKinds...) {
		if !isAnswered(event) {
			continue
		}
		decoded := decodeReceipt(event.Receipt)
		err := errors.Join(c.verifier.verifyReceipt(decoded, isCertified), compareResult(event, decoded.result))
		requestDigest := string(decoded.proof.getMessage(1))
		if isUsedRequest[requestDigest] {
			err = errors.Join(err, errors.New("another write has the same request digest"))
		}
		if other, isKnown := statements[decoded.sequence]; isKnown && !bytes.Equal(other, decoded.executed) {
			err = errors.Join(err, fmt.Errorf("fork: two signed statements for sequence=%d", decoded.sequence))
		}
		isUsedRequest[requestDigest], statements[decoded.sequence] = true, decoded.executed
		verdict.expect(err == nil, event, "receipt: %v", err)
	}
}

// compareResult checks that the client returned the signed result.
func compareResult(event *history.Event, result message) error {
	position := history.Position{Sequence: result.getNumber(3), Index: result.getNumber(4)}
	if result.getNumber(1) != resultCodes[event.Outcome] || result.getNumber(2) != 1 || position != event.Position {
		return fmt.Errorf("the signed result has code=%d is_recorded=%d position=%v", result.getNumber(1), result.getNumber(2), position)
	}
	if !isOK(event) || len(event.Steps) == 0 { // A revocation or a change of a grant records no steps.
		return nil
	}
	// The installation of a data key directly precedes the caller's first put.
	operations := result.listMessages(6)
	firstPutIndex := slices.IndexFunc(event.Steps, func(step history.Step) bool { return step.Value != "" })
	if len(operations) == len(event.Steps)+1 && firstPutIndex >= 0 {
		operations = slices.Delete(operations, firstPutIndex, firstPutIndex+1)
	}
	if !slices.EqualFunc(operations, event.Steps, func(operation message, step history.Step) bool {
		return operation.getNumber(1) == step.Version
	}) {
		return errors.New("the signed result has other versions")
	}
	return nil
}

// verifyReceiptFile checks the request of a file against event, and adds its signers to isCertified.
func (c *Checker) verifyReceiptFile(event *history.Event, isCertified map[signer]bool) error {
	file, decoded := decodeReceiptFile(event.ReceiptFile), decodeReceipt(event.Receipt)
	if !bytes.Equal(file.Receipt, event.Receipt) || !bytes.Equal(file.computeRequestDigest(), decoded.proof.getMessage(1)) || len(file.SignerChains) != len(decoded.signatures) {
		return errors.New("it has another receipt or request")
	}
	hasTrustedMembers := slices.EqualFunc(message(file.MemberList).listMessages(2), c.verifier.members, func(member message, trusted trustedMember) bool {
		return string(member.getMessage(1)) == trusted.Name
	})
	if !hasTrustedMembers || !bytes.Equal(computeDigest("member-list", file.MemberList), decoded.epoch.getMessage(7)) {
		return errors.New("it has another member list")
	}
	for index, signature := range decoded.signatures {
		if len(decoded.getBarrierDigest(signature.getNumber(1))) > 0 {
			continue // The signature carries its chain.
		}
		if err := c.verifier.verifyChain(decoded.getSigner(signature), file.SignerChains[index]); err != nil {
			return err
		}
		isCertified[decoded.getSigner(signature)] = true
	}
	if !slices.EqualFunc(listKeyOperations(file.getRequestBody()), event.Steps, func(operation message, step history.Step) bool {
		if step.Value == "" {
			return string(operation.getMessage(2).getMessage(1)) == step.Key
		}
		return string(operation.getMessage(1).getMessage(1)) == step.Key
	}) {
		return errors.New("the signed request has other operations")
	}
	return nil
}

// getRevokedKey returns the member and the key that the signed command of a revocation names.
func getRevokedKey(revocation *history.Event) signer {
	command := decodeReceiptFile(revocation.ReceiptFile).getRequestBody().getMessage(10).getMessage(2)
	return signer{command.getNumber(1), string(command.getMessage(2))}
}

// wasInForceDuring reports whether key can have been in force between the start of revocation and its
// position. A concurrent rotation may retire the key first, so the revocation's own epoch can lack it.
func (c *Checker) wasInForceDuring(key signer, revocation *history.Event, answered []*history.Event) bool {
	var firstSequence uint64
	for _, event := range answered {
		if event.End < revocation.Start {
			firstSequence = max(firstSequence, event.Position.Sequence)
		}
	}
	return slices.ContainsFunc(answered, func(event *history.Event) bool {
		if event.Position.Sequence < firstSequence || event.Position.Sequence > revocation.Position.Sequence {
			return false
		}
		keys := decodeReceipt(event.Receipt).getMemberKeys(key.member)
		return key.publicKey != "" && (string(keys.getMessage(1)) == key.publicKey || string(keys.getMessage(2)) == key.publicKey)
	})
}

func (c *Checker) checkRevokedKeys(verdict *Verdict) {
	answered := slices.DeleteFunc(slices.Collect(c.selectEvents(orderedKinds...)), func(event *history.Event) bool { return !isAnswered(event) })
	revocationPoints := map[string]uint64{}
	for event := range c.selectEvents(history.KindRevokeKey) {
		if !isOK(event) {
			continue
		}
		key := getRevokedKey(event)
		member := slices.IndexFunc(c.verifier.members, func(member trustedMember) bool { return member.Name == event.Target })
		verdict.expect(uint64(member) == key.member && c.wasInForceDuring(key, event, answered), event, "the command names no key that the member had during the call")
		if point, isRevoked := revocationPoints[key.publicKey]; !isRevoked || event.Position.Sequence < point {
			revocationPoints[key.publicKey] = event.Position.Sequence
		}
	}
	for event := range c.selectEvents(orderedKinds...) {
		decoded := decodeReceipt(event.Receipt)
		for _, signature := range decoded.signatures {
			author := decoded.getSigner(signature)
			if point, isRevoked := revocationPoints[author.publicKey]; isRevoked {
				verdict.expect(decoded.sequence <= point, event, "member=%d signed with a key that was revoked at sequence=%d", author.member, point)
			}
		}
	}
}

// checkEpochs requires one chain of epochs in which no key becomes active again, and each receipt
// within its epoch's range of sequence numbers. It sees only the epochs that have a receipt.
func (c *Checker) checkEpochs(verdict *Verdict) {
	epochs := map[uint64]message{}
	for event := range c.selectEvents(orderedKinds...) {
		if epoch := decodeReceipt(event.Receipt).epoch; epoch != nil {
			epochs[epoch.getNumber(3)] = epoch
		}
	}
	numbers, lastSequences, isRetired := slices.Sorted(maps.Keys(epochs)), map[uint64]uint64{}, map[string]bool{}
	for index := 1; index < len(numbers); index++ {
		previous, epoch, event := epochs[numbers[index-1]], epochs[numbers[index]], &history.Event{Kind: fmt.Sprint("epoch ", numbers[index])}
		lastSequences[numbers[index-1]] = epoch.getNumber(5)
		if numbers[index] == numbers[index-1]+1 {
			verdict.expect(bytes.Equal(epoch.getMessage(4), computeDigest("epoch", previous)), event, "it does not extend the previous epoch")
		}
		for _, keys := range epoch.listMessages(8) {
			verdict.expect(!isRetired[string(keys.getMessage(1))], event, "a retired key is active again")
		}
		for _, keys := range previous.listMessages(8) {
			if key := keys.getMessage(1); !bytes.Contains(epoch, key) {
				isRetired[string(key)] = true
			}
		}
	}
	for event := range c.selectEvents(orderedKinds...) {
		if decoded := decodeReceipt(event.Receipt); decoded.epoch != nil {
			number := decoded.epoch.getNumber(3)
			lastSequence, hasEnded := lastSequences[number]
			verdict.expect(bytes.Equal(decoded.epoch, epochs[number]), event, "two records for epoch=%d", number)
			verdict.expect(decoded.sequence > decoded.epoch.getNumber(5) && (!hasEnded || decoded.sequence <= lastSequence), event, "sequence=%d is outside epoch=%d", decoded.sequence, number)
		}
	}
}
