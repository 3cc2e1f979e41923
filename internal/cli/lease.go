package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/server/leases"
)

const (
	leasePrefixHelp = `PREFIX is the target of a --database-mount, optionally followed by /creds/ROLE and /USERNAME.
It matches whole segments.`
	// dropPollInterval spaces the checks that revoked leases are gone.
	dropPollInterval = 500 * time.Millisecond
)

func newLeaseCommand() *cobra.Command {
	return newGroupCommand("lease", "Manage database leases and their roles",
		newListLeasesCommand(), newRevokeLeasesCommand(), newPutLeaseRoleCommand(), newImportLeaseRolesCommand())
}

// runLeaseManager calls action with the manager of a mount's namespace. Each of its requests has its own timeout.
func (i *invocation) runLeaseManager(namespace string, action func(context.Context, *leases.Manager) error) error {
	if _, err := operation.ParseNamespace(namespace); err != nil {
		return newUsageError("expected the target of a --database-mount, such as org1/database: %w", err)
	}
	return i.runSession(func(ctx context.Context, session *client.Session, _ *invocation) error {
		// A list in an absent namespace must not pass for an empty one.
		if _, err := session.GetNamespace(ctx, namespace+leases.NamespaceSuffix); err != nil {
			return err
		}
		manager := leases.NewManager(session, namespace, i.timeout)
		defer manager.Close()
		return action(i.command.Context(), manager)
	})
}

// leaseRecord is the JSON output of `heptad lease list`.
type leaseRecord struct {
	Name     string `json:"name"`
	Username string `json:"username"`
	Holder   string `json:"holder"`
	// State is active, or ended for a lease whose user awaits its drop.
	State      string    `json:"state"`
	IssueTime  time.Time `json:"issue_time"`
	ExpiryTime time.Time `json:"expiry_time"`
}

// newLeaseSelectionCommand makes command run action on the leases that its argument and flags select.
func newLeaseSelectionCommand(
	command *cobra.Command, action func(context.Context, *invocation, *leases.Manager, []leaseRecord) error,
) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	holder := command.Flags().String("holder", "", "select only the leases of the workload with this `SPIFFE_ID`")
	return newClientCommand(command, func(call *invocation) error {
		prefix := strings.TrimSuffix(call.arguments[0], "/")
		segments := strings.Split(prefix, "/")
		if len(segments) < 2 || len(segments) > 5 || (len(segments) > 2 && segments[2] != "creds") ||
			slices.Contains(segments, "") {
			return newUsageError("PREFIX is %q, expected COMPANY/NAMESPACE[/creds/ROLE[/USERNAME]]", call.arguments[0])
		}
		if command.Flags().Changed("holder") && !strings.HasPrefix(*holder, "spiffe://") {
			return newUsageError("--holder is %q, expected a SPIFFE ID as `heptad lease list` prints it", *holder)
		}
		namespace := segments[0] + "/" + segments[1]
		return call.runLeaseManager(namespace, func(ctx context.Context, manager *leases.Manager) error {
			found, err := manager.ListLeases(ctx)
			if err != nil {
				return err
			}
			records := []leaseRecord{}
			for _, lease := range found {
				record := leaseRecord{
					Name: namespace + "/creds/" + lease.Role + "/" + lease.Username, Username: lease.Username,
					Holder: lease.Holder, State: "ended", IssueTime: lease.IssueTime, ExpiryTime: lease.ExpiryTime,
				}
				if manager.IsActive(lease) {
					record.State = "active"
				}
				if strings.HasPrefix(record.Name+"/", prefix+"/") && cmp.Or(*holder, lease.Holder) == lease.Holder {
					records = append(records, record)
				}
			}
			return action(ctx, call, manager, records)
		})
	})
}

func newListLeasesCommand() *cobra.Command {
	return newLeaseSelectionCommand(&cobra.Command{
		Use:     "list PREFIX",
		Short:   "List database leases",
		Long:    "List the leases under PREFIX. An ended lease remains until its user is dropped.\n\n" + leasePrefixHelp,
		Example: "  heptad lease list org1/database/creds/billing",
	}, func(_ context.Context, call *invocation, _ *leases.Manager, records []leaseRecord) error {
		var text strings.Builder
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprint(table, "LEASE\tSTATE\tEXPIRY\tHOLDER")
		for _, r := range records {
			fmt.Fprintf(table, "\n%s\t%s\t%s\t%s", r.Name, r.State, formatLogTime(r.ExpiryTime), r.Holder)
		}
		_ = table.Flush() // A strings.Builder never fails.
		return call.printResult(records, "%s", text.String())
	})
}

func newRevokeLeasesCommand() *cobra.Command {
	var showsProgress bool
	command := newLeaseSelectionCommand(&cobra.Command{
		Use:   "revoke PREFIX",
		Short: "Revoke database leases, and wait until their users are dropped",
		Long: `Revoke the leases under PREFIX, and wait until an agent or a rotator has dropped their users and ended their
sessions. The exit status is 6 if no user is dropped for --timeout. The revocations then remain saved.
A workload can obtain a new lease until its grant is revoked too.

` + leasePrefixHelp,
		Example: "  heptad lease revoke org1/database/creds/billing",
	}, func(ctx context.Context, call *invocation, manager *leases.Manager, records []leaseRecord) error {
		usernames := make([]string, len(records))
		for index, record := range records {
			usernames[index] = record.Username
		}
		ended, err := manager.MarkEnded(ctx, usernames...)
		if err != nil {
			return addHint(err, "Some revocations may be saved. Repeat the command.")
		}
		if slices.ContainsFunc(ended, func(lease *leases.Lease) bool { return lease.IsPurged }) {
			err := fmt.Errorf("%w: the revocations are saved, but the storage quota is full, so no record can confirm "+
				"the drops", client.ErrOutcomeUnknown)
			return addHint(err, "An agent with this mount finds the users within 5 s, and drops them. Check the database.")
		}
		if err := waitForDrops(ctx, call, manager, usernames, showsProgress); err != nil {
			return err
		}
		return call.printResult(map[string]int{"revoked_count": len(records)}, "Revoked leases: %d", len(records))
	})
	addProgressFlag(command, &showsProgress)
	return command
}

// waitForDrops returns an error if none of the records of usernames disappears for the command's timeout.
func waitForDrops(
	ctx context.Context, call *invocation, manager *leases.Manager, usernames []string, showsProgress bool,
) error {
	addItem := startProgress("Users", len(usernames), showsProgress)
	for progressTime := time.Now(); len(usernames) > 0; {
		if time.Since(progressTime) > call.timeout || !retry.SleepFor(ctx, dropPollInterval) {
			err := fmt.Errorf("%w: the revocations are saved, but %d users are not yet dropped, such as %s",
				client.ErrOutcomeUnknown, len(usernames), usernames[0])
			return addHint(err, "Check that an agent with this mount is running. It repeats the drops, and logs their errors.")
		}
		remaining, _ := manager.ListRemaining(ctx, usernames) // After an error, all remain.
		for range len(usernames) - len(remaining) {
			progressTime = time.Now()
			addItem()
		}
		usernames = remaining
	}
	return nil
}
