package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/vaultdata"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newKVCommand() *cobra.Command {
	return newGroupCommand("kv", "Read and write secrets", newPutCommand(), newGetCommand(), newListCommand(),
		newDeleteCommand(), newUndeleteCommand(), newDestroyCommand(), newPurgeCommand(), newRollbackCommand(),
		newRestoreKeysCommand(),
		newMetadataCommand(), newTransactionCommand(), newWatchCommand(), newImportCommand(), newImportVaultCommand(), newExportCommand())
}

// writeOptions holds the flags of the commands that change one key.
type writeOptions struct {
	expectedVersion uint64
	receiptPath     string
}

func addWriteFlags(command *cobra.Command) *writeOptions {
	options := &writeOptions{}
	command.Flags().Uint64Var(&options.expectedVersion, "cas", 0, "write only if the current version is `VERSION`; 0 means that the key has no version")
	options.addReceiptFlag(command)
	command.ValidArgsFunction = completeFirstKey
	return options
}

func (o *writeOptions) addReceiptFlag(command *cobra.Command) {
	command.Flags().StringVar(&o.receiptPath, "receipt", "", "save the signed receipt to `FILE`")
}

// commitOperation saves one operation, and its receipt if the command line asks for that.
func (o *writeOptions) commitOperation(ctx context.Context, session *client.Session, call *invocation, operation client.Operation) (client.WriteResult, error) {
	if call.command.Flags().Changed("cas") {
		operation = operation.WithExpectedVersion(o.expectedVersion)
	}
	result, err := o.commitOperations(ctx, session, operation)
	switch {
	case errors.Is(err, client.ErrCASRequired):
		err = addHint(err, "Nothing was changed. Read the key, then pass its version with --cas.")
	case errors.Is(err, client.ErrConflict) && call.command.Flags().Changed("cas"):
		err = addHint(err, "Nothing was changed. The current version is %d; a deleted key keeps its version.", result.Version)
	}
	return result, err
}

func (o *writeOptions) commitOperations(ctx context.Context, session *client.Session, operations ...client.Operation) (client.WriteResult, error) {
	if o.receiptPath != "" {
		// An unusable path must fail before the write, because a receipt cannot be fetched again.
		if err := checkWritable(o.receiptPath); err != nil {
			return client.WriteResult{}, newUsageError("--receipt: %w", err)
		}
	}
	result, err := session.Commit(ctx, operations...)
	if err != nil || o.receiptPath == "" {
		return result, err
	}
	content, err := session.MarshalReceipt(ctx, result.Receipt)
	if err == nil {
		err = os.WriteFile(o.receiptPath, content, 0o644)
	}
	if err != nil {
		// The cause is not wrapped: its class, such as no quorum, does not describe the saved write.
		return result, addHint(fmt.Errorf("the write was saved at sequence %d, but its receipt was not stored: %v", result.Sequence, err),
			"Do not repeat the write unless you need its receipt.")
	}
	return result, nil
}

// checkWritable checks that path can be written, and leaves it unchanged.
func checkWritable(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		return errors.Join(file.Close(), os.Remove(path))
	}
	if !errors.Is(err, os.ErrExist) {
		return err
	}
	if file, err = os.OpenFile(path, os.O_WRONLY, 0); err != nil {
		return err
	}
	return file.Close()
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY VALUE|-",
		Short: "Encrypt and save a value",
		Long: `Encrypt and save a value of up to 1 MiB under KEY, which is COMPANY/NAMESPACE/NAME.

"-" reads standard input, byte for byte. Prefer it for real secrets: other users of the machine
can see a command line. Put "--" before a value that starts with a dash.`,
		Example: `  heptad kv put org1/default/database-password hunter2
  heptad kv put org1/default/tls-key - < server.key
  heptad kv put org1/default/database-password hunter3 --cas 1 --receipt receipt.json
  heptad kv put org1/default/deploy-token - --ttl 1h < token`,
		Args: cobra.ExactArgs(2),
	}
	options := addWriteFlags(command)
	lifetime := command.Flags().Duration("ttl", 0, "delete this version after `DURATION`, counted on this machine's clock")
	expiryText := command.Flags().String("expires-at", "", "delete this version at `TIME`, such as 2030-01-31T12:00:00Z")
	hideFlagErrors(command)
	return newClientCommand(command, func(call *invocation) (err error) {
		key, value := call.arguments[0], []byte(call.arguments[1])
		if call.arguments[1] == standardInputName {
			if value, err = call.readInput(standardInputName, client.MaxValueBytes); err != nil {
				return err
			}
		}
		expiryTime, err := parseExpiry(command, *lifetime, *expiryText)
		if err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			result, err := options.commitOperation(ctx, session, call, client.NewPut(key, value).WithExpiry(expiryTime))
			if err != nil {
				return err
			}
			return call.printWrite(result, "Saved %s as version %d", key, result.Version)
		})
	})
}

// hideFlagErrors keeps the parser from quoting an offending argument, which may be a value that starts with a dash.
func hideFlagErrors(command *cobra.Command) {
	command.SetFlagErrorFunc(func(*cobra.Command, error) error {
		return errors.New(`unknown flag or invalid flag value (not shown, as it may be a secret); ` +
			`put "--" before a value that starts with a dash`)
	})
}

// parseExpiry returns the zero time if the command line sets no expiry.
func parseExpiry(command *cobra.Command, lifetime time.Duration, expiryText string) (time.Time, error) {
	hasLifetime, hasTime := command.Flags().Changed("ttl"), command.Flags().Changed("expires-at")
	switch {
	case hasLifetime && hasTime:
		return time.Time{}, newUsageError("--ttl and --expires-at exclude each other")
	case hasLifetime && lifetime <= 0:
		return time.Time{}, newUsageError("--ttl is %s, expected a positive duration such as 1h", lifetime)
	case lifetime > wire.MaxVersionLifetime:
		return time.Time{}, newUsageError("--ttl is %s, limit %s", lifetime, wire.MaxVersionLifetime)
	case hasLifetime:
		return time.Now().Add(lifetime), nil
	case !hasTime:
		return time.Time{}, nil
	}
	expiryTime, err := time.Parse(time.RFC3339, expiryText)
	if err != nil || !expiryTime.After(time.Now()) {
		return time.Time{}, newUsageError("--expires-at is %q, expected a future time in RFC 3339 form, such as 2030-01-31T12:00:00Z", expiryText)
	}
	return expiryTime, nil
}

// secretRecord is the JSON form of a value. Value is absent if the bytes are not UTF-8.
type secretRecord struct {
	Key            string            `json:"key"`
	Version        uint64            `json:"version"`
	Sequence       uint64            `json:"sequence"`
	CreatedAt      time.Time         `json:"created_at"`
	ExpiresAt      time.Time         `json:"expires_at,omitzero"`
	CustomMetadata map[string]string `json:"custom_metadata,omitempty"`
	Value          *string           `json:"value,omitempty"`
	ValueBase64    []byte            `json:"value_base64"`
}

func buildSecretRecord(key string, secret client.Secret) secretRecord {
	// A nil slice would be encoded as null.
	record := secretRecord{
		Key: key, Version: secret.Version, Sequence: secret.Sequence, CreatedAt: secret.CreatedAt, ExpiresAt: secret.DeletionTime,
		CustomMetadata: secret.CustomMetadata, ValueBase64: append([]byte{}, secret.Value...),
	}
	if utf8.Valid(secret.Value) {
		record.Value = new(string(secret.Value))
	}
	return record
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY...",
		Short: "Read, verify and decrypt values",
		Long: `Print the bytes of a value. Nothing is added unless the output is a terminal, which gets a final newline
and shows control characters escaped.

Several keys, up to 256, are read at one point of the log and printed as a JSON array. If any of
them cannot be read, nothing is printed.`,
		Example: `  heptad kv get org1/default/database-password
  heptad kv get org1/default/database --field password
  heptad kv get org1/default/tls-key --version 1 > server.key
  heptad kv get org1/default/tls-key org1/default/tls-certificate`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeKeys,
	}
	version := command.Flags().Uint64("version", 0, "read version `N` instead of the latest")
	fieldName := command.Flags().String("field", "", "print only the field `NAME` of a value that is a JSON object")
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		hasField := command.Flags().Changed("field")
		if len(call.arguments) > 1 {
			if *version != 0 || hasField {
				return newUsageError("--version and --field need exactly one key, not %d", len(call.arguments))
			}
			return printValues(ctx, session, call)
		}
		key := call.arguments[0]
		secret, err := session.GetVersion(ctx, key, *version)
		if err != nil {
			return explainMissingVersion(err, key, secret)
		}
		if hasField {
			if secret.Value, err = selectField(secret.Value, *fieldName); err != nil {
				return err
			}
		}
		if !call.isJSON {
			return call.printExactBytes(secret.Value)
		}
		return call.printResult(buildSecretRecord(key, secret), "")
	})
}

func printValues(ctx context.Context, session *client.Session, call *invocation) error {
	results, err := session.GetMany(ctx, call.arguments...)
	if err != nil {
		return err
	}
	records := make([]secretRecord, len(results))
	for index, result := range results {
		if result.Err != nil {
			return explainMissingVersion(result.Err, result.Key, result.Secret)
		}
		records[index] = buildSecretRecord(result.Key, result.Secret)
	}
	call.isJSON = true
	return call.printResult(records, "")
}

// explainMissingVersion adds the next step to the error of a read, if the key exists.
func explainMissingVersion(err error, key string, secret client.Secret) error {
	switch key = quoteForShell(key); {
	case !errors.Is(err, client.ErrNotFound) || secret.CurrentVersion == 0:
		return err
	case secret.IsDestroyed:
		return addHint(err, "Version %d is destroyed. `heptad kv metadata get %s` lists the others.", secret.Version, key)
	case secret.IsDeleted:
		return addHint(err, "Version %d is deleted or has expired. `heptad kv undelete %s --versions %[1]d` restores it.", secret.Version, key)
	default:
		return addHint(err, "The key does not retain that version. `heptad kv metadata get %s` lists its versions.", key)
	}
}

// selectField is vaultdata.SelectField with the exit statuses of its errors.
func selectField(value []byte, name string) ([]byte, error) {
	const hint = "Run the command without --field to see the whole value."
	switch field, err := vaultdata.SelectField(value, name); {
	case errors.Is(err, vaultdata.ErrNoField):
		return nil, addHint(fmt.Errorf("%w: %w", client.ErrNotFound, err), hint)
	case err != nil:
		return nil, addHint(newUsageError("%w", err), hint)
	default:
		return field, nil
	}
}
