package provisioning

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// JoinRunningCluster is JoinCluster for an approved candidate. trustPath is a member's trust file from
// after the decision. The replica then starts with an empty disk and obtains its own signing keys (M9).
func JoinRunningCluster(directory string, genesis *membership.Genesis, trustPath string) error {
	own, err := LoadDescription(filepath.Join(directory, DescriptionFile))
	if err != nil {
		return err
	}
	if _, err := os.Stat(trustPath); err != nil {
		return err
	}
	members, err := config.LoadServerMembers(trustPath, genesis)
	if err != nil {
		return err
	}
	member := members.FindMember(own.Member.Name)
	// After a restore, a replica under a stolen CA may have been promoted first. Only this company can end its vote.
	isPromoted := genesis.Restore != nil && members.IsVoter(member) &&
		(genesis.Epoch.IsRemoved(member) || genesis.Epoch.IsCandidate(member))
	isAdded := members.IsCandidate(member) || isPromoted
	if !isAdded || !bytes.Equal(members.Members[member].RootCertificate, own.Member.RootCertificate) {
		return fmt.Errorf("%w: member list version %d in %s does not hold %s as a candidate with its root", ErrInvalidOptions, members.Version, trustPath, own.Member.Name)
	}
	if err := checkUnjoined(directory, genesis); err != nil {
		return err
	}
	for _, name := range stagedSigningKeyFiles {
		if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := updateOwnTrust(directory, own.Member.Name, config.NewTrust(genesis, members)); err != nil {
		return err
	}
	return config.SaveSignedGenesis(filepath.Join(directory, GenesisFile), genesis)
}

// updateOwnTrust makes the directory's trust file name company, also if that file is a current copy of another member's.
func updateOwnTrust(directory, company string, trust *config.Trust) error {
	path := filepath.Join(directory, TrustFile)
	if stored, err := config.LoadTrust(path); err == nil && stored.ClusterID != trust.ClusterID {
		return fmt.Errorf("%w: %s %w, %s", config.ErrInvalid, path, ErrOtherCluster, stored.ClusterID)
	}
	if err := config.UpdateTrust(path, trust); err != nil {
		return err
	}
	stored, err := config.LoadTrust(path)
	if err != nil || stored.Company == company {
		return err
	}
	stored.Company = company
	return config.SaveTrust(path, stored)
}
