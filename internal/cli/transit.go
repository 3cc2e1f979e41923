package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/transit"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/server/transitstore"
)

const materialSuffix = "-keys"

func newTransitCommand() *cobra.Command {
	return newGroupCommand("transit", "Manage the keys with which agents encrypt and sign for their callers",
		newCreateTransitKeyCommand(), newImportTransitCommand(), newTrimTransitKeyCommand())
}

// checkMaterialNamespace refuses a namespace in which no agent would find a key, and on which callers may have grants.
func checkMaterialNamespace(namespace string) error {
	if _, err := operation.ParseNamespace(namespace); err != nil || !strings.HasSuffix(namespace, materialSuffix) {
		return newUsageError("%q: expected COMPANY/NAMESPACE-keys, such as org1/transit-keys", namespace)
	}
	return nil
}

// parseTransitKeyName returns the namespace of COMPANY/NAMESPACE-keys/NAME.
func parseTransitKeyName(key string) (namespace string, _ error) {
	namespace, name := key[:max(strings.LastIndexByte(key, '/'), 0)], key[strings.LastIndexByte(key, '/')+1:]
	if err := errors.Join(checkMaterialNamespace(namespace), transit.CheckName(name)); err != nil {
		return "", newUsageError("%q is not of the form COMPANY/NAMESPACE-keys/NAME: %w", key, err)
	}
	return namespace, nil
}

// createEngineNamespaces creates namespace, which holds an engine's keys, and that of its callers' grants, unless
// namespace exists.
func createEngineNamespaces(ctx context.Context, session *client.Session, namespace string) error {
	if _, err := session.GetNamespace(ctx, namespace); !errors.Is(err, client.ErrNotFound) {
		return nil // The write that follows reports any other error.
	}
	for _, name := range []string{strings.TrimSuffix(namespace, materialSuffix), namespace} {
		if _, err := session.CreateNamespace(ctx, name); err != nil && !errors.Is(err, client.ErrConflict) {
			return err
		}
	}
	return nil
}

// transitKeyRecord is the JSON form of a transit key, without its material.
type transitKeyRecord struct {
	Key           string `json:"key"`
	Type          string `json:"type"`
	FirstVersion  int    `json:"first_version"`
	LatestVersion int    `json:"latest_version"`
}

func printTransitKey(call *invocation, verb string, key *transit.Key) error {
	record := transitKeyRecord{call.arguments[0], key.GetSpec().Type, key.GetFirstVersion(), key.GetLatestVersion()}
	return call.printResult(record, "%s %s: %s, versions %d to %d",
		verb, record.Key, record.Type, record.FirstVersion, record.LatestVersion)
}

func newCreateTransitKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create COMPANY/NAMESPACE-keys/NAME",
		Short: "Generate a transit key",
		Long: `Generate a key for agents with --transit-mount PATH=COMPANY/NAMESPACE. An operator's first key also creates
both namespaces. The exit status is 4 if the key exists.`,
		Example: "  heptad transit create org1/transit-keys/orders\n" +
			"  heptad transit create org1/transit-keys/releases --type ecdsa-p256",
		Args: cobra.ExactArgs(1),
	}
	var spec transit.Spec
	flags := command.Flags()
	flags.StringVar(&spec.Type, "type", transit.DefaultType, "`TYPE`: "+strings.Join(transit.ListTypes(), ", "))
	flags.BoolVar(&spec.IsDerived, "derived", false, "derive a key from each call's context")
	flags.BoolVar(&spec.IsConvergent, "convergent", false, "give equal plaintexts equal ciphertexts; needs --derived")
	period := flags.Duration("auto-rotate-period", 0, "rotate the key at its first use after this time; 0 means never")
	return newClientCommand(command, func(call *invocation) error {
		name := call.arguments[0]
		namespace, err := parseTransitKeyName(name)
		if err != nil {
			return err
		}
		key, err := transit.Generate(spec, int64(period.Seconds()), time.Now())
		if err != nil {
			return newUsageError("%w", err)
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			if err := createEngineNamespaces(ctx, session, namespace); err != nil {
				return err
			}
			err := transitstore.Create(ctx, session, name, key)
			if errors.Is(err, client.ErrConflict) {
				return addHint(fmt.Errorf("%s exists: %w", name, client.ErrConflict),
					"Nothing was changed. Choose another name, or rotate the key through an agent.")
			}
			if err != nil {
				return err
			}
			return printTransitKey(call, "Created", key)
		})
	})
}

func newTrimTransitKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trim COMPANY/NAMESPACE-keys/NAME --min-version VERSION",
		Short: "Remove old versions of a transit key",
		Long: `Remove the versions below VERSION, which must not exceed the key's min_decryption_version. Their ciphertexts
can then never be decrypted again.`,
		Example: "  heptad transit trim org1/transit-keys/orders --min-version 3",
		Args:    cobra.ExactArgs(1),
	}
	minVersion := command.Flags().Int("min-version", 0, "the oldest `VERSION` to keep (required)")
	_ = command.MarkFlagRequired("min-version") // Fails only for an undefined flag.
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		if _, err := parseTransitKeyName(call.arguments[0]); err != nil {
			return err
		}
		key, _, err := transitstore.Update(ctx, session, call.arguments[0], func(key *transit.Key) error {
			return key.Trim(*minVersion)
		})
		if err != nil {
			return err
		}
		return printTransitKey(call, "Trimmed", key)
	})
}
