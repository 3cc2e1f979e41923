package simulator

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// itemTamperFunc gets each item of a host's connection, and reports whether it is forwarded. It must not change the
// item.
type itemTamperFunc func(c *exchangeConnection, original item, to direction) (shouldForward bool)

// itemLie is one behavior of a Byzantine gateway.
type itemLie struct {
	name  string
	build func(s *Simulation) itemTamperFunc
}

var itemLies = []itemLie{
	{"drop", buildItemFilter(func(item, direction) bool { return false })},
	{"drop_replies", buildItemFilter(func(_ item, to direction) bool { return to == toReplica })},
	{"drop_decisions", buildItemFilter(func(i item, _ direction) bool { return i.kind != exchange.KindDecision })},
	{"drop_notices", buildItemFilter(func(i item, _ direction) bool { return i.kind != exchange.KindNotice })},
	{"drop_epochs", buildItemFilter(func(i item, _ direction) bool { return i.kind != exchange.KindEpoch })},
	{"drop_writes", buildItemFilter(func(i item, _ direction) bool { return len(decodeContent(i).GetWrite()) == 0 })},
	{"drop_some", func(s *Simulation) itemTamperFunc {
		return func(*exchangeConnection, item, direction) bool { return s.lieRandom.drawBool(0.5) }
	}},
	{"delay", func(*Simulation) itemTamperFunc { return buildItemDelay(time.Second, time.Second) }},
	{"reorder", func(*Simulation) itemTamperFunc { return buildItemDelay(0, 600*time.Millisecond) }},
	{"replay", buildItemReplay},
	{"forge", buildItemForgery},
	{"spoil_tags", buildTagSpoiler},
	{"refuse", buildFalseRefusal},
	{"report_unknown_channels", func(*Simulation) itemTamperFunc { return reportUnknownChannels }},
}

// decodeContent returns nil unless the item is a request.
func decodeContent(i item) *wire.RequestContent {
	request, content := decodeItem[wire.HostRequest](i, exchange.KindRequest), &wire.RequestContent{}
	if request == nil || content.UnmarshalVT(request.Content) != nil {
		return nil
	}
	return content
}

func buildItemFilter(isForwarded func(item, direction) bool) func(*Simulation) itemTamperFunc {
	return func(*Simulation) itemTamperFunc {
		return func(_ *exchangeConnection, original item, to direction) bool { return isForwarded(original, to) }
	}
}

func buildItemDelay(minDelay, maxDelay time.Duration) itemTamperFunc {
	return func(c *exchangeConnection, original item, to direction) bool {
		c.injectItem(c.simulation.lieRandom.drawDuration(minDelay, maxDelay), original, to)
		return false
	}
}

// buildItemReplay repeats earlier items: on their own connection, on another, and reflected. It also answers a request
// with an earlier decision or notice under that request's number.
func buildItemReplay(s *Simulation) itemTamperFunc {
	type observedItem struct {
		item
		connection *exchangeConnection
		to         direction
	}
	var history []observedItem
	return func(c *exchangeConnection, original item, to direction) bool {
		history = rememberElement(s.lieRandom, history, observedItem{original, c, to})
		earlier := drawElement(s.lieRandom, history...)
		if content := decodeContent(original); content != nil {
			if decision := decodeItem[wire.Decision](earlier.item, exchange.KindDecision); decision != nil {
				decision.Number = content.Number
				c.injectItem(0, buildItem(exchange.KindDecision, decision), toHost)
			}
			if notice := decodeItem[wire.Notice](earlier.item, exchange.KindNotice); notice != nil {
				notice.Number = content.Number
				c.injectItem(0, buildItem(exchange.KindNotice, notice), toHost)
			}
		}
		if s.lieRandom.drawBool(0.3) {
			earlier.connection, earlier.to = c, drawElement(s.lieRandom, toReplica, toHost)
		}
		earlier.connection.injectItem(s.lieRandom.drawDuration(0, 100*time.Millisecond), earlier.item, earlier.to)
		return true
	}
}

func buildItemForgery(s *Simulation) itemTamperFunc {
	return func(c *exchangeConnection, original item, to direction) bool {
		if len(original.payload) == 0 {
			return true
		}
		forged := item{kind: original.kind, payload: append([]byte(nil), original.payload...)}
		forged.payload[s.lieRandom.IntN(len(forged.payload))] ^= 1 << s.lieRandom.IntN(8)
		c.injectItem(0, forged, to)
		return false
	}
}

// buildTagSpoiler alters one tag of each decision, which makes the host avoid correct members.
func buildTagSpoiler(s *Simulation) itemTamperFunc {
	return func(c *exchangeConnection, original item, to direction) bool {
		decision := decodeItem[wire.Decision](original, exchange.KindDecision)
		if decision == nil || len(decision.Tags) == 0 {
			return true
		}
		decision.Tags[s.lieRandom.IntN(len(decision.Tags))]++
		c.injectItem(0, buildItem(exchange.KindDecision, decision), to)
		return false
	}
}

// buildFalseRefusal ends every request with one reason.
func buildFalseRefusal(s *Simulation) itemTamperFunc {
	reason := wire.EndReason(s.lieRandom.IntN(len(wire.EndReason_name)))
	return func(c *exchangeConnection, original item, _ direction) bool {
		content := decodeContent(original)
		if content != nil {
			c.injectItem(0, buildItem(exchange.KindRequestEnd, &wire.RequestEnd{Number: content.Number, Reason: reason}), toHost)
		}
		return content == nil
	}
}

// reportUnknownChannels answers every request as if all members had restarted.
func reportUnknownChannels(c *exchangeConnection, original item, _ direction) bool {
	content := decodeContent(original)
	if content == nil {
		return true
	}
	for member := range quorum.MemberSet(decodeItem[wire.HostRequest](original, exchange.KindRequest).Members).All() {
		notice := &wire.Notice{
			Member:    uint32(member),
			Number:    content.Number,
			Rejection: wire.Rejection_REJECTION_UNKNOWN_CHANNEL,
		}
		c.injectItem(0, buildItem(exchange.KindNotice, notice), toHost)
	}
	c.injectItem(0, buildItem(exchange.KindRequestEnd, &wire.RequestEnd{Number: content.Number}), toHost)
	return false
}

type direction int

const (
	toReplica direction = iota
	toHost
)
