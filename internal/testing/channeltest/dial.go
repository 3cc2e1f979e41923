package channeltest

import (
	"context"
	"io"
	"time"

	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

const handshakeTimeout = 10 * time.Second

// Dial opens a channel to member through the gateway at gatewayAddress, on a connection of its own. Both end with ctx.
func Dial(ctx context.Context, gatewayAddress string, members *membership.MemberList, member int) (*Conn, error) {
	return dialRequester(ctx, gatewayAddress, members, member)
}

// ForwardHandshake copies a host's handshake to member through the gateway at gatewayAddress, until either pipe ends.
func ForwardHandshake(host *gatewaynet.Pipe, gatewayAddress string, members *membership.MemberList, member int) {
	copyBytes := func(replica *gatewaynet.Pipe) error {
		go func() { _, _ = io.Copy(host, replica) }()
		_, err := io.Copy(replica, host) // A pipe ends only with an error.
		return err
	}
	if gateway, err := dialGateway(host.Context, gatewayAddress, members, func(exchange.Kind, []byte) {}); err == nil {
		gateway.cancel(gateway.runHandshake(member, copyBytes))
	}
}
