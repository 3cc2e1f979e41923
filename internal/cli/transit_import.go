package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
)

const transitImportHelp = "The token needs list on MOUNT/keys, and read on MOUNT/keys/* and MOUNT/export/*."

// transitImportRecord is the result of `transit import-vault`.
type transitImportRecord struct {
	SavedCount     int `json:"saved_count"`
	UnchangedCount int `json:"unchanged_count"`
	// Skipped and Notices have one line for each key that they concern.
	Skipped []string `json:"skipped"`
	Notices []string `json:"notices"`
}

func (r *transitImportRecord) addResult(name string, result importexport.TransitResult) {
	switch {
	case result.SkipReason != nil:
		r.Skipped = append(r.Skipped, fmt.Sprintf("%q: %v", name, result.SkipReason))
	case result.IsSaved:
		r.SavedCount++
	default:
		r.UnchangedCount++
	}
	if result.LastOmittedVersion > 0 {
		r.Notices = append(r.Notices, fmt.Sprintf("%q: Vault does not export the versions up to %d; if they must ever "+
			"decrypt again, lower its min_decryption_version and repeat the import", name, result.LastOmittedVersion))
	}
}

// formatImportRemarks returns the lines that precede the summary of an engine's import.
func formatImportRemarks(notices, skipped []string) string {
	var text strings.Builder
	for _, line := range notices {
		fmt.Fprintf(&text, "Note: %s\n", line)
	}
	for _, line := range skipped {
		fmt.Fprintf(&text, "Skipped %s\n", line)
	}
	return text.String()
}

func newImportTransitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import-vault COMPANY/NAMESPACE-keys --mount MOUNT",
		Short: "Copy the keys of a Vault transit mount",
		Long: `Copy each key of a Vault transit mount with its versions and settings. Vault is only read, and exports only
keys with exportable=true. ` + transitImportHelp + `

Running it again copies later versions and settings, and never replaces a version. A key that cannot be copied is named,
and the exit status is then 1. --timeout applies to each request.`,
		Example: "  heptad transit import-vault org1/transit-keys --mount transit",
		Args:    cobra.ExactArgs(1),
	}
	var mount string
	var showsProgress bool
	addRequiredFlag(command, &mount, "mount", "the `MOUNT` of the transit engine")
	vault := addVaultFlags(command)
	addProgressFlag(command, &showsProgress)
	return newClientCommand(command, func(call *invocation) (err error) {
		importer := &importexport.TransitImporter{Mount: strings.Trim(mount, "/"), Namespace: call.arguments[0]}
		if err := checkMaterialNamespace(importer.Namespace); err != nil {
			return err
		}
		if importer.Vault, err = vault.buildClient(call); err != nil {
			return err
		}
		err = call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			if err := createEngineNamespaces(ctx, session, importer.Namespace); err != nil {
				return err
			}
			importer.Session = session
			return importTransitKeys(call, importer, showsProgress)
		})
		if errors.Is(err, importexport.ErrVaultNotFound) {
			return addHint(err, "Check that --mount is a transit engine.")
		}
		return explainVaultAccessError(err, transitImportHelp)
	})
}

func importTransitKeys(call *invocation, importer *importexport.TransitImporter, showsProgress bool) error {
	ctx := call.command.Context()
	names, err := importer.ListNames(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	record := transitImportRecord{Skipped: []string{}, Notices: []string{}}
	addItem := startProgress("Transit keys", len(names), showsProgress)
	importKey := func(ctx context.Context, index int) error {
		result, err := importer.ImportKey(ctx, names[index])
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			record.addResult(names[index], result)
			addItem()
		}
		return err
	}
	if err := importexport.RunConcurrently(ctx, importexport.VaultConcurrency, len(names), importKey); err != nil {
		return err
	}
	slices.Sort(record.Skipped)
	slices.Sort(record.Notices)
	err = call.printResult(record, "%sTransit keys: %d saved, %d unchanged, %d skipped",
		formatImportRemarks(record.Notices, record.Skipped), record.SavedCount, record.UnchangedCount, len(record.Skipped))
	if err != nil || len(record.Skipped) == 0 {
		return err
	}
	return addHint(fmt.Errorf("%d keys were skipped", len(record.Skipped)), "If a key is not exportable, run "+
		"`vault write %s/keys/NAME/config exportable=true`, which Vault cannot undo. Then repeat the import.",
		importer.Mount)
}
