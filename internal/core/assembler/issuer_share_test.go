package assembler

import (
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

func TestF3OwnIssuerIsServedBesideAnOverloadByHosts(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	issuer := f.addHost()
	issuer.account = exchange.ComputeAccount(0, "issuer") | exchange.IssuerAccountFlag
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
