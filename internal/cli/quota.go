package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

func newQuotaCommand() *cobra.Command {
	return newGroupCommand("quota", "Show the limits of your company", newShowQuotaCommand())
}

func newShowQuotaCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "show",
		Short: "Show your company's quota and usage",
		Long: `Show the bytes and keys in your company's namespaces, their limits, and the limits on its rates.

Reads and deletes work at quota, and revocations have their own.
Destroying versions and purging keys frees space; a soft
delete does not. A quota changes only with the approval of a quorum of companies.`,
		Example: "  heptad quota show\n  heptad quota show --json",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		status, err := session.GetQuota(ctx)
		if err != nil {
			return err
		}
		return call.printResult(status, "Company   %s\nBytes     %d of %d\nKeys      %d of %d\nRequests  %d per second at each replica\nWork      %d units per second"+
			"\nRevoked   %d of %d bytes",
			status.Company, status.ByteCount, status.MaxBytes, status.KeyCount, status.MaxKeys, status.MaxRequestsPerSecond, status.MaxWorkPerSecond,
			status.RevocationByteCount, status.MaxRevocationBytes)
	})
}
