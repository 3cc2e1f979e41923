package importexport

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/transit"
	"github.com/rivenmoor/heptad/internal/server/transitstore"
)

// TransitImporter copies the keys of a Vault transit mount to a namespace. It sends only GET requests to Vault.
type TransitImporter struct {
	Vault            *VaultClient
	Session          *client.Session
	Mount, Namespace string
}

// TransitResult is the outcome for one key.
type TransitResult struct {
	// SkipReason is why the key was not copied, or nil.
	SkipReason error
	IsSaved    bool
	// LastOmittedVersion, unless 0, is the last of the versions that Vault has and does not export.
	LastOmittedVersion int
}

// ListNames returns the names of the mount's keys.
func (i *TransitImporter) ListNames(ctx context.Context) ([]string, error) {
	names, err := i.Vault.ListPath(ctx, i.Mount+"/keys/")
	if errors.Is(err, ErrVaultPathEmpty) {
		return nil, nil
	}
	return names, err
}

// ImportKey copies one key, or merges it into an earlier copy. Its error concerns all keys.
func (i *TransitImporter) ImportKey(ctx context.Context, name string) (TransitResult, error) {
	if err := transit.CheckName(name); err != nil {
		return TransitResult{SkipReason: err}, nil
	}
	description, err := FetchVaultData[transit.VaultDescription](ctx, i.Vault, i.Mount+"/keys/"+name, "", nil)
	if err != nil {
		return TransitResult{}, err
	}
	if err := description.CheckImport(); err != nil {
		return TransitResult{SkipReason: err}, nil
	}
	var exports [2]struct{ Keys map[int]string }
	for index, exportType := range []string{description.GetExportType(), "hmac-key"} {
		path := i.Mount + "/export/" + exportType + "/" + name
		if exports[index], err = FetchVaultData[struct{ Keys map[int]string }](ctx, i.Vault, path, "", nil); err != nil {
			return TransitResult{}, err
		}
	}
	source, err := description.ConvertExport(exports[0].Keys, exports[1].Keys, time.Now())
	if err != nil {
		return TransitResult{SkipReason: err}, nil
	}
	saved, result, err := i.saveKey(ctx, i.Namespace+"/"+name, source)
	if saved != nil && saved.GetFirstVersion() > max(description.MinAvailableVersion, 1) {
		result.LastOmittedVersion = saved.GetFirstVersion() - 1
	}
	return result, err
}

// saveKey returns the key that the cluster has afterwards, unless it is skipped.
func (i *TransitImporter) saveKey(
	ctx context.Context, name string, source *transit.Key,
) (saved *transit.Key, result TransitResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, i.Vault.Timeout)
	defer cancel()
	saved, result.IsSaved, err = transitstore.Update(ctx, i.Session, name, func(key *transit.Key) error {
		return key.Merge(source)
	})
	if errors.Is(err, client.ErrNotFound) {
		saved, result.IsSaved, err = source, true, transitstore.Create(ctx, i.Session, name, source)
	}
	switch {
	case errors.Is(err, client.ErrConflict):
		return nil, TransitResult{SkipReason: errors.New("the cluster's key is deleted, or was created meanwhile")}, nil
	case errors.Is(err, client.ErrInvalid):
		return nil, TransitResult{SkipReason: err}, nil
	}
	return saved, result, err
}
