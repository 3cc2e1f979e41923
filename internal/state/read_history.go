package state

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// pointLifetime is the log time for which a wire.LogPoint can be read. It is below the duration of the
// database's history, so that replicas which lead by a few blocks still have the state.
const pointLifetime = 1500 * time.Millisecond

var errAccessEnded = errors.New("the reader's access has ended since the point")

// answerAtPoint serves R9. The state at sequence decides whether the point can be read, so that replicas
// agree on that whatever history each has. One that has lost the point early returns an error until then.
// So does one that lacks the pin of a pinned point, because each replica has its own pins.
func (m *Machine) answerAtPoint(reader *membership.Identity, query *wire.Query, sequence uint64, options ReadOptions) (Answer, error) {
	state, err := m.acquireView(sequence)
	if err != nil {
		return Answer{}, err
	}
	defer state.release()
	head, result := state.loadHead(), &wire.QueryResult{Code: wire.Code_CODE_CURSOR_TOO_OLD}
	isReaderRevoked, discarded := state.findRevocation(reader) != 0, Answer{}
	if query.Point.Sequence > head.Sequence {
		result.Code = wire.Code_CODE_INVALID
	} else if !isReaderRevoked && (query.UsesPin() || time.Duration(head.TimeNs-query.Point.TimeNs).Abs() <= pointLifetime) {
		answer, err := m.answerInState(reader, query, query.Point.Sequence, &state.recordReader, options)
		if state.err == nil && !errors.Is(err, errAccessEnded) {
			return answer, err
		}
		discarded = answer
	}
	if state.err != nil {
		return Answer{}, state.err
	}
	encoded := wire.Encode(result)
	answer := Answer{
		Epoch: state.latest.head.Epoch, ExecutedSequence: state.latest.head.Sequence, EvaluatedBytes: discarded.EvaluatedBytes, NamespaceWork: discarded.NamespaceWork,
		ResultDigest: operation.ComputeResultDigest(encoded), Rejections: listRejections(query, result), IsReaderRevoked: isReaderRevoked,
	}
	if options.IncludesResult {
		answer.Result = encoded
	}
	return answer, nil
}
