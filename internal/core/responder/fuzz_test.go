package responder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// finishAll ends everything that waits for the driver or for time.
func (f *fixture) finishAll() {
	for range 2 {
		f.runUntilIdle()
		for ; len(f.handshakes) > 0; f.handshakes = f.handshakes[1:] {
			f.handshakes[0].End(nil)
		}
		for ; len(f.calls) > 0; f.calls = f.calls[1:] {
			f.calls[0](nil, service.ErrUnavailable)
		}
		f.advanceTime(submission.WaitTimeout + time.Second)
	}
}

// FuzzLinkMessage sends a host's arbitrary content with a valid tag, and then a gateway's arbitrary message. Every row
// must get one answer, and no quota may leak.
func FuzzLinkMessage(fuzz *testing.F) {
	seed := newFixture(fuzz)
	host := seed.connectOperator()
	check := &wire.RequestControl{WatchCheck: &wire.WatchCheck{}, Call: &wire.RequestControl_Status{}, ClosesChannel: true}
	watches := &wire.Read{WatchReads: []*wire.WatchRead{{Session: 1, KeyOrPrefix: "org1/default/"}}}
	for _, request := range []*testRequest{
		host.buildGet(), host.buildHeldGet(), host.buildRequest(classBulk, buildList(), watches),
		host.buildWrite(classWrite, seed.signPut(1)), host.buildControl(classSession, check, buildGet(1)),
		host.buildControl(classBulk, buildSubscription(1, 1)),
		host.buildControl(classSession, host.buildProofControl(host.buildProof(2, seed.Companies[0].Operator))),
	} {
		request.sealRow().row.Id = 0
		message := exchange.AppendItem(nil, exchange.KindHandshake, &wire.HandshakePart{Data: []byte("hello")})
		message = exchange.AppendItem(message, exchange.KindRequestRow, request.buildRound(3).row)
		fuzz.Add(request.row.Content, exchange.AppendItem(message, exchange.KindRequestRow, request.row))
	}
	fuzz.Fuzz(func(t *testing.T, content, message []byte) {
		member := *seed.Member // No block is executed, so all inputs share the state.
		f := newFixtureFor(t, &member)
		host := f.connectOperator()
		host.handshakes = nil
		digest := exchange.ComputeRequestDigest(content)
		f.link.queueItem(exchange.KindRequestRow, &wire.RequestRow{
			Content: content, Credential: host.key.AppendCredential(nil, host.channelID, 0, &digest),
			IncludesResults: true, AcceptsUpdates: true,
		})
		for len(message) > 0 {
			kind, _, rest, err := exchange.CutItem(message)
			if f.link.HandleMessage(message[:len(message)-len(rest)], f.Now) == nil && kind == exchange.KindRequestRow {
				require.NoError(t, err)
				f.link.openRowCount++
			}
			message = rest
		}
		f.finishAll()
		f.requireIdle()
		require.Zero(t, f.link.strangerChannels.GetUsed())
	})
}
