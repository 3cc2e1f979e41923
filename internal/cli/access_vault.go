package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/cli/vaultaccess"
	"github.com/rivenmoor/heptad/internal/config"
)

const vaultAccessHelp = `The token needs read on sys/mounts and sys/auth; read and list on sys/policies/acl/*,
identity/* and each auth method's config and role/*; and list on each mount.`

// vaultAccessOptions holds the flags of the commands that read a Vault installation.
type vaultAccessOptions struct {
	*vaultOptions
	mounts, sampleJWTs []string
	showsProgress      bool
}

func addVaultAccessFlags(command *cobra.Command) *vaultAccessOptions {
	options := &vaultAccessOptions{vaultOptions: addVaultFlags(command)}
	command.Flags().StringArrayVar(&options.mounts, "mount", nil,
		"a secrets engine and its keys here, as `PATH=COMPANY/NAMESPACE[/PREFIX]`; may be repeated (required)")
	_ = command.MarkFlagRequired("mount") // Fails only for an undefined flag.
	command.Flags().StringArrayVar(&options.sampleJWTs, "sample-jwt", nil,
		"take an auth method's issuer and audience from a JWT, as `AUTH_PATH=FILE`; may be repeated")
	addProgressFlag(command, &options.showsProgress)
	return options
}

func (o *vaultAccessOptions) readInstallation(call *invocation) (vaultaccess.Source, *vaultaccess.Installation, error) {
	source := vaultaccess.Source{SampleJWTs: map[string]string{}, Progress: func(stage string, totalCount int) func() {
		return startProgress(stage, totalCount, o.showsProgress)
	}}
	mounts, err := vaultaccess.ParseMounts(o.mounts)
	if err != nil {
		return source, nil, err
	}
	for _, definition := range o.sampleJWTs {
		authPath, path, hasPath := strings.Cut(definition, "=")
		if !hasPath {
			return source, nil, newUsageError("--sample-jwt: expected AUTH_PATH=FILE, such as kubernetes=sample.jwt")
		}
		content, err := call.readInput(path, maxVaultTokenBytes)
		if err != nil {
			return source, nil, err
		}
		if content, err = secretfile.DecodeText(content); err != nil {
			return source, nil, newUsageError("%s: %w", path, err)
		}
		source.SampleJWTs[strings.TrimPrefix(strings.Trim(authPath, "/"), "auth/")] = string(content)
	}
	if source.Vault, err = o.buildClient(call); err != nil {
		return source, nil, err
	}
	installation, err := source.ReadInstallation(call.command.Context(), mounts)
	return source, installation, explainVaultAccessError(err, vaultAccessHelp)
}

func explainVaultAccessError(err error, permissionHelp string) error {
	if errors.Is(err, importexport.ErrVaultDenied) {
		return addHint(err, "Check the Vault token. %s", strings.ReplaceAll(permissionHelp, "\n", " "))
	}
	return explainVaultError(err)
}

// vaultImportRecord is the result of `access import-vault`.
type vaultImportRecord struct {
	vaultaccess.Report
	GrantCount     int      `json:"grant_count"`
	LoginRuleCount int      `json:"login_rule_count"`
	AppRoleCount   int      `json:"approle_count"`
	Files          []string `json:"files"`
}

func newImportVaultAccessCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import-vault --mount PATH=COMPANY/NAMESPACE --output FILE --login-rules FILE",
		Short: "Translate Vault's policies and roles into an access file and login rules",
		Long: `Translate the policies, AppRoles, and Kubernetes and JWT roles of a running Vault into an access file,
rules for issuer.toml and a file of AppRoles. It changes neither Vault nor the cluster.
No grant gives wider access to a value than Vault does.
Each approximation is listed with its policy and line. An unsupported construct is an error, with exit status 2.

` + vaultAccessHelp,
		Example: "  heptad access import-vault --mount secret=org1/secret --output access.toml --login-rules rules.toml",
		Args:    cobra.NoArgs,
	}
	var accessPath, rulesPath, rolesPath string
	addOutputFlag(command, &accessPath, "write the access file to `FILE`")
	addRequiredFlag(command, &rulesPath, "login-rules",
		"write the login rules to `FILE`, and their keys and CAs beside it")
	command.Flags().StringVar(&rolesPath, "approles", "",
		"write the AppRoles, with their role IDs, to `FILE` (default approles.toml beside the login rules)")
	skipsUnsupported := command.Flags().Bool("skip-unsupported", false,
		"omit each unsupported construct, with the access that it could restrict")
	options, call := addVaultAccessFlags(command), newInvocation(command)
	command.Flags().String("config", "", "accepted as by the other access commands; this one needs no cluster")
	command.RunE = func(*cobra.Command, []string) error {
		if filepath.Clean(accessPath) == filepath.Clean(rulesPath) {
			return newUsageError("--output and --login-rules are both %s, expected two files", accessPath)
		}
		rolesPath = filepath.Clean(cmp.Or(rolesPath, filepath.Join(filepath.Dir(rulesPath), "approles.toml")))
		if rolesPath == filepath.Clean(accessPath) || rolesPath == filepath.Clean(rulesPath) {
			return newUsageError("--approles is %s, expected another file than --output and --login-rules", rolesPath)
		}
		source, installation, err := options.readInstallation(call)
		if err != nil {
			return err
		}
		translation := installation.Translate(source.Progress)
		access := translation.BuildAccess()
		record := vaultImportRecord{
			Report: translation.BuildReport(), GrantCount: len(access.Grants), LoginRuleCount: len(translation.Logins),
			AppRoleCount: len(translation.AppRoles),
		}
		if len(record.Unsupported) > 0 && !*skipsUnsupported {
			err := newUsageError("these constructs cannot be translated:\n- %s", strings.Join(record.Unsupported, "\n- "))
			return addHint(err, "Nothing was written. Change them in Vault, or pass --skip-unsupported to omit them with "+
				"the access that they could restrict.")
		}
		files := map[string][]byte{}
		for name, content := range installation.Files {
			files[filepath.Join(filepath.Dir(rulesPath), name)] = content
		}
		var accessErr, rulesErr, rolesErr error
		files[accessPath], accessErr = translation.EncodeAccessFile(access)
		files[rulesPath], rulesErr = translation.EncodeLoginRules()
		files[rolesPath], rolesErr = translation.EncodeAppRoles()
		if err := errors.Join(accessErr, rulesErr, rolesErr); err != nil {
			return err
		}
		record.Files = slices.Sorted(maps.Keys(files))
		for _, path := range record.Files {
			mode := config.PublicFileMode
			if path == rolesPath { // A role ID is half of a credential.
				mode = config.PrivateFileMode
			}
			if err := config.WriteFile(path, files[path], mode); err != nil {
				return err
			}
		}
		return call.printResult(record, "%sGrants: %d. Login rules: %d. AppRoles: %d. Wrote %s", record.Format(""),
			record.GrantCount, record.LoginRuleCount, record.AppRoleCount, strings.Join(record.Files, ", "))
	}
	return command
}

func newVerifyVaultCommand() *cobra.Command {
	const permissionHelp = vaultAccessHelp + " It also needs update and sudo on auth/token/create-orphan,\n" +
		"and update on sys/capabilities."
	command := &cobra.Command{
		Use:   "verify-vault --mount PATH=COMPANY/NAMESPACE",
		Short: "Compare the cluster's grants with a running Vault, for every role and key",
		Long: `Compare what each policy and role may do with each key in Vault, and with the cluster's grants under the login
rules of import-vault. It also reports keys and AppRoles that the cluster lacks. The exit status is 4 on a difference.
It needs an operator, or without AppRoles an administrator of the namespaces, and creates only batch tokens in Vault.

` + permissionHelp,
		Example: "  heptad access verify-vault --mount secret=org1/secret --mount legacy=org1/legacy",
		Args:    cobra.NoArgs,
	}
	options := addVaultAccessFlags(command)
	return newClientCommand(command, func(call *invocation) error {
		source, installation, err := options.readInstallation(call)
		if err != nil {
			return err
		}
		translation := installation.Translate(source.Progress)
		var cluster *vaultaccess.Cluster
		if err := call.runSession(func(_ context.Context, session *client.Session, call *invocation) (err error) {
			cluster, err = installation.ReadCluster(command.Context(), session, call.timeout)
			return err
		}); err != nil {
			return err
		}
		result, err := source.Verify(command.Context(), translation, cluster)
		if err != nil {
			return explainVaultAccessError(err, permissionHelp)
		}
		if err := call.printResult(result, "%s", formatVerification(result)); err != nil || len(result.Differences) == 0 {
			return err
		}
		return commandExitError{status: exitConflict}
	})
}

func formatVerification(result vaultaccess.Verification) string {
	var text strings.Builder
	counts := map[vaultaccess.DifferenceKind]int{}
	for _, difference := range result.Differences {
		counts[difference.Kind]++
		var parts []string
		if difference.Identity != "" {
			parts = append(parts, difference.Identity)
		}
		if len(difference.Operations) > 0 {
			parts = append(parts, strings.Join(difference.Operations, ", "))
		}
		if difference.KeyCount == 1 {
			parts = append(parts, fmt.Sprintf("%q", difference.Key))
		} else if difference.KeyCount > 1 {
			parts = append(parts, fmt.Sprintf("%q and %d more keys", difference.Key, difference.KeyCount-1))
		}
		fmt.Fprintf(&text, "%s %s\n", strings.ToUpper(string(difference.Kind)), strings.Join(parts, ": "))
	}
	if result.TemplatedCount > 0 {
		fmt.Fprintf(&text, "Identities with templates, evaluated here because Vault fills those only at a login: %d\n",
			result.TemplatedCount)
	}
	fmt.Fprintf(&text, "Identities: %d. Keys: %d. Differences: %d wider, %d narrower, %d missing",
		result.IdentityCount, result.KeyCount, counts[vaultaccess.DifferenceWider], counts[vaultaccess.DifferenceNarrower],
		counts[vaultaccess.DifferenceMissing])
	return text.String()
}
