package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

func newReissueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reissue",
		Short: "Replace the credentials that the company's root signs",
		Long: `Replace the issuer's CA and wrapping key, the replica's enrollment credential and the first operator's
credential, for example after one expired or was lost. This needs the root key, and no running cluster.
The next "heptad company publish-keys" revokes every earlier CA and first operator, so workloads enroll again.`,
		Example: "  heptad company reissue --dir org1 --root /mnt/offline/root.pem",
		Args:    cobra.NoArgs,
	}
	var directory, rootPath string
	addRequiredFlag(command, &directory, "dir", "the `DIR` of your company")
	addRequiredFlag(command, &rootPath, "root", "`FILE` with the company's root key")
	keepsPrevious := command.Flags().Bool("keep-previous", false,
		"leave the previous CA and operator valid; use it only if nobody else can have their keys")
	cancelsRevocations := command.Flags().Bool("cancel-revocations", false,
		"with --keep-previous, discard the revocations that an earlier reissue has left for publish-keys")
	return setOfflineAction(command, func([]string) (string, error) {
		message := fmt.Sprintf("Replaced the credentials in %s. Restart the issuer, then the replica, and run "+
			"`heptad company publish-keys %s`.", directory, filepath.Join(directory, provisioning.DescriptionFile))
		policy := provisioning.RevokeReplaced
		switch {
		case *keepsPrevious && *cancelsRevocations:
			policy = provisioning.CancelRevocations
		case *keepsPrevious:
			policy = provisioning.KeepReplaced
		case *cancelsRevocations:
			return "", newUsageError("--cancel-revocations requires --keep-previous")
		default:
			message += " That revokes the previous CA and operator, so enrolled workloads must enroll again."
		}
		unreadablePaths, err := provisioning.ScheduleRevocations(directory, rootPath, policy, time.Now())
		if err != nil {
			return "", err
		}
		for _, path := range unreadablePaths {
			message += fmt.Sprintf("\nThe previous %s is unreadable, so its key stays valid. To revoke it, run "+
				"`heptad company revoke-certificate` on a copy, or with --ca on a credential that it signed.", path)
		}
		if err := provisioning.ReissueCredentials(directory, rootPath, time.Now()); err != nil {
			// Files have changed, so the cause must not select an exit status that promises otherwise.
			return "", addHint(errors.New(err.Error()), "The reissue is incomplete. Correct that cause and repeat it.")
		}
		return message, nil
	})
}

// publishDescription publishes the keys and executes the pending revocations in content, the description that was
// read from path.
func publishDescription(
	ctx context.Context, session *client.Session, path string, content []byte,
) (result client.WriteResult, revokedCount int, err error) {
	description, err := config.ParseDescription(content)
	if err != nil {
		return result, 0, fmt.Errorf("%w: company description: %w", client.ErrInvalid, err)
	}
	if err := provisioning.CheckReissueComplete(description); err != nil {
		return result, 0, newUsageError("%s: %w", path, err)
	}
	var chains [][]*x509.Certificate
	for index, chain := range description.PendingRevocations {
		certificates, err := selectCertificates(pki.EncodeChain(chain), false)
		if err != nil {
			return result, 0, newUsageError("%s: pending_revocations[%d]: %w", path, index, err)
		}
		chains = append(chains, certificates)
	}
	result, err = session.CompleteReissue(ctx, content, chains)
	if len(chains) == 0 {
		return result, 0, err
	}
	if err != nil {
		return result, 0, addHint(err, "Replaced credentials or keys may still be valid. "+
			"Repeat this command as the new operator.")
	}
	if status, err := os.Lstat(path); err == nil && status.Mode().IsRegular() && path != standardInputName {
		description.PendingRevocations = nil
		_ = config.SaveDescription(path, description) // With a read-only file, the next publication repeats them.
	}
	return result, len(chains), nil
}
