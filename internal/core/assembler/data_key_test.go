package assembler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestF3OwnIssuerIsServedBesideAnOverloadByHosts(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	issuer := f.addHost()
	issuer.setAccount(exchange.ComputeAccount(0, "issuer") | exchange.IssuerAccountFlag)
	f.runLoad(0.8, time.Second)
	f.runLoad(3, time.Second)
	var sent []*sentRequest
	for range 100 { // A fifth of the capacity.
		sent = append(sent, issuer.sendRead(20))
		f.runLoad(3, 10*ms)
	}
	f.runFor(time.Second)
	checkAllWithin(t, sent, 100*ms)
}

func TestD1KeyChecksTakeTheNearestSourceWithoutAnOwnMember(t *testing.T) {
	n := newWarmNetwork(t)
	n.gateway.config.Company = 6
	host := n.addHost()
	for range 60 {
		content := &wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_WRITE, Reads: make([]byte, 1)}
		host.send(content, &wire.HostRequest{HeldKeys: exchange.AppendHeldKeys(nil, 0, exchange.HeldKeys{Latest: 1})})
		n.runFor(10 * ms)
	}
	n.runFor(time.Second)
	require.Equal(t, [memberCount]int{0: 60}, n.countResultRows())
}
