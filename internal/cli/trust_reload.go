package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

var errClusterChanged = errors.New("the trust file names a new cluster ID")

// checkClientFiles loads the trust file, and the credential file if usesCredential, so that a reload can be refused.
func checkClientFiles(file *config.Client, usesCredential bool) error {
	_, err := client.LoadTrust(file.TrustFile)
	if err == nil && usesCredential && file.GetLoginFile() == "" && file.OIDC == nil { // A login creates that file.
		_, err = client.LoadCredential(file.CredentialFile)
	}
	if err != nil {
		return newConfigError(err)
	}
	return nil
}

// verifyCredentialFile checks that the credential file, if any, is a valid client's under a root of the trust file.
func verifyCredentialFile(file *config.Client) error {
	if file.GetLoginFile() != "" {
		return nil
	}
	trust, err := config.LoadTrust(file.TrustFile)
	if err != nil {
		return err
	}
	pair, err := config.LoadKeyPair(file.CredentialFile)
	if err != nil {
		return err
	}
	_, err = trust.Members.VerifyChainOfAnyStanding(pair.Chain, time.Now(), pki.RoleWorkload, pki.RoleOperator)
	if err != nil {
		return fmt.Errorf("%s: %w", file.CredentialFile, err)
	}
	return nil
}

// runForEachCluster calls run, which loads the trust file. When that file names another cluster ID, as
// after a restore, it cancels run's context and calls it again: connections, cursors and caches all belong
// to one cluster ID. A client follows any other change of the member list by itself.
func (i *invocation) runForEachCluster(ctx context.Context, file *config.Client, run func(context.Context) error) error {
	for {
		// This read precedes that of run, so no replacement is missed.
		trust, err := client.LoadTrust(file.TrustFile)
		if err != nil {
			return newConfigError(err)
		}
		runContext, cancel := context.WithCancelCause(ctx)
		go pollFile(runContext, file.TrustFile, nil, func(content []byte) bool {
			// An invalid file may be a copy in progress.
			if replacement, err := client.ParseTrust(content); err == nil && replacement.GetClusterID() != trust.GetClusterID() {
				cancel(errClusterChanged)
			}
			return true
		})
		err = run(runContext)
		cancel(nil)
		if !errors.Is(context.Cause(runContext), errClusterChanged) {
			return err
		}
		fmt.Fprintf(i.command.ErrOrStderr(), "%s names a new cluster ID; reconnecting\n", file.TrustFile)
	}
}
