//go:build !streams

package gateway

import "github.com/rivenmoor/heptad/internal/network/gatewaylink"

// newPacketPath lets the unreachable branch of newRequestPath compile without the packages of streams.
var newPacketPath func(links gatewaylink.Config, wrappers SinkWrappers) requestPath
