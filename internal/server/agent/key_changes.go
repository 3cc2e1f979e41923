package agent

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxSubscriptionReadCount bounds the concurrent reads of one subscription.
const maxSubscriptionReadCount = 64

// keyChange is a change, with what its event needs to know about the key.
type keyChange struct {
	client.Change
	// currentVersion is the key's current version just after the change.
	currentVersion uint64
	// metadata is read after the change, and has no Versions and no CustomMetadata. It holds the base version, without
	// which a version has no number in Vault's numbering.
	metadata *client.KeyMetadata
}

// keyReader is the part of client.Session that readKeyChanges needs.
type keyReader interface {
	GetMetadata(ctx context.Context, key string) (client.KeyMetadata, error)
	GetPermissions(ctx context.Context, name string) (client.Permission, error)
	ListChanges(ctx context.Context, keyOrPrefix string, from client.Cursor) iter.Seq2[client.Change, error]
}

// readKeyChanges keeps the order of changes, and omits the keys to which access has ended.
func readKeyChanges(
	ctx context.Context, session keyReader, timeout time.Duration, changes []client.Change,
) ([]keyChange, error) {
	keyChanges, changesByKey := make([]keyChange, len(changes)), map[string][]*keyChange{}
	for index, change := range changes {
		keyChanges[index].Change = change
		changesByKey[change.Key] = append(changesByKey[change.Key], &keyChanges[index])
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxSubscriptionReadCount)
	reader := feedReader{retries: connpool.NewRetryGate(), timeout: timeout} // The feed's own poll can use up the quota.
	for key, changes := range changesByKey {
		reads.Go(func() error {
			return reader.runRead(ctx, func(ctx context.Context) error {
				for {
					err := describeChanges(ctx, session, key, changes)
					if !errors.Is(err, client.ErrDenied) {
						return err
					}
					// The denial may concern a certificate, or a grant that has been given again since.
					if permissions, err := session.GetPermissions(ctx, key); permissions&client.PermissionRead == 0 {
						return err
					}
				}
			})
		})
	}
	err := reads.Wait()
	return slices.DeleteFunc(keyChanges, func(change keyChange) bool { return change.metadata == nil }), err
}

// describeChanges completes the changes of key, or leaves their metadata nil after an error.
func describeChanges(ctx context.Context, session keyReader, key string, changes []*keyChange) error {
	metadata, err := session.GetMetadata(ctx, key)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if err := setCurrentVersions(changes, metadata, func(from client.Cursor) iter.Seq2[client.Change, error] {
		return session.ListChanges(ctx, key, from)
	}); err != nil {
		return err
	}
	metadata.Versions, metadata.CustomMetadata = nil, nil // They can be large.
	for _, change := range changes {
		change.metadata = &metadata
	}
	return nil
}

// setCurrentVersions takes the changes of one key in log order, and metadata that was read after them. If that may
// include a later put or purge, the first one in the change log shows which version it replaced.
func setCurrentVersions(
	changes []*keyChange, metadata client.KeyMetadata, listChanges func(client.Cursor) iter.Seq2[client.Change, error],
) error {
	var pending []*keyChange
	for _, change := range changes {
		if change.Kind == client.ChangePut || change.Kind == client.ChangeMetadata {
			change.currentVersion = change.Version
		} else if change.Kind != client.ChangePurge {
			change.currentVersion = metadata.CurrentVersion
			if count := len(metadata.Versions); count == 0 || metadata.Versions[count-1].Sequence >= change.Sequence {
				pending = append(pending, change)
			}
		}
	}
	if len(pending) == 0 {
		return nil
	}
	for later, err := range listChanges(pending[0].Cursor) {
		if err != nil {
			return err
		}
		if later.Kind != client.ChangePut && later.Kind != client.ChangePurge {
			continue
		}
		for ; len(pending) > 0 && isCursorBefore(pending[0].Cursor, later.Cursor); pending = pending[1:] {
			if pending[0].currentVersion, err = findReplacedVersion(later, pending[0].Version, metadata); err != nil {
				return err
			}
		}
		if len(pending) == 0 {
			break
		}
	}
	return nil
}

// findReplacedVersion returns the current version before a put or a purge, when the key still had retainedVersion.
func findReplacedVersion(change client.Change, retainedVersion uint64, metadata client.KeyMetadata) (uint64, error) {
	if change.Kind == client.ChangePurge {
		return change.Version, nil
	}
	if change.Version-retainedVersion <= wire.MaxVersionCount {
		return change.Version - 1, nil
	}
	// Only a restore leaves such a gap in the numbers.
	index := slices.IndexFunc(metadata.Versions, func(info client.VersionInfo) bool {
		return info.Version == change.Version
	})
	if index < 1 {
		return 0, fmt.Errorf("%s no longer has the version before %d", change.Key, change.Version)
	}
	return metadata.Versions[index-1].Version, nil
}
