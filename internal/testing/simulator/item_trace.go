package simulator

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// traceItems prints a message of the request path that has arrived. Its socket has added it to the trace hash.
func (s *Simulation) traceItems(receiver, sender string, message []byte) {
	if s.options.Trace != nil {
		for received := range iterateItems(message) {
			s.printTracef("%s <- %s %.300s", receiver, sender, formatItem(received))
		}
	}
}

func formatItem(i item) string {
	if request := decodeItem[wire.HostRequest](i, exchange.KindRequest); request != nil {
		content := decodeContent(i)
		return fmt.Sprintf("request number=%d %s members=%b avoided=%b is_repetition=%t reads=%dB write=%dB control=%dB",
			content.GetNumber(), content.GetClass(), request.Members, request.AvoidedMembers, request.IsRepetition,
			len(content.GetReads()), len(content.GetWrite()), len(content.GetControl()))
	}
	if decision := decodeItem[wire.Decision](i, exchange.KindDecision); decision != nil {
		return fmt.Sprintf("decision number=%d index=%d members=%b", decision.Number, decision.Index, decision.Members)
	}
	if notice := decodeItem[wire.Notice](i, exchange.KindNotice); notice != nil {
		message := &wire.MemberMessage{}
		_ = message.UnmarshalVT(notice.Message) // A prefix is enough.
		version := message.Bindings.GetVersion()
		message.Bindings = nil
		return fmt.Sprintf("notice number=%d member=%d %s binding_version=%d %v",
			notice.Number, notice.Member, notice.Rejection, version, message)
	}
	if end := decodeItem[wire.RequestEnd](i, exchange.KindRequestEnd); end != nil {
		return fmt.Sprintf("end number=%d %s", end.Number, end.Reason)
	}
	if reachability := decodeItem[wire.Reachability](i, exchange.KindReachability); reachability != nil {
		return fmt.Sprintf("reachability linked=%b", reachability.LinkedMembers)
	}
	return fmt.Sprintf("item kind=%d payload=%dB", i.kind, len(i.payload))
}
