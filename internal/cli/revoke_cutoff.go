package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

func newRevokeIssuedBeforeCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "revoke-issued-before TIME workloads|operators",
		Short: "Revoke all workload or operator certificates that were first issued before a time",
		Long: `Permanently revoke your company's certificates whose enrollment or login preceded TIME, with all their
renewals. Their names can enroll or log in again. This also works when revocations fill their quota.

TIME is a time in RFC 3339 or a duration before now. Workloads' certificates are backdated by the allowed clock skew,
30s by default, so one that was issued that long after TIME is revoked too. So is any that v0.3.0 or earlier has
renewed. To revoke operators, use one that "heptad company create-operator" has created later.`,
		Example: "  heptad company revoke-issued-before 2027-01-06T07:00:00Z workloads\n" +
			"  heptad company revoke-issued-before 10m operators",
		Args: cobra.ExactArgs(2),
	}, func(call *invocation) error {
		var parsed sinceFlag
		if err := parsed.Set(call.arguments[0]); err != nil {
			return newUsageError("TIME %q: %w", call.arguments[0], err)
		}
		cutoff, holders, revoke := time.Time(parsed), call.arguments[1], (*client.Session).RevokeWorkloadsIssuedBefore
		if holders == "operators" {
			revoke = (*client.Session).RevokeOperatorsIssuedBefore
		} else if holders != "workloads" {
			return newUsageError("got %q, expected workloads or operators", holders)
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			result, err := revoke(session, ctx, cutoff)
			if err != nil {
				return err
			}
			return call.printWrite(result, "Revoked the certificates of %s that were first issued before %s",
				holders, cutoff.UTC().Format(time.RFC3339))
		})
	})
}
