package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

// identityRecord is the result of `whoami`.
type identityRecord struct {
	ID         string    `json:"id"`
	Company    string    `json:"company"`
	Groups     []string  `json:"groups"`
	ExpiryTime time.Time `json:"expiry_time"`
	ClusterID  string    `json:"cluster_id"`
}

func newWhoAmICommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "whoami",
		Short: "Show the identity of your credential",
		Long: `Show the SPIFFE ID, company, groups and expiry of your credential, once a quorum has accepted it.
The exit status is 5 if it is revoked or has expired.`,
		Example: "  heptad whoami",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		if err := session.CheckAdmission(ctx); err != nil {
			return err
		}
		groups, err := session.ListGroups()
		if err != nil {
			return err
		}
		record := identityRecord{
			ID: session.GetID(), Company: session.GetCompany(), Groups: append([]string{}, groups...),
			ExpiryTime: session.GetExpiryTime().UTC(), ClusterID: session.GetClient().GetTrust().GetClusterID(),
		}
		text := fmt.Sprintf("Identity  %s\nCompany   %s\n", record.ID, record.Company)
		if len(groups) > 0 {
			text += "Groups    " + strings.Join(groups, ", ") + "\n"
		}
		return call.printResult(record, "%sExpires   %s\nCluster   %s",
			text, record.ExpiryTime.Format(time.RFC3339), record.ClusterID)
	})
}
