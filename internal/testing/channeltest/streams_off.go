//go:build !streams

package channeltest

import (
	"context"

	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// These let the unreachable branches for streams compile without their packages.
var (
	switchForHost func(ctx context.Context, g *Gateway, conn *transport.Conn)
	openRoute     func(
		ctx context.Context, gatewayAddress string, members *membership.MemberList, member int,
		runHandshake func(*gatewaynet.Pipe) (*transport.Conn, error),
	) (*Conn, error)
)
