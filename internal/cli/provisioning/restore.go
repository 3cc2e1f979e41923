package provisioning

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/wire"
)

// restoreFilePrefix starts the name of each file that an approval leaves until the restore is applied.
const restoreFilePrefix = "restore-"

// restoreFilePattern matches only those files, because an operator's credential may have the prefix too.
var restoreFilePattern = regexp.MustCompile(
	`^` + restoreFilePrefix + `[0-9a-f]{16}(\.approval|-active\.pem|-standby\.pem)$`)

func buildRestoreFileName(plan *membership.RestorePlan, suffix string) string {
	return fmt.Sprintf("%s/%s%.16s%s", keyDirectory, restoreFilePrefix, plan.Digest.String(), suffix)
}

// BuildRestoreApprovalPath returns the path of the copy of the company's latest approval of plan.
func BuildRestoreApprovalPath(directory string, plan *membership.RestorePlan) string {
	return filepath.Join(directory, buildRestoreFileName(plan, ".approval"))
}

// SignRestoreApproval completes body and returns the company's encoded approval. All its approvals of one
// plan have the same signing keys, so a later one never strands one that was sent. The root certifies the
// keys, because the restore admits no earlier CA.
func SignRestoreApproval(directory, rootPath string, plan *membership.RestorePlan, body *wire.RestoreApprovalBody) ([]byte, error) {
	// The keys must be valid at the plan's time, which is the genesis time.
	builder, description, err := openCompany(directory, rootPath, time.Unix(0, plan.TimeNs))
	if err != nil {
		return nil, err
	}
	name := description.Member.Name
	if member := plan.Members.FindMember(name); !plan.Members.IsVoter(member) || !bytes.Equal(plan.Members.Members[member].RootCertificate, builder.root.Certificate.Raw) {
		return nil, fmt.Errorf("%w: the plan does not list %s as a voter with the root in %s", membership.ErrInvalidRestore, name, rootPath)
	}
	root, err := signature.NewSigner(builder.root.GetKeyPair().PrivateKey)
	if err != nil {
		return nil, err
	}
	builder.options.Parameters = plan.Parameters
	body.Company, body.Keys = name, description.Keys
	fileNames := [2]string{buildRestoreFileName(plan, "-active.pem"), buildRestoreFileName(plan, "-standby.pem")}
	active, activeErr := config.LoadKeyPair(builder.getPath(fileNames[0]))
	standby, standbyErr := config.LoadKeyPair(builder.getPath(fileNames[1]))
	body.Keys.ActiveKey, body.Keys.StandbyKey = active.Chain, standby.Chain
	if err = errors.Join(activeErr, standbyErr); errors.Is(err, fs.ErrNotExist) {
		body.Keys.ActiveKey, body.Keys.StandbyKey, err = builder.createSigningKeys(builder.root, plan.Digest, fileNames)
	}
	if err != nil {
		return nil, err
	}
	encoded := plan.SignApproval(body, root)
	_, _, err = plan.VerifyApproval(encoded)
	return encoded, err
}

func listRestoreFiles(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(filepath.Join(directory, keyDirectory))
	for _, entry := range entries {
		if restoreFilePattern.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(directory, keyDirectory, entry.Name()))
		}
	}
	return paths, err
}

// LoadRestoreSigningKeys returns the private keys of an approval, or fs.ErrNotExist.
func LoadRestoreSigningKeys(directory string, approved *wire.MemberKeys) (keys []datadir.SigningKey, err error) {
	paths, err := listRestoreFiles(directory)
	if err != nil {
		return nil, err
	}
	keysByPublicKey := map[string]datadir.SigningKey{}
	for _, path := range paths {
		if filepath.Ext(path) != ".pem" {
			continue
		}
		pair, err := config.LoadKeyPair(path)
		if err != nil {
			return nil, err
		}
		if privateKey, isEd25519 := pair.PrivateKey.(ed25519.PrivateKey); isEd25519 {
			keysByPublicKey[string(privateKey[ed25519.SeedSize:])] = datadir.SigningKey{PrivateKey: privateKey, Chain: pair.Chain}
		}
	}
	for _, publicKey := range [][]byte{approved.ActiveKey, approved.StandbyKey} {
		key, isFound := keysByPublicKey[string(publicKey)]
		if !isFound {
			return nil, fmt.Errorf("the approval's signing key %x in %s: %w", publicKey, filepath.Join(directory, keyDirectory), fs.ErrNotExist)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// RemoveRestoreFiles deletes the keys and copies of all the company's approvals.
func RemoveRestoreFiles(directory string) error {
	paths, err := listRestoreFiles(directory)
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}
