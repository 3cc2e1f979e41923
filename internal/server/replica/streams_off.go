//go:build !streams

package replica

import "github.com/rivenmoor/heptad/internal/network/gatewaylink"

// These let the unreachable branches for streams compile without their packages.
var (
	openFrontend       func(r *replica)
	startPacketGateway func(g *embeddedGateway, links gatewaylink.Config)
	addChannelCounters func(r *replica, values map[string]uint64)
)
