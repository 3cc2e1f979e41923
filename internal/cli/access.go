package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/accessfile"
)

const maxAccessFileBytes = 64 << 20

const accessFileHelp = `

  namespaces = ["org1/payments"]

  [[grant]]
  scope = "org1/payments/cards/"    # a namespace, a prefix or a key
  grantee = "org1/cards"            # or a group: org1/heptad/group/NAME
  permission = "read"
  expires_at = 2030-01-31T12:00:00Z # optional

An operator or auditor compares FILE with the whole company, and an administrator with the namespaces that it names.`

func newAccessGroupCommand() *cobra.Command {
	return newGroupCommand("access", "Manage and review your company's namespaces and grants with a file",
		newApplyAccessCommand(),
		newPlanCommand(reportDifference, false, &cobra.Command{
			Use:     "diff FILE|-",
			Short:   "Print what apply would change",
			Long:    "Print what apply would change. The exit status is 0 if that is nothing, and otherwise 4." + accessFileHelp,
			Example: "  heptad access diff access.toml --prune",
		}),
		newExportAccessCommand(), newListAccessCommand(), newImportVaultAccessCommand(), newVerifyVaultCommand())
}

func newApplyAccessCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply FILE|-",
		Short: "Create the namespaces and set the grants of a file",
		Long: "Validate FILE, print the plan, and apply it. An invalid file changes nothing, and a second run has no " +
			"effect.\n--timeout applies to the comparison and to each batch of checks and changes." + accessFileHelp,
		Example: "  heptad access apply access.toml\n  heptad access apply access.toml --prune",
	}
	var showsProgress bool
	addProgressFlag(command, &showsProgress)
	return newPlanCommand(func(session *client.Session, call *invocation, plan *accessfile.Plan) error {
		var addItem func()
		shownCount := 0
		plan.OnProgress = func(finishedCount, totalCount int) {
			if addItem == nil {
				addItem = startProgress("Scopes and grants", totalCount, showsProgress)
			}
			for ; shownCount < finishedCount; shownCount++ {
				addItem()
			}
		}
		return applyPlan(session, call, plan)
	}, true, command)
}

type planAction func(session *client.Session, call *invocation, plan *accessfile.Plan) error

// newPlanCommand makes command compare the file in its argument with the cluster, and pass the result to usePlan.
// With isWrite, a denial is recorded in the audit log.
func newPlanCommand(usePlan planAction, isWrite bool, command *cobra.Command) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	removesOmitted := command.Flags().Bool("prune", false, "also remove the grants that the file omits; namespaces and blocks stay")
	return newClientCommand(command, func(call *invocation) error {
		content, err := call.readInput(call.arguments[0], maxAccessFileBytes)
		if err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			plan, err := buildAccessPlan(ctx, session, call, content, *removesOmitted)
			if err == nil {
				err = usePlan(session, call, plan)
			}
			if !isWrite {
				return err
			}
			ctx, cancel := context.WithTimeout(call.command.Context(), call.timeout)
			defer cancel()
			return accessfile.RecordDenial(ctx, session, err)
		})
	})
}

func listCompanies(session *client.Session) accessfile.Companies {
	return accessfile.ListCompanies(session.GetClient().GetTrust())
}

func buildAccessPlan(
	ctx context.Context, session *client.Session, call *invocation, content []byte, removesOmitted bool,
) (*accessfile.Plan, error) {
	const hint = "Nothing was changed. Correct the file; `heptad access apply --help` shows its form."
	path := call.arguments[0]
	file, err := accessfile.Parse(content, session.GetCompany(), listCompanies(session))
	if err != nil {
		return nil, addHint(newUsageError("%s: %w", path, err), hint)
	}
	if len(file.Namespaces)+len(file.Grants) == 0 { // A failed generator leaves such a file.
		return nil, addHint(newUsageError("%s is empty, expected namespaces or a [[grant]]", path), hint)
	}
	current, err := file.ReadCurrent(ctx, session)
	if err != nil {
		return nil, err
	}
	plan, err := file.BuildPlan(current, removesOmitted, time.Now())
	if err != nil {
		return nil, addHint(newUsageError("%s: %w", path, err), hint)
	}
	return plan, nil
}

func applyPlan(session *client.Session, call *invocation, plan *accessfile.Plan) error {
	ctx, hasStarted := call.command.Context(), false
	lateGrants, err := plan.Apply(ctx, session, call.timeout, func() error {
		if err := printPlan(session, call, plan); err != nil || plan.CountChanges() == 0 {
			return err
		}
		err := plan.CheckPermissions(ctx, session, call.timeout)
		hasStarted = err == nil
		return err
	})
	if !hasStarted {
		return err
	}
	if err != nil {
		return addHint(err, "A part of the plan may be applied. Correct that cause and run the command again.")
	}
	for _, grant := range lateGrants {
		fmt.Fprintf(call.command.ErrOrStderr(), "Repaired the grant of %s to %s, who could not decrypt some values\n",
			grant.Scope, listCompanies(session).ShortenGrantee(grant.Grantee))
	}
	fmt.Fprintln(call.command.ErrOrStderr(), "Applied the plan")
	return nil
}

func reportDifference(session *client.Session, call *invocation, plan *accessfile.Plan) error {
	if _, err := plan.AddIncompleteGrants(call.command.Context(), session, call.timeout); err != nil {
		return err
	}
	if err := printPlan(session, call, plan); err != nil || plan.CountChanges() == 0 {
		return err
	}
	return commandExitError{status: exitConflict}
}

func describePermission(grant client.Grant) string {
	if grant.ExpiryTime.IsZero() {
		return grant.Permission.String()
	}
	return grant.Permission.String() + " until " + grant.ExpiryTime.Format(time.RFC3339Nano)
}

func printPlan(session *client.Session, call *invocation, plan *accessfile.Plan) error {
	var text strings.Builder
	companies := listCompanies(session)
	addLines := func(marker, remark string, grants ...client.ScopedGrant) {
		for _, grant := range grants {
			fmt.Fprintf(&text, "%s grant %s to %s: %s%s\n",
				marker, grant.Scope, companies.ShortenGrantee(grant.Grantee), describePermission(grant.Grant), remark)
		}
	}
	for _, namespace := range plan.CreatedNamespaces {
		fmt.Fprintln(&text, "+ namespace", namespace)
	}
	addLines("+", "", plan.AddedGrants...)
	for _, change := range plan.ChangedGrants {
		addLines("~", " (was "+describePermission(change.Previous)+")", change.ScopedGrant)
	}
	addLines("~", " (the grantee cannot decrypt some values)", plan.IncompleteGrants...)
	addLines("-", "", plan.RemovedGrants...)
	addLines("#", " (has expired)", plan.ExpiredGrants...)
	if len(plan.KeptGrants) > 0 {
		fmt.Fprintf(&text, "# Grants that the file omits, and that stay without --prune: %d\n", len(plan.KeptGrants))
	}
	if plan.CountChanges() == 0 {
		return call.printResult(plan, "%sNo changes", text.String())
	}
	return call.printResult(plan, "%sPlan: %d namespaces to create; %d grants to add, %d to change, %d to remove", text.String(),
		len(plan.CreatedNamespaces), len(plan.AddedGrants), len(plan.ChangedGrants)+len(plan.IncompleteGrants),
		len(plan.RemovedGrants))
}

func newExportAccessCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "export",
		Short:   "Print your company's namespaces and grants as a file for apply",
		Example: "  heptad access export > access.toml",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		switch canAudit, err := accessfile.CanAudit(ctx, session); {
		case err != nil:
			return err
		case !canAudit:
			return fmt.Errorf("%w: an export needs an operator or the permission audit", client.ErrDenied)
		}
		access, err := accessfile.ReadCompany(ctx, session)
		if err != nil {
			return err
		}
		encoded, err := accessfile.Encode(access, listCompanies(session))
		if err != nil {
			return err
		}
		access.Grants = append([]client.ScopedGrant{}, access.Grants...) // A nil slice would be encoded as null.
		return call.printResult(access, "%s", strings.TrimSpace(string(encoded)))
	})
}

func newListAccessCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the grants of all companies to one grantee",
		Long: `List the grants of all companies to GRANTEE, or to an ID prefix that covers it. The cluster does not know a
person's groups, so name each of them too. Blocks and revocations, which override grants, are not shown.

` + granteeHelp,
		Example: `  heptad access list --grantee org1/billing
  heptad access list --grantee org1/people/ann@org1.example --grantee org1/heptad/group/sre`,
		Args: cobra.NoArgs,
	}
	grantees := command.Flags().StringArray("grantee", nil, "a `GRANTEE` to review; can be repeated (required)")
	_ = command.MarkFlagRequired("grantee") // Fails only for an undefined flag.
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		grants, err := listGrantsTo(ctx, session, *grantees)
		if err != nil {
			return err
		}
		var text strings.Builder
		table, companies := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0), listCompanies(session)
		fmt.Fprint(table, "SCOPE\tGRANTEE\tPERMISSION")
		for _, grant := range grants {
			fmt.Fprintf(table, "\n%s\t%s\t%s", grant.Scope, companies.ShortenGrantee(grant.Grantee), describePermission(grant.Grant))
		}
		_ = table.Flush() // A strings.Builder does not fail.
		switch canAudit, err := accessfile.CanAudit(ctx, session); {
		case err != nil:
			return err
		case !canAudit:
			fmt.Fprintln(command.ErrOrStderr(), "Only grants that apply to you are listed. An operator or auditor sees the others.")
		}
		return call.printResult(grants, "%s", text.String())
	})
}

// listGrantsTo returns each grant that covers any of grantees once, sorted by scope.
func listGrantsTo(ctx context.Context, session *client.Session, grantees []string) ([]client.ScopedGrant, error) {
	grants, isListed := []client.ScopedGrant{}, map[client.ScopedGrant]bool{}
	for _, text := range grantees {
		grantee, err := expandIdentity(session, text)
		if err != nil {
			return nil, err
		}
		matches, err := session.ListGrants(ctx, client.GrantFilter{Grantee: grantee})
		if err != nil {
			return nil, err
		}
		for _, grant := range matches {
			if !isListed[grant] {
				grants = append(grants, grant)
			}
			isListed[grant] = true
		}
	}
	slices.SortStableFunc(grants, func(first, second client.ScopedGrant) int { return strings.Compare(first.Scope, second.Scope) })
	return grants, nil
}
