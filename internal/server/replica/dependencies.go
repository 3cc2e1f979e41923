package replica

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Node is what the process needs from *node.Node, which documents the methods. Everything that the
// process sends to a peer or client, apart from bindings and refusals, is returned by one of them.
type Node interface {
	// The node loop calls these.
	HandleEvent(now time.Time, event node.Event)
	TakeEffects(now time.Time) node.Effects
	GetStatus(now time.Time) node.Status
	Close()

	// The goroutines of connections call these concurrently.
	service.Node
	IsPrimary() bool
	DecodeMessage(member int, message *wire.PeerMessage) (node.MessageReceived, error)
}

// Dependencies are the parts of a replica that the caller of RunWith supplies.
type Dependencies struct {
	// FileSystem holds the data directory.
	FileSystem vfs.FS
	OpenNode   func(config node.Config, now time.Time) (Node, error)
	// WrapLinkSink, if not nil, replaces the sending half of each gateway's link.
	WrapLinkSink func(sink exchange.Sink) exchange.Sink
}

// NewDependencies returns the dependencies that Run uses.
func NewDependencies() Dependencies {
	return Dependencies{FileSystem: vfs.Default, OpenNode: openNode}
}

func openNode(config node.Config, now time.Time) (Node, error) {
	opened, err := node.Open(config, now)
	if err != nil {
		return nil, err
	}
	return opened, nil
}
