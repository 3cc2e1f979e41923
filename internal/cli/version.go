package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/base/buildinfo"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
)

type versionRecord struct {
	Version              string `json:"version"`
	MaxProtocolVersion   uint32 `json:"max_protocol_version"`
	MinWireVersion       int    `json:"min_wire_version"`
	MaxWireVersion       int    `json:"max_wire_version"`
	MinClientWireVersion int    `json:"min_client_wire_version"`
	MaxClientWireVersion int    `json:"max_client_wire_version"`
	GoVersion            string `json:"go_version"`
	Platform             string `json:"platform"`
}

func newBuildVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print this build's version and the highest protocol version that it supports",
		Example: "  heptad version",
		Args:    cobra.NoArgs,
	}
	call := newOfflineInvocation(command)
	command.RunE = func(*cobra.Command, []string) error {
		record := versionRecord{
			Version: buildinfo.GetVersion(), MaxProtocolVersion: rules.MaxProtocolVersion,
			MinWireVersion: transport.MinWireVersion, MaxWireVersion: transport.MaxWireVersion,
			GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
		}
		record.MinClientWireVersion, record.MaxClientWireVersion = transport.GetClientWireVersions()
		return call.printResult(record, "heptad %s (protocol version %d, %s, %s)", record.Version, record.MaxProtocolVersion, record.GoVersion, record.Platform)
	}
	return command
}
