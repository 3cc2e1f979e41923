package provisioning

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrOtherCluster reports a directory that has joined a cluster already.
var ErrOtherCluster = errors.New("belongs to another cluster")

// LoadDescription reads a company's public file.
func LoadDescription(path string) (*wire.CompanyDescription, error) {
	return config.LoadFile(path, config.ParseDescription)
}

// AssembleGenesis verifies the companies' public files and returns their genesis record. The result
// does not depend on the order of descriptionPaths: members are sorted by the length of their name,
// then by name, which puts org2 before org10.
func AssembleGenesis(descriptionPaths []string) (*membership.Genesis, error) {
	if len(descriptionPaths) < wire.MinMemberCount {
		return nil, fmt.Errorf("%w: %d company descriptions, expected at least %d", membership.ErrInvalidGenesis, len(descriptionPaths), wire.MinMemberCount)
	}
	var descriptions []*wire.CompanyDescription
	for _, path := range descriptionPaths {
		description, err := LoadDescription(path)
		if err != nil {
			return nil, err
		}
		descriptions = append(descriptions, description)
	}
	slices.SortFunc(descriptions, func(left, right *wire.CompanyDescription) int {
		return cmp.Or(cmp.Compare(len(left.Member.Name), len(right.Member.Name)), cmp.Compare(left.Member.Name, right.Member.Name))
	})
	first := descriptions[0]
	message := &wire.Genesis{
		FormatVersion: wire.FormatVersion, Parameters: first.Parameters, TimeNs: first.CreatedAtNs,
		ProtocolVersion: rules.MaxProtocolVersion,
	}
	var members []*wire.Member
	for _, description := range descriptions {
		if !proto.Equal(description.Parameters, first.Parameters) {
			return nil, fmt.Errorf("%w: the parameters of %s and %s differ", membership.ErrInvalidGenesis, first.Member.Name, description.Member.Name)
		}
		members = append(members, description.Member)
		message.Members = append(message.Members, description.Keys)
		message.TimeNs = min(message.TimeNs, description.CreatedAtNs)
	}
	memberList, err := membership.NewMemberList(members)
	if err != nil {
		return nil, err
	}
	message.MemberList = memberList.Encoded
	genesis, err := membership.DecodeGenesis(wire.Encode(message))
	if err != nil {
		return nil, err
	}
	if err := verifyWrappingKeys(genesis); err != nil {
		return nil, err
	}
	return genesis, nil
}

func verifyWrappingKeys(genesis *membership.Genesis) error {
	members, genesisTime := genesis.Epoch.MemberList, time.Unix(0, genesis.Message.TimeNs)
	for member, keys := range genesis.Message.Members {
		_, issuerErr := envelope.VerifyWrappingKey(members, member, pki.RoleIssuer, keys.IssuerWrappingKey, genesisTime)
		_, recoveryErr := envelope.VerifyWrappingKey(members, member, pki.RoleRecovery, keys.RecoveryWrappingKey, genesisTime)
		if err := errors.Join(issuerErr, recoveryErr); err != nil {
			return fmt.Errorf("%w: company=%s: %w", membership.ErrInvalidGenesis, members.Members[member].Name, err)
		}
	}
	return nil
}

// checkOwnDescription requires that genesis holds the description of the company in directory unchanged.
func checkOwnDescription(directory string, own *wire.CompanyDescription, genesis *membership.Genesis) error {
	members := genesis.Epoch.MemberList
	member := members.FindMember(own.Member.Name)
	if member < 0 || !proto.Equal(members.Members[member], own.Member) ||
		!proto.Equal(genesis.Message.Members[member], own.Keys) || !proto.Equal(genesis.Message.Parameters, own.Parameters) {
		return fmt.Errorf("%w: it does not hold the description of %s in %s", membership.ErrInvalidGenesis, own.Member.Name, directory)
	}
	return nil
}

// SignGenesis signs genesis with the root in rootPath, if it holds the description of the company in
// directory unchanged.
func SignGenesis(directory, rootPath string, genesis *membership.Genesis) (membership.GenesisSignature, error) {
	builder, own, err := openCompany(directory, rootPath, time.Time{})
	if err != nil {
		return membership.GenesisSignature{}, err
	}
	// The record may come from another party than the one that verified the descriptions.
	if err := errors.Join(checkOwnDescription(directory, own, genesis), verifyWrappingKeys(genesis), checkUnjoined(directory, genesis)); err != nil {
		return membership.GenesisSignature{}, err
	}
	root, err := membership.NewCredential(builder.root.GetKeyPair())
	if err != nil {
		return membership.GenesisSignature{}, err
	}
	return genesis.Sign(own.Member.Name, root.Signer), nil
}

// JoinCluster writes the genesis and trust files into a company's directory, after checking that
// genesis holds that company's description unchanged and the signatures of all members. A directory
// joins one cluster only, because its signing keys and data belong to that cluster.
func JoinCluster(directory string, genesis *membership.Genesis) error {
	own, err := LoadDescription(filepath.Join(directory, DescriptionFile))
	if err != nil {
		return err
	}
	if err := checkOwnDescription(directory, own, genesis); err != nil {
		return err
	}
	if err := checkUnjoined(directory, genesis); err != nil {
		return err
	}
	if err := genesis.VerifyFounderSignatures(genesis.Signatures); err != nil {
		return err
	}
	// The replica cannot start without the genesis file, so it never votes while a staged key exists.
	if err := moveSigningKeys(directory, datadir.Owner{ClusterID: genesis.ClusterID, Member: own.Member.Name}); err != nil {
		return err
	}
	if err := config.SaveSignedGenesis(filepath.Join(directory, GenesisFile), genesis); err != nil {
		return err
	}
	return updateOwnTrust(directory, own.Member.Name, config.NewTrust(genesis, genesis.Epoch.MemberList))
}

// checkUnjoined fails if directory has joined another cluster.
func checkUnjoined(directory string, genesis *membership.Genesis) error {
	path := filepath.Join(directory, GenesisFile)
	switch existing, err := config.ReadBoundedFile(path, membership.MaxGenesisBytes); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && !bytes.Equal(existing, genesis.Encoded):
		return fmt.Errorf("%w: %s %w", fs.ErrExist, path, ErrOtherCluster)
	default:
		return err
	}
}

// moveSigningKeys leaves the genesis signing keys in the replica's data directory and nowhere else:
// a replica that loses its disk must lose its keys with its votes (C5).
func moveSigningKeys(directory string, owner datadir.Owner) error {
	for _, name := range stagedSigningKeyFiles {
		path := filepath.Join(directory, name)
		pair, err := config.LoadKeyPair(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // An earlier call has moved it.
		}
		if err != nil {
			return err
		}
		dataDirectory, err := datadir.OpenDirectory(vfs.Default, filepath.Join(directory, ReplicaDataDirectory), owner)
		if err != nil {
			return err
		}
		privateKey, _ := pair.PrivateKey.(ed25519.PrivateKey) // SaveSigningKey refuses nil.
		if err := errors.Join(dataDirectory.SaveSigningKey(datadir.SigningKey{PrivateKey: privateKey, Chain: pair.Chain}), dataDirectory.Close()); err != nil {
			return err
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return config.SyncDirectory(filepath.Join(directory, keyDirectory))
}
