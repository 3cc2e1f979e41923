package byzantine

import (
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

// linkSink changes what a replica sends to one gateway. The modes that lie about results act on the node instead, so
// their statements have valid tags.
type linkSink struct {
	exchange.Sink
	controller *Controller
}

func (s linkSink) Send(message []byte) { s.Sink.Send(s.alterMessage(message)) }

func (s linkSink) SendBulk(message []byte) { s.Sink.SendBulk(s.alterMessage(message)) }

// alterMessage keeps the fingerprint of each statement, so the gateway counts it toward a quorum.
func (s linkSink) alterMessage(message []byte) (altered []byte) {
	active := s.controller.current.Load()
	if active == nil || active.mode != workload.InvalidTags {
		return message
	}
	for len(message) > 0 {
		kind, payload, rest, _ := exchange.CutItem(message) // The replica has encoded it.
		message = rest
		answer := &wire.AnswerRow{}
		if kind != exchange.KindAnswerRow || answer.UnmarshalVT(payload) != nil {
			altered = exchange.AppendItem(altered, kind, exchange.Bytes(payload))
			continue
		}
		for statements := answer.Statements; len(statements) > 0; statements = statements[exchange.StatementSize:] {
			(*exchange.Statement)(statements).GetTag()[0]++
			active.countEffects("invalid_tags", 1)
		}
		altered = exchange.AppendItem(altered, kind, answer)
	}
	return altered
}
