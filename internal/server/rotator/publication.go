package rotator

import (
	"bytes"
	"context"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxCopyCount is how often first grants can copy one value: once for each prefix, and once for the key.
const maxCopyCount = wire.MaxScopeDepth + 1

// publication is since when a key has held the value of one version.
type publication struct {
	version   client.VersionInfo
	startTime time.Time
}

// findPublicationTime returns the creation time of the first of the consecutive versions that have the value of
// current. A first grant saves a value again, which changes nothing for its consumers. After a failed read the result
// can be too late, which only delays a rotation.
func (c *Credential) findPublicationTime(ctx context.Context, current client.GetResult) time.Time {
	if current.Err != nil {
		return current.CreatedAt
	}
	if known := c.publication.Load(); known != nil && known.version == current.VersionInfo {
		return known.startTime
	}
	first := current.VersionInfo
	for first.Version > 1 && current.Version-first.Version < maxCopyCount {
		previous, err := c.readOptionalVersion(ctx, c.Key, first.Version-1)
		if err != nil {
			return first.CreatedAt
		}
		if previous.Version == 0 || !bytes.Equal(previous.Value, current.Value) {
			break
		}
		first = previous.VersionInfo
	}
	c.publication.Store(&publication{version: current.VersionInfo, startTime: first.CreatedAt})
	return first.CreatedAt
}
