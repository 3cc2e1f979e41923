//go:build !streams

package simulator

import (
	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// These are the parts of their embedding types that only streams need.
type (
	streamClient   struct{}
	streamWrite    struct{}
	streamRead     struct{}
	streamServer   struct{}
	streamCounters struct{}
	streamSocket   struct{}
	streamTamper   struct{}
	streamGateway  struct{}
)

// noStreams is the panic of each call below, which only a run without Options.UsesExchange makes.
const noStreams = "a build with the tag exchange needs Options.UsesExchange"

func (*Simulation) addStreamHost(*client, host.Config)   { panic(noStreams) }
func (*Simulation) injectPacketLie(*gatewayMachine)      { panic(noStreams) }
func (*streamWrite) getStreamFrame() *writeframe.Write   { panic(noStreams) }
func (*streamWrite) getStreamError() error               { panic(noStreams) }
func (*process) openStreamServer(*channel.ResumptionKey) { panic(noStreams) }
func (*process) handleStreamStateChange()                { panic(noStreams) }
func (*process) runStreamHintRound() bool                { panic(noStreams) }
func (*gatewayProcess) openSwitch()                      { panic(noStreams) }
func (*byzantineHost) sendLie()                          { panic(noStreams) }

func (*streamRead) getStreamOutcome() ([]byte, uint64, *membership.Epoch, error) { panic(noStreams) }
func (*process) handleStreamOutcomes([]*node.SignedBlock, []*operation.Request)  { panic(noStreams) }
func (*gatewayProcess) adoptStreamLink(*packetSocket, *process, func())          { panic(noStreams) }

// Both request paths call these.
func (*process) startStreamTask()    {}
func (*process) finishStreamTask()   {}
func (*socket) flushToChannel() bool { return false }
