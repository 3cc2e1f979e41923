package quorum

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// CheckAnswer returns why a client must not count a direct answer (R3). epoch is the record that the answer
// names, or nil, and isBound reports whether the member's own connection has an unexpired binding to its
// voting key in that epoch.
func CheckAnswer(members *membership.MemberList, epoch *membership.Epoch, answer *wire.FrameAnswer, isBound func() bool) error {
	if err := checkEpoch(members, epoch, answer.GetEpochDigest()); err != nil {
		return err
	}
	if !membership.CanVote(epoch.GetMemberKeys(int(answer.Member))) || !isBound() {
		return fmt.Errorf("%w: epoch=%d", ErrInactiveKey, epoch.Number)
	}
	var buffer [16][]byte
	results, err := wire.SplitPacked(buffer[:0], answer.Results)
	if err != nil || len(results) > answer.GetStatementCount() {
		return fmt.Errorf("%w: the results do not fit %d statements", ErrMalformedReply, answer.GetStatementCount())
	}
	for position, result := range results {
		if statement := answer.GetStatement(position); statement.GetRefusal() == 0 && operation.ComputeResultDigest(result) != statement.GetResultDigest() {
			return fmt.Errorf("%w: result %d does not match its digest", ErrMalformedReply, position)
		}
	}
	return nil
}
