package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const withdrawalsExtension = ".bin"

// BuildUnjournaledPath returns where a client whose configuration file is in directory saves the withdrawals of trust
// that it has sent to a cluster, and that an issuer has not stored.
func BuildUnjournaledPath(directory string, clusterID wire.Digest) string {
	return filepath.Join(directory, "unjournaled-withdrawals", clusterID.String())
}

// SaveWithdrawals stores entry durably in directory. It replaces an entry of the same name.
func SaveWithdrawals(directory, name string, entry *wire.JournalEntry) error {
	if err := os.MkdirAll(directory, PrivateDirectoryMode); err != nil {
		return err
	}
	parent := filepath.Dir(directory)
	return errors.Join(WriteFile(filepath.Join(directory, name+withdrawalsExtension), wire.Encode(entry), PrivateFileMode),
		SyncDirectory(parent), SyncDirectory(filepath.Dir(parent)))
}

// LoadWithdrawals returns the entries that SaveWithdrawals has stored in directory, which need not exist.
func LoadWithdrawals(directory string) (entries []*wire.JournalEntry, err error) {
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != withdrawalsExtension {
			continue
		}
		path, entry := filepath.Join(directory, file.Name()), &wire.JournalEntry{}
		encoded, err := ReadBoundedFile(path, membership.MaxGenesisBytes)
		if err := errors.Join(err, wire.DecodeBounded(encoded, entry)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
