package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

const (
	maxImportFileBytes = 1 << 30
	// bulkFileBytes is the size from which memory matters more than the CPU time of garbage collections.
	bulkFileBytes = 1 << 20
)

// parseStore returns the store, still without a session, for the prefix in the first argument.
func (i *invocation) parseStore() (importexport.Store, error) {
	prefix, err := operation.NormalizePrefix(i.arguments[0])
	if err != nil {
		return importexport.Store{}, newUsageError("%w", err)
	}
	return importexport.Store{Prefix: prefix, Timeout: i.timeout}, nil
}

func addKeyFlag(command *cobra.Command) *string {
	keyName := new(string)
	usage := "read only the key `NAME` under PREFIX, which needs a grant on that key alone"
	command.Flags().Func("key", usage, func(name string) error {
		if command.Flags().Changed("key") {
			return errors.New("expected only one; run the command once per key")
		}
		*keyName = name
		return nil
	})
	return keyName
}

// parseReadStore is parseStore for a command with the flag of addKeyFlag.
func (i *invocation) parseReadStore(keyName string) (importexport.Store, error) {
	store, err := i.parseStore()
	if err != nil || !i.command.Flags().Changed("key") {
		return store, err
	}
	if _, err := operation.ParseKey(store.Prefix + keyName); err != nil {
		return store, newUsageError("--key: %w", err)
	}
	store.KeyName = keyName
	return store, nil
}

// formatFlag is the value of --format.
type formatFlag struct{ secretfile.Format }

func (f *formatFlag) String() string { return string(f.Format) }
func (f *formatFlag) Type() string   { return "env|json" }

func (f *formatFlag) Set(text string) error {
	if f.Format = secretfile.Format(text); f.Format != secretfile.FormatEnv && f.Format != secretfile.FormatJSON {
		return errors.New("expected env or json")
	}
	return nil
}

func addFormatFlag(command *cobra.Command, usage string) *formatFlag {
	format := &formatFlag{}
	command.Flags().Var(format, "format", usage)
	return format
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import PREFIX FILE|-",
		Short: "Save each entry of a .env or JSON file as a key",
		Long: `Save each entry of a .env file or a JSON object as the key PREFIX/NAME. Nothing is expanded or run.

The whole file is validated before the first write. A key that already has its value, without an expiry time,
is not written, so an interrupted import can be run again. --timeout applies to each request.`,
		Example: `  heptad kv import org1/default/billing .env
  heptad kv import org1/default/billing secrets.json --dry-run`,
		Args: cobra.ExactArgs(2),
	}
	format := addFormatFlag(command, `the file's format (default json if its name ends in .json or it starts with "{")`)
	options := addImportFlags(command)
	return newClientCommand(command, func(call *invocation) error {
		store, err := call.parseStore()
		if err != nil {
			return err
		}
		path := call.arguments[1]
		content, err := call.readInput(path, maxImportFileBytes)
		if err != nil {
			return err
		}
		if len(content) >= bulkFileBytes {
			runtimeconfig.BulkCommand.Apply()
		}
		if format.Format == "" && strings.EqualFold(filepath.Ext(path), ".json") {
			format.Format = secretfile.FormatJSON
		}
		entries, err := secretfile.Parse(content, format.Format)
		if err == nil {
			err = importexport.ValidateEntries(store.Prefix, entries)
		}
		if err != nil {
			return addHint(newUsageError("%s: %w", path, err), "Nothing was imported. Correct the file, then run the command again.")
		}
		return options.runImport(call, store, len(entries), func(importer *importexport.Importer) error {
			return importer.ImportEntries(command.Context(), entries)
		})
	})
}

// importOptions holds the flags of the commands that use an importexport.Importer.
type importOptions struct {
	isDryRun, showsProgress bool
	// skipHint is the next step after skipped keys.
	skipHint string
}

func addImportFlags(command *cobra.Command) *importOptions {
	options := &importOptions{
		skipHint: "The output gives each reason. To replace a key's history with Vault's, run `heptad kv purge KEY`, then import again.",
	}
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "list the keys that would change, and write nothing")
	addProgressFlag(command, &options.showsProgress)
	return options
}

// importRecord is the JSON form of an import's result.
type importRecord struct {
	IsDryRun            bool `json:"is_dry_run"`
	CreatedCount        int  `json:"created_count"`
	UpdatedCount        int  `json:"updated_count"`
	UnchangedCount      int  `json:"unchanged_count"`
	SkippedCount        int  `json:"skipped_count"`
	VersionCount        int  `json:"version_count"`
	DeletedVersionCount int  `json:"deleted_version_count,omitempty"`
	DeletedCount        int  `json:"deleted_count,omitempty"`
	KeptCount           int  `json:"kept_count,omitempty"`
	// Keys lists the skipped and expired keys and, in a dry run, those that would change or be kept.
	Keys []importKeyRecord `json:"keys,omitempty"`
}

type importKeyRecord struct {
	Key    string              `json:"key"`
	Action importexport.Action `json:"action"`
	Reason string              `json:"reason,omitempty"`
}

func (r *importRecord) addOutcome(outcome importexport.Outcome) {
	r.VersionCount, r.DeletedVersionCount = r.VersionCount+outcome.VersionCount, r.DeletedVersionCount+outcome.DeletedVersionCount
	switch outcome.Action {
	case importexport.ActionCreate:
		r.CreatedCount++
	case importexport.ActionUpdate:
		r.UpdatedCount++
	case importexport.ActionDelete:
		r.DeletedCount++
	case importexport.ActionKeep:
		r.KeptCount++
	case importexport.ActionUnchanged:
		r.UnchangedCount++
	case importexport.ActionSkip:
		r.SkippedCount++
	}
	if outcome.Err != nil {
		r.Keys = append(r.Keys, importKeyRecord{Key: outcome.Key, Action: outcome.Action, Reason: outcome.Err.Error()})
		return
	}
	if r.IsDryRun && outcome.Action != importexport.ActionUnchanged {
		r.Keys = append(r.Keys, importKeyRecord{Key: outcome.Key, Action: outcome.Action})
	}
}

func (o *importOptions) runImport(call *invocation, store importexport.Store, keyCount int, importKeys func(*importexport.Importer) error) error {
	return call.runSession(func(_ context.Context, session *client.Session, call *invocation) error {
		store.Session = session
		record, finishedCount := importRecord{IsDryRun: o.isDryRun}, 0
		isBarVisible := o.showsProgress && keyCount > 0
		bar := newProgressBar("Keys", keyCount, isBarVisible)
		setKeyCount := func(totalCount int) {
			keyCount, isBarVisible = totalCount, o.showsProgress
			bar = newProgressBar("Keys", keyCount, isBarVisible)
		}
		importer := &importexport.Importer{Store: store, IsDryRun: o.isDryRun, OnKeyCount: setKeyCount, OnOutcome: func(outcome importexport.Outcome) {
			record.addOutcome(outcome)
			finishedCount++
			_ = bar.Add(1) // A failed write to the terminal must not stop the import.
		}}
		err := importKeys(importer)
		if isBarVisible {
			fmt.Fprintln(call.command.ErrOrStderr())
		}
		if err != nil {
			if call.command.Context().Err() != nil {
				err = fmt.Errorf("interrupted: %w", err)
			}
			_, hint := classifyError(explainVaultError(err), call.command)
			if keyCount == 0 {
				return addHint(err, "%s", hint)
			}
			if !o.isDryRun {
				// Other transactions were in flight, so more keys than finishedCount may be saved.
				hint = strings.TrimPrefix(hint, unchangedNotice) + " The keys written so far stay saved. Running the command again continues it and adds no duplicate version."
			}
			return addHint(fmt.Errorf("after %d of %d keys: %w", finishedCount, keyCount, err), "%s", hint)
		}
		return o.printImport(call, record)
	})
}

func (o *importOptions) printImport(call *invocation, record importRecord) error {
	slices.SortFunc(record.Keys, func(left, right importKeyRecord) int { return cmp.Compare(left.Key, right.Key) })
	var text strings.Builder
	for _, key := range record.Keys {
		fmt.Fprintln(&text, strings.TrimSuffix(fmt.Sprintf("%s %s: %s", key.Action, key.Key, key.Reason), ": "))
	}
	if record.DeletedVersionCount > 0 {
		fmt.Fprintf(&text, "Vault returns no value for soft-deleted versions; marked as destroyed: %d\n", record.DeletedVersionCount)
	}
	if record.IsDryRun {
		text.WriteString("Dry run, nothing was written. ")
	}
	fmt.Fprintf(&text, "Keys: %d created, %d updated, %d unchanged, %d skipped",
		record.CreatedCount, record.UpdatedCount, record.UnchangedCount, record.SkippedCount)
	if record.DeletedCount+record.KeptCount > 0 {
		fmt.Fprintf(&text, ", %d deleted, %d kept", record.DeletedCount, record.KeptCount)
	}
	err := call.printResult(record, "%s. Versions: %d", text.String(), record.VersionCount)
	if err == nil && record.SkippedCount > 0 {
		return addHint(fmt.Errorf("keys skipped: %d", record.SkippedCount), "%s", o.skipHint)
	}
	return err
}
